#pragma once

// The layout of a volume that holds a file system: a superblock, two journal regions, then file
// data. src/fs/README.md describes it.

#include <array>
#include <string>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/status.h"
#include "base/units.h"

namespace cleat::cleatfs {

inline constexpr uint32_t kFormatVersion = 2;
// Extents start and end at multiples of this, in the file and in the volume. So an aligned page
// of at most this size lies within one extent and one chunk.
inline constexpr uint64_t kExtentAlignmentBytes = 64 * kKiB;
inline constexpr uint64_t kMinRegionBytes = 16 * kKiB;
inline constexpr uint64_t kMaxRegionBytes = 256 * kMiB;
// Largest journal read, and largest entry after a metadata dump.
inline constexpr uint64_t kMaxJournalRequestBytes = 8 * kMiB;

struct Superblock {
  std::array<char, 8> magic = {'C', 'L', 'E', 'A', 'T', 'F', 'S', '\n'};
  uint32_t version = kFormatVersion;
  uint32_t crc = 0;
  uint64_t file_system_id = 0;  // Random.
  uint64_t region_bytes = kMaxRegionBytes;
  uint64_t generation = 0;  // Each metadata dump starts a generation, in the other region.

  uint64_t GetRegionOffset() const { return kExtentAlignmentBytes + generation % 2 * region_bytes; }
  uint64_t GetDataOffset() const {
    return AlignUp(kExtentAlignmentBytes + 2 * region_bytes, kExtentAlignmentBytes);
  }
  // The other half of a region is for the entries after the metadata dump.
  uint64_t GetMaxDumpBytes() const { return region_bytes / 2; }
};

inline constexpr ByteRange kSuperblockRange = {0, sizeof(Superblock)};

Buffer EncodeSuperblock(Superblock superblock);
// Fails with kNotFound if `bytes` is not a superblock of any version.
Result<Superblock> DecodeSuperblock(std::string_view bytes);

// A region holds kRecords entries, of which the first are a metadata dump, and then kEnd or kSeal.
enum class EntryKind : uint32_t {
  kRecords = 1,
  kEnd = 2,   // Nothing newer is committed.
  kSeal = 3,  // Nothing newer is committed, unless the superblock has a newer generation.
};

struct EntryHeader {
  uint32_t crc = 0;  // Covers the remaining fields and the payload.
  EntryKind kind = EntryKind::kEnd;
  uint64_t payload_bytes = 0;
  uint64_t file_system_id = 0;
  uint64_t generation = 0;
  uint64_t sequence = 0;
};

// Orders the committed states of the metadata.
struct JournalVersion {
  uint64_t generation = 0;
  uint64_t sequence = 0;

  auto operator<=>(const JournalVersion&) const = default;
};

// Where the next entry starts.
struct JournalPosition {
  Superblock superblock;
  uint64_t sequence = 0;
  uint64_t used_bytes = 0;

  JournalVersion GetVersion() const { return {superblock.generation, sequence}; }
  uint64_t GetVolumeOffset() const { return superblock.GetRegionOffset() + used_bytes; }
  uint64_t GetRemainingBytes() const { return superblock.region_bytes - used_bytes; }
  // Whether an entry with this payload and the entry that ends the journal fit in the region.
  bool CanAppend(uint64_t payload_bytes) const {
    return ByteRange{2 * sizeof(EntryHeader), payload_bytes}.FitsWithin(GetRemainingBytes());
  }
  void Advance(uint64_t payload_bytes);
};

uint32_t ComputeEntryCrc(const EntryHeader& header, std::string_view payload);
std::string EncodeEntry(const JournalPosition& position, EntryKind kind, std::string_view payload);
// Returns a kRecords entry followed by kEnd, and advances `position` to the latter.
Buffer EncodeAppend(JournalPosition& position, std::string_view records);

}  // namespace cleat::cleatfs
