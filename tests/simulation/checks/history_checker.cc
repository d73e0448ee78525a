#include "simulation/checks/history_checker.h"

#include <algorithm>
#include <ranges>

#include "base/product_limits.h"

namespace cleat {
namespace {

bool IsAllZeros(std::string_view bytes) {
  return bytes.front() == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1);
}

}  // namespace

bool HoldsWrite(const RequestTable& table, WriteKey key) {
  return table.GetWriterEpoch() > key.writer_epoch ||
         (table.GetWriterEpoch() == key.writer_epoch && table.Contains(key.request_id));
}

void HistoryChecker::RecordWriterOpened(WriterEpoch writer_epoch) {
  const WriterEpoch highest_epoch = std::max(writer_epoch, GetOpenedEpochAt(tick_));
  opened_epochs_[++tick_] = highest_epoch;
}

void HistoryChecker::RecordWriteIssued(WriteKey key, CellSpan span, const Buffer& data) {
  if (parts_.contains(key)) {
    verdict_.ReportViolation("request ID {} of writer epoch {} was issued twice", key.request_id,
                             key.writer_epoch);
  }
  for (const CellSpan part_span : layout_.SplitByChunk(span)) {
    const ByteRange range = layout_.GetRange(part_span);
    WritePart& part = parts_.insert({key, {key, part_span}})->second;
    part.issue_tick = ++tick_;
    if (!data.empty()) {
      part.data = data.Slice(range.offset - layout_.GetCell(span.begin).offset, range.length);
    }
    if (key.writer_epoch < GetOpenedEpochAt(tick_)) {
      part.absence_reason = "it was issued after a later writer had opened the volume";
    } else if (key.writer_epoch < min_writer_epochs_[layout_.GetChunkIndex(part_span.begin)]) {
      part.absence_reason = "its writer had opened the volume before a forced recovery";
    }
    for (size_t cell = part_span.begin; cell < part_span.end; ++cell) {
      std::vector<WritePart*>& history = cell_histories_[cell];
      history.insert(std::ranges::upper_bound(history, key, {}, &WritePart::key), &part);
    }
  }
}

void HistoryChecker::RecordWriteAcknowledged(WriteKey key) {
  ++acknowledgment_count_;
  for (auto [entry, end] = parts_.equal_range(key); entry != end; ++entry) {
    WritePart& part = entry->second;
    if (part.lost_tick != kNever) continue;  // An old primary's answer may arrive late.
    if (!part.absence_reason.empty()) {
      verdict_.ReportViolation("{} was acknowledged, although {}", DescribeWrite(&part),
                               part.absence_reason);
    }
    part.is_acknowledged = true;
    part.applied_tick = std::min(part.applied_tick, ++tick_);
  }
}

void HistoryChecker::RecordWriteRefused(WriteKey key) {
  for (auto [entry, end] = parts_.equal_range(key); entry != end; ++entry) {
    if (entry->second.applied_tick != kNever) {
      verdict_.ReportViolation("{} was refused after it took effect",
                               DescribeWrite(&entry->second));
    }
    entry->second.absence_reason = "it was refused";
  }
}

void HistoryChecker::CheckRead(Tick issue_tick, CellSpan span, std::string_view data,
                               std::string_view reader_name) {
  const ByteRange range = layout_.GetRange(span);
  if (data.size() != range.length) {
    verdict_.ReportViolation("{} read {} bytes, expected {}", reader_name, data.size(),
                             range.length);
    return;
  }
  std::vector<Match> matches;
  for (size_t cell = span.begin; cell < span.end; ++cell) {
    const ByteRange cell_range = layout_.GetCell(cell);
    const std::string_view bytes = data.substr(cell_range.offset - range.offset, cell_range.length);
    const std::optional<Match> match = MatchCell(issue_tick, cell, bytes);
    if (!match) {
      verdict_.ReportViolation("wrong read by {}: {}", reader_name,
                               DescribeMismatch(issue_tick, cell, bytes));
      return;
    }
    matches.push_back(*match);
  }
  ++tick_;
  // The answer may be from before the recovery, and then says nothing about the present contents.
  if (issue_tick < last_recovery_tick_) return;
  const WritePart* previous = nullptr;
  for (size_t cell = span.begin; cell < span.end; ++cell) {
    const Match& match = matches[cell - span.begin];
    ExcludeFencedWrites(issue_tick, cell, match.highest);
    if (match.highest == nullptr || match.lowest != match.highest) continue;
    if (match.highest->may_be_torn) continue;
    if (std::exchange(previous, match.highest) == match.highest) continue;
    match.highest->applied_tick = std::min(match.highest->applied_tick, tick_);
    CheckAtomicity(*match.highest, span, matches);
  }
}

