#include "chunkserver/node/disk_monitor.h"

#include <algorithm>

#include "base/product_limits.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "io/forwarding_disk.h"
#include "store/store_files.h"

namespace cleat {
namespace {

constexpr int kMaxReadFailures = kDiskFailureTimeout / kDiskCheckInterval;
constexpr int kMaxCheckIntervals = kDiskHangTimeout / kDiskCheckInterval;

Status MakeDeletionError(std::string_view name) {
  return {StatusCode::kNotFound, "file \"{}\" was deleted from the data directory", name};
}

Status MakeTruncationError(std::string_view name, uint64_t size_bytes) {
  return {StatusCode::kCorruptData, "file \"{}\" was truncated to {} bytes", name, size_bytes};
}

Task<bool> IsFileAbsent(Disk& disk, std::string name) {
  const auto file = co_await disk.Open(std::move(name), OpenMode::kExisting);
  co_return file.status().code() == StatusCode::kNotFound;
}

}  // namespace

class DiskMonitor::TrackedFile final : public File {
 public:
  TrackedFile(Clock& clock, Disk& disk, FileRegistry& registry, std::string name,
              std::shared_ptr<File> file, uint64_t size_bytes)
      : link_(std::make_shared<Link>(clock, disk, registry, std::move(name), size_bytes)),
        file_(std::move(file)) {}

  Task<Status> Write(uint64_t offset, std::vector<Buffer> buffers, Durability durability) override {
    Task<Status> write = file_->Write(offset, std::move(buffers), durability);
    if (!IsDurable(durability)) return write;
    return VerifyAfter(std::move(write), link_, /*checks_size=*/true);
  }

  Task<Status> FillAndWrite(uint64_t offset, Buffer buffer, Durability durability,
                            BufferProcessor fill) override {
    CLEAT_CHECK(IsDurable(durability));
    return VerifyAfter(file_->FillAndWrite(offset, std::move(buffer), durability, std::move(fill)),
                       link_, /*checks_size=*/true);
  }

  // A truncated image costs only its replica, so the store looks for that itself.
  Task<Status> Sync() override { return VerifyAfter(file_->Sync(), link_, /*checks_size=*/false); }

  Task<Result<Buffer>> Read(ByteRange range) override {
    return link_->registry.IsUnreadable() ? ReadWhenReadable(file_, range, link_)
                                          : file_->Read(range);
  }
  Task<Result<Buffer>> ReadAndInspect(ByteRange range, BufferProcessor inspect) override {
    return link_->registry.IsUnreadable() ? File::ReadAndInspect(range, std::move(inspect))
                                          : file_->ReadAndInspect(range, std::move(inspect));
  }
  Task<Status> Allocate(ByteRange range) override { return file_->Allocate(range); }
  Task<Status> PunchHole(ByteRange range) override { return file_->PunchHole(range); }
  Task<Result<uint64_t>> GetSize() override { return file_->GetSize(); }

 private:
  struct Link {
    Clock& clock;
    Disk& disk;
    FileRegistry& registry;
    std::string name;
    uint64_t size_bytes = 0;  // At the open.
  };

  static Task<> WaitUntilReadable(const Link& link) {
    while (link.registry.IsUnreadable()) co_await Sleep(link.clock, kDiskCheckInterval);
  }

  static Task<Result<Buffer>> ReadWhenReadable(std::shared_ptr<File> file, ByteRange range,
                                               std::shared_ptr<const Link> link) {
    co_await WaitUntilReadable(*link);
    co_return co_await file->Read(range);
  }

  // Afterwards, so that a success shows that the next process would have found the data.
  static Task<Status> VerifyAfter(Task<Status> operation, std::shared_ptr<const Link> link,
                                  bool checks_size) {
    CLEAT_CO_RETURN_IF_ERROR(co_await operation);
    if (link->registry.IsUnreadable()) co_await WaitUntilReadable(*link);
    CLEAT_CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> size_bytes,
                              link->registry.VerifyFile(link->disk, link->name));
    if (!checks_size || !size_bytes || *size_bytes >= link->size_bytes) co_return Status();
    const Status failure = MakeTruncationError(link->name, *size_bytes);
    link->registry.SetFailure(failure);
    co_return failure;
  }

