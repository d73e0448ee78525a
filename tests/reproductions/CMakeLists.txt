# Programs that the tests start.
set(programs kill_during_page_fault kill_ring_submitter stat_in_threads transfer_at_position
             exec_beside_ring_write
             exit_with_open_volume fork_beside_connect fork_beside_many_connects kill_during_write
             poll_file_size read_after_append read_after_truncation submit_pages_under_memory_limit
             close_at_exit compete_for_memory submit_under_memory_limit time_out_under_memory_limit)
foreach(program ${programs})
  add_executable(${program} programs/${program}.c)
  target_compile_definitions(${program} PRIVATE _GNU_SOURCE)
  set_target_properties(${program} PROPERTIES LINKER_LANGUAGE CXX)
endforeach()
target_link_libraries(close_at_exit PRIVATE OpenSSL::SSL)
target_include_directories(close_at_exit PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(exec_beside_ring_write PRIVATE PkgConfig::uring)
target_link_libraries(exit_with_open_volume PRIVATE cleat_shared OpenSSL::SSL)
target_link_libraries(fork_beside_connect PRIVATE cleat_shared)
target_link_libraries(fork_beside_many_connects PRIVATE cleat_shared)
target_link_libraries(kill_during_page_fault PRIVATE PkgConfig::uring)
target_link_libraries(kill_ring_submitter PRIVATE PkgConfig::uring)
target_link_libraries(read_after_append PRIVATE PkgConfig::uring)
target_link_libraries(transfer_at_position PRIVATE PkgConfig::uring)
target_link_libraries(submit_pages_under_memory_limit PRIVATE cleat_shared)
target_link_libraries(submit_under_memory_limit PRIVATE cleat_shared)
target_link_libraries(compete_for_memory PRIVATE cleat_shared)
target_link_libraries(time_out_under_memory_limit PRIVATE cleat_shared)

add_custom_target(reproduction_programs DEPENDS ${programs})
add_dependencies(reproduction_programs read_asynchronously run_without_system_call)
