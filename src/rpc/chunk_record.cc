#include "rpc/chunk_record.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <bit>
#include <span>
#include <string>

namespace cleat {
namespace {

constexpr size_t kMaxNameBytes = 63;

bool IsConsistent(const ChunkRecord& record) {
  const auto is_member_or_none = [](uint8_t index) {
    return index < kReplicaCount || index == kNoIndex;
  };
  const bool has_members =
      std::all_of(record.replicas.begin(), record.replicas.begin() + kReplicaCount,
                  [](const ReplicaRecord& member) { return member.id && member.node; });
  return is_member_or_none(record.primary_index) && is_member_or_none(record.successor_index) &&
         is_member_or_none(record.replaced_index) &&
         record.learner_phase <= LearnerPhase::kPromoting &&
         record.HasLearner() == (record.replaced_index != kNoIndex) &&
         record.HasLearner() == static_cast<bool>(record.replicas[kLearnerIndex].node) &&
         (record.is_unverified ? record.primary_index == kNoIndex : has_members) &&
         record.chunk.volume && record.chunk.index < kMaxVolumeBytes / kChunkBytes;
}

}  // namespace

uint8_t ChunkRecord::GetPredecessorIndex() const {
  const int index = std::countr_zero<uint8_t>(predecessor_mask);
  // A restore, or a grant by a leader of release 0.2.0, leaves the mask as it was.
  const bool is_valid =
      index < int{kReplicaCount} && index != primary_index && primary_index != kNoIndex;
  return is_valid ? static_cast<uint8_t>(index) : kNoIndex;
}

uint8_t ChunkRecord::GetSurvivorIndex() const {
  const auto members = std::span(replicas).first(kReplicaCount);
  const auto survivor = std::ranges::min_element(members, {}, &ReplicaRecord::added_version);
  return static_cast<uint8_t>(survivor - members.begin());
}

uint64_t ChunkRecord::GetForcedVersion() const {
  return replicas[(GetSurvivorIndex() + 1) % kReplicaCount].added_version;
}

bool ChunkRecord::HasSameMembers(const ChunkRecord& other) const {
  return std::equal(replicas.begin(), replicas.begin() + kReplicaCount, other.replicas.begin());
}

void ChunkRecord::RemoveLearner() {
  replicas[kLearnerIndex] = {};
  learner_phase = LearnerPhase::kNone;
  replaced_index = kNoIndex;
  is_balancing = 0;
}

std::optional<uint8_t> ChunkRecord::FindAssignedIndex(NodeId node, DiskId disk) const {
  if (is_unverified) return std::nullopt;
  for (uint8_t index = 0; index < kReplicaSlotCount; ++index) {
    if (replicas[index].node == node && replicas[index].disk == disk) return index;
  }
  return std::nullopt;
}

Result<std::vector<ChunkRecord>> DecodeChunkRecords(std::string_view bytes) {
  std::vector<ChunkRecord> records;
  records.reserve(bytes.size() / sizeof(ChunkRecord));
  while (!bytes.empty()) {
    if (const auto format = static_cast<uint8_t>(bytes[0]); format != ChunkRecord::kFormatVersion) {
      return Status(StatusCode::kUnsupportedVersion, "chunk record has format version {}, not {}",
                    format, ChunkRecord::kFormatVersion);
    }
    const std::optional<ChunkRecord> record = ConsumeStruct<ChunkRecord>(bytes);
    if (!record || !IsConsistent(*record)) {
      return Status(StatusCode::kCorruptData, "chunk record {} is malformed", records.size());
    }
    records.push_back(*record);
  }
  return records;
}

// FNV-1a. Part of the stored format.
NodeId ComputeNodeId(std::string_view name) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const char character : name) hash = (hash ^ static_cast<uint8_t>(character)) * 0x100000001b3;
  return {std::max<uint64_t>(hash, 1)};
}

Status ValidateName(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (!name.empty() && name.size() <= kMaxNameBytes && absl::ascii_isalnum(name[0]) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return {
      StatusCode::kInvalidArgument,
      "invalid {} name \"{}\": expected 1 to {} letters, digits, '-', '_' or '.', starting with "
      "a letter or a digit",
      kind, absl::CHexEscape(std::string(name.substr(0, 2 * kMaxNameBytes))), kMaxNameBytes};
}

}  // namespace cleat
