file(GLOB harness_sources CONFIGURE_DEPENDS checks/*.cc faults/*.cc harness/*.cc)
add_library(cleat_simulation STATIC ${harness_sources})
cleat_group_sources(cleat_simulation)
target_link_libraries(cleat_simulation PUBLIC cleat_test_support cleat_chunkserver cleat_client
                                              cleat_controller)

add_subdirectory(scenarios)

if(CLEAT_TEST_HOOKS)
  file(GLOB runner_sources CONFIGURE_DEPENDS runner/*.cc sweep/*.cc)
  add_executable(cleat-simulator ${runner_sources})
  target_link_libraries(cleat-simulator PRIVATE cleat_simulation CLI11::CLI11
                                                nlohmann_json::nlohmann_json)
endif()

# Passes at the first seed whose violation matches. A change of the code gives each seed another
# execution, so the first seed is only a shortcut. Another violation fails the test, unless it is
# that of a scheduling bound.
function(add_violation_search name violation)
  add_test(NAME ${name} COMMAND cleat-simulator --violation "${violation}" --tolerate " S[0-9]: "
                                --max-failures 1 --jobs 1 ${ARGN})
  set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION "${violation}")
endfunction()

if(CLEAT_TEST_HOOKS AND CLEAT_SANITIZERS)
  add_test(NAME simulator_quick_seeds COMMAND cleat-simulator --seeds 60)
  add_test(NAME simulator_snapshot_seeds COMMAND cleat-simulator --faults snapshots --seeds 15)
  add_test(NAME simulator_clone_seeds COMMAND cleat-simulator --faults clones --seeds 5)
elseif(CLEAT_TEST_HOOKS)
  add_test(NAME simulator_quick_seeds COMMAND cleat-simulator --seeds 1000)
  add_test(NAME simulator_snapshot_seeds COMMAND cleat-simulator --faults snapshots --seeds 200)
  add_test(NAME simulator_clone_seeds COMMAND cleat-simulator --faults clones --seeds 60)
  # Those 60 seeds may have no forced recovery of a clone.
  add_test(NAME simulator_clone_recovery_seeds
           COMMAND cleat-simulator --faults clones,forced_recovery,disable_server --seeds 20 --coverage)
  set_tests_properties(simulator_clone_recovery_seeds PROPERTIES
                       PASS_REGULAR_EXPRESSION "operator_recovered_clone.*\n0 of 20 seeds failed")
  add_test(NAME simulator_failed_seeds
           COMMAND cleat-simulator --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/failed_seeds.txt)
  add_test(NAME simulator_mutations
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_mutations.sh $<TARGET_FILE:cleat-simulator>)
  add_test(NAME simulator_sweep
           COMMAND cleat-simulator --sweep --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/sweep/seeds.txt)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS sweep/mutations.txt sweep/seeds.txt)
  file(READ sweep/seeds.txt sweep_seeds)
  file(STRINGS sweep/mutations.txt sweep_mutations REGEX "^schedule_")
  foreach(line IN LISTS sweep_mutations)
    separate_arguments(fields UNIX_COMMAND "${line}")
    list(POP_FRONT fields mutation invariant)
    list(JOIN fields "\n" first_seeds)
    set(seed_file ${CMAKE_CURRENT_BINARY_DIR}/${mutation}_seeds.txt)
    file(WRITE ${seed_file} "${first_seeds}\n${sweep_seeds}")
    add_violation_search(simulator_${mutation} " ${invariant}: " --sweep --mutation ${mutation}
                         --seed-file ${seed_file})
  endforeach()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS open_bugs.txt)
  file(STRINGS open_bugs.txt open_bugs REGEX "^K")
  add_custom_target(open_bug_programs ALL)
  add_dependencies(open_bug_programs control_test fs_test store_test)
  foreach(line IN LISTS open_bugs)
    separate_arguments(fields UNIX_COMMAND "${line}")
    list(POP_FRONT fields bug_id name violation)
    set(name expected_failure_${bug_id}_${name})
    if(fields MATCHES "^--gtest_filter=")
      list(PREPEND fields scenario_test)
    endif()
    if(fields MATCHES "--gtest_filter=")
      list(POP_FRONT fields program)
      add_test(NAME ${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/expect_failure.py "${violation}"
                                    $<TARGET_FILE:${program}> ${fields})
    else()
      add_violation_search(${name} "${violation}" ${fields})
    endif()
  endforeach()
endif()
