# With CLEAT_UNITY_BUILD, compiles the sources of `target` in groups. Most of the time of compiling
# or linting one file goes into library headers and their templates, which a group shares.
function(cleat_group_sources target)
  get_target_property(sources ${target} SOURCES)
  if(NOT CLEAT_UNITY_BUILD OR NOT sources)
    return()
  endif()
  execute_process(COMMAND /usr/bin/python3 ${PROJECT_SOURCE_DIR}/tools/group_sources.py ${sources}
                  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
                  OUTPUT_VARIABLE groups COMMAND_ERROR_IS_FATAL ANY)
  foreach(source group IN ZIP_LISTS sources groups)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
endfunction()

# Builds every source file under the current directory into the static library `name`.
# The remaining arguments are its public dependencies.
function(cleat_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|main)\\.cc$")
  add_library(${name} STATIC ${sources})
  cleat_group_sources(${name})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(${name} PUBLIC ${ARGN})
endfunction()

# Builds every source file under the current directory into the GoogleTest program `name`.
function(cleat_add_test name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  cleat_group_sources(${name})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  if(NOT test_shard_count)
    add_test(NAME ${name} COMMAND ${name} --gtest_brief=1)
    return()
  endif()
  # A directory sets that variable if its tests take minutes under a sanitizer.
  math(EXPR last_index "${test_shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_${index} COMMAND ${name} --gtest_brief=1)
    set_tests_properties(
      ${name}_${index}
      PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${test_shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
