add_library(cleat_file_protocol STATIC channel_setup.cc)
target_link_libraries(cleat_file_protocol PUBLIC cleat_io)

add_subdirectory(client)
add_subdirectory(server)

target_sources(cleat_shared PRIVATE api/c_file_api.cc)
target_link_libraries(cleat_shared PRIVATE cleat_file_client)
