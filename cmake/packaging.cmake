# What `cmake --install` and the Debian package hold, besides the program and the library.

include(CMakePackageConfigHelpers)
set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/cleat)
install(EXPORT cleat NAMESPACE cleat:: FILE cleat-config.cmake DESTINATION ${config_directory})
write_basic_package_version_file(cleat-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/cleat-config-version.cmake DESTINATION ${config_directory})

install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN *.service)
# mount(8) runs the last two for a remount, by the type that the kernel shows.
foreach(type cleat fuse.cleat fuseblk.cleat)
  install(PROGRAMS deploy/mount.cleat TYPE SBIN RENAME mount.${type})
endforeach()
install(FILES deploy/systemd/cleat.conf DESTINATION lib/sysusers.d)
install(FILES deploy/systemd/50-cleat.conf DESTINATION lib/sysctl.d)
install(DIRECTORY deploy/examples examples DESTINATION share/doc/cleat)
# The manual keeps its paths in the repository, so that its relative links resolve.
install(FILES README.md CHANGELOG.md DESTINATION share/doc/cleat)
file(GLOB_RECURSE manual_files RELATIVE ${PROJECT_SOURCE_DIR} docs/* bench/*.md journal/*.md spec/*.md
     src/*.md tests/*.md deploy/examples/* deploy/monitoring/alerts.yml include/*.h)
foreach(path ${manual_files})
  cmake_path(GET path PARENT_PATH directory)
  install(FILES ${path} DESTINATION share/doc/cleat/${directory})
endforeach()
install(DIRECTORY deploy/monitoring DESTINATION share/cleat PATTERN *_test.yml EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Cleat maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated block storage for databases")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The cleat command with its daemons, and libcleat.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, fuse3")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA deploy/debian/*)
include(CPack)
