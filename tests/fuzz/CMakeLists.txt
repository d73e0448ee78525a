# libFuzzer targets, built only by the `fuzz` preset:
#   cmake --preset fuzz && ninja -C build-fuzz fuzzers && ctest --test-dir build-fuzz -L fuzz
# For a long run: build-fuzz/bin/NAME -max_total_time=600
set(in_fuzz_build FALSE)
if(CLEAT_SANITIZERS MATCHES "fuzzer")
  set(in_fuzz_build TRUE)
  add_custom_target(fuzzers)
endif()

# cleat_add_fuzzer(NAME [RUNS count] [MAX_LENGTH bytes] LIBRARIES library...)
# Builds NAME.cc, which defines LLVMFuzzerTestOneInput, and adds a test that runs it briefly from a
# fixed seed. Other presets only compile it, which keeps it in step with the code and the linters.
function(cleat_add_fuzzer name)
  cmake_parse_arguments(PARSE_ARGV 1 fuzzer "" "RUNS;MAX_LENGTH" "LIBRARIES")
  if(NOT fuzzer_RUNS)
    set(fuzzer_RUNS 50000)
  endif()
  if(NOT fuzzer_MAX_LENGTH)
    set(fuzzer_MAX_LENGTH 4096)
  endif()
  if(in_fuzz_build)
    add_executable(${name} ${name}.cc)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name})
    add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=${fuzzer_RUNS} -max_len=${fuzzer_MAX_LENGTH})
    set_tests_properties(${name} PROPERTIES LABELS fuzz)
  else()
    add_library(${name} OBJECT ${name}.cc)
  endif()
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${fuzzer_LIBRARIES})
endfunction()

cleat_add_fuzzer(frame_fuzzer LIBRARIES cleat_io)
cleat_add_fuzzer(identity_uri_fuzzer LIBRARIES cleat_io)
cleat_add_fuzzer(tls_record_fuzzer RUNS 20000 LIBRARIES cleat_io)
cleat_add_fuzzer(nbd_fuzzer LIBRARIES cleat_nbd)
cleat_add_fuzzer(store_recovery_fuzzer RUNS 2000 MAX_LENGTH 64
                 LIBRARIES cleat_store cleat_test_support)
cleat_add_fuzzer(fs_records_fuzzer MAX_LENGTH 512 LIBRARIES cleat_fs)
cleat_add_fuzzer(snapshot_stream_fuzzer MAX_LENGTH 256 LIBRARIES cleat_backup)