void HistoryChecker::CheckSnapshot(Tick request_tick, Tick completion_tick,
                                   const std::vector<Buffer>& regions, SnapshotId id) {
  // The crash follows the issue of each write that it keeps, and precedes the effect of any other.
  Tick earliest_crash = request_tick;
  Tick latest_crash = completion_tick;
  for (size_t index = 0; index < regions.size(); ++index) {
    const CellSpan span = layout_.GetRegions()[index];
    for (size_t cell = span.begin; cell < span.end; ++cell) {
      const ByteRange range = layout_.GetCell(cell);
      const std::string_view bytes =
          regions[index].view().substr(range.offset - layout_.GetRange(span).offset, range.length);
      const std::optional<Match> match = MatchCell(request_tick, cell, bytes);
      if (!match) {
        return verdict_.ReportViolation("wrong snapshot {}: {}", id,
                                        DescribeMismatch(request_tick, cell, bytes));
      }
      if (match->lowest != nullptr && match->lowest == match->highest) {
        earliest_crash = std::max(earliest_crash, match->lowest->issue_tick);
      }
      for (const WritePart* part : std::views::reverse(cell_histories_[cell])) {
        if (part == match->highest) break;
        latest_crash = std::min(latest_crash, part->applied_tick);
      }
      if (earliest_crash <= latest_crash) continue;
      return verdict_.ReportViolation("no crash could have left snapshot {}, with {} at offset {}",
                                      id, DescribeWrite(match->highest), range.offset);
    }
  }
}

size_t HistoryChecker::RecordForcedRecovery(uint64_t chunk_index, WriterEpoch min_writer_epoch,
                                            const SurvivorContents& survivor) {
  last_recovery_tick_ = ++tick_;
  min_writer_epochs_[chunk_index] = min_writer_epoch;
  size_t lost_count = 0;
  for (auto& [key, part] : parts_) {
    if (layout_.GetChunkIndex(part.span.begin) != chunk_index || part.lost_tick != kNever ||
        key.writer_epoch >= min_writer_epoch) {
      continue;
    }
    if (survivor.logged_writes.contains(key)) {
      // A merge that the survivor missed may have dropped it.
      part.absence_reason = {};
      part.applied_tick = std::min(part.applied_tick, tick_);
    } else if (!HoldsWrite(survivor.checkpointed_writes, key)) {
      lost_count += part.is_acknowledged ? 1 : 0;
      part.is_acknowledged = false;
      part.applied_tick = kNever;
      if (!part.absence_reason.empty()) continue;
      part.lost_tick = tick_;
      part.may_be_torn = survivor.has_copied_blocks;
      if (!part.may_be_torn) part.absence_reason = "the survivor of a forced recovery lacked it";
    }
  }
  return lost_count;
}

std::vector<WriteKey> HistoryChecker::ListAcknowledgedWrites(uint64_t chunk_index) const {
  std::vector<WriteKey> keys;
  for (const auto& [key, part] : parts_) {
    if (part.is_acknowledged && part.issue_tick > last_loss_tick_ &&
        layout_.GetChunkIndex(part.span.begin) == chunk_index) {
      keys.push_back(key);
    }
  }
  return keys;
}

std::string HistoryChecker::DescribeWrite(const WritePart* part) {
  if (part == nullptr) return "the initial zeros";
  return fmt::format("{} {}:{}", part->data.empty() ? "discard" : "write", part->key.writer_epoch,
                     part->key.request_id);
}

bool HistoryChecker::IsMatch(const WritePart* part, uint64_t offset, std::string_view bytes) const {
  if (part == nullptr || part->data.empty()) return IsAllZeros(bytes);
  const uint64_t part_offset = layout_.GetCell(part->span.begin).offset;
  return part->data.view().substr(offset - part_offset, bytes.size()) == bytes;
}

