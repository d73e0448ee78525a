#pragma once

#include <deque>

#include "chunkserver/catch_up/image_prefetcher.h"
#include "chunkserver/catch_up/sync_session.h"

namespace cleat {

// Copies the blocks that changed since a replica's checkpoint, and installs the source's
// checkpoint (C3, C4).
class ImageCopier {
 public:
  explicit ImageCopier(SyncSession& session) : session_(session), replica_(session.GetReplica()) {}

  bool IsCopying() const { return is_copying_; }
  // Whether the copy has written everything but damaged blocks that the replica refuses (V4). It
  // then only retries from the first of those.
  bool IsBlockedByDamage() const { return is_blocked_by_damage_ && replica_.GetState().copy; }
  // Runs one round of copying, or resumes an interrupted one, from the first source that can.
  Task<Status> CopyImage();
  Task<Status> AbortCopy();
  // For a replica that has no space to reach the first source's discards, in its log or by a copy:
  // copies their holes alone (C6). Does nothing if the last call was recent.
  Task<> CopyHoles();

 private:
  Task<Status> BeginCopy(SyncSource source);
  Task<Status> CopyBlocks(SyncSource source);
  // Copies the whole span of each table page in `refused_range_` that may be unreadable. No smaller
  // update can replace such a page.
  Task<Status> ReplaceTablePages(SyncSource source, ReadImageRequest request);
  // Writes `steps` in batches until none is left. The caller may add more meanwhile. Sets `refusal`
  // if it has skipped damaged blocks.
  Task<Status> WriteSteps(std::deque<ImagePrefetcher::Step>& steps, Status& refusal);
  Task<Status> CopyHolesFrom(SyncSource source);
  Task<> PaceCopy(uint64_t received_bytes);
  Task<Result<ImagePrefetcher::Step>> ReadBlocks(SyncSource source, ReadImageRequest request);

  SyncSession& session_;
  Replica& replica_;
  bool is_copying_ = false;
  bool is_blocked_by_damage_ = false;
  bool was_write_refused_ = false;  // The same blocks would probably be refused again.
  ByteRange refused_range_;         // Of the last write that failed with kUnavailable.
  Seq copied_holes_seq_ = 0;        // CopyHoles has covered the discards through this seq.
  Instant next_hole_copy_time_ = Instant::min();
};

}  // namespace cleat
