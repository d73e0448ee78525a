#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include "fs/file_system.h"

namespace cleat::cleatfs {

// The inode must exist.
struct stat MakeStat(const Metadata& metadata, InodeNumber number);
struct statvfs MakeStatvfs(const Usage& usage);

}  // namespace cleat::cleatfs
