#include "store/replica/descriptors.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "store/image/image_id.h"
#include "store/log/run_encoding.h"

namespace cleat {
namespace {

enum class DescriptorType : uint32_t {
  kRecord = 1,
  kMetadata = 2,
  kDeletion = 3,
  kAssignment = 4,
  kPositionOffsets = 5
};

constexpr uint32_t kIsUpdatingImage = 1;
constexpr uint32_t kHasStableEpoch = 2;
constexpr uint32_t kHasFloorFields = 4;   // From kFloorLogVersion on.
constexpr uint32_t kHasDamageFields = 8;  // This and the rest, from log version 4 on.
constexpr uint32_t kHasImageFields = 16;
constexpr uint32_t kHasGenerationRuns = 32;      // Otherwise each generation has one byte.
constexpr uint32_t kHasHints = 64;               // They precede the runs.
constexpr uint32_t kHasUnfreedBlocks = 1 << 16;  // They follow the hints.
constexpr uint32_t kHasCompactRequestTables = 1 << 17;
constexpr uint32_t kHasRequestTableFile = 1 << 18;
constexpr uint32_t kHasTableId = 1 << 19;  // From log version 5 on. It follows the unfreed blocks.
constexpr uint32_t kHasNoVersion1Pages = 1 << 20;
constexpr uint32_t kHasSeqBounds = 1 << 21;        // They follow the generations.
constexpr uint32_t kHasLayerList = 1 << 22;        // It follows the damage fields.
constexpr uint32_t kHasLayerOrigins = 1 << 23;     // They follow the layer list.
constexpr uint32_t kTracksImageOrigins = 1 << 24;  // From release 0.4.0 on. It adds no field.

// Far more than a primary admits.
constexpr uint64_t kMaxRequestTableWords = 1 << 20;

struct FloorFields {
  Floor floor;
  Seq overflow_seq = 0;
};

// Followed by the stable epoch and the FloorFields if their flags are set, the runs, the
// mapped-page bitmap or else the image fields, the generations, the damage fields if their flag is
// set, and the two request tables.
struct MetadataHeader {
  uint64_t image_id = 0;
  ChunkId chunk;
  ReplicaId replica_id;
  Epoch sealed_epoch = 0;
  Epoch started_epoch = 0;
  Seq started_last_seq = 0;
  Seq checkpoint_seq = 0;
  Seq applying_seq = 0;
  Seq image_valid_at = 0;
  uint64_t allocated_bytes = 0;
  Seq copy_target_seq = 0;  // Zero if there is no copy.
  uint64_t copy_offset = 0;
  uint32_t flags = 0;
  uint32_t run_count = 0;
  uint32_t bitmap_word_count = 0;
  uint32_t request_table_bytes = 0;
};

template <FixedLayout T>
std::string EncodeStruct(DescriptorType type, const T& value) {
  std::string bytes;
  bytes.reserve(sizeof(type) + sizeof(value));
  bytes.append(ViewBytes(type)).append(ViewBytes(value));
  return bytes;
}

template <FixedLayout T>
std::optional<T> DecodeStruct(std::string_view bytes) {
  return bytes.size() == sizeof(T) ? ConsumeStruct<T>(bytes) : std::nullopt;
}

template <FixedLayout T>
bool ConsumeArray(std::string_view& bytes, size_t count, std::vector<T>& values) {
  if (count > bytes.size() / sizeof(T)) return false;
  while (values.size() < count) values.push_back(*ConsumeStruct<T>(bytes));
  return true;
}

bool IsValidSeq(Seq seq) { return seq < std::numeric_limits<int64_t>::max(); }

std::optional<Descriptor> DecodeRecord(std::string_view bytes) {
  const auto image_id = ConsumeStruct<uint64_t>(bytes);
  const auto decoded = ConsumeRecordHeader(bytes);
  if (!image_id || !decoded || !bytes.empty()) return std::nullopt;
  const RecordHeader& header = *decoded;
  const bool has_range = header.type == RecordType::kWrite || header.type == RecordType::kDiscard;
  const bool is_valid = header.range.FitsWithin(kChunkBytes) && IsValidSeq(header.seq) &&
                        has_range != header.range.empty();
  if (!is_valid) return std::nullopt;
  return RecordDescriptor{*image_id, header};
}

// The number of words in RequestTable::Encode, and the difference of each to the previous one.
std::string EncodeRequestTable(const RequestTable& table) {
  const std::string words = table.Encode();
  std::vector<uint64_t> differences;
  uint64_t previous = 0;
  for (std::string_view rest = words; const auto word = ConsumeStruct<uint64_t>(rest);) {
    differences.push_back(*word - std::exchange(previous, *word));
  }
  std::string bytes;
  AppendVarint(differences.size(), bytes);
  AppendRuns(differences, bytes);
  return bytes;
}

std::optional<RequestTable> DecodeRequestTable(std::string_view bytes, uint32_t flags) {
  if ((flags & kHasCompactRequestTables) == 0) return RequestTable::Decode(bytes);
  const std::optional<uint64_t> word_count = ConsumeVarint(bytes);
  if (!word_count || *word_count > kMaxRequestTableWords) return std::nullopt;
  std::vector<uint64_t> words(*word_count);
  if (!ConsumeRuns(bytes, words) || !bytes.empty()) return std::nullopt;
  std::partial_sum(words.begin(), words.end(), words.begin());
  return RequestTable::Decode(ViewArrayBytes<uint64_t>(words));
}

bool ConsumeGenerations(std::string_view& bytes, uint32_t flags, ImageSummary& image) {
  image.page_generations.resize(image.CountMappedPages(UINT64_MAX));
  if ((flags & kHasGenerationRuns) != 0) return ConsumeGenerationRuns(bytes, image);
  if ((flags & kHasDamageFields) == 0) return true;
  if (bytes.size() < image.page_generations.size()) return false;
  std::ranges::generate(image.page_generations, [&] { return *ConsumeStruct<uint8_t>(bytes); });
  image.update_count += UINT8_MAX;  // Those generations were unrelated to it.
  return true;
}

// The number of damaged ranges, and those ranges.
void AppendDamageFields(const ReplicaMetadata& metadata, std::string& bytes) {
  bytes += ViewBytes(static_cast<uint32_t>(metadata.damage.GetRanges().size()));
  bytes += ViewArrayBytes<ByteRange>(metadata.damage.GetRanges());
}

bool ConsumeDamageFields(std::string_view& bytes, ReplicaMetadata& metadata) {
  const auto range_count = ConsumeStruct<uint32_t>(bytes);
  std::vector<ByteRange> ranges;
  if (!range_count || !ConsumeArray(bytes, *range_count, ranges)) return false;
  for (const ByteRange range : ranges) {
    if (!range.FitsWithin(kChunkBytes)) return false;
    metadata.damage.Insert(range);
  }
  return true;
}

bool ConsumeStartedLog(std::string_view& bytes, size_t run_count, ReplicaMetadata& metadata) {
  if (run_count > bytes.size() / sizeof(LogRun)) return false;
  std::string_view runs = bytes.substr(0, run_count * sizeof(LogRun));
  bytes.remove_prefix(runs.size());
  metadata.forks = ConsumeForkRuns(runs);
  return ConsumeArray(runs, runs.size() / sizeof(LogRun), metadata.started_runs);
}

// V6. Whether another member's file would have passed as one of the replica's images.
bool HasSequentialImageId(const ReplicaMetadata& metadata) {
  return (!metadata.image.mapped_pages.empty() || !metadata.layers.frozen.empty()) &&
         (IsSequentialImageId(metadata.image_id) ||
          std::ranges::any_of(metadata.layers.origins, IsSequentialImageId,
                              &LayerOrigin::image_id));
}

// Whether the replica has an open copy, or a block or a frozen cut that its checkpoint lacks.
bool HasStateAboveCheckpoint(const ReplicaMetadata& metadata) {
  const Seq seq = metadata.checkpoint.seq;
  return metadata.copy_target || metadata.image_valid_at > seq ||
         std::ranges::any_of(metadata.layers.frozen,
                             [seq](const Layer& layer) { return layer.cut.GetCutSeq() > seq; });
}

std::optional<Descriptor> DecodeMetadata(std::string_view bytes) {
  const auto header = ConsumeStruct<MetadataHeader>(bytes);
  if (!header || !IsValidSeq(header->checkpoint_seq)) return std::nullopt;
  ReplicaMetadata metadata{.image_id = header->image_id,
                           .chunk = header->chunk,
                           .replica_id = header->replica_id,
                           .sealed_epoch = header->sealed_epoch,
                           .started_epoch = header->started_epoch,
                           .started_last_seq = header->started_last_seq,
                           .checkpoint = {header->checkpoint_seq, RequestTable()},
                           .has_request_table_file = (header->flags & kHasRequestTableFile) != 0,
                           .applying_seq = header->applying_seq,
                           .image_valid_at = header->image_valid_at,
                           .is_updating_image = (header->flags & kIsUpdatingImage) != 0,
                           .image = {.allocated_bytes = header->allocated_bytes},
                           .copy_offset = header->copy_offset};
  const std::optional<Epoch> stable_epoch =
      (header->flags & kHasStableEpoch) != 0 ? ConsumeStruct<Epoch>(bytes) : header->sealed_epoch;
  if (!stable_epoch) return std::nullopt;
  metadata.stable_epoch = *stable_epoch;
  if ((header->flags & kHasFloorFields) != 0) {
    const auto fields = ConsumeStruct<FloorFields>(bytes);
    if (!fields || !IsValidSeq(fields->floor.seq)) return std::nullopt;
    metadata.floor = fields->floor;
    metadata.overflow_seq = fields->overflow_seq;
  }
  if ((header->flags & kHasHints) != 0) {
    const auto hints = ConsumeStruct<ReplicaHints>(bytes);
    if (!hints || hints->scrub_offset >= kChunkBytes) return std::nullopt;
    metadata.hints = *hints;
  }
  if ((header->flags & kHasUnfreedBlocks) != 0) {
    const auto unfreed = ConsumeStruct<UnfreedBlocks>(bytes);
    if (!unfreed || !unfreed->range.FitsWithin(kChunkBytes)) return std::nullopt;
    metadata.unfreed = *unfreed;
  }
  if ((header->flags & kHasTableId) != 0) {
    metadata.image.table_id = ConsumeStruct<uint64_t>(bytes).value_or(0);
    if (metadata.image.table_id == 0) return std::nullopt;
  }
  metadata.image.has_version1_pages =
      header->bitmap_word_count != 0 && (header->flags & kHasNoVersion1Pages) == 0;
  if (!ConsumeStartedLog(bytes, header->run_count, metadata) ||
      !((header->flags & kHasImageFields) != 0
            ? ConsumeImageFields(bytes, header->bitmap_word_count, metadata.image)
            : ConsumeArray(bytes, header->bitmap_word_count, metadata.image.mapped_pages)) ||
      !ConsumeGenerations(bytes, header->flags, metadata.image) ||
      ((header->flags & kHasSeqBounds) != 0 && !ConsumeSeqBounds(bytes, metadata.image)) ||
      ((header->flags & kHasDamageFields) != 0 && !ConsumeDamageFields(bytes, metadata)) ||
      ((header->flags & kHasLayerList) != 0 && !ConsumeLayerList(bytes, metadata.layers)) ||
      ((header->flags & kHasLayerOrigins) != 0 && !ConsumeLayerOrigins(bytes, metadata.layers)) ||
      header->request_table_bytes > bytes.size()) {
    return std::nullopt;
  }
  // Before log version 4, known damage was only in memory. An overdue scrub finds it again.
  if ((header->flags & kHasImageFields) == 0 && !metadata.image.mapped_pages.empty()) {
    metadata.hints.scrub_time = kOverdueScrubTime;
  }
  // Release 0.3.0 upgraded such images without a comparison.
  if ((header->flags & kTracksImageOrigins) == 0 && HasSequentialImageId(metadata) &&
      !metadata.hints.IsUnverified()) {
    metadata.hints.scrub_time = kOverdueScrubTime;
  }
  auto table = DecodeRequestTable(bytes.substr(0, header->request_table_bytes), header->flags);
  if (!table) return std::nullopt;
  metadata.checkpoint.request_table = *std::move(table);
  if (header->copy_target_seq != 0) {
    table = DecodeRequestTable(bytes.substr(header->request_table_bytes), header->flags);
    if (!table) return std::nullopt;
    metadata.copy_target = {header->copy_target_seq, *std::move(table)};
  }
  // Release 0.3.0 raised `stable_epoch` only at the end of a copy.
  if ((header->flags & kTracksImageOrigins) == 0 && HasStateAboveCheckpoint(metadata)) {
    metadata.stable_epoch = metadata.sealed_epoch;
  }
  return metadata;
}

std::optional<Descriptor> DecodeAssignment(std::string_view bytes) {
  const auto version = ConsumeStruct<uint64_t>(bytes);
  if (!version) return std::nullopt;
  AssignmentDescriptor assignment{*version};
  ConsumeArray(bytes, bytes.size() / sizeof(uint64_t), assignment.shard_versions);
  if (!bytes.empty()) return std::nullopt;
  return assignment;
}

std::optional<Descriptor> DecodeDescriptor(std::string_view bytes) {
  switch (ConsumeStruct<DescriptorType>(bytes).value_or(DescriptorType())) {
    case DescriptorType::kRecord:
      return DecodeRecord(bytes);
    case DescriptorType::kMetadata:
      return DecodeMetadata(bytes);
    case DescriptorType::kDeletion:
      return DecodeStruct<DeletionDescriptor>(bytes);
    case DescriptorType::kAssignment:
      return DecodeAssignment(bytes);
    case DescriptorType::kPositionOffsets: {
      PositionOffsetsDescriptor positions;
      ConsumeArray(bytes, bytes.size() / sizeof(uint64_t), positions.offsets);
      if (bytes.empty()) return positions;
    }
  }
  return std::nullopt;
}

}  // namespace

bool ReplicaMetadata::IsLive(Epoch epoch, Seq seq) const {
  // A checkpoint that has begun needs its records, even below the floor.
  if (seq <= floor.seq && seq > applying_seq) return false;
  return seq <= started_last_seq ? FindEpoch(started_runs, seq) == epoch : epoch == started_epoch;
}

size_t CountEncodedBytes(const RequestTable& table) { return EncodeRequestTable(table).size(); }

EncodedRecordDescriptor EncodeDescriptor(const RecordDescriptor& record) {
  EncodedRecordDescriptor encoded;
  char* output = std::ranges::copy(ViewBytes(DescriptorType::kRecord), encoded.bytes.data()).out;
  output = std::ranges::copy(ViewBytes(record.image_id), output).out;
  encoded.size =
      static_cast<size_t>(EncodeRecordHeader(record.header, output) - encoded.bytes.data());
  return encoded;
}

std::string EncodeDescriptor(const ReplicaMetadata& metadata) {
  const std::string table = metadata.has_request_table_file
                                ? EncodeRequestTable(RequestTable())
                                : EncodeRequestTable(metadata.checkpoint.request_table);
  const bool has_floor_fields = metadata.floor.seq != 0 || metadata.overflow_seq != 0;
  const bool has_damage_fields = !metadata.damage.IsEmpty();
  const bool has_image_fields =
      !metadata.image.mapped_pages.empty() || metadata.image.update_count != 0;
  const bool has_hints = ViewBytes(metadata.hints) != ViewBytes(ReplicaHints());
  const bool has_layer_list = metadata.layers != LayerList();
  const LogRuns fork_runs = EncodeForkRuns(metadata.forks);
  const MetadataHeader header{
      .image_id = metadata.image_id,
      .chunk = metadata.chunk,
      .replica_id = metadata.replica_id,
      .sealed_epoch = metadata.sealed_epoch,
      .started_epoch = metadata.started_epoch,
      .started_last_seq = metadata.started_last_seq,
      .checkpoint_seq = metadata.checkpoint.seq,
      .applying_seq = metadata.applying_seq,
      .image_valid_at = metadata.image_valid_at,
      .allocated_bytes = metadata.image.allocated_bytes,
      .copy_target_seq = metadata.copy_target ? metadata.copy_target->seq : 0,
      .copy_offset = metadata.copy_offset,
      .flags =
          kHasStableEpoch | kHasGenerationRuns | kHasCompactRequestTables | kTracksImageOrigins |
          (has_layer_list ? kHasLayerList : 0) | (has_hints ? kHasHints : 0) |
          (metadata.layers.origins.empty() ? 0 : kHasLayerOrigins) |
          (metadata.unfreed.range.empty() ? 0 : kHasUnfreedBlocks) |
          (metadata.is_updating_image ? kIsUpdatingImage : 0) |
          (has_floor_fields ? kHasFloorFields : 0) | (has_damage_fields ? kHasDamageFields : 0) |
          (has_image_fields ? kHasImageFields : 0) |
          (metadata.image.table_id != 0 ? kHasTableId : 0) |
          (metadata.image.has_version1_pages ? 0 : kHasNoVersion1Pages) |
          (metadata.image.seq_bounds.empty() ? 0 : kHasSeqBounds) |
          (metadata.has_request_table_file ? kHasRequestTableFile : 0),
      .run_count = static_cast<uint32_t>(fork_runs.size() + metadata.started_runs.size()),
      .bitmap_word_count = static_cast<uint32_t>(metadata.image.mapped_pages.size()),
      .request_table_bytes = static_cast<uint32_t>(table.size())};
  std::string bytes = EncodeStruct(DescriptorType::kMetadata, header);
  bytes += ViewBytes(metadata.stable_epoch);
  if (has_floor_fields) bytes += ViewBytes(FloorFields{metadata.floor, metadata.overflow_seq});
  if (has_hints) bytes += ViewBytes(metadata.hints);
  if (!metadata.unfreed.range.empty()) bytes += ViewBytes(metadata.unfreed);
  if (metadata.image.table_id != 0) bytes += ViewBytes(metadata.image.table_id);
  bytes += ViewArrayBytes<LogRun>(fork_runs);
  bytes += ViewArrayBytes<LogRun>(metadata.started_runs);
  if (has_image_fields) AppendImageFields(metadata.image, bytes);
  AppendGenerationRuns(metadata.image, bytes);
  if (!metadata.image.seq_bounds.empty()) AppendSeqBounds(metadata.image, bytes);
  if (has_damage_fields) AppendDamageFields(metadata, bytes);
  if (has_layer_list) AppendLayerList(metadata.layers, bytes);
  if (!metadata.layers.origins.empty()) AppendLayerOrigins(metadata.layers, bytes);
  bytes += table;
  if (metadata.copy_target) bytes += EncodeRequestTable(metadata.copy_target->request_table);
  return bytes;
}

std::string EncodeDescriptor(const DeletionDescriptor& deletion) {
  return EncodeStruct(DescriptorType::kDeletion, deletion);
}

std::string EncodeDescriptor(const AssignmentDescriptor& assignment) {
  return EncodeStruct(DescriptorType::kAssignment, assignment.version)
      .append(ViewArrayBytes<uint64_t>(assignment.shard_versions));
}

std::string EncodeDescriptor(const PositionOffsetsDescriptor& positions) {
  std::string bytes(ViewBytes(DescriptorType::kPositionOffsets));
  return bytes.append(ViewArrayBytes<uint64_t>(positions.offsets));
}

Result<Descriptor> DecodeLogEntry(std::string_view descriptor, uint64_t payload_bytes) {
  std::optional<Descriptor> decoded = DecodeDescriptor(descriptor);
  const auto* record = decoded ? std::get_if<RecordDescriptor>(&*decoded) : nullptr;
  if (!decoded || payload_bytes != (record != nullptr ? record->header.GetPayloadBytes() : 0)) {
    return Status(StatusCode::kCorruptData, "a log entry is malformed");
  }
  return *std::move(decoded);
}

}  // namespace cleat
