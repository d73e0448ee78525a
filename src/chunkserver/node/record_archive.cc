#include "chunkserver/node/record_archive.h"

#include <spdlog/spdlog.h>

#include "chunkserver/node/checked_file.h"

namespace cleat {
namespace {

constexpr Duration kSaveDelay = 1s;

}  // namespace

Task<> RecordArchive::Load() {
  const Result<std::string> contents =
      co_await ReadCheckedFile(context_.disk, std::string(kRecordArchiveFileName));
  const auto records = contents.ok() ? DecodeChunkRecords(*contents) : contents.status();
  if (records.ok()) {
    for (const ChunkRecord& record : *records) records_[record.chunk] = record;
  } else if (records.status().code() != StatusCode::kNotFound) {
    spdlog::warn("the chunk records will be fetched again: {}", records.status());
  }
}

bool RecordArchive::Update(const ChunkRecord& record) {
  const auto [entry, is_new] = records_.try_emplace(record.chunk, record);
  const bool has_changed_members = !entry->second.HasSameMembers(record);
  const bool has_changed_replicas =
      has_changed_members ||
      entry->second.replicas[kLearnerIndex].id != record.replicas[kLearnerIndex].id;
  entry->second = record;
  if (is_new || has_changed_replicas) ScheduleSave();
  if (has_changed_replicas) SkipSaveDelay();
  return has_changed_members;
}

const ChunkRecord* RecordArchive::Find(ChunkId chunk) const {
  const auto entry = records_.find(chunk);
  return entry == records_.end() ? nullptr : &entry->second;
}

Task<> RecordArchive::Flush() {
  SkipSaveDelay();
  const uint64_t generation = changed_generation_;
  while (saved_generation_ < generation) co_await saved_.Wait();
}

void RecordArchive::SkipSaveDelay() {
  urgent_generation_ = changed_generation_;
  flush_requested_.NotifyAll();
}

void RecordArchive::ScheduleSave() {
  ++changed_generation_;
  if (!saver_.IsRunning()) saver_ = Save();
}

Task<> RecordArchive::Save() {
  while (saved_generation_ < changed_generation_) {
    if (urgent_generation_ <= saved_generation_) {
      const Task<> request = flush_requested_.Wait();
      co_await WaitWithTimeout(context_.runtime.clock, request, kSaveDelay);
      flush_requested_.NotifyAll();  // Discards the waiter after a timeout.
    }
    const uint64_t generation = changed_generation_;
    std::string contents;
    for (const auto& [chunk, record] : records_) contents.append(ViewBytes(record));
    const Status status = co_await ReplaceCheckedFile(
        context_.disk, std::string(kRecordArchiveFileName), std::move(contents));
    if (!status.ok()) spdlog::warn("saving the chunk records: {}", status);
    saved_generation_ = generation;
    saved_.NotifyAll();
  }
}

}  // namespace cleat
