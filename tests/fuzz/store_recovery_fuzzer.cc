// Damages the files of a store that crashed during a checkpoint, then recovers and checkpoints it.
// Plain damage must give an error or the right bytes. Damage with recomputed checksums reaches the
// parsers, and must only not crash.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>

#include "base/crc32c.h"
#include "store/store.h"
#include "support/simulation.h"

namespace cleat {
namespace {

constexpr StoreOptions kOptions{.log_bytes = kMiB, .cache_bytes = 0};
constexpr ChunkId kChunk{VolumeId{1}, 0};
constexpr Seq kLastSeq = 12;
constexpr uint64_t kContentBytes = 64 * kKiB;

struct CrashedStore {
  DriveSnapshot files;
  std::string contents = std::string(kContentBytes, '\0');
};

Record MakeRecord(Seq seq, std::string& contents) {
  const ByteRange range{seq * 7919 % 50000, 3000 + seq * 700};
  const bool is_discard = seq % 5 == 0;
  const std::string bytes(range.length, is_discard ? '\0' : static_cast<char>('a' + seq));
  contents.replace(range.offset, range.length, bytes);
  return {{.epoch = 1,
           .seq = seq,
           .range = range,
           .writer_epoch = 1,
           .request_id = seq,
           .type = is_discard ? RecordType::kDiscard : RecordType::kWrite},
          is_discard ? Buffer() : Buffer::CopyFrom(bytes)};
}

CrashedStore BuildCrashedStore() {
  spdlog::set_level(spdlog::level::off);
  CrashedStore crashed;
  Simulation simulation;
  const auto check = [&](auto task) { CLEAT_CHECK(simulation.RunUntilDone(task).ok()); };
  SimulatedMachine& machine = simulation.AddMachine("node");
  SimulatedProcess& process = machine.StartProcess();
  check(Store::Format(process.GetDisk(), kOptions));
  const std::unique_ptr<Store> store =
      *simulation.RunUntilDone(Store::Open(process.GetRuntime(), process.GetDisk(), kOptions));
  for (const uint64_t index : {0, 1, 2}) {
    check(store->CreateReplica({kChunk.volume, index}, ReplicaId{1}, 1, 1));
  }
  check(store->DeleteReplica({kChunk.volume, 2}));
  check(store->SetAssignmentVersion(1));
  const std::shared_ptr<StoredReplica> replica = store->FindReplica(kChunk);
  for (Seq seq = 1; seq <= kLastSeq; ++seq) {
    check(replica->GetRecordLog().Append(MakeRecord(seq, crashed.contents)));
  }
  check(replica->GetRecordLog().Start(1, {{1, 10, 1}}, 10));
  replica->GetCheckpointer().SetStableSeq(4);
  check(replica->GetCheckpointer().CheckpointNow());
  machine.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.type == DiskOperationType::kSync; });
  replica->GetCheckpointer().SetStableSeq(8);
  simulation.RunFor(1s);
  crashed.files = machine.GetDrive().TakeSnapshot();
  return crashed;
}

// Recomputes the checksum at `crc_offset`, which covers the `length` bytes after it.
void RecomputeCrc(std::string& block, size_t crc_offset, size_t length) {
  const uint32_t crc = ComputeCrc32c(std::string_view(block).substr(crc_offset + 4, length));
  std::ranges::copy(ViewBytes(crc), block.data() + crc_offset);
}

// Returns whether it recomputed a checksum.
bool DamageBlock(FuzzedDataProvider& input, DriveSnapshot& files) {
  const bool is_log = input.ConsumeBool();
  FileContents& file = is_log ? files.rbegin()->second : files.begin()->second;
  const std::vector<uint64_t> indices = file.ListNonzeroBlocks();
  if (indices.empty()) return false;
  const auto select_block = [&] {
    return indices[input.ConsumeIntegralInRange<size_t>(0, indices.size() - 1)];
  };
  const uint64_t index = select_block();
  const auto kind = input.ConsumeIntegralInRange(0, 4);
  if (kind < 2) {
    file.SetBlock(index, kind == 0 ? FileBlock() : file.GetBlock(select_block()), true);
    return false;
  }
  std::string block(file.GetBlock(index).data.view());
  const auto offset =
      input.ConsumeIntegralInRange<size_t>(0, input.ConsumeBool() ? 255 : kBlockBytes - 1);
  // At most 32 bits, which CRC32C always detects.
  const std::string bytes = input.ConsumeBytesAsString(input.ConsumeIntegralInRange(1, 4));
  bytes.copy(block.data() + offset, kBlockBytes - offset);
  if (kind > 2 && !is_log) RecomputeCrc(block, AlignDown(offset, kSectorBytes), kSectorBytes - 4);
  if (kind > 2 && is_log) RecomputeCrc(block, index < 2 ? 8 : 0, index < 2 ? 496 : kBlockBytes - 4);
  file.SetBlock(index, FileBlock::CopyFrom(block.data()), true);
  return kind > 2;
}

void CheckContents(Simulation& simulation, StoredReplica& replica, const std::string* expected) {
  CLEAT_CHECK(expected == nullptr || replica.GetState().contiguous_seq == kLastSeq);
  if (replica.GetState().image_valid_at > replica.GetState().checkpoint_seq) return;
  for (uint64_t offset = 0; offset < kContentBytes; offset += kBlockBytes) {
    const Result<Buffer> bytes =
        simulation.RunUntilDone(replica.GetReader().Read({offset, kBlockBytes}));
    if (expected == nullptr || bytes.status().code() == StatusCode::kCorruptData) continue;
    CLEAT_CHECK(bytes->view() == expected->substr(offset, kBlockBytes));
  }
}

void RecoverDamagedStore(FuzzedDataProvider& input) {
  static const CrashedStore crashed = BuildCrashedStore();
  DriveSnapshot files = crashed.files;
  bool has_forged_checksum = false;
  while (input.remaining_bytes() > 0) has_forged_checksum |= DamageBlock(input, files);

  Simulation simulation;
  SimulatedMachine& machine = simulation.AddMachine("node");
  machine.GetDrive().RestoreSnapshot(files);
  SimulatedProcess& process = machine.StartProcess();
  const Result<std::unique_ptr<Store>> store =
      simulation.RunUntilDone(Store::Open(process.GetRuntime(), process.GetDisk(), kOptions));
  if (!store.ok()) return;
  const std::shared_ptr<StoredReplica> replica = (*store)->FindReplica(kChunk);
  if (!replica) return;
  const std::string* expected = has_forged_checksum ? nullptr : &crashed.contents;
  replica->GetReader().PublishAll();
  CheckContents(simulation, *replica, expected);
  replica->GetCheckpointer().SetStableSeq(kLastSeq);
  const Result<Checkpoint> checkpoint =
      simulation.RunUntilDone(replica->GetCheckpointer().CheckpointNow());
  CLEAT_CHECK(has_forged_checksum || checkpoint->seq == kLastSeq);
  CheckContents(simulation, *replica, expected);
}

}  // namespace
}  // namespace cleat

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  cleat::RecoverDamagedStore(input);
  return 0;
}
