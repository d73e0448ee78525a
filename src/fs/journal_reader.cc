#include "fs/journal_reader.h"

#include <absl/hash/hash.h>

namespace cleat::cleatfs {
namespace {

// The usual refresh finds no new entry, or a few.
constexpr uint64_t kFirstReadBytes = 1 * kKiB;
// After this many refreshes without a new entry, the first read is of one header. So an idle
// mount's reads are too small to make event loops spin.
constexpr uint64_t kIdleRefreshCount = 8;
constexpr uint64_t kReadGrowthFactor = 16;
// For the controller's answer. Comparing the journal instead takes a read of all of it.
constexpr Duration kRecoveryCheckTimeout = 2s;

bool IsExpectedHeader(const EntryHeader& header, const JournalPosition& position) {
  if (header.file_system_id != position.superblock.file_system_id ||
      header.generation != position.superblock.generation || header.sequence != position.sequence) {
    return false;
  }
  if (header.kind == EntryKind::kRecords) return position.CanAppend(header.payload_bytes);
  return header.payload_bytes == 0 &&
         (header.kind == EntryKind::kEnd || header.kind == EntryKind::kSeal);
}

}  // namespace

Task<Result<Superblock>> ReadSuperblock(Volume& volume, Duration timeout) {
  CLEAT_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await volume.Read(kSuperblockRange, timeout));
  co_return DecodeSuperblock(bytes.view());
}

Task<Status> JournalReader::Refresh(Duration timeout) {
  // A new generation replaces the state only when complete, so the state never moves backward.
  std::optional<JournalState> loading;
  while (true) {
    JournalState& state = loading ? *loading : state_;
    const bool has_position = loading || is_loaded_;
    std::optional<EntryKind> last_kind;
    if (has_position) {
      CLEAT_CO_ASSIGN_OR_RETURN(last_kind, co_await ApplyEntries(state, timeout));
    }
    if (last_kind == EntryKind::kEnd) break;

    CLEAT_CO_ASSIGN_OR_RETURN(const Superblock stored, co_await ReadSuperblock(volume_, timeout));
    const Superblock& known = state.position.superblock;
    if (has_position && stored.file_system_id != known.file_system_id) {
      co_return Status(StatusCode::kConflict, "the volume was formatted again");
    }
    if (has_position && stored.generation == known.generation) {
      if (last_kind == EntryKind::kSeal) break;
      co_return Status(StatusCode::kCorruptData,
                       "journal entry {} of generation {} at volume offset {} is damaged",
                       state.position.sequence, known.generation, state.position.GetVolumeOffset());
    }
    loading = JournalState{.position = {.superblock = stored}};
  }
  if (loading) {
    CLEAT_CO_RETURN_IF_ERROR(loading->metadata.CheckTree());
    state_ = std::move(*loading);
    is_loaded_ = true;
  }
  co_return Status();
}

Task<Result<std::optional<EntryKind>>> JournalReader::ApplyEntries(
    JournalState& state, Duration timeout, std::optional<uint64_t> end_sequence) {
  JournalPosition& position = state.position;
  // Each read starts at an entry, because the entry that ends the journal may change at any time.
  const bool is_idle = ++refresh_count_since_entry_ > kIdleRefreshCount;
  for (uint64_t read_bytes = is_idle ? sizeof(EntryHeader) : kFirstReadBytes;;) {
    const ByteRange range = {position.GetVolumeOffset(),
                             std::min(read_bytes, position.GetRemainingBytes())};
    CLEAT_CO_ASSIGN_OR_RETURN(const std::string window, co_await ReadBytes(range, timeout));
    const std::optional<WriterEpoch> earlier_verified_epoch = verified_epoch_;
    if (!end_sequence) CLEAT_CO_RETURN_IF_ERROR(co_await CheckHistory(state, timeout));
    if (verified_epoch_ != earlier_verified_epoch) continue;  // The window may precede that epoch.
    read_bytes = std::min(read_bytes * kReadGrowthFactor, kMaxJournalRequestBytes);
    std::string_view bytes = window;
    while (const std::optional<EntryHeader> header = ConsumeStruct<EntryHeader>(bytes)) {
      if (!IsExpectedHeader(*header, position)) co_return std::nullopt;
      if (header->payload_bytes > bytes.size()) {
        read_bytes = std::max(read_bytes, sizeof(EntryHeader) + header->payload_bytes);
        break;
      }
      const std::string_view payload = bytes.substr(0, header->payload_bytes);
      if (header->crc != ComputeEntryCrc(*header, payload)) co_return std::nullopt;
      if (header->kind != EntryKind::kRecords) co_return header->kind;
      if (const Status status = state.metadata.ApplyRecords(payload); !status.ok()) {
        is_loaded_ = false;  // The entry may be applied in part.
        co_return status.WithContext(fmt::format("journal entry {}", position.sequence));
      }
      refresh_count_since_entry_ = 0;
      state.history_hash = absl::HashOf(state.history_hash, ViewBytes(*header));
      position.Advance(payload.size());
      if (position.sequence == end_sequence) co_return EntryKind::kRecords;
      bytes.remove_prefix(payload.size());
    }
  }
}

// The history after a forced recovery reuses the sequence numbers, inodes and blocks of the entries
// that it has lost. It does no harm if it has lost none that this reader has applied.
Task<Status> JournalReader::CheckHistory(const JournalState& state, Duration timeout) {
  const WriterEpoch epoch = volume_.GetObservedWriterEpoch();
  if (epoch == verified_epoch_) co_return Status();
  if (is_loaded_ && &state == &state_) {
    const Status status =
        co_await volume_.CheckNoForcedRecovery(std::min(timeout, kRecoveryCheckTimeout));
    if (status.code() != StatusCode::kTimeout) co_return status;
    CLEAT_CO_ASSIGN_OR_RETURN(const bool has_entries, co_await HasAppliedEntries(timeout));
    if (has_entries && volume_.GetObservedWriterEpoch() == epoch) {
      verified_epoch_ = epoch;
      recovery_check_ = volume_.CheckNoForcedRecovery(kNoTimeout);
      co_return Status();
    }
  }
  co_return co_await volume_.CheckNoForcedRecovery(timeout);
}

Task<Result<bool>> JournalReader::HasAppliedEntries(Duration timeout) {
  const JournalPosition& position = state_.position;
  CLEAT_CO_ASSIGN_OR_RETURN(const Superblock stored, co_await ReadSuperblock(volume_, timeout));
  // The next generation is derived from this one, and has the other region.
  if (stored.generation - position.superblock.generation > 1) co_return false;
  JournalState copy = {.position = {.superblock = position.superblock}};
  CLEAT_CO_RETURN_IF_ERROR((co_await ApplyEntries(copy, timeout, position.sequence)).status());
  co_return copy.position.sequence == position.sequence&& copy.history_hash == state_.history_hash;
}

Task<Result<std::string>> JournalReader::ReadBytes(ByteRange range, Duration timeout) {
  std::string bytes;
  while (bytes.size() < range.length) {
    const ByteRange part = range.Intersect({range.offset + bytes.size(), kMaxJournalRequestBytes});
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer data, co_await volume_.Read(part, timeout));
    bytes += data.view();
  }
  co_return bytes;
}

}  // namespace cleat::cleatfs
