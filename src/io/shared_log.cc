#include "io/shared_log.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/spin_lock.h"

namespace cleat {
namespace {

// A larger batch is written alone, so that no small one waits for it.
constexpr uint64_t kMaxGroupBytes = 168 * kKiB;
// The superblocks stay in the shard's own file.
constexpr uint64_t kShardSuperblockBytes = 2 * kBlockBytes;

// A shard's log file, whose batches are in the shared ring.
class RedirectedLogFile final : public File,
                                public std::enable_shared_from_this<RedirectedLogFile> {
 public:
  RedirectedLogFile(std::shared_ptr<File> file, SharedLog& log, SharedLog::Handle& handle)
      : file_(std::move(file)), log_(log), handle_(handle) {}

  Task<Result<Buffer>> Read(ByteRange range) override {
    const Buffer result = Buffer::AllocateAligned(range.length);
    for (uint64_t offset = range.offset; offset < range.end();) {
      const std::optional<uint64_t> start = FindRingOffset(offset);
      uint64_t length = kBlockBytes;
      while (offset + length < range.end() &&
             FindRingOffset(offset + length) ==
                 (start ? std::optional(*start + length) : std::nullopt)) {
        length += kBlockBytes;
      }
      File& source = start ? *handle_.file : *file_;
      CLEAT_CO_ASSIGN_OR_RETURN(const Buffer part,
                                co_await source.Read({start.value_or(offset), length}));
      std::ranges::copy(part.view(), result.data() + (offset - range.offset));
      offset += length;
    }
    co_return result;
  }

  Task<Status> Write(uint64_t offset, std::vector<Buffer> buffers, Durability durability) override {
    if (durability != Durability::kDurable || offset < kShardSuperblockBytes) {
      return file_->Write(offset, std::move(buffers), durability);
    }
    CLEAT_CHECK(buffers.size() == 1);
    const ByteRange range{offset, buffers[0].size()};
    auto on_completion = [loop = handle_.loop, weak = weak_from_this(), range](
                             const Status& status, uint64_t ring_offset) {
      loop->Post([weak, range, status, ring_offset] {
        if (const auto self = weak.lock()) self->FinishWrite(range, status, ring_offset);
      });
    };
    Task<Status> task = promises_[offset].GetTask();
    log_.Submit(handle_, {std::move(buffers[0]), std::move(on_completion)});
    return task;
  }

  Task<Status> Sync() override { return file_->Sync(); }
  Task<Status> Allocate(ByteRange range) override { return file_->Allocate(range); }
  Task<Status> PunchHole(ByteRange range) override { return file_->PunchHole(range); }
  Task<Result<uint64_t>> GetSize() override { return file_->GetSize(); }

 private:
  std::optional<uint64_t> FindRingOffset(uint64_t offset) const {
    const size_t index = offset / kBlockBytes;
    return index < ring_offsets_.size() ? ring_offsets_[index] : std::nullopt;
  }

  void FinishWrite(ByteRange range, const Status& status, uint64_t ring_offset) {
    ring_offsets_.resize(std::max(ring_offsets_.size(), range.end() / kBlockBytes));
    for (uint64_t offset = 0; offset < range.length; offset += kBlockBytes) {
      ring_offsets_[(range.offset + offset) / kBlockBytes] = ring_offset + offset;
    }
    promises_.extract(range.offset).mapped().Set(status);
  }

  const std::shared_ptr<File> file_;
  SharedLog& log_;
  SharedLog::Handle& handle_;
  std::deque<std::optional<uint64_t>> ring_offsets_;         // For each block of the file.
  absl::flat_hash_map<uint64_t, Promise<Status>> promises_;  // By the write's offset.
};

class RedirectingDisk final : public Disk {
 public:
  RedirectingDisk(std::unique_ptr<Disk> disk, SharedLog& log, SharedLog::Handle& handle)
      : disk_(std::move(disk)), log_(log), handle_(handle) {}

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override {
    CLEAT_CO_ASSIGN_OR_RETURN(std::shared_ptr<File> file, co_await disk_->Open(name, mode));
    if (name.ends_with(".log")) file = std::make_shared<RedirectedLogFile>(file, log_, handle_);
    co_return file;
  }
  Task<Status> Remove(std::string name) override { return disk_->Remove(std::move(name)); }
  Task<Status> SyncDirectory() override { return disk_->SyncDirectory(); }
  Task<Result<std::vector<std::string>>> ListFiles() override { return disk_->ListFiles(); }
  Result<DiskSpace> GetSpace() override { return disk_->GetSpace(); }
  Task<std::string> FindExhaustedResource(uint64_t file_bytes) override {
    return disk_->FindExhaustedResource(file_bytes);
  }

