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
  // Runs one round of copying, or resumes an interrupted one, from the first source that can.
  Task<Status> CopyImage();
  Task<Status> AbortCopy();

 private:
  Task<Status> BeginCopy(SyncSource source);
  Task<Status> CopyBlocks(SyncSource source);
  // Writes `steps` in batches until none is left. The caller may add more meanwhile.
  Task<Status> WriteSteps(std::deque<ImagePrefetcher::Step>& steps);
  Task<> PaceCopy(uint64_t received_bytes);
  Task<Result<ImagePrefetcher::Step>> ReadBlocks(SyncSource source, ReadImageRequest request);

  SyncSession& session_;
  Replica& replica_;
  bool is_copying_ = false;
};

}  // namespace cleat
