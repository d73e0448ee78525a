add_executable(cleat-store-bench main.cc)
target_link_libraries(cleat-store-bench PRIVATE cleat_store cleat_bench_main)
add_executable(cleat-store-mix mix.cc)
target_link_libraries(cleat-store-mix PRIVATE cleat_store cleat_bench_main)
