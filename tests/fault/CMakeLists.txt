# The workload reaches Cleat only through libcleat.so, and the checker shares no logic with it.
file(GLOB sources CONFIGURE_DEPENDS history/*.cc checker/*.cc workload/*.cc)
add_library(cleat_fault STATIC ${sources})
cleat_group_sources(cleat_fault)
target_include_directories(cleat_fault PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(cleat_fault PUBLIC cleat_shared cleat_base absl::btree absl::random_random
                                         absl::strings nlohmann_json::nlohmann_json)

add_library(cleat_clock_shim MODULE clock_shim/clock_shim.cc)

add_executable(cleat_history main.cc)
target_link_libraries(cleat_history PRIVATE cleat_fault CLI11::CLI11)
add_dependencies(cleat_history cleat_clock_shim)

add_executable(cleat_volatile_disk volatile_disk/volatile_disk.cc)
target_link_libraries(cleat_volatile_disk PRIVATE PkgConfig::fuse3)
target_compile_definitions(cleat_volatile_disk PRIVATE FUSE_USE_VERSION=35)
add_dependencies(cleat_history cleat_volatile_disk)
