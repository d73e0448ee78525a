#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "base/units.h"

namespace cleat {

// The transfers that a file system starts without waiting for its device. io_uring's first attempt
// runs on the submitting thread, and some file systems wait there despite the no-wait flag.
enum class NonBlockingTransfers : uint8_t {
  kNone,
  kDurableWrites,  // They overwrite the few extents of a log, which its use keeps in the cache.
  kAll,
};

// `type` is the `f_type` of statfs(2), and `device` the `st_dev` of stat(2). Blocks on small file
// reads. `root` contains proc/ and sys/.
NonBlockingTransfers DetectNonBlockingTransfers(int64_t type, dev_t device,
                                                const std::filesystem::path& root = "/");

// Decides whether a transfer of one disk starts on the loop's thread or on a kernel worker. It has
// no I/O and reads no clock. The rules are D1 to D3 of src/io/README.md.
class SubmissionPolicy {
 public:
  // The block layer waits for a free request. A SATA disk has 64.
  static constexpr size_t kMaxDirectDepth = 32;
  // A disk with transfers in flight and no completion for this long may have hung.
  static constexpr Duration kMaxCompletionGap = 10ms;
  // After this long without a transfer, a disk may have hung, and its metadata left the cache.
  static constexpr Duration kMaxIdleTime = 1s;

  explicit SubmissionPolicy(NonBlockingTransfers transfers) : transfers_(transfers) {}

  // Returns whether the transfer starts on the loop's thread. `file_completion_time` is when the
  // last transfer of its file completed.
  bool StartTransfer(Instant now, bool is_durable_write, Instant file_completion_time) {
    if (in_flight_count_++ == 0) progress_time_ = now;
    if (in_flight_count_ > kMaxDirectDepth || progress_time_ < now - kMaxCompletionGap)
      return false;
    if (transfers_ != NonBlockingTransfers::kDurableWrites) {
      return transfers_ == NonBlockingTransfers::kAll && completion_time_ >= now - kMaxIdleTime;
    }
    return is_durable_write && file_completion_time >= now - kMaxIdleTime;
  }

  void FinishTransfer(Instant now) {
    --in_flight_count_;
    progress_time_ = completion_time_ = now;
  }

 private:
  const NonBlockingTransfers transfers_;
  size_t in_flight_count_ = 0;
  Instant progress_time_;
  Instant completion_time_ = Instant::min();
};

}  // namespace cleat
