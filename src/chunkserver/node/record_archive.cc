#include "chunkserver/node/record_archive.h"

#include <spdlog/spdlog.h>

#include "base/tuning.h"
#include "chunkserver/node/checked_file.h"

namespace cleat {
namespace {

constexpr size_t kFileCount = 2;

std::string GetFileName(size_t index) {
  return fmt::format("{}{}", kRecordArchiveFileName, index == 0 ? "" : ".copy");
}

bool HasSameReplicas(const ChunkRecord& first, const ChunkRecord& second) {
  return first.HasSameMembers(second) &&
         first.required_member_mask == second.required_member_mask &&
         first.initial_writer_epoch == second.initial_writer_epoch &&
         first.replicas[kLearnerIndex].id == second.replicas[kLearnerIndex].id;
}

}  // namespace

Task<> RecordArchive::Load() {
  for (size_t index = 0; index < kFileCount; ++index) {
    const Result<std::string> contents =
        co_await ReadCheckedFile(context_.disk, GetFileName(index));
    const auto records = contents.ok() ? DecodeChunkRecords(*contents) : contents.status();
    if (!records.ok()) {
      next_file_index_ = index;
      if (records.status().code() == StatusCode::kNotFound) continue;
      spdlog::warn("a copy of the chunk records will be replaced: {}", records.status());
      continue;
    }
    for (const ChunkRecord& record : *records) {
      ChunkRecord& latest = records_[record.chunk];
      if (record.version >= latest.version) latest = record;
      // From either file, since the later one may not have been synced.
      if (record.HasLearner()) saved_learners_.insert(record.replicas[kLearnerIndex].id);
    }
  }
}

Task<> RecordArchive::Scrub() {
  for (size_t index = 0; index < kFileCount && !records_.empty(); ++index) {
    if (!co_await IsCheckedFileLost(context_.disk, GetFileName(index))) continue;
    if (!saver_.IsRunning()) next_file_index_ = index;
    ScheduleSave();
  }
}

void RecordArchive::Update(uint64_t version, const std::vector<ChunkRecord>& records) {
  bool is_urgent = urgent_version_ == 0 && !records.empty();
  for (const ChunkRecord& record : records) {
    const auto [entry, is_new] = records_.try_emplace(record.chunk, record);
    is_urgent |= is_new || !HasSameReplicas(entry->second, record);
    entry->second = record;
    if (is_new) unsaved_chunks_[record.chunk] = version;
  }
  if (!is_urgent) return;
  urgent_version_ = version;
  ScheduleSave();
  urgent_change_.NotifyAll();
}

std::string RecordArchive::Encode() const {
  std::string contents;
  for (const auto& [chunk, record] : records_) contents.append(ViewBytes(record));
  return contents;
}

const ChunkRecord* RecordArchive::Find(ChunkId chunk) const {
  const auto entry = records_.find(chunk);
  return entry == records_.end() ? nullptr : &entry->second;
}

void RecordArchive::ScheduleSave() {
  has_unsaved_changes_ = true;
  if (!saver_.IsRunning()) saver_ = SaveUntilCurrent();
}

Task<> RecordArchive::SaveUntilCurrent() {
  Clock& clock = context_.runtime.clock;
  while (has_unsaved_changes_) {
    if (urgent_version_ <= saved_version_) {
      const Task<> change = urgent_change_.Wait();
      co_await WaitWithTimeout(clock, change, kStateRefreshInterval);
      urgent_change_.NotifyAll();  // Discards the waiter after a timeout.
    }
    has_unsaved_changes_ = false;
    if (const Status status = co_await Save(); !status.ok()) {
      spdlog::warn("saving the chunk records: {}", status);
      has_unsaved_changes_ = true;
      co_await Sleep(clock, kMaxRetryDelay);
    }
  }
}

Task<Status> RecordArchive::Save() {
  const uint64_t version = urgent_version_;
  const std::string contents = Encode();
  absl::btree_set<ReplicaId> learners;
  for (const auto& [chunk, record] : records_) {
    if (record.HasLearner()) learners.insert(record.replicas[kLearnerIndex].id);
  }
  // Both, so that neither has to grow for a later change of the same records.
  for (size_t count = 0; count < kFileCount; ++count) {
    CLEAT_CO_RETURN_IF_ERROR(
        co_await OverwriteCheckedFile(context_.disk, GetFileName(next_file_index_), contents));
    next_file_index_ = (next_file_index_ + 1) % kFileCount;
  }
  saved_learners_ = std::move(learners);
  absl::erase_if(unsaved_chunks_, [&](const auto& entry) { return entry.second <= version; });
  if (std::exchange(saved_version_, version) != version) on_saved_();
  co_return Status();
}

}  // namespace cleat
