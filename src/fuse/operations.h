#pragma once

#include <fuse_lowlevel.h>

namespace cleat::cleatfs {

// These return libfuse's callbacks for a session whose user data is a RequestDispatcher**.
fuse_lowlevel_ops MakeOperations();
fuse_lowlevel_ops MakeBackingFileOperations();

}  // namespace cleat::cleatfs
