#include "store/log/batch_writer.h"

#include <algorithm>
#include <utility>

#include "base/concurrency.h"
#include "base/test_hooks.h"

namespace cleat {
namespace {

// With these, the blocks of one write hold a record of the write's nominal size.
constexpr uint64_t kFramingBlockCount = 2;
constexpr Duration kLatencySampleLifetime = 2s;

}  // namespace

void BatchEncoding::FillBlocks(const Buffer& blocks) {
  encoder.FillBlocks(blocks);
  if (!encoder.IsDone()) return;
  for (const std::shared_ptr<LogEntry>& entry : unhashed_entries) entry->ComputeImageChecksums();
}

Task<Status> BatchWriter::WriteAtOnce(BatchEncoding& encoding) {
  const BatchEncoder& encoder = encoding.encoder;
  const uint64_t block_count = encoder.CountRemainingBlocks();
  if (block_count > kSequentialIoBytes / kBlockBytes + kFramingBlockCount) {
    return WriteInBackground(encoding, WorkClass::kReplication, nullptr);
  }
  const uint64_t position = encoder.GetPosition();
  Buffer blocks = encoder.AllocateBlocks(block_count);
  auto fill = [owned = std::make_unique<BatchEncoding>(std::move(encoding))](const Buffer& output) {
    owned->FillBlocks(output);
  };
  return WriteBlocks(position, std::move(blocks), Durability::kDurable, std::move(fill));
}

Task<Status> BatchWriter::WriteInBackground(BatchEncoding& encoding, WorkClass work_class,
                                            Callback<> on_start) {
  BatchEncoder& encoder = encoding.encoder;
  const uint64_t batch_bytes = encoder.CountRemainingBlocks() * kBlockBytes;
  TaskWindow writes;
  while (!encoder.IsDone() && !writes.HasFailed()) {
    const uint64_t max_bytes = disk_.LimitOperationBytes(kSequentialIoBytes);
    const uint64_t block_count =
        std::min(encoder.CountRemainingBlocks(), max_bytes / kBlockBytes + kFramingBlockCount);
    const auto queue_time =
        write_queue_times_.insert(write_queue_times_.end(), runtime_.clock.Now());
    DiskScheduler::Permit permit =
        co_await disk_.Acquire({work_class}, block_count * kBlockBytes, batch_bytes);
    const Buffer blocks = encoder.AllocateBlocks(block_count);
    writes.Add(disk_.Track(std::move(permit), EncodeAndWrite(encoding, blocks, queue_time)));
    encoder.SkipBlocks(blocks);
    if (on_start) std::exchange(on_start, nullptr)();
  }
  co_return co_await writes.Drain();
}

Task<Status> BatchWriter::EncodeAndWrite(BatchEncoding encoding, Buffer blocks,
                                         TimeList::iterator queue_time) {
  const uint64_t position = encoding.encoder.GetPosition();
  co_await runtime_.executor.RunBulkWork(
      blocks.size(),
      [encoding = std::move(encoding), blocks]() mutable { encoding.FillBlocks(blocks); });
  write_queue_times_.erase(queue_time);
  co_return co_await WriteBlocks(position, std::move(blocks), Durability::kDurableBackground);
}

Task<Status> BatchWriter::WriteBlocks(uint64_t position, Buffer blocks, Durability durability,
                                      BufferProcessor fill) {
  const auto start_time = write_start_times_.insert(write_start_times_.end(), runtime_.clock.Now());
  written_bytes_ += blocks.size();
  Status status = co_await file_.Write(position, blocks, durability, std::move(fill));
  while (ShouldRepeat(status)) {
    co_await Sleep(runtime_.clock, kSharedRetryDelay);
    status = co_await file_.Write(position, blocks, durability);
  }
  const Instant now = runtime_.clock.Now();
  // Weighs a sample by the time that it stands for, so that the average spans about a second.
  const double weight =
      std::min((now - last_completion_time_) / std::chrono::duration<double>(0.5), 0.5);
  last_latency_ = now - *start_time;
  const auto change = (last_latency_ - average_latency_) * weight;
  average_latency_ += std::chrono::round<Duration>(change);
  last_completion_time_ = now;
  write_start_times_.erase(start_time);
  co_return status;
}

Task<Status> BatchWriter::WriteSuperblock(Superblock superblock) {
  Status status;
  while (ShouldRepeat(status = co_await file_.WriteSuperblock(superblock))) {
    co_await Sleep(runtime_.clock, kSharedRetryDelay);
  }
  co_return status;
}

bool BatchWriter::ShouldRepeat(const Status& status) const {
  if (status.code() != StatusCode::kNoSpace || !failure_.ok()) return false;
  CLEAT_COVER("store_repeated_log_write");
  return true;
}

Duration BatchWriter::GetWriteLatency() const {
  const Instant now = runtime_.clock.Now();
  const bool is_recent = now - last_completion_time_ < kLatencySampleLifetime;
  return std::max(is_recent ? average_latency_ : 0ns, GetOldestWriteAge(now));
}

Duration BatchWriter::GetCurrentWriteLatency() const {
  const Instant now = runtime_.clock.Now();
  const bool is_recent = now - last_completion_time_ < kIdlePeriod;
  // While other writes complete, a wait for a turn shows load and not a slow disk.
  const bool is_advancing = now - last_completion_time_ < kStallTimeout;
  const Duration started_age = write_start_times_.empty() ? 0ns : now - write_start_times_.front();
  return std::max(is_recent ? last_latency_ : 0ns,
                  is_advancing ? started_age : GetOldestWriteAge(now));
}

Duration BatchWriter::GetOldestWriteAge(Instant now) const {
  Duration latency = write_start_times_.empty() ? 0ns : now - write_start_times_.front();
  // A shorter wait for a turn or for encoding is ordinary load, and says nothing about the disk.
  if (!write_queue_times_.empty() && now - write_queue_times_.front() >= kStallTimeout) {
    latency = std::max(latency, now - write_queue_times_.front());
  }
  return latency;
}

}  // namespace cleat
