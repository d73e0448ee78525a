#pragma once

// Small files of the control thread: a header with a format version and a checksum, then contents.

#include <string>

#include "io/disk.h"

namespace cleat {

// Fails with kNotFound if the file is absent or was never written, with kUnsupportedVersion, and
// with kCorruptData.
Task<Result<std::string>> ReadCheckedFile(Disk& disk, std::string name);

// Returns whether a start would not get the file's contents. A concurrent write may cause that too.
Task<bool> IsCheckedFileLost(Disk& disk, std::string name);

// Durably overwrites the file in place, so an existing file needs no free space. Atomic only if the
// header and the contents fit in one sector.
Task<Status> OverwriteCheckedFile(Disk& disk, std::string name, std::string contents,
                                  OpenMode mode = OpenMode::kCreate);

}  // namespace cleat
