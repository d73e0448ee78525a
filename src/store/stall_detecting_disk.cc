#include "store/stall_detecting_disk.h"

#include <utility>

#include "base/tuning.h"

namespace cleat {

class StallDetectingDisk::TrackedFile final : public File {
 public:
  TrackedFile(StallDetectingDisk& disk, std::shared_ptr<File> file)
      : disk_(disk), file_(std::move(file)) {}

  Task<Result<Buffer>> Read(ByteRange range) override { return disk_.Track(file_->Read(range)); }
  Task<Status> Write(uint64_t offset, std::vector<Buffer> buffers, Durability durability) override {
    return disk_.Track(file_->Write(offset, std::move(buffers), durability));
  }
  Task<Result<Buffer>> ReadAndInspect(ByteRange range, BufferProcessor inspect) override {
    return disk_.Track(file_->ReadAndInspect(range, std::move(inspect)));
  }
  Task<Status> FillAndWrite(uint64_t offset, Buffer buffer, Durability durability,
                            BufferProcessor fill) override {
    return disk_.Track(file_->FillAndWrite(offset, std::move(buffer), durability, std::move(fill)));
  }
  Task<Status> Sync() override { return disk_.Track(file_->Sync()); }
  Task<Status> Allocate(ByteRange range) override { return disk_.Track(file_->Allocate(range)); }
  Task<Status> PunchHole(ByteRange range) override { return disk_.Track(file_->PunchHole(range)); }
  Task<Result<uint64_t>> GetSize() override { return file_->GetSize(); }

 private:
  StallDetectingDisk& disk_;
  std::shared_ptr<File> file_;
};

bool StallDetectingDisk::DetectStall(Duration interval) {
  while (!earlier_tokens_.empty() && earlier_tokens_.front().expired()) earlier_tokens_.pop_front();
  if (std::ssize(earlier_tokens_) * interval >= kDiskStallTimeout) return true;
  earlier_tokens_.emplace_back(std::exchange(token_, std::make_shared<char>()));
  return false;
}

Task<Result<std::shared_ptr<File>>> StallDetectingDisk::Open(std::string name, OpenMode mode) {
  CLEAT_CO_ASSIGN_OR_RETURN(auto file, co_await Track(disk_.Open(std::move(name), mode)));
  co_return std::shared_ptr<File>(std::make_shared<TrackedFile>(*this, std::move(file)));
}

}  // namespace cleat
