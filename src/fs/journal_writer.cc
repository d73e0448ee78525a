#include "fs/journal_writer.h"

#include <bit>

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxPendingBytes = 1 * kMiB;
// A metadata dump is due once it would shorten the journal by both this and its own size.
constexpr uint64_t kMinGenerationBytes = 4 * kMiB;
// A write may take a quarter of a chunkserver's log, of which the smallest has 1 MiB.
constexpr uint64_t kMaxWriteBytes = 128 * kKiB;
// A commit waits for the encoding of one slice of a dump at most.
constexpr uint64_t kDumpSliceBytes = 8 * kKiB;
constexpr Duration kDumpSlicePause = 20us;
constexpr uint64_t kDumpEntryBytes = 64 * kKiB;
// About 400 changes of names. Small, because all volumes of a disk share its reserve.
constexpr uint64_t kReserveShareBytes = 128 * kKiB;
// A twelfth of the smallest reserve of a full disk.
constexpr uint64_t kMaxReserveDumpBytes = 4 * kMiB;

}  // namespace

JournalWriter::JournalWriter(JournalState state, Clock& clock, WriteQueue& queue)
    : metadata_(std::move(state.metadata)),
      position_(state.position),
      clock_(clock),
      queue_(queue) {}

bool JournalWriter::HasMetadataSpace(uint64_t record_bytes) const {
  return metadata_.GetDumpBytes() + record_bytes <= GetSuperblock().GetMaxDumpBytes();
}

bool JournalWriter::MayLackClusterSpace() const {
  return used_reserve_bytes_ >= kReserveShareBytes && queue_.HasLackedSpace();
}

Task<bool> JournalWriter::LacksClusterSpace() {
  if (!MayLackClusterSpace()) co_return false;
  if (co_await queue_.IsFull({position_.GetVolumeOffset(), sizeof(EntryHeader)})) co_return true;
  used_reserve_bytes_ = 0;
  co_return false;
}

void JournalWriter::ApplyWithoutJournaling(const Transaction& transaction) {
  CLEAT_CHECK(metadata_.ApplyRecords(transaction.GetBytes()).ok());
}

ChangeNumber JournalWriter::Commit(const Transaction& transaction) {
  ApplyWithoutJournaling(transaction);
  const std::string records = EncodeRecords(transaction);
  pending_records_ += records;
  used_reserve_bytes_ = queue_.HasLackedSpace() ? used_reserve_bytes_ + records.size() : 0;
  if (dumper_) dumper_->RecordChanges(records);
  ++last_change_;
  if (!writer_.IsRunning()) writer_ = WritePendingRecords();
  return last_change_;
}

std::string JournalWriter::EncodeRecords(const Transaction& transaction) const {
  std::string records(transaction.GetBytes());
  std::string_view remainder = records;
  while (const std::optional<RecordHeader> header = ConsumeStruct<RecordHeader>(remainder)) {
    const size_t body_offset = records.size() - remainder.size();
    std::string_view body = remainder.substr(0, header->body_bytes);
    remainder.remove_prefix(body.size());
    if (header->type != RecordType::kPutInode) continue;
    const auto pinned = pinned_times_.find(header->inode);
    if (pinned == pinned_times_.end()) continue;
    Attributes attributes = ConsumeStruct<Attributes>(body).value_or(Attributes());
    attributes.modification_time_ns = pinned->second.modification_time_ns;
    attributes.change_time_ns = pinned->second.change_time_ns;
    std::ranges::copy(ViewBytes(attributes), &records[body_offset]);
  }
  return records;
}

Task<Status> JournalWriter::WaitUntilDurable(ChangeNumber change) {
  while (!IsDurable(change) && queue_.GetFailure().ok()) co_await progressed_.Wait();
  co_return queue_.GetFailure();
}

bool JournalWriter::HasCapacity() const { return pending_records_.size() < kMaxPendingBytes; }

bool JournalWriter::HasSpareCapacity() const {
  return pending_records_.size() < kMaxPendingBytes / 2;
}

Task<> JournalWriter::WaitForCapacity() {
  while (!HasCapacity() && queue_.GetFailure().ok()) co_await progressed_.Wait();
}

