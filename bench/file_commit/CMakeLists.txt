add_executable(cleat-file-commit main.cc)
target_link_libraries(cleat-file-commit PRIVATE cleat_bench_main cleat_shared)