std::optional<HistoryChecker::Match> HistoryChecker::MatchBytes(Tick issue_tick, size_t cell,
                                                                uint64_t offset,
                                                                std::string_view bytes) const {
  std::optional<Match> match;
  const auto consider = [&](WritePart* part) {
    if (!IsMatch(part, offset, bytes)) return;
    if (!match) match = Match{.highest = part};
    match->lowest = part;
    match->has_torn_write |= part != nullptr && part->may_be_torn;
  };
  for (WritePart* part : std::views::reverse(cell_histories_[cell])) {
    const bool was_lost_later = part->lost_tick != kNever && issue_tick < part->lost_tick;
    if (part->absence_reason.empty() || was_lost_later) consider(part);
    if (part->applied_tick < issue_tick) return match;
  }
  consider(nullptr);
  return match;
}

std::optional<HistoryChecker::Match> HistoryChecker::MatchCell(Tick issue_tick, size_t cell,
                                                               std::string_view bytes) const {
  const ByteRange range = layout_.GetCell(cell);
  if (const auto match = MatchBytes(issue_tick, cell, range.offset, bytes)) return match;
  // An interrupted copy may have ended at any block.
  Match combined;
  for (uint64_t offset = range.offset; offset < range.end();) {
    const uint64_t end = std::min(AlignUp(offset + 1, kBlockBytes), range.end());
    const auto match =
        MatchBytes(issue_tick, cell, offset, bytes.substr(offset - range.offset, end - offset));
    if (!match) return std::nullopt;
    combined.has_torn_write |= match->has_torn_write;
    if (match->highest && (!combined.highest || combined.highest->key < match->highest->key)) {
      combined.highest = match->highest;
    }
    offset = end;
  }
  return combined.has_torn_write ? std::optional(combined) : std::nullopt;
}

std::string HistoryChecker::DescribeMismatch(Tick issue_tick, size_t cell,
                                             std::string_view bytes) const {
  const ByteRange range = layout_.GetCell(cell);
  const WritePart* required = nullptr;
  std::string found = IsMatch(nullptr, range.offset, bytes) ? "zeros" : "bytes of no single write";
  for (const WritePart* part : cell_histories_[cell]) {
    if (part->applied_tick < issue_tick) required = part;
    if (!IsMatch(part, range.offset, bytes)) continue;
    found = DescribeWrite(part);
    if (!part->absence_reason.empty()) found += fmt::format(" ({})", part->absence_reason);
  }
  return fmt::format(
      "chunk index {}, offset {}, length {} holds {}; expected {}{} or a later write",
      layout_.GetChunkIndex(cell), range.offset % kChunkBytes, range.length, found,
      required && !required->is_acknowledged ? "the already read " : "", DescribeWrite(required));
}

void HistoryChecker::CheckAtomicity(const WritePart& part, CellSpan span,
                                    const std::vector<Match>& matches) {
  const size_t end = std::min(span.end, part.span.end);
  for (size_t cell = std::max(span.begin, part.span.begin); cell < end; ++cell) {
    const WritePart* observed = matches[cell - span.begin].highest;
    if (observed == nullptr || observed->key < part.key) {
      verdict_.ReportViolation("torn read: {} is visible, but offset {} still holds {}",
                               DescribeWrite(&part), layout_.GetCell(cell).offset,
                               DescribeWrite(observed));
    }
  }
}

void HistoryChecker::ExcludeFencedWrites(Tick issue_tick, size_t cell, const WritePart* observed) {
  const WriterEpoch opened_epoch = GetOpenedEpochAt(issue_tick);
  for (WritePart* part : std::views::reverse(cell_histories_[cell])) {
    if (part == observed) return;
    if (part->may_be_torn) continue;
    if (part->key.writer_epoch >= opened_epoch || !part->absence_reason.empty()) continue;
    part->absence_reason = "a read found it absent after a later writer had opened the volume";
    if (part->applied_tick != kNever) {
      verdict_.ReportViolation("{} took effect, although {}", DescribeWrite(part),
                               part->absence_reason);
    }
  }
}

WriterEpoch HistoryChecker::GetOpenedEpochAt(Tick tick) const {
  return std::prev(opened_epochs_.upper_bound(tick))->second;
}

}  // namespace cleat
