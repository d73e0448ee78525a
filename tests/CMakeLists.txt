find_package(GTest REQUIRED)

file(GLOB lists CONFIGURE_DEPENDS */CMakeLists.txt unit/*/CMakeLists.txt)
if(CLEAT_SANITIZERS STREQUAL "thread")
  # These run on one thread.
  list(FILTER lists EXCLUDE REGEX
       "/tests/(fuzz|simulation|unit/(chunkserver|control|fs|replication|scheduling|store|support))/CMakeLists.txt$")
endif()
foreach(list ${lists})
  get_filename_component(directory ${list} DIRECTORY)
  add_subdirectory(${directory})
endforeach()
