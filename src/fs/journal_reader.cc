#include "fs/journal_reader.h"

namespace cleat::cleatfs {
namespace {

// The usual refresh finds no new entry, or a few.
constexpr uint64_t kFirstReadBytes = 1 * kKiB;
// After this many refreshes without a new entry, the first read is of one header. So an idle
// mount's reads are too small to make event loops spin.
constexpr uint64_t kIdleRefreshCount = 8;
constexpr uint64_t kReadGrowthFactor = 16;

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

Task<Result<std::optional<EntryKind>>> JournalReader::ApplyEntries(JournalState& state,
                                                                   Duration timeout) {
  JournalPosition& position = state.position;
  // Each read starts at an entry, because the entry that ends the journal may change at any time.
  const bool is_idle = ++refresh_count_since_entry_ > kIdleRefreshCount;
  for (uint64_t read_bytes = is_idle ? sizeof(EntryHeader) : kFirstReadBytes;;) {
    const ByteRange range = {position.GetVolumeOffset(),
                             std::min(read_bytes, position.GetRemainingBytes())};
    CLEAT_CO_ASSIGN_OR_RETURN(const std::string window, co_await ReadBytes(range, timeout));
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
      position.Advance(payload.size());
      bytes.remove_prefix(payload.size());
    }
  }
}

Task<Result<std::string>> JournalReader::ReadBytes(ByteRange range, Duration timeout) {
  std::string bytes;
  while (bytes.size() < range.length) {
    const ByteRange part = range.Intersect({range.offset + bytes.size(), kMaxJournalRequestBytes});
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer data, co_await volume_.Read(part, timeout));
    bytes += data.view();
  }
  // The new history reuses the sequence numbers, inodes and blocks of the entries that it has lost.
  CLEAT_CO_RETURN_IF_ERROR(co_await volume_.CheckNoForcedRecovery(timeout));
  co_return bytes;
}

}  // namespace cleat::cleatfs
