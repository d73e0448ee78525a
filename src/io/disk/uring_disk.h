#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "io/disk/uring_file.h"

namespace cleat {

using FileFactory =
    std::function<std::shared_ptr<UringFile>(EventLoop&, UniqueFd, std::string path)>;

std::shared_ptr<UringFile> MakeUringFile(EventLoop& loop, UniqueFd fd, std::string path);

// Creates `directory` durably, private to its owner, if it is absent. Blocks meanwhile. Loop thread
// only. See IoOptions for `submits_directly`.
Result<std::unique_ptr<Disk>> OpenUringDisk(EventLoop& loop, const std::filesystem::path& directory,
                                            bool submits_directly,
                                            FileFactory make_file = MakeUringFile);

bool IsOnTmpfs(int fd);
// If `path` is absent, its nearest ancestor decides.
bool IsOnTmpfs(const std::filesystem::path& path);

}  // namespace cleat