  std::shared_ptr<const Link> link_;
  std::shared_ptr<File> file_;
};

class DiskMonitor::TrackedDisk final : public ForwardingDisk {
 public:
  TrackedDisk(Clock& clock, Disk& disk, FileRegistry& registry)
      : ForwardingDisk(disk), clock_(clock), registry_(registry) {}

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override {
    // Creating a deleted file again would hide the deletion.
    const bool creates_file = mode == OpenMode::kCreate && !registry_.Contains(name);
    Task<Result<std::shared_ptr<File>>> opening =
        creates_file ? CreateFile(name) : disk_.Open(name, OpenMode::kExisting);
    CLEAT_CO_ASSIGN_OR_RETURN(std::shared_ptr<File> file, co_await opening);
    CLEAT_CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> size_bytes,
                              registry_.VerifyFile(disk_, name));
    co_return std::make_shared<TrackedFile>(clock_, disk_, registry_, std::move(name),
                                            std::move(file), size_bytes.value_or(0));
  }

  Task<Status> Remove(std::string name) override {
    registry_.Erase(name);
    return disk_.Remove(std::move(name));
  }

  Task<Status> Rename(std::string name, std::string new_name) override {
    registry_.Erase(name);
    CLEAT_CO_RETURN_IF_ERROR(co_await disk_.Rename(name, new_name));
    registry_.Insert(new_name);
    co_return Status();
  }

 private:
  Task<Result<std::shared_ptr<File>>> CreateFile(std::string name) {
    // A wiped directory must stay empty, or the next process would refuse to format it.
    if (co_await IsFileAbsent(disk_, std::string(kIdentityFileName))) {
      co_return MakeDeletionError(kIdentityFileName);
    }
    Result<std::shared_ptr<File>> file = co_await disk_.Open(name, OpenMode::kCreate);
    if (co_await IsFileAbsent(disk_, std::string(kIdentityFileName))) {  // Wiped meanwhile.
      std::ignore = co_await disk_.Remove(name);
      co_return MakeDeletionError(kIdentityFileName);
    }
    if (file.ok()) registry_.Insert(name);
    co_return file;
  }

  Clock& clock_;
  FileRegistry& registry_;
};

void DiskMonitor::FileRegistry::Insert(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  file_ids_[name] = 0;
}

void DiskMonitor::FileRegistry::Erase(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  file_ids_.erase(name);
}

bool DiskMonitor::FileRegistry::Contains(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return file_ids_.contains(name);
}

std::vector<std::string> DiskMonitor::FileRegistry::SelectNextNames() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> selected(
      std::min(file_ids_.size(), CountFilesPerCheck(file_ids_.size(), kDiskCheckInterval)));
  for (std::string& name : selected) {
    const auto next = file_ids_.upper_bound(last_selected_name_);
    name = last_selected_name_ = (next == file_ids_.end() ? file_ids_.begin() : next)->first;
  }
  return selected;
}

Result<std::optional<uint64_t>> DiskMonitor::FileRegistry::VerifyFile(Disk& disk,
                                                                      const std::string& name) {
  const Result<FileAttributes> attributes = disk.GetAttributes(name);
  const std::scoped_lock lock(mutex_);
  const auto entry = file_ids_.find(name);
  const bool is_absent = attributes.status().code() == StatusCode::kNotFound;
  if (entry == file_ids_.end() || (!attributes.ok() && !is_absent))
    return std::optional<uint64_t>();
  if (!is_absent && entry->second == 0) entry->second = attributes->id;
  if (!is_absent && entry->second == attributes->id) return std::optional(attributes->size_bytes);
  const Status failure =
      is_absent ? MakeDeletionError(name)
                : Status(StatusCode::kNotFound, "file \"{}\" was replaced by another", name);
  if (failure_.ok()) failure_ = failure;
  return failure;
}

