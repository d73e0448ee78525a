#include "support/simulated_drive.h"

#include <ranges>

namespace cleat {
namespace {

void CheckAligned(ByteRange range) {
  CLEAT_CHECK(range.offset % kBlockBytes == 0 && range.length % kBlockBytes == 0);
}

auto ListBlockIndices(ByteRange range) {
  return std::views::iota(range.offset / kBlockBytes, range.end() / kBlockBytes);
}

// `visit` has the signature void(uint64_t block_index, const char* bytes).
template <typename Visitor>
void VisitBlocks(uint64_t offset, const std::vector<Buffer>& buffers, Visitor visit) {
  uint64_t index = offset / kBlockBytes;
  for (const Buffer& buffer : buffers) {
    for (size_t start = 0; start < buffer.size(); start += kBlockBytes) {
      visit(index++, buffer.data() + start);
    }
  }
}

Status MakeIoError(std::string_view operation) {
  return {StatusCode::kIoError, "{}: injected I/O error", operation};
}

Status MakeNotFoundError(const std::string& name) {
  return {StatusCode::kNotFound, "no file named {}", name};
}

}  // namespace

template <typename T, typename Function>
Task<T> SimulatedDrive::Submit(const std::shared_ptr<SimulatedLoop>& loop, FilePointer file,
                               DiskOperation description, Function execute) {
  const Promise<T> promise;
  if (loop->IsStopped()) return promise.GetTask();
  scheduler_.AddToTrace(description.range.offset ^ (description.range.length << 32));
  const bool held = filter_ && filter_(description);
  const uint64_t id = next_operation_id_++;
  operations_[id] = {loop, std::move(description), std::move(file),
                     [loop, promise, execute = std::move(execute)]() mutable {
                       loop->Dispatch([promise, result = T(execute())]() mutable {
                         promise.Set(std::move(result));
                       });
                     }};
  if (held) {
    held_ids_.push_back(id);
  } else {
    ScheduleCompletion(id);
  }
  return promise.GetTask();
}

class SimulatedDrive::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDrive& drive, std::shared_ptr<SimulatedLoop> loop, std::string name,
                FilePointer file)
      : drive_(drive), loop_(std::move(loop)), name_(std::move(name)), file_(std::move(file)) {}

  Task<Result<Buffer>> Read(ByteRange range) override {
    CheckAligned(range);
    std::vector<FileBlock> blocks;
    blocks.reserve(range.length / kBlockBytes);
    for (const uint64_t index : ListBlockIndices(range)) blocks.push_back(file_->GetBlock(index));
    return drive_.Submit<Result<Buffer>>(
        loop_, file_, {DiskOperationType::kRead, name_, range},
        [&drive = drive_, &file = *file_, name = name_, range,
         blocks = std::move(blocks)]() mutable -> Result<Buffer> {
          if (drive.DrawError(drive.options_.read_error_probability)) return MakeIoError("read");
          if (!drive.IsReadable(name, range)) return MakeIoError("read");
          return drive.FinishRead(file, range, std::move(blocks));
        });
  }

  Task<Status> Write(uint64_t offset, std::vector<Buffer> buffers, Durability durability) override {
    ByteRange range = {offset, 0};
    for (const Buffer& buffer : buffers) {
      CheckAligned({reinterpret_cast<uintptr_t>(buffer.data()), buffer.size()});
      range.length += buffer.size();
    }
    CheckAligned(range);
    if (const auto found = drive_.unreadable_blocks_.find(name_);
        found != drive_.unreadable_blocks_.end()) {
      for (const uint64_t index : ListBlockIndices(range)) found->second.erase(index);
    }
    const bool durable = IsDurable(durability);
    return drive_.Submit<Status>(
        loop_, file_, {DiskOperationType::kWrite, name_, range, buffers},
        [&drive = drive_, &file = *file_, range, buffers, durable]() -> Status {
          CLEAT_RETURN_IF_ERROR(drive.CheckSpace(file, range));
          if (drive.DrawError(drive.options_.write_error_probability)) {
            drive.WriteInPart(file, range.offset, buffers);
            return MakeIoError("write");
          }
          // RWF_DSYNC syncs neither a new size nor an allocation; see Durability::kDurable.
          file.Extend(range.end());
          VisitBlocks(range.offset, buffers, [&](uint64_t index, const char* bytes) {
            file.SetBlock(index, FileBlock::CopyFrom(bytes),
                          durable && file.IsDurablyAllocated(index));
          });
          return {};
        });
  }

  Task<Status> Sync() override {
    return drive_.Submit<Status>(
        loop_, file_, {DiskOperationType::kSync, name_},
        [&drive = drive_, &file = *file_, change_count = file_->GetChangeCount()]() -> Status {
          if (drive.DrawError(drive.options_.sync_error_probability)) {
            file.TearUnsyncedChanges(drive.scheduler_.GetRandom());
            return MakeIoError("sync");
          }
          file.SyncChanges(change_count);
          return {};
        });
  }

  Task<Status> Allocate(ByteRange range) override {
    CheckAligned(range);
    return drive_.Submit<Status>(loop_, file_, {DiskOperationType::kAllocate, name_, range},
                                 [&drive = drive_, &file = *file_, range]() -> Status {
                                   CLEAT_RETURN_IF_ERROR(drive.CheckSpace(file, range));
                                   file.Extend(range.end());
                                   for (const uint64_t index : ListBlockIndices(range)) {
                                     if (file.GetBlock(index).allocated) continue;
                                     file.SetBlock(index, {.allocated = true}, /*durable=*/false);
                                   }
                                   return {};
                                 });
  }

  Task<Status> PunchHole(ByteRange range) override {
    CheckAligned(range);
    return drive_.Submit<Status>(loop_, file_, {DiskOperationType::kPunchHole, name_, range},
                                 [&file = *file_, range] {
                                   file.PunchHole(range);
                                   return Status();
                                 });
  }

  Task<Result<uint64_t>> GetSize() override {
    return drive_.Submit<Result<uint64_t>>(loop_, file_, {DiskOperationType::kGetSize, name_},
                                           [&file = *file_] { return file.GetSize(); });
  }

 private:
  SimulatedDrive& drive_;
  std::shared_ptr<SimulatedLoop> loop_;
  std::string name_;
  FilePointer file_;
};

