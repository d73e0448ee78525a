# Programs that the tests start.
set(programs kill_during_page_fault kill_ring_submitter stat_in_threads transfer_at_position
             exec_beside_ring_write interrupt_lock_waits write_beside_promotion
             exit_with_open_volume fork_beside_connect fork_beside_many_connects kill_during_write
             poll_file_size read_after_append read_after_truncation submit_pages_under_memory_limit
             close_at_exit compete_for_memory submit_under_memory_limit time_out_under_memory_limit
             call_from_threads cancel_block_thread commit_beside_queues lossy_disk read_after_kill
             read_beside_log read_log_tail stat_after_fence write_through_queue
             transfer_with_hidden_ring)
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
target_link_libraries(call_from_threads PRIVATE pfsd)
target_link_libraries(lossy_disk PRIVATE PkgConfig::fuse3)
target_compile_options(lossy_disk PRIVATE -Wno-unused-parameter)
foreach(program cancel_block_thread commit_beside_queues read_after_kill read_beside_log
                read_log_tail write_through_queue)
  target_link_libraries(${program} PRIVATE cleat_shared)
endforeach()

add_custom_target(reproduction_programs DEPENDS ${programs})
add_dependencies(reproduction_programs read_asynchronously run_without_system_call)
