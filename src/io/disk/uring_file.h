#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/disk.h"
#include "io/disk/space_reserve.h"
#include "io/disk/submission_policy.h"
#include "io/loop/event_loop.h"

namespace cleat {

// A File whose operations all go through the loop's ring. Each operation
// holds a reference, so the descriptor stays open until the last one completes. Loop thread only,
// destruction included.
class UringFile : public File, public std::enable_shared_from_this<UringFile> {
 public:
  // `path` is for error messages.
  UringFile(EventLoop& loop, UniqueFd fd, std::string path)
      : loop_(loop), fd_(std::move(fd)), path_(std::move(path)) {}
  ~UringFile() override;

  // These are shared by the files of a disk.
  void SetReserve(std::shared_ptr<SpaceReserve> reserve) { reserve_ = std::move(reserve); }
  void SetSubmissionPolicy(std::shared_ptr<SubmissionPolicy> policy) {
    policy_ = std::move(policy);
  }

  Task<Result<Buffer>> Read(ByteRange range) override;
  Task<Status> Write(uint64_t offset, std::vector<Buffer> buffers, Durability durability) override;
  Task<Result<Buffer>> ReadAndInspect(ByteRange range, BufferProcessor inspect) override;
  Task<Status> FillAndWrite(uint64_t offset, Buffer buffer, Durability durability,
                            BufferProcessor fill) override;
  Task<Status> Sync() override;
  Task<Status> Allocate(ByteRange range) override;
  Task<Status> PunchHole(ByteRange range) override;
  Task<Result<uint64_t>> GetSize() override;

 protected:
  using Buffers = absl::InlinedVector<Buffer, 1>;

  // The state of one read or write, which may take several system calls.
  struct Transfer : FreeListAllocated {
    std::optional<Durability> durability;  // Absent for a read.
    uint64_t total_bytes = 0;
    ByteRange remaining;
    Buffers buffers;
    Callback<void(Status, Transfer&)> finish;
    BufferProcessor processor;  // May be null.
    bool needs_processing = false;
    size_t buffer_index = 0;
    size_t buffer_offset = 0;
    absl::InlinedVector<iovec, 2> vectors;

    bool IsRead() const { return !durability; }
    void Finish(Status status) { finish(std::move(status), *this); }
    // Runs `processor`, unless it has run.
    void ProcessBuffer() {
      if (std::exchange(needs_processing, false)) processor(buffers.front());
    }
    // Points `vectors` at up to `max_bytes` of the remaining range.
    void FillVectors(uint64_t max_bytes);
    void Advance(uint64_t byte_count);
  };

  // A sync or a fallocate.
  struct Operation {
    const char* verb;
    std::function<void(io_uring_sqe*)> prepare;
    Promise<Status> promise;
  };

  // Only the emulated disk overrides these.
  virtual void StartTransfer(std::unique_ptr<Transfer> transfer);
  virtual void ContinueTransfer(std::unique_ptr<Transfer> transfer);
  virtual void StartOperation(Operation operation) { SubmitOperation(std::move(operation)); }

  void SubmitOperation(Operation operation);
  // `result` is a byte count or a negated error number.
  void HandleTransferResult(std::unique_ptr<Transfer> transfer, int64_t result);

  EventLoop& GetLoop() const { return loop_; }
  int GetDescriptor() const { return fd_.get(); }
  // Whether an Operation is in progress.
  bool HasRingOperations() const { return ring_operation_count_ > 0; }

 private:
  Task<Status> RunOperation(const char* verb, std::function<void(io_uring_sqe*)> prepare);
  Task<Status> RunFallocate(const char* verb, int mode, ByteRange range);
  Task<Status> RunWrite(uint64_t offset, Buffers buffers, Durability durability,
                        BufferProcessor fill);
  // Runs the processor, here or on a helper. Then it finishes a read, or submits a write.
  void ProcessAndResume(std::unique_ptr<Transfer> transfer);
  void RunTransfer(std::optional<Durability> durability, uint64_t offset, Buffers buffers,
                   BufferProcessor processor, Callback<void(Status, Transfer&)> finish);

  EventLoop& loop_;
  UniqueFd fd_;
  const std::string path_;
  size_t ring_operation_count_ = 0;
  Instant completion_time_ = Instant::min();  // Of the last transfer through the ring.
  // These may be null.
  std::shared_ptr<SpaceReserve> reserve_;
  std::shared_ptr<SubmissionPolicy> policy_;
};

}  // namespace cleat