class SimulatedDrive::SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(SimulatedDrive& drive, std::shared_ptr<SimulatedLoop> loop)
      : drive_(drive), loop_(std::move(loop)) {}

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override {
    using OpenResult = Result<std::shared_ptr<File>>;
    const DiskOperationType type = mode == OpenMode::kCreate ? DiskOperationType::kDirectory
                                                             : DiskOperationType::kOpenExisting;
    return drive_.Submit<OpenResult>(
        loop_, nullptr, {type, name}, [&drive = drive_, loop = loop_, name, mode]() -> OpenResult {
          if (drive.DrawError(drive.options_.open_error_probability)) return MakeIoError("open");
          if (!drive.directory_.contains(name)) {
            if (mode == OpenMode::kExisting) return MakeNotFoundError(name);
            if (drive.options_.fails_creations) return MakeIoError("create");
            if (drive.directory_.size() >= drive.options_.max_file_count) {
              return Status(StatusCode::kNoSpace, "no inode left on the simulated drive");
            }
            drive.ChangeDirectory({.name = name, .file = std::make_shared<FileContents>()});
            drive.directory_[name]->SetId(++drive.last_file_id_);
          }
          return std::make_shared<SimulatedFile>(drive, loop, name, drive.directory_[name]);
        });
  }

  Task<Status> Remove(std::string name) override {
    return drive_.Submit<Status>(loop_, nullptr, {.file_name = name}, [&drive = drive_, name] {
      if (!drive.directory_.contains(name)) return MakeNotFoundError(name);
      drive.ChangeDirectory({.name = name});
      return Status();
    });
  }

  Task<Status> Rename(std::string name, std::string new_name) override {
    return drive_.Submit<Status>(loop_, nullptr, {.file_name = name},
                                 [&drive = drive_, name, new_name] {
                                   if (!drive.directory_.contains(name))
                                     return MakeNotFoundError(name);
                                   drive.ChangeDirectory({new_name, drive.directory_[name], name});
                                   return Status();
                                 });
  }

  Task<Status> SyncDirectory() override {
    return drive_.Submit<Status>(
        loop_, nullptr, {DiskOperationType::kSync},
        [&drive = drive_, change_count = drive_.directory_changes_.size()] {
          if (drive.DrawError(drive.options_.sync_error_probability)) return MakeIoError("sync");
          drive.SyncDirectoryChanges(change_count);
          return Status();
        });
  }

  Task<Result<std::vector<std::string>>> ListFiles() override {
    return drive_.Submit<Result<std::vector<std::string>>>(
        loop_, nullptr, {}, [&drive = drive_] { return drive.ListFileNames(); });
  }

  Result<FileAttributes> GetAttributes(const std::string& name) override {
    const FileContents* file = drive_.FindFile(name);
    if (file == nullptr) return MakeNotFoundError(name);
    return FileAttributes{file->GetId(), file->GetSize(), file->GetAllocatedBytes()};
  }

  Result<DiskSpace> GetSpace() override {
    const uint64_t capacity_bytes = drive_.options_.capacity_bytes;
    return DiskSpace{capacity_bytes,
                     capacity_bytes - std::min(capacity_bytes, drive_.GetUsedBytes())};
  }

  Task<std::string> FindExhaustedResource(uint64_t) override {
    co_return drive_.directory_.size() >= drive_.options_.max_file_count ? "inodes" : "";
  }

 private:
  SimulatedDrive& drive_;
  std::shared_ptr<SimulatedLoop> loop_;
};

