#pragma once

#include <filesystem>
#include <memory>

#include "io/clock.h"
#include "io/disk.h"

namespace cleat {

// Returns a Disk that starts with the files of `directory`, opens them read-only, and keeps every
// change in memory. The store's recovery, which writes, can so run without altering the evidence.
// Reads block the calling thread. `clock` must outlive the Disk and its files.
Result<std::unique_ptr<Disk>> OpenOverlayDisk(Clock& clock, const std::filesystem::path& directory);
// The same for the files of `base`, which it only reads. `base` must outlive the result too.
Task<Result<std::unique_ptr<Disk>>> OpenOverlayDisk(Clock& clock, Disk& base);

}  // namespace cleat
