cmake_minimum_required(VERSION 3.25)

if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  set(CMAKE_C_COMPILER clang-19)
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
project(cleat VERSION 0.4.0 LANGUAGES C CXX)

option(CLEAT_BUILD_TESTS "Build the tests" ON)
option(CLEAT_TEST_HOOKS "Compile in protocol mutations and coverage counters (never for release)" OFF)
option(CLEAT_UNITY_BUILD "Compile sources in groups: faster from scratch, slower after an edit" OFF)
set(CLEAT_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# A directory may link only to those before it.
foreach(directory base metrics scheduling io rpc replication store chunkserver controller client
                  backup nbd fs file_service pfsd fuse guard cli)
  add_subdirectory(src/${directory})
endforeach()

add_subdirectory(bench/allocation_counter)
add_subdirectory(bench/common)
add_subdirectory(bench/file_commit)
add_subdirectory(bench/fleet)
add_subdirectory(bench/roofline)
add_subdirectory(bench/load)
add_subdirectory(bench/store)

include(cmake/packaging.cmake)

if(CLEAT_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
