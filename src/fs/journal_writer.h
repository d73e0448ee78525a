#pragma once

#include "fs/journal_reader.h"
#include "fs/metadata_dumper.h"
#include "fs/write_queue.h"

namespace cleat::cleatfs {

// Numbers the transactions of one writer, from 1.
using ChangeNumber = uint64_t;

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

  // `transaction` is valid. It becomes durable after the journal dependencies already queued.
  ChangeNumber Commit(const Transaction& transaction);
  // Changes the metadata in memory only.
  void ApplyWithoutJournaling(const Transaction& transaction);

  // Returns the queue's failure, if any.
  Task<Status> WaitUntilDurable(ChangeNumber change);
  bool HasCapacity() const;
  // Callers bound the unwritten records by waiting for this before each operation.
  Task<> WaitForCapacity();

 private:
  Task<> WritePendingRecords();
  bool CanAppendPendingRecords() const;
  bool IsDumpRequired() const;
  bool IsDumpDue() const;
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
  std::string pending_records_;
  ChangeNumber last_change_ = 0;
  ChangeNumber durable_change_ = 0;
  Condition progressed_;
  std::optional<MetadataDumper> dumper_;
  JournalPosition dump_position_;
  Task<> dump_writer_;
  Task<> writer_;
};

}  // namespace cleat::cleatfs
