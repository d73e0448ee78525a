cleat_add_library(cleat_fuse cleat_fs PkgConfig::fuse3)
target_compile_definitions(cleat_fuse PRIVATE FUSE_USE_VERSION=35)
