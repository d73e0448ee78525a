add_library(cleat_bench_main STATIC main.cc)
target_include_directories(cleat_bench_main PUBLIC ..)
target_link_libraries(cleat_bench_main PUBLIC cleat_base CLI11::CLI11)
