#include "fs/journal_writer.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxPendingBytes = 1 * kMiB;
// A metadata dump is due once the entries after the last one exceed both this and that dump's size.
constexpr uint64_t kMinGenerationBytes = 4 * kMiB;
// A write may take a quarter of a chunkserver's log, of which the smallest has 1 MiB.
constexpr uint64_t kMaxWriteBytes = 128 * kKiB;

}  // namespace

JournalWriter::JournalWriter(JournalState state, WriteQueue& queue)
    : metadata_(std::move(state.metadata)), position_(state.position), queue_(queue) {}

bool JournalWriter::HasMetadataSpace(uint64_t record_bytes) const {
  return metadata_.GetDumpBytes() + record_bytes <= GetSuperblock().GetMaxDumpBytes();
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
    const bool needs_dump = NeedsDump();
    std::string records = std::exchange(pending_records_, {});
    const Task<Status> write =
        needs_dump ? StartGeneration(metadata_.MakeDump()) : AppendEntry(std::move(records));
    if ((co_await write).ok()) durable_change_ = change;
    progressed_.NotifyAll();
  }
}

bool JournalWriter::NeedsDump() const {
  return pending_records_.size() > kMaxJournalRequestBytes ||
         !position_.CanAppend(pending_records_.size()) ||
         position_.used_bytes - position_.dump_bytes >
             std::max(kMinGenerationBytes, position_.dump_bytes);
}

Task<Status> JournalWriter::AppendEntry(std::string records) {
  CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WaitForJournalDependencies());
  const uint64_t offset = position_.GetVolumeOffset();
  co_return co_await WriteEntry(offset, EncodeAppend(position_, records));
}

// No reader looks past the old end marker, so the part that replaces it commits the entry.
Task<Status> JournalWriter::WriteEntry(uint64_t volume_offset, Buffer bytes) {
  for (uint64_t end = bytes.size(); end > 0;) {
    const uint64_t begin = AlignDown(end - 1, kMaxWriteBytes);
    CLEAT_CO_RETURN_IF_ERROR(
        co_await queue_.WriteAndWait(volume_offset + begin, bytes.Slice(begin, end - begin)));
    end = begin;
  }
  co_return Status();
}

Task<Status> JournalWriter::StartGeneration(Transaction dump) {
  CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WaitForJournalDependencies());
  JournalPosition next{.superblock = position_.superblock};
  ++next.superblock.generation;
  const Buffer bytes = EncodeAppend(next, dump.GetBytes());
  CLEAT_CO_RETURN_IF_ERROR(co_await WriteEntry(next.superblock.GetRegionOffset(), bytes));
  // The seal precedes the commit point, so no reader takes the old journal's end for current.
  const Buffer seal = Buffer::CopyFrom(EncodeEntry(position_, EntryKind::kSeal, {}));
  CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WriteAndWait(position_.GetVolumeOffset(), seal));
  position_ = next;
  co_return co_await queue_.WriteAndWait(kSuperblockRange.offset,
                                         EncodeSuperblock(next.superblock));
}

}  // namespace cleat::cleatfs
