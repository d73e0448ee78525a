#pragma once

// The writer epoch of the chunks that a resize adds (W7).
//
// The volume's last epoch may belong to no writer, as after an open that was abandoned or a
// restore. New chunks at that epoch would fence the only writer, so they take that of the last
// chunk. An open that is still fencing then either has fenced that chunk, or finds the new size
// when it checks the size afterwards. Clients of earlier releases make no such check, so their
// epochs count; a restore forgets those, and chunkservers then refuse their fences.

#include "controller/leader_context.h"

namespace cleat {

// Sets the volume's writer epoch to `epoch`, and notes that no open can succeed with one of the
// added epochs unless it checks the size.
void AddCheckedWriterEpochs(proto::VolumeRecord& volume, WriterEpoch epoch);
// Returns the epoch of the last committed fence of `chunk`. Fails with kUnavailable unless the
// serving primary answers, and two members agree.
// The volume must count as being resized from before the call until its new size is stored.
Task<Result<WriterEpoch>> QueryWriterEpoch(LeaderContext& context, ChunkId chunk);
// Sets the size, and notes the result of QueryWriterEpoch for the chunks that this adds.
void SetVolumeSize(proto::VolumeRecord& volume, uint64_t size_bytes,
                   std::optional<WriterEpoch> fenced_epoch);
// Returns whether such a result could lower the epoch of the chunks of the present size.
bool NeedsWriterEpochQuery(const proto::VolumeRecord& volume);
WriterEpoch GetWriterEpochOfNewChunks(const proto::VolumeRecord& volume);
void SetRecoveredChunkCount(proto::VolumeRecord& volume, uint64_t chunk_count);
// Returns the last writer epoch whose open may not have known of the restored chunk.
WriterEpoch GetWriterEpochOfRecoveredChunk(const proto::VolumeRecord& volume, uint64_t index);

}  // namespace cleat
