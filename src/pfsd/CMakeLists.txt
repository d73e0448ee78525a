# It has its own copy of the file library's client. It is never unloaded, because of its fork handlers.
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/libpfsd.map)
add_library(pfsd SHARED pfsd.cc process_table.cc)
target_compile_definitions(pfsd PRIVATE CLEAT_VERSION="${PROJECT_VERSION}")
target_include_directories(pfsd PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(pfsd PRIVATE cleat_file_client)
target_link_options(pfsd PRIVATE LINKER:--version-script=${version_script} LINKER:--as-needed
                    LINKER:--gc-sections LINKER:-z,nodelete)
set_target_properties(pfsd PROPERTIES VERSION 1.0.0 SOVERSION 1 LINK_DEPENDS ${version_script})
install(TARGETS pfsd EXPORT cleat INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(FILES ${PROJECT_SOURCE_DIR}/include/pfsd_sdk.h TYPE INCLUDE)
