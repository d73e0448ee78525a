cleat_add_library(cleat_client cleat_rpc cleat_replication)
add_library(cleat_api ALIAS cleat_client)

# libcleat.so exports only the C API. It is never unloaded, because threads that have called it
# keep thread-local state.
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/api/libcleat.map)
add_library(cleat_shared SHARED api/c_api.cc)
# In a group, the static library's copy would be linked too.
set_source_files_properties(api/c_api.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_include_directories(cleat_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(cleat_shared PRIVATE cleat_client)
target_link_options(cleat_shared PRIVATE LINKER:--version-script=${version_script}
                    LINKER:--as-needed LINKER:-z,nodelete)
set_target_properties(cleat_shared PROPERTIES OUTPUT_NAME cleat VERSION 1.0.0 SOVERSION 1
                                              LINK_DEPENDS ${version_script})

# One pkg-config file for the build tree and one to install.
include(GNUInstallDirs)
function(cleat_write_pkg_config output pkg_config_libdir pkg_config_includedir)
  configure_file(api/cleat.pc.in ${output} @ONLY)
endfunction()
cleat_write_pkg_config(${PROJECT_BINARY_DIR}/lib/pkgconfig/cleat.pc ${PROJECT_BINARY_DIR}/lib
                       ${PROJECT_SOURCE_DIR}/include)
# Relative, because `cmake --install --prefix` and the Debian package choose the prefix later.
file(RELATIVE_PATH include_path ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
cleat_write_pkg_config(${CMAKE_CURRENT_BINARY_DIR}/cleat.pc "\${pcfiledir}/.."
                       "\${pcfiledir}/${include_path}")
set_target_properties(cleat_shared PROPERTIES EXPORT_NAME cleat)
install(TARGETS cleat_shared EXPORT cleat INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/cleat TYPE INCLUDE)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cleat.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
