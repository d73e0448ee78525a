#include "chunkserver/node/disk_monitor.h"

#include <algorithm>

#include "base/product_limits.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/log_file.h"

namespace cleat {
namespace {

constexpr int kMaxReadFailures = kDiskFailureTimeout / kDiskCheckInterval;

Status MakeDeletionError(std::string_view name) {
  return {StatusCode::kNotFound, "file \"{}\" was deleted from the data directory", name};
}

Task<bool> IsFileAbsent(Disk& disk, std::string name) {
  const auto file = co_await disk.Open(std::move(name), OpenMode::kExisting);
  co_return file.status().code() == StatusCode::kNotFound;
}

}  // namespace

class DiskMonitor::TrackedDisk final : public Disk {
 public:
  TrackedDisk(Disk& disk, FileRegistry& registry) : disk_(disk), registry_(registry) {}

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override {
    // Creating a deleted file again would hide the deletion.
    if (mode == OpenMode::kCreate && !registry_.Contains(name)) return CreateFile(std::move(name));
    return disk_.Open(std::move(name), OpenMode::kExisting);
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

  Task<Status> SyncDirectory() override { return disk_.SyncDirectory(); }
  Task<Result<std::vector<std::string>>> ListFiles() override { return disk_.ListFiles(); }
  Result<DiskSpace> GetSpace() override { return disk_.GetSpace(); }
  Task<std::string> FindExhaustedResource(uint64_t file_bytes) override {
    return disk_.FindExhaustedResource(file_bytes);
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

  Disk& disk_;
  FileRegistry& registry_;
};

void DiskMonitor::FileRegistry::Insert(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  names_.insert(name);
}

void DiskMonitor::FileRegistry::Erase(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  names_.erase(name);
}

bool DiskMonitor::FileRegistry::Contains(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return names_.contains(name);
}

std::vector<std::string> DiskMonitor::FileRegistry::SelectNextNames() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> selected(
      std::min(names_.size(), CountFilesPerCheck(names_.size(), kDiskCheckInterval)));
  for (std::string& name : selected) {
    const auto next = names_.upper_bound(last_selected_name_);
    name = last_selected_name_ = next == names_.end() ? *names_.begin() : *next;
  }
  return selected;
}

DiskMonitor::DiskMonitor(Clock& clock, Disk& disk) : clock_(clock), disk_(disk) {}

DiskMonitor::~DiskMonitor() = default;

Disk& DiskMonitor::TrackDisk(Disk& disk) {
  return *tracked_disks_.emplace_back(std::make_unique<TrackedDisk>(disk, registry_));
}

Task<Status> DiskMonitor::TrackExistingFiles() {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, co_await disk_.ListFiles());
  for (const std::string& name : names) {
    if (name.starts_with(kStoreFilePrefix)) registry_.Insert(name);
  }
  co_return Status();
}

Task<Status> DiskMonitor::WaitForFailure() {
  while (true) {
    co_await Sleep(clock_, kDiskCheckInterval);
    CLEAT_CO_RETURN_IF_ERROR(co_await CheckIdentityFile());
    for (std::string& name : registry_.SelectNextNames()) {
      CLEAT_CO_RETURN_IF_ERROR(co_await CheckStoreFile(std::move(name)));
    }
  }
}

Task<Status> DiskMonitor::CheckIdentityFile() {
  const auto file = co_await disk_.Open(std::string(kIdentityFileName), OpenMode::kExisting);
  if (file.status().code() == StatusCode::kNotFound) co_return MakeDeletionError(kIdentityFileName);
  // Any other error may be a lack of descriptors, which is no fault of the disk.
  if (!file.ok()) co_return Status();
  if (const Result<uint64_t> size = co_await (*file)->GetSize(); size.ok() && *size < kBlockBytes) {
    co_return Status(StatusCode::kCorruptData, "file \"{}\" was truncated to {} bytes",
                     kIdentityFileName, *size);
  }
  const Result<Buffer> block = co_await (*file)->Read({0, kBlockBytes});
  read_failure_count_ = block.ok() ? 0 : read_failure_count_ + 1;
  if (read_failure_count_ < kMaxReadFailures) co_return Status();
  CLEAT_COVER("disk_found_unreadable");
  co_return Status(StatusCode::kIoError, "{} consecutive reads failed: {}", kMaxReadFailures,
                   block.status());
}

Task<Status> DiskMonitor::CheckStoreFile(std::string name) {
  // Twice, because a store may have removed and created the file during the first attempt.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (!co_await IsFileAbsent(disk_, name) || !registry_.Contains(name)) co_return Status();
  }
  co_return MakeDeletionError(name);
}

}  // namespace cleat
