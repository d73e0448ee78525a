#include "fs/journal_writer.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxPendingBytes = 1 * kMiB;
// A snapshot is due once the entries after the last one exceed both this and that snapshot's size.
constexpr uint64_t kMinGenerationBytes = 4 * kMiB;

}  // namespace

JournalWriter::JournalWriter(JournalState state, WriteQueue& queue)
    : metadata_(std::move(state.metadata)), position_(state.position), queue_(queue) {}

bool JournalWriter::HasMetadataSpace(uint64_t record_bytes) const {
  return metadata_.GetSnapshotBytes() + record_bytes <= GetSuperblock().GetMaxSnapshotBytes();
}

void JournalWriter::ApplyWithoutJournaling(const Transaction& transaction) {
  CLEAT_CHECK(metadata_.ApplyRecords(transaction.GetBytes()).ok());
}

ChangeNumber JournalWriter::Commit(const Transaction& transaction) {
  ApplyWithoutJournaling(transaction);
  pending_records_ += transaction.GetBytes();
  ++last_change_;
  if (!writer_.IsRunning()) writer_ = WritePendingRecords();
  return last_change_;
}

Task<Status> JournalWriter::WaitUntilDurable(ChangeNumber change) {
  while (!IsDurable(change) && queue_.GetFailure().ok()) co_await progressed_.Wait();
  co_return queue_.GetFailure();
}

bool JournalWriter::HasCapacity() const { return pending_records_.size() < kMaxPendingBytes; }

Task<> JournalWriter::WaitForCapacity() {
  while (!HasCapacity() && queue_.GetFailure().ok()) co_await progressed_.Wait();
}

Task<> JournalWriter::WritePendingRecords() {
  while (durable_change_ < last_change_ && queue_.GetFailure().ok()) {
    const ChangeNumber change = last_change_;
    const bool needs_snapshot = NeedsSnapshot();
    std::string records = std::exchange(pending_records_, {});
    const Task<Status> write = needs_snapshot ? StartGeneration(metadata_.MakeSnapshot())
                                              : AppendEntry(std::move(records));
    if ((co_await write).ok()) durable_change_ = change;
    progressed_.NotifyAll();
  }
}

bool JournalWriter::NeedsSnapshot() const {
  // An entry is one volume write, which makes it atomic. A snapshot may take several.
  return pending_records_.size() > kMaxJournalRequestBytes ||
         !position_.CanAppend(pending_records_.size()) ||
         position_.used_bytes - position_.snapshot_bytes >
             std::max(kMinGenerationBytes, position_.snapshot_bytes);
}

Task<Status> JournalWriter::AppendEntry(std::string records) {
  CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WaitForJournalDependencies());
  const uint64_t offset = position_.GetVolumeOffset();
  co_return co_await queue_.WriteAndWait(offset, EncodeAppend(position_, records));
}

Task<Status> JournalWriter::StartGeneration(Transaction snapshot) {
  CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WaitForJournalDependencies());
  JournalPosition next{.superblock = position_.superblock};
  ++next.superblock.generation;
  const Buffer bytes = EncodeAppend(next, snapshot.GetBytes());
  for (uint64_t offset = 0; offset < bytes.size(); offset += kMaxJournalRequestBytes) {
    const Buffer part =
        bytes.Slice(offset, std::min(kMaxJournalRequestBytes, bytes.size() - offset));
    CLEAT_CO_RETURN_IF_ERROR(
        co_await queue_.WriteAndWait(next.superblock.GetRegionOffset() + offset, part));
  }
  // The seal precedes the commit point, so no reader takes the old journal's end for current.
  const Buffer seal = Buffer::CopyFrom(EncodeEntry(position_, EntryKind::kSeal, {}));
  CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WriteAndWait(position_.GetVolumeOffset(), seal));
  position_ = next;
  co_return co_await queue_.WriteAndWait(kSuperblockRange.offset,
                                         EncodeSuperblock(next.superblock));
}

}  // namespace cleat::cleatfs
