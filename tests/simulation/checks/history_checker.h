#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "replication/request_table.h"
#include "simulation/checks/cell_layout.h"
#include "simulation/checks/verdict.h"

namespace cleat {

// Identifies a write. Overlapping writes must take effect in the order of their keys.
struct WriteKey {
  WriterEpoch writer_epoch = 0;
  RequestId request_id = 0;

  auto operator<=>(const WriteKey&) const = default;
};

// Whether `table` covers the write. A later writer's fence replaces the table, and is admitted only
// after earlier writes commit.
bool HoldsWrite(const RequestTable& table, WriteKey key);

// What the last replica of a chunk has as a forced recovery begins.
struct SurvivorContents {
  RequestTable checkpointed_writes{0};
  std::set<WriteKey> logged_writes;
  bool has_copied_blocks = false;  // They may hold parts of any other write (F3).
};

// Checks each answer that the clients of one volume get, as it arrives:
//
// - A read returns, for every byte, the latest write that was acknowledged or read by anyone before
//   the read began, or a later one. So a lost, reordered or repeated write is found.
// - The part of a write in one chunk is visible wholly or not at all.
// - Once a writer has opened the volume, no write of an earlier one takes effect.
// - A forced recovery fences the writer, keeps each write that its survivor has, and brings back no
//   other.
// - A snapshot holds a state that a crash could have left at one instant of its creation.
//
// Call each method at the moment of the event that it names.
class HistoryChecker {
 public:
  using Tick = uint64_t;

  HistoryChecker(const CellLayout& layout, Verdict& verdict)
      : layout_(layout), verdict_(verdict), cell_histories_(layout.GetCellCount()) {}

  void RecordWriterOpened(WriterEpoch writer_epoch);
  // An empty `data` is a discard.
  void RecordWriteIssued(WriteKey key, CellSpan span, const Buffer& data);
  void RecordWriteAcknowledged(WriteKey key);
  // The client has promised that the write was never sent.
  void RecordWriteRefused(WriteKey key);
  // Returns the value to pass to CheckRead.
  Tick RecordReadIssued() { return ++tick_; }
  void CheckRead(Tick issue_tick, CellSpan span, std::string_view data,
                 std::string_view reader_name);

  // `regions` has the contents of each region. The ticks are from RecordReadIssued.
  void CheckSnapshot(Tick request_tick, Tick completion_tick, const std::vector<Buffer>& regions,
                     SnapshotId id);

  // Two copies of the writes issued so far may be destroyed.
  void RecordLossOfTwoNodes() { last_loss_tick_ = ++tick_; }
  // Returns the number of acknowledged writes that the survivor lacks.
  size_t RecordForcedRecovery(uint64_t chunk_index, WriterEpoch min_writer_epoch,
                              const SurvivorContents& survivor);

  uint64_t GetAcknowledgmentCount() const { return acknowledgment_count_; }
  // Returns the acknowledged writes to one chunk that were issued after any loss of two nodes.
  std::vector<WriteKey> ListAcknowledgedWrites(uint64_t chunk_index) const;

 private:
  static constexpr Tick kNever = UINT64_MAX;

  // The atomic part of a write that lies in one chunk.
  struct WritePart {
    WriteKey key;
    CellSpan span;
    Buffer data;
    Tick issue_tick = 0;
    Tick lost_tick = kNever;     // When a forced recovery found it absent from the survivor.
    bool may_be_torn = false;    // It is lost, but the survivor may have copied some of its blocks.
    Tick applied_tick = kNever;  // When it was first acknowledged or read.
    bool is_acknowledged = false;
    std::string_view absence_reason;  // If not empty, it must never take effect.
  };

  // The writes that explain a cell's contents. Null is the initial contents. Discards, and very
  // small cells, can make the two differ.
  struct Match {
    WritePart* lowest = nullptr;
    WritePart* highest = nullptr;
    bool has_torn_write = false;
  };

  static std::string DescribeWrite(const WritePart* part);
  bool IsMatch(const WritePart* part, uint64_t offset, std::string_view bytes) const;
  // `bytes` are at `offset` of the volume, within `cell`.
  std::optional<Match> MatchBytes(Tick issue_tick, size_t cell, uint64_t offset,
                                  std::string_view bytes) const;
  std::optional<Match> MatchCell(Tick issue_tick, size_t cell, std::string_view bytes) const;
  std::string DescribeMismatch(Tick issue_tick, size_t cell, std::string_view bytes) const;
  void CheckAtomicity(const WritePart& part, CellSpan span, const std::vector<Match>& matches);
  void ExcludeFencedWrites(Tick issue_tick, size_t cell, const WritePart* observed);
  WriterEpoch GetOpenedEpochAt(Tick tick) const;

  const CellLayout& layout_;
  Verdict& verdict_;
  Tick tick_ = 0;
  Tick last_loss_tick_ = 0;
  Tick last_recovery_tick_ = 0;
  std::map<uint64_t, WriterEpoch> min_writer_epochs_;  // By chunk index, from forced recoveries.
  uint64_t acknowledgment_count_ = 0;
  std::map<Tick, WriterEpoch> opened_epochs_ = {{0, 0}};
  std::multimap<WriteKey, WritePart> parts_;
  std::vector<std::vector<WritePart*>> cell_histories_;  // In order of key.
};

}  // namespace cleat
