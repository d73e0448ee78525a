#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <deque>

#include "io/run_task.h"
#include "io/unique_fd.h"
#include "roofline.h"

namespace cleat {
namespace {

constexpr uint64_t kFileBytes = 128 * kMiB;

Buffer MakeAlignedBuffer(size_t size) {
  Buffer buffer = Buffer::AllocateAligned(AlignUp(size, kBlockBytes));
  std::fill_n(buffer.data(), buffer.size(), 'x');
  return buffer;
}

// Yields offsets as a circular log does.
class OffsetSequence {
 public:
  uint64_t Advance(uint64_t size) {
    if (next_offset_ + size > kFileBytes) next_offset_ = 0;
    return std::exchange(next_offset_, next_offset_ + size);
  }

 private:
  uint64_t next_offset_ = 0;
};

class LogWriter final : public Workload {
 public:
  explicit LogWriter(const RooflineOptions& options)
      : payload_(MakeAlignedBuffer(options.payload_bytes)), group_commit_(options.group_commit) {}

  Task<Status> PrewriteFile(IoThread& thread, std::filesystem::path directory, std::string name) {
    CLEAT_CO_ASSIGN_OR_RETURN(const auto disk, thread.OpenDisk(directory));
    CLEAT_CO_ASSIGN_OR_RETURN(file_, co_await disk->Open(std::move(name), OpenMode::kCreate));
    CLEAT_CO_RETURN_IF_ERROR(co_await file_->Write(
        0, std::vector(kFileBytes / kBulkPayloadBytes, bulk_payload_), Durability::kUnsynced));
    co_return co_await file_->Sync();
  }

  Task<Status> StartOperation(bool is_bulk) override {
    if (group_commit_ && !is_bulk) {
      Task<Status> task = waiting_.emplace_back().GetTask();
      if (!group_writer_.IsRunning()) group_writer_ = WriteGroups();
      return task;
    }
    const Buffer& payload = is_bulk ? bulk_payload_ : payload_;
    return file_->Write(offsets_.Advance(payload.size()), {payload}, Durability::kDurable);
  }

 private:
  Task<> WriteGroups() {
    while (!waiting_.empty()) {
      const size_t count = std::min<size_t>(waiting_.size(), kFileBytes / payload_.size());
      std::vector<Buffer> payloads(count, payload_);
      const Status status = co_await file_->Write(offsets_.Advance(count * payload_.size()),
                                                  std::move(payloads), Durability::kDurable);
      for (size_t index = 0; index < count; ++index) {
        waiting_.front().Set(status);
        waiting_.pop_front();
      }
    }
  }

  const Buffer payload_;
  const bool group_commit_;
  const Buffer bulk_payload_ = MakeAlignedBuffer(kBulkPayloadBytes);
  OffsetSequence offsets_;
  std::shared_ptr<File> file_;
  std::deque<Promise<Status>> waiting_;
  Task<> group_writer_;
};

}  // namespace

Status StartLogWriter(const RooflineOptions& options, const std::string& name, WorkloadLoop& loop) {
  CLEAT_ASSIGN_OR_RETURN(loop.thread, IoThread::Start("roofline-writer", options.io));
  return RunTaskAndWait(*loop.thread, [&] {
    auto writer = std::make_unique<LogWriter>(options);
    Task<Status> task = writer->PrewriteFile(*loop.thread, options.directory, name);
    loop.workload = std::move(writer);
    return task;
  });
}

Result<Measurement> MeasureBlockingWrite(const RooflineOptions& options) {
  WorkloadLoop prewriter;
  CLEAT_RETURN_IF_ERROR(StartLogWriter(options, "log-0", prewriter));
  const std::string path = options.directory / "log-0";
  struct statfs file_system = {};
  const bool is_tmpfs =
      statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
  const UniqueFd fd(open(path.c_str(), O_WRONLY | O_DSYNC | (is_tmpfs ? 0 : O_DIRECT)));
  if (!fd) return Status::FromErrno(errno, "open " + path);
  const Buffer payload = MakeAlignedBuffer(options.payload_bytes);
  OffsetSequence offsets;
  return MeasureCalls(options, [&] {
    const auto offset = static_cast<off_t>(offsets.Advance(payload.size()));
    if (pwrite(fd.get(), payload.data(), payload.size(), offset) == std::ssize(payload)) {
      return Status();
    }
    return Status::FromErrno(errno, "write " + path);
  });
}

Result<Measurement> MeasureDurableWrite(const RooflineOptions& options) {
  std::vector<WorkloadLoop> writers(options.loop_count);
  for (size_t index = 0; index < writers.size(); ++index) {
    CLEAT_RETURN_IF_ERROR(StartLogWriter(options, fmt::format("log-{}", index), writers[index]));
  }
  return MeasureLoops(options, writers);
}

}  // namespace cleat