void SimulatedDrive::DirectoryChange::ApplyTo(Directory& directory) const {
  directory.erase(name);
  directory.erase(old_name);
  if (file) directory[name] = file;
}

SimulatedDrive::SimulatedDrive(Scheduler& scheduler, uint64_t base_file_id)
    : scheduler_(scheduler), last_file_id_(base_file_id) {}

SimulatedDrive::~SimulatedDrive() = default;

uint64_t SimulatedDrive::GetUsedBytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, file] : directory_) used_bytes += file->GetAllocatedBytes();
  return used_bytes;
}

std::vector<std::string> SimulatedDrive::ListFileNames() const {
  std::vector<std::string> names;
  names.reserve(directory_.size());
  for (const auto& [name, file] : directory_) names.push_back(name);
  return names;
}

FileContents* SimulatedDrive::FindFile(const std::string& name) {
  const auto entry = directory_.find(name);
  return entry == directory_.end() ? nullptr : entry->second.get();
}

void SimulatedDrive::ReleaseHeldOperations() {
  for (const uint64_t id : std::exchange(held_ids_, {})) ScheduleCompletion(id);
}

void SimulatedDrive::CorruptByte(const std::string& name, uint64_t offset) {
  FileContents* file = FindFile(name);
  CLEAT_CHECK(file != nullptr && offset < file->GetSize());
  const Buffer bytes = Buffer::Allocate(kBlockBytes);
  file->GetBlock(offset / kBlockBytes).CopyTo(bytes.data());
  bytes.data()[offset % kBlockBytes] ^= 0x10;
  file->SetBlock(offset / kBlockBytes, {bytes, true}, /*durable=*/true);
}

size_t SimulatedDrive::DeleteFiles(std::string_view name_suffix) {
  size_t file_count = 0;
  for (const std::string& name : ListFileNames()) {
    if (!name.ends_with(name_suffix)) continue;
    ChangeDirectory({.name = name});
    ++file_count;
  }
  SyncDirectoryChanges(directory_changes_.size());
  return file_count;
}

void SimulatedDrive::ReplaceFile(const std::string& name, FileContents contents) {
  contents.SetId(++last_file_id_);
  contents.SyncChanges(contents.GetChangeCount());
  ChangeDirectory({.name = name, .file = std::make_shared<FileContents>(std::move(contents))});
  SyncDirectoryChanges(directory_changes_.size());
}

void SimulatedDrive::RestoreCopy(const DriveSnapshot& snapshot) {
  Wipe();
  for (const auto& [name, contents] : snapshot) ReplaceFile(name, contents);
}

DriveSnapshot SimulatedDrive::TakeSnapshot() const {
  DriveSnapshot snapshot;
  for (const auto& [name, file] : directory_) {
    (snapshot[name] = *file).SyncChanges(file->GetChangeCount());
  }
  return snapshot;
}

DriveSnapshot SimulatedDrive::TakeDurableSnapshot() const {
  DriveSnapshot snapshot;
  for (const auto& [name, file] : durable_directory_) {
    (snapshot[name] = *file).DropUnsyncedChanges();
  }
  return snapshot;
}

void SimulatedDrive::RestoreSnapshot(const DriveSnapshot& snapshot) {
  directory_.clear();
  for (const auto& [name, file] : snapshot) directory_[name] = std::make_shared<FileContents>(file);
  durable_directory_ = directory_;
  directory_changes_.clear();
  synced_change_count_ = 0;
}

std::unique_ptr<Disk> SimulatedDrive::OpenDisk(std::shared_ptr<SimulatedLoop> loop) {
  return std::make_unique<SimulatedDisk>(*this, std::move(loop));
}

void SimulatedDrive::AbortOperations() {
  for (auto entry = operations_.begin(); entry != operations_.end();) {
    PendingOperation& operation = entry->second;
    if (!operation.loop->IsStopped()) {
      ++entry;
      continue;
    }
    const DiskOperation& description = operation.description;
    const bool was_held = std::erase(held_ids_, entry->first) > 0;
    if (!was_held && scheduler_.GetRandom().DrawBool(0.7)) {
      if (description.type != DiskOperationType::kWrite) {
        operation.complete();
      } else if (CheckSpace(*operation.file, description.range).ok()) {
        WriteInPart(*operation.file, description.range.offset, description.buffers);
      }
    }
    entry = operations_.erase(entry);
  }
}

