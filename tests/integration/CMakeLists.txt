# Programs that test_c_api.py runs against a cluster.
add_executable(c_api_test c_api/c_api_test.cc)
target_link_libraries(c_api_test PRIVATE cleat_shared GTest::gmock GTest::gtest_main)

add_executable(write_and_read ${PROJECT_SOURCE_DIR}/examples/write_and_read.c)
target_link_libraries(write_and_read PRIVATE cleat_shared)
set_target_properties(write_and_read PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF LINKER_LANGUAGE CXX)

add_executable(fenced_writer_test c_api/fenced_writer_test.cc)
target_link_libraries(fenced_writer_test PRIVATE cleat_client GTest::gtest_main)

# For test_file_library.py.
add_executable(file_library_test c_api/file_api_test.cc c_api/file_protocol_test.cc c_api/pfsd_test.cc)
cleat_group_sources(file_library_test)
target_link_libraries(file_library_test PRIVATE cleat_shared pfsd cleat_file_client GTest::gmock
                                                GTest::gtest_main)
add_executable(append_to_log ${PROJECT_SOURCE_DIR}/examples/append_to_log.c)
target_link_libraries(append_to_log PRIVATE cleat_shared)
set_target_properties(append_to_log PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF LINKER_LANGUAGE CXX)

# For test_access_control.py and test_daemons.py.
add_executable(try_operations support/try_operations.cc)
target_link_libraries(try_operations PRIVATE cleat_cli)
add_executable(run_without_system_call support/run_without_system_call.cc)

# For test_filesystem_coherence.py.
add_executable(read_asynchronously support/read_asynchronously.cc)
target_link_libraries(read_asynchronously PRIVATE PkgConfig::uring)

# For guest/check_guard.py.
add_executable(probe_end_of_file support/probe_end_of_file.cc)
target_link_libraries(probe_end_of_file PRIVATE PkgConfig::uring)

# Preloaded by test_name_lookup.py, test_c_api.py and test_daemons.py.
add_library(resolver_stub MODULE support/resolver_stub.cc)
add_library(cpu_without_aes MODULE support/cpu_without_aes.cc)
add_library(thread_limit MODULE support/thread_limit.cc)
