cleat_add_library(cleat_cli cleat_rpc cleat_chunkserver cleat_controller cleat_client cleat_nbd
                  cleat_backup cleat_fuse cleat_file_server CLI11::CLI11 nlohmann_json::nlohmann_json)
set_source_files_properties(command.cc PROPERTIES COMPILE_DEFINITIONS
                                                  CLEAT_VERSION="${PROJECT_VERSION}")

# Commands register themselves, so nothing refers to their object files.
add_executable(cleat_program main.cc)
target_link_libraries(cleat_program PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,cleat_cli>)
# glibc's allocator took 12% of a chunkserver's CPU (journal/data-path-profile.md). A sanitizer needs
# its own allocator, and libcleat leaves the choice to the application.
if(NOT CLEAT_SANITIZERS)
  target_link_libraries(cleat_program PRIVATE ${mimalloc_library})
endif()
set_target_properties(cleat_program PROPERTIES OUTPUT_NAME cleat)
install(TARGETS cleat_program)

# What `make build` builds.
add_custom_target(cleat_products DEPENDS cleat_program cleat_shared pfsd cleat-guard cleat-roofline)