void SimulatedDrive::LosePower() {
  Random& random = scheduler_.GetRandom();
  for (size_t index = synced_change_count_; index < directory_changes_.size(); ++index) {
    if (random.DrawBool()) directory_changes_[index].ApplyTo(durable_directory_);
  }
  DriveSnapshot snapshot;
  for (const auto& [name, file] : durable_directory_) {
    if (random.DrawBool(0.3)) {
      file->DropUnsyncedChanges();
    } else {
      file->TearUnsyncedChanges(random);
    }
    snapshot[name] = *file;
  }
  RestoreSnapshot(snapshot);
}

void SimulatedDrive::ScheduleCompletion(uint64_t id) {
  const PendingOperation& operation = operations_.at(id);
  const DiskOperationType type = operation.description.type;
  const bool transfers_data = type == DiskOperationType::kRead || type == DiskOperationType::kWrite;
  const uint64_t byte_count = transfers_data ? operation.description.range.length : 0;
  if (SimulatedCpu* cpu = operation.loop->GetCpu()) {
    cpu->ChargeTime(cpu->GetModel().GetDiskCallTime(byte_count));
  }
  const Duration now = scheduler_.GetTime();
  service_end_time_ = std::max(service_end_time_, now) + options_.service_time_per_operation +
                      ScalePerKib(options_.service_time_per_kib, byte_count);
  const Duration latency = service_end_time_ - now +
                           options_.latency.DrawLatency(scheduler_.GetRandom()) +
                           ScalePerKib(options_.transfer_time_per_kib, byte_count);
  scheduler_.Schedule(latency, [weak_self = std::weak_ptr(self_), id] {
    const auto self = weak_self.lock();
    if (!self) return;
    if (auto node = (*self)->operations_.extract(id)) node.mapped().complete();
  });
}

Status SimulatedDrive::CheckSpace(const FileContents& file, ByteRange range) const {
  const uint64_t used_bytes = GetUsedBytes();
  if (used_bytes + range.length <= options_.capacity_bytes) return {};
  const uint64_t required_bytes =
      kBlockBytes * std::ranges::count_if(ListBlockIndices(range), [&](uint64_t index) {
        return !file.GetBlock(index).allocated;
      });
  if (required_bytes == 0 || used_bytes + required_bytes <= options_.capacity_bytes) return {};
  return {StatusCode::kNoSpace, "no space left on the simulated drive"};
}

bool SimulatedDrive::IsReadable(const std::string& name, ByteRange range) const {
  const auto found = unreadable_blocks_.find(name);
  return found == unreadable_blocks_.end() ||
         std::ranges::none_of(ListBlockIndices(range),
                              [&](uint64_t index) { return found->second.contains(index); });
}

void SimulatedDrive::WriteInPart(FileContents& file, uint64_t offset,
                                 const std::vector<Buffer>& buffers) {
  Random& random = scheduler_.GetRandom();
  const bool is_whole = random.DrawBool();
  VisitBlocks(offset, buffers, [&](uint64_t index, const char* bytes) {
    FileBlock block = FileBlock::CopyFrom(bytes);
    if (!is_whole) block = MixSectors(file.GetBlock(index), block, random);
    file.Extend((index + 1) * kBlockBytes);
    file.SetBlock(index, std::move(block), /*durable=*/false);
  });
}

// `blocks` are those of the read's start.
Buffer SimulatedDrive::FinishRead(const FileContents& file, ByteRange range,
                                  std::vector<FileBlock> blocks) {
  Random& random = scheduler_.GetRandom();
  const uint64_t first_index = range.offset / kBlockBytes;
  for (const auto& [id, operation] : operations_) {
    const DiskOperation& write = operation.description;
    if (operation.file.get() != &file || !write.range.Overlaps(range)) continue;
    VisitBlocks(write.range.offset, write.buffers, [&](uint64_t index, const char* bytes) {
      if (index < first_index || index - first_index >= blocks.size()) return;
      FileBlock& block = blocks[index - first_index];
      block = MixSectors(block, FileBlock::CopyFrom(bytes), random);
    });
  }
  Buffer result = Buffer::AllocateAligned(range.length);
  for (size_t index = 0; index < blocks.size(); ++index) {
    FileBlock block = file.GetBlock(first_index + index);
    if (block.data.data() != blocks[index].data.data()) {
      block = MixSectors(block, blocks[index], random);
    }
    block.CopyTo(result.data() + index * kBlockBytes);
  }
  return result;
}

void SimulatedDrive::ChangeDirectory(DirectoryChange change) {
  unreadable_blocks_.erase(change.name);
  change.ApplyTo(directory_);
  directory_changes_.push_back(std::move(change));
}

void SimulatedDrive::SyncDirectoryChanges(size_t change_count) {
  for (; synced_change_count_ < change_count; ++synced_change_count_) {
    std::exchange(directory_changes_.at(synced_change_count_), {}).ApplyTo(durable_directory_);
  }
}

}  // namespace cleat