 private:
  const std::unique_ptr<Disk> disk_;
  SharedLog& log_;
  SharedLog::Handle& handle_;
};

}  // namespace

Task<Result<SharedLog::Handle*>> SharedLog::OpenHandle(EventLoop& loop, Disk& disk) {
  // Beside the data directory, which must be empty until it is formatted.
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await disk.Open("../shared.ring", OpenMode::kCreate));
  if (handles_.empty()) {
    const Buffer zeros = Buffer::AllocateAligned(kMiB);
    std::fill_n(zeros.data(), zeros.size(), 0);
    CLEAT_CO_RETURN_IF_ERROR(co_await file->Allocate({0, ring_bytes_}));
    for (uint64_t offset = 0; offset < ring_bytes_; offset += zeros.size()) {
      std::vector<Buffer> buffers(1, zeros);
      CLEAT_CO_RETURN_IF_ERROR(
          co_await file->Write(offset, std::move(buffers), Durability::kUnsynced));
    }
    CLEAT_CO_RETURN_IF_ERROR(co_await file->Sync());
  }
  co_return &handles_.emplace_back(&loop, file);
}

std::unique_ptr<Disk> SharedLog::WrapDisk(std::unique_ptr<Disk> disk, Handle& handle) {
  return std::make_unique<RedirectingDisk>(std::move(disk), *this, handle);
}

void SharedLog::Submit(Handle& caller, Append append) {
  auto lock = LockWithSpinning(mutex_);
  if (append.blocks.size() > kMaxGroupBytes) {
    const uint64_t ring_offset = AllocateRange(append.blocks.size());
    lock.unlock();
    std::vector<Append> group;
    group.push_back(std::move(append));
    return caller.writes->Add(WriteGroup(caller, ring_offset, std::move(group), /*is_bulk=*/true));
  }
  queued_bytes_ += append.blocks.size();
  queue_.push_back(std::move(append));
  if (write_count_ >= max_partial_writes_ && queued_bytes_ <= kMaxGroupBytes) return;
  lock.unlock();
  if (writer_ == nullptr) return StartWrites(caller);
  writer_->loop->Post([this] { StartWrites(*writer_); });
}

void SharedLog::StartWrites(Handle& handle) {
  while (handle.file) {
    auto lock = LockWithSpinning(mutex_);
    if (queue_.empty()) return;
    if (write_count_ >= max_partial_writes_ && queued_bytes_ <= kMaxGroupBytes) return;
    std::vector<Append> group;
    uint64_t group_bytes = 0;
    while (!queue_.empty() && group_bytes + queue_.front().blocks.size() <= kMaxGroupBytes) {
      group_bytes += group.emplace_back(std::move(queue_.front())).blocks.size();
      queue_.pop_front();
    }
    queued_bytes_ -= group_bytes;
    ++write_count_;
    const uint64_t ring_offset = AllocateRange(group_bytes);
    lock.unlock();
    handle.loop->RecordDataTransfer();
    handle.writes->Add(WriteGroup(handle, ring_offset, std::move(group), /*is_bulk=*/false));
  }
}

uint64_t SharedLog::AllocateRange(uint64_t byte_count) {
  if (head_offset_ + byte_count > ring_bytes_) head_offset_ = 0;
  return std::exchange(head_offset_, head_offset_ + byte_count);
}

Task<> SharedLog::WriteGroup(Handle& handle, uint64_t ring_offset, std::vector<Append> group,
                             bool is_bulk) {
  std::vector<Buffer> buffers;
  buffers.reserve(group.size());
  for (const Append& append : group) buffers.push_back(append.blocks);
  const Status status =
      co_await handle.file->Write(ring_offset, std::move(buffers), Durability::kDurable);
  for (Append& append : group) {
    append.on_completion(status, std::exchange(ring_offset, ring_offset + append.blocks.size()));
  }
  if (is_bulk) co_return;
  {
    const auto lock = LockWithSpinning(mutex_);
    --write_count_;
  }
  StartWrites(handle);
}

}  // namespace cleat