void DiskMonitor::FileRegistry::SetFailure(const Status& failure) {
  const std::scoped_lock lock(mutex_);
  if (failure_.ok()) failure_ = failure;
}

Status DiskMonitor::FileRegistry::GetFailure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

DiskMonitor::DiskMonitor(Clock& clock, Disk& disk) : clock_(clock), disk_(disk) {}

DiskMonitor::~DiskMonitor() = default;

Disk& DiskMonitor::TrackDisk(Clock& clock, Disk& disk) {
  return *tracked_disks_.emplace_back(std::make_unique<TrackedDisk>(clock, disk, registry_));
}

Task<Status> DiskMonitor::TrackExistingFiles() {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, co_await disk_.ListFiles());
  for (const std::string& name : names) {
    if (name.starts_with(kStoreFilePrefix)) registry_.Insert(name);
  }
  co_return Status();
}

Task<Status> DiskMonitor::WaitForFailure(Callback<void(const Status&)> on_hang_changed) {
  on_hang_changed_ = std::move(on_hang_changed);
  while (true) {
    CLEAT_CO_RETURN_IF_ERROR(co_await WaitForCheck(CheckIdentityFile()));
    co_await Sleep(clock_, kDiskCheckInterval);
    CLEAT_CO_RETURN_IF_ERROR(registry_.GetFailure());
    for (std::string& name : registry_.SelectNextNames()) {
      CLEAT_CO_RETURN_IF_ERROR(co_await WaitForCheck(CheckStoreFile(std::move(name))));
    }
  }
}

// It counts intervals, so that a pause of the process is not taken for a hung disk.
Task<Status> DiskMonitor::WaitForCheck(Task<Status> check) {
  for (int count = 0; count < kMaxCheckIntervals && !check.IsDone(); ++count) {
    co_await WaitWithTimeout(clock_, check, kDiskCheckInterval);
  }
  if (check.IsDone()) co_return co_await check;
  CLEAT_COVER("disk_found_hung");
  on_hang_changed_(
      Status(StatusCode::kTimeout, "it has not answered for {} s", kDiskHangTimeout / 1s));
  const Status status = co_await check;
  if (!registry_.IsUnreadable()) on_hang_changed_(Status());
  co_return status;
}

Task<Status> DiskMonitor::CheckIdentityFile() {
  const auto file = co_await disk_.Open(std::string(kIdentityFileName), OpenMode::kExisting);
  if (file.status().code() == StatusCode::kNotFound) co_return MakeDeletionError(kIdentityFileName);
  // Any other error may be a lack of descriptors. A file system that has shut down fails reads too.
  if (file.ok()) identity_file_ = *file;
  if (!identity_file_) co_return Status();
  if (const Result<uint64_t> size = co_await identity_file_->GetSize();
      size.ok() && *size < kBlockBytes) {
    co_return MakeTruncationError(kIdentityFileName, *size);
  }
  const Result<Buffer> block = co_await identity_file_->Read({0, kBlockBytes});
  read_failure_count_ = block.ok() ? 0 : std::min(read_failure_count_ + 1, kMaxReadFailures);
  const bool is_unreadable = read_failure_count_ == kMaxReadFailures;
  if (registry_.SetUnreadable(is_unreadable) == is_unreadable) co_return Status();
  if (is_unreadable) CLEAT_COVER("disk_found_unreadable");
  on_hang_changed_(
      block.status().WithContext(fmt::format("{} consecutive reads failed", kMaxReadFailures)));
  co_return Status();
}

Task<Status> DiskMonitor::CheckStoreFile(std::string name) {
  // The open keeps a slow lookup off this thread.
  const auto file = co_await disk_.Open(name, OpenMode::kExisting);
  if (!file.ok() && file.status().code() != StatusCode::kNotFound) co_return Status();
  co_return registry_.VerifyFile(disk_, name).status();
}

}  // namespace cleat
