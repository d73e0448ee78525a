add_library(cleat_floor_loads STATIC load.cc durable_write.cc)
target_link_libraries(cleat_floor_loads PUBLIC cleat_io cleat_bench_main)

add_executable(cleat-floor main.cc round_trip.cc)
target_link_libraries(cleat-floor PRIVATE cleat_floor_loads nlohmann_json::nlohmann_json)

add_executable(cleat-relay relay.cc)
target_link_libraries(cleat-relay PRIVATE cleat_floor_loads)
