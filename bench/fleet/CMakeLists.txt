add_executable(cleat-fleet-nodes stub_fleet.cc stub_node.cc)
target_link_libraries(cleat-fleet-nodes PRIVATE cleat_client cleat_replication cleat_bench_main)

add_executable(cleat-fleet-clients client_fleet.cc volume_load.cc)
target_link_libraries(cleat-fleet-clients PRIVATE cleat_cli cleat_bench_main)

add_custom_target(cleat_fleet DEPENDS cleat_program cleat-fleet-nodes cleat-fleet-clients)
