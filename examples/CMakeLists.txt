# Builds the C examples against an installed Cleat.
cmake_minimum_required(VERSION 3.16)
project(cleat_example LANGUAGES C)

find_package(cleat REQUIRED)
add_executable(write_and_read write_and_read.c)
target_link_libraries(write_and_read PRIVATE cleat::cleat)
add_executable(append_to_log append_to_log.c)
target_link_libraries(append_to_log PRIVATE cleat::cleat)