Task<> JournalWriter::WritePendingRecords() {
  while (durable_change_ < last_change_ && queue_.GetFailure().ok()) {
    if (!dumper_ && IsDumpDue()) dump_writer_ = WriteDump();
    if (dump_writer_.IsRunning() && !CanAppendPendingRecords()) {
      co_await dump_writer_;
      continue;
    }
    const bool is_dump_ready = dumper_ && !dump_writer_.IsRunning();
    if (is_dump_ready && !dump_position_.CanAppend(dumper_->GetOutputBytes())) {
      dumper_.reset();  // The changes during the dump have filled its region.
      continue;
    }
    const ChangeNumber change = last_change_;
    std::string records = std::exchange(pending_records_, {});
    const Task<Status> write = is_dump_ready ? StartGeneration() : AppendEntry(std::move(records));
    if ((co_await write).ok()) durable_change_ = change;
    progressed_.NotifyAll();
  }
  progressed_.NotifyAll();
}

bool JournalWriter::CanAppendPendingRecords() const {
  return pending_records_.size() <= kMaxJournalRequestBytes &&
         position_.CanAppend(pending_records_.size());
}

bool JournalWriter::IsDumpRequired() const {
  return !CanAppendPendingRecords() ||
         position_.GetRemainingBytes() < GetSuperblock().region_bytes / 8;
}

bool JournalWriter::IsDumpDue() const {
  if (IsDumpRequired()) return true;
  if (queue_.HasLackedSpace()) return IsDumpDueOnFullCluster();
  const uint64_t dump_bytes = metadata_.GetDumpBytes();
  return position_.used_bytes > dump_bytes + std::max(kMinGenerationBytes, dump_bytes);
}

// A dump takes from the reserve that deletions need, but the journal then reuses the blocks of its
// regions. It is due only just after each multiple of an interval, so that few volumes dump as the
// disks fill up, and so that the entries of earlier writers count.
bool JournalWriter::IsDumpDueOnFullCluster() const {
  const uint64_t dump_bytes = metadata_.GetDumpBytes();
  const uint64_t interval_bytes = 2 * std::bit_ceil(std::max(dump_bytes, kReserveShareBytes));
  return dump_bytes <= kMaxReserveDumpBytes && position_.used_bytes >= interval_bytes &&
         position_.used_bytes % interval_bytes < kReserveShareBytes / 2;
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

Task<> JournalWriter::WriteDump() {
  MetadataDumper& dumper = dumper_.emplace(metadata_);
  dump_position_ = {.superblock = position_.superblock};
  ++dump_position_.superblock.generation;
  const bool may_use_reserve = queue_.HasLackedSpace() && IsDumpDueOnFullCluster();
  while (true) {
    if (queue_.HasLackedSpace() && !may_use_reserve && !IsDumpRequired()) {
      dumper_.reset();
      co_return;
    }
    dumper.AdvanceCursor(kDumpSliceBytes);
    if (dumper.IsFinished() || !dump_position_.CanAppend(dumper.GetOutputBytes())) co_return;
    if (dumper.GetOutputBytes() < kDumpEntryBytes) {
      co_await Sleep(clock_, kDumpSlicePause);
      continue;
    }
    const uint64_t offset = dump_position_.GetVolumeOffset();
    Buffer entry = EncodeAppend(dump_position_, EncodeRecords(dumper.TakeOutput()));
    if (!(co_await WriteEntry(offset, std::move(entry))).ok()) co_return;
  }
}

Task<Status> JournalWriter::StartGeneration() {
  CLEAT_CHECK(dumper_ && dumper_->IsFinished());
  JournalPosition next = dump_position_;
  const Buffer entry = EncodeAppend(next, EncodeRecords(dumper_->TakeOutput()));
  dumper_.reset();
  const Task<Status> dependencies = queue_.WaitForJournalDependencies();
  CLEAT_CO_RETURN_IF_ERROR(co_await WriteEntry(dump_position_.GetVolumeOffset(), entry));
  CLEAT_CO_RETURN_IF_ERROR(co_await dependencies);
  // The seal precedes the commit point, so no reader takes the old journal's end for current.
  const Buffer seal = Buffer::CopyFrom(EncodeEntry(position_, EntryKind::kSeal, {}));
  CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WriteAndWait(position_.GetVolumeOffset(), seal));
  position_ = next;
  co_return co_await queue_.WriteAndWait(kSuperblockRange.offset,
                                         EncodeSuperblock(next.superblock));
}

}  // namespace cleat::cleatfs
