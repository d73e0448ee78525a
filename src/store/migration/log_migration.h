#pragma once

// Directories that earlier releases formatted with a log for each of several shards.

#include <cstdint>

#include "io/disk.h"

namespace cleat {

// Replaces the logs of shards 0 to `shard_count` - 1 with one log of shard 0, which then owns the
// images and overflow files of all. It has `log_bytes`, or more if an old log was larger or the
// entries need more. No store may be open.
//
// A rename commits it. After a crash or an error before that, the old logs still hold everything.
// Call it before every Store::Open of such a directory: it finishes the clean-up, and otherwise
// does nothing. Fails with kCorruptData if a log is damaged or missing, and with kNoSpace.
Task<Status> MergeShardLogs(Disk& disk, uint32_t shard_count, uint64_t log_bytes);

// Removes the logs, images and overflow files of all shards. Not durable until a directory sync.
Task<Status> RemoveShardFiles(Disk& disk);

}  // namespace cleat
