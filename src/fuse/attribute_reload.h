#pragma once

// Only a reply can make a reader's kernel lower a size, change permissions or move a directory. So
// a child process asks for the attributes. See SizeNotifier.

#include <filesystem>
#include <vector>

#include "fs/records.h"
#include "fuse/child_process.h"

namespace cleat::cleatfs {

// A reload looks a file up in this directory, because a caller that waits for the reload may hold
// the lock of any other. No stored file has its number, or a name of these lengths.
inline constexpr InodeNumber kReloadDirectory = (uint64_t{1} << 63) + 1;
inline constexpr size_t kReloadDirectoryNameBytes = kMaxNameBytes + 3;
inline constexpr size_t kReloadNameBytes = kMaxNameBytes + 1;
// Of a child whose lookup has failed with ESTALE. The kernel then has not moved a directory, as
// when another call holds the lock of its earlier parent. No request shows that.
inline constexpr int kStaleLookupExitStatus = 2;

// The path under which a reload finds any inode but a directory.
std::filesystem::path BuildFileReloadPath(const std::filesystem::path& mount_point);
// Loop thread only. The kernel drops each name that no longer has its inode.
Task<> LookUpPaths(IoThread& thread, std::vector<std::filesystem::path> paths);
// Loop thread only. Makes the kernel cache kReloadDirectory, whose lookup needs the root's lock.
Task<> LookUpReloadDirectory(IoThread& thread, const std::filesystem::path& mount_point);
// Loop thread only. The child looks `path` up, and does not ask for its attributes.
Result<ChildProcess> StartLookup(IoThread& thread, const std::filesystem::path& path);
// Loop thread only. The child looks up `earlier_paths`, and then asks for the attributes of `path`
// at least twice. It exits with 0 if the kernel's copy then equals the last reply.
Result<ChildProcess> StartReload(IoThread& thread,
                                 const std::vector<std::filesystem::path>& earlier_paths,
                                 const std::filesystem::path& path);

}  // namespace cleat::cleatfs
