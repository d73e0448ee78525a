#pragma once

#include "fs/journal_reader.h"
#include "fs/metadata_dumper.h"
#include "fs/write_queue.h"

namespace cleat::cleatfs {

// Numbers the transactions of one writer, from 1.
using ChangeNumber = uint64_t;

// The times that an overwrite changes.
struct ModificationTimes {
  explicit ModificationTimes(const Attributes& attributes)
      : modification_time_ns(attributes.modification_time_ns),
        change_time_ns(attributes.change_time_ns) {}

  int64_t modification_time_ns;
  int64_t change_time_ns;
};

// Applies transactions to the metadata at once, and makes them durable in the background, in
// order. Not thread-safe.
class JournalWriter {
 public:
  JournalWriter(JournalState state, Clock& clock, WriteQueue& queue);
  JournalWriter(const JournalWriter&) = delete;

  const Metadata& GetMetadata() const { return metadata_; }
  const Superblock& GetSuperblock() const { return position_.superblock; }
  // A reader at this version has every change that is durable now.
  JournalVersion GetVersion() const { return position_.GetVersion(); }
  ChangeNumber GetLastChange() const { return last_change_; }
  bool IsDurable(ChangeNumber change) const { return change <= durable_change_; }
  // Whether the metadata may grow by `record_bytes`.
  bool HasMetadataSpace(uint64_t record_bytes) const;
  // Whether the journal has used its share of the reserve of full disks, and its chunk is still
  // full. Callers then commit only changes that free space. False unless MayLackClusterSpace.
  Task<bool> LacksClusterSpace();
  bool MayLackClusterSpace() const;

  // `transaction` is valid. It becomes durable after the journal dependencies already queued.
  ChangeNumber Commit(const Transaction& transaction);
  // Changes the metadata in memory only.
  void ApplyWithoutJournaling(const Transaction& transaction);

  // Until UnpinTimes, each record of the inode in an entry or dump has `times` instead of those in
  // memory, which may belong to data that is not durable (F6).
  void PinTimes(InodeNumber number, ModificationTimes times) {
    pinned_times_.insert_or_assign(number, times);
  }
  void UnpinTimes(InodeNumber number) { pinned_times_.erase(number); }

  // Returns the queue's failure, if any.
  Task<Status> WaitUntilDurable(ChangeNumber change);
  bool HasCapacity() const;
  // Whether records that no caller waits for may be added, without taking the others' capacity.
  bool HasSpareCapacity() const;
  // Callers bound the unwritten records by waiting for this before each operation.
  Task<> WaitForCapacity();

 private:
  // Returns the records of `transaction` with the pinned times.
  std::string EncodeRecords(const Transaction& transaction) const;
  Task<> WritePendingRecords();
  bool CanAppendPendingRecords() const;
  bool IsDumpRequired() const;
  bool IsDumpDue() const;
  bool IsDumpDueOnFullCluster() const;
  Task<Status> AppendEntry(std::string records);
  Task<Status> WriteEntry(uint64_t volume_offset, Buffer bytes);
  // Writes all but the last entry of the next generation, beside appends to this one.
  Task<> WriteDump();
  // Writes that entry, which has the effect of the pending records, and commits the generation.
  Task<Status> StartGeneration();

  Metadata metadata_;
  JournalPosition position_;
  Clock& clock_;
  WriteQueue& queue_;
  std::map<InodeNumber, ModificationTimes> pinned_times_;
  std::string pending_records_;
  ChangeNumber last_change_ = 0;
  ChangeNumber durable_change_ = 0;
  uint64_t used_reserve_bytes_ = 0;  // Of the records committed since a write has lacked space.
  Condition progressed_;
  std::optional<MetadataDumper> dumper_;
  JournalPosition dump_position_;
  Task<> dump_writer_;
  Task<> writer_;
};

}  // namespace cleat::cleatfs
