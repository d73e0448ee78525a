#pragma once

#include <filesystem>

#include "base/status.h"
#include "rpc/metadata.pb.h"

namespace cleat {

// Sets every field but `was_created`. Blocks for as long as the disk does.
Result<proto::DirectoryLocation> LocateDirectory(const std::filesystem::path& directory);

}  // namespace cleat
