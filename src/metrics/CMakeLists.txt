cleat_add_library(cleat_metrics cleat_base PkgConfig::prometheus)
target_link_libraries(cleat_metrics PRIVATE PkgConfig::httplib)
