add_library(cleat_roofline_loads STATIC load.cc durable_write.cc)
target_link_libraries(cleat_roofline_loads PUBLIC cleat_io cleat_bench_main)

add_executable(cleat-roofline main.cc round_trip.cc)
target_link_libraries(cleat-roofline PRIVATE cleat_roofline_loads nlohmann_json::nlohmann_json)

add_executable(cleat-relay relay.cc)
target_link_libraries(cleat-relay PRIVATE cleat_roofline_loads)
