# Unlike `cleat`, this links to libcleat.so, so that it can measure any build of the library.
file(GLOB generator_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/cli/bench/*.cc)
list(FILTER generator_sources EXCLUDE REGEX "_command\\.cc$")
file(GLOB load_sources CONFIGURE_DEPENDS *.cc)
add_executable(cleat-load ${load_sources} ${generator_sources})
cleat_group_sources(cleat-load)
target_link_libraries(cleat-load PRIVATE cleat_bench_main cleat_shared nlohmann_json::nlohmann_json)
add_dependencies(cleat_products cleat-load)
