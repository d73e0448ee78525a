// Random writes, snapshots, clones, deletions, repairs and crashes on one store against a reference
// model (Y8). STORE_TEST_FIRST_SEED and STORE_TEST_SEED_COUNT select the seeds.

#include <algorithm>
#include <map>

#include "base/blocks.h"
#include "store/image/block_table.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

// It straddles two table pages.
constexpr ByteRange kCloneWindow{2 * kMiB - 8 * kBlockBytes, 16 * kBlockBytes};

class CloneRun {
 public:
  explicit CloneRun(uint64_t seed) : simulation_(seed), random_(simulation_.GetRandom()) {
    store_.StartReplica(kChunk);
    models_[kChunk].contents.resize(kCloneWindow.length);
    // Both table sectors. A merge would uncover hidden damage to blocks that were never written.
    constexpr uint64_t kSectorSpanBytes = kBlocksPerTableSector * kBlockBytes;
    CommitRecord(kChunk,
                 MakeWrite(1, 2 * kMiB - kSectorSpanBytes, std::string(2 * kSectorSpanBytes, 0)));
  }

  void Run() {
    for (int step = 0; step < 150 && !testing::Test::HasFailure(); ++step) {
      const ChunkId chunk = DrawEntry(models_).first;
      RunRandomOperation(chunk, models_[chunk]);
      simulation_.RunFor(random_.DrawInteger(0, 5000) * 1us);
      if (random_.DrawBool(0.1)) RestartStore();
      if (random_.DrawBool(0.2)) CheckContents();
    }
    while (models_.size() > 1) {
      DeleteReplica(DrawEntry(models_).first);
      RunMerges();
      CheckContents();
    }
    auto& [chunk, model] = *models_.begin();
    while (!model.snapshots.empty()) DeleteSnapshot(chunk, model);
    EXPECT_OK(Await(store_->FindReplica(chunk)->GetCheckpointer().CheckpointNow()));
    RunMerges();
    RestartStore();
    CheckContents();
    EXPECT_LE(store_.CountImageFiles(), 1);
    DeleteReplica(chunk);
    EXPECT_EQ(store_.CountImageFiles(), 0);
  }

 private:
  struct Model {
    std::string contents;
    std::map<SnapshotId, std::string> snapshots;
    SnapshotId snapshot_id = 0;
  };

  template <typename T>
  T Await(Task<T> task) {
    return simulation_.RunUntilDone(task);
  }

  template <typename Map>
  const typename Map::value_type& DrawEntry(const Map& map) {
    return *std::next(map.begin(), static_cast<ptrdiff_t>(random_.DrawIndex(map.size())));
  }

  void RunRandomOperation(ChunkId chunk, Model& model) {
    if (!model.snapshots.empty() && random_.DrawBool(0.2)) return DeleteSnapshot(chunk, model);
    if (!model.snapshots.empty() && random_.DrawBool(0.2)) return CloneSnapshot(chunk, model);
    if (random_.DrawBool(0.05)) return DamageAndRepair();
    if (models_.size() > 1 && random_.DrawBool(0.1)) return DeleteReplica(chunk);
    if (random_.DrawBool(0.3)) {
      model.snapshots[++model.snapshot_id] = model.contents;
      return CommitRecord(chunk, {MakeSnapshotMarker(chunk, model.snapshot_id)});
    }
    ByteRange range{random_.DrawIndex(kCloneWindow.length),
                    random_.DrawInteger(1, 5 * kBlockBytes)};
    range = (random_.DrawBool() ? WidenToBlocks(range) : range).Intersect({0, kCloneWindow.length});
    const bool is_write = random_.DrawBool(0.75);
    const std::string bytes =
        is_write ? MakeBytes(random_.DrawBits(), range.length) : std::string(range.length, 0);
    model.contents.replace(range.offset, range.length, bytes);
    range.offset += kCloneWindow.offset;
    CommitRecord(chunk, is_write ? MakeWrite(1, range.offset, bytes) : MakeDiscard(1, range));
  }

  void CommitRecord(ChunkId chunk, Record record) {
    StoredReplica& replica = *store_->FindReplica(chunk);
    const Seq seq = replica.GetState().contiguous_seq + 1;
    record.header.epoch = 1;
    record.header.seq = seq;
    record.header.snapshot_id = models_[chunk].snapshot_id;
    EXPECT_OK(Await(replica.GetRecordLog().Append(std::move(record))));
    replica.GetReader().Publish(seq);
    replica.GetCheckpointer().SetStableSeq(seq);
    if (random_.DrawBool()) EXPECT_OK(Await(replica.GetCheckpointer().CheckpointNow()));
  }

  void DeleteSnapshot(ChunkId chunk, Model& model) {
    const SnapshotId id = DrawEntry(model.snapshots).first;
    model.snapshots.erase(id);
    CommitRecord(chunk, {MakeSnapshotMarker(chunk, model.snapshot_id, {id, id})});
  }

  void CloneSnapshot(ChunkId source, const Model& model) {
    const auto& [id, contents] = DrawEntry(model.snapshots);
    const ChunkId chunk{{++last_volume_id_}, 0};
    Task<Status> creation = store_->CloneReplica(source, id, chunk, ReplicaId{1});
    if (random_.DrawBool(0.7)) {
      EXPECT_OK(Await(std::move(creation)));
    } else {
      simulation_.RunFor(random_.DrawInteger(0, 3000) * 1us);
      creation = {};
      RestartStore();
    }
    if (store_->FindReplica(chunk)) models_[chunk].contents = contents;
  }

  // Damages a block or its table sector in one file, and repairs each snapshot and each head that
  // has the damage.
  void DamageAndRepair() {
    constexpr ByteRange kSpans{0, 4 * kMiB};
    std::map<std::pair<ChunkId, SnapshotId>, ImageBlocks> copies;
    for (const auto& [chunk, model] : models_) {
      StoredReplica& replica = *store_->FindReplica(chunk);
      EXPECT_OK(Await(replica.GetCheckpointer().CheckpointNow()));
      const auto add_copy = [&](SnapshotId id) {
        copies[{chunk, id}] = *Await(replica.GetBlockTransfer().ReadImage(
            kSpans, std::nullopt, 8 * kMiB, DamagePolicy::kFail, 0, id - 1));
      };
      for (const auto& [id, contents] : model.snapshots) add_copy(id);
      add_copy(kMaxSnapshotId);
    }
    RunMerges();
    std::vector<std::string> names = store_.GetDrive().ListFileNames();
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".image"); });
    if (names.empty()) return;
    const std::string name = random_.DrawElement(names);
    const uint64_t offset = kCloneWindow.offset + random_.DrawIndex(16) * kBlockBytes;
    // In a higher layer, the entries of inherited blocks may be unused until a merge.
    const bool is_lowest_layer = std::ranges::count(name, '.') == 2;
    const uint64_t file_offset = !is_lowest_layer || random_.DrawBool(0.3)
                                     ? GetFileOffset(offset, BlockState::kPrimarySlot)
                                     : offset / kBlocksPerTableSector / kBlockBytes * kSectorBytes;
    for (const uint64_t index : {100, 101})
      store_.GetDrive().CorruptByte(name, file_offset + index);
    RestartStore();
    for (const auto& [key, blocks] : copies) {
      const auto& [chunk, id] = key;
      StoredReplica& replica = *store_->FindReplica(chunk);
      if (id == kMaxSnapshotId) {
        if (Await(replica.GetReader().Read(kSpans)).ok()) continue;
        EXPECT_OK(Await(replica.GetBlockTransfer().WriteImage(blocks)));
      } else if (!Await(replica.GetSnapshotReader().Read(id, kSpans, WorkClass::kBacklog)).ok()) {
        EXPECT_OK(Await(replica.GetBlockTransfer().RepairSnapshot(id, blocks)));
      }
    }
  }

  void DeleteReplica(ChunkId chunk) {
    models_.erase(chunk);
    EXPECT_OK(Await(store_->DeleteReplica(chunk)));
  }

  void RunMerges() {
    for (size_t count = 0; count < models_.size(); ++count) EXPECT_OK(Await(store_->CheckFiles()));
    simulation_.RunFor(70s);
  }

  void RestartStore() {
    store_.Crash(/*loses_power=*/random_.DrawBool(0.7));
    store_.BeginOpen();
    EXPECT_OK(store_.FinishOpen());
    for (const auto& [chunk, model] : models_) {
      StoredReplica& replica = *store_->FindReplica(chunk);
      EXPECT_FALSE(replica.GetState().is_damaged);
      replica.GetReader().PublishAll();
      replica.GetCheckpointer().SetStableSeq(replica.GetState().contiguous_seq);
    }
  }

  void CheckContents() {
    for (const auto& [chunk, model] : models_) {
      StoredReplica& replica = *store_->FindReplica(chunk);
      const auto bytes = Await(replica.GetReader().Read(kCloneWindow));
      ASSERT_TRUE(bytes.ok() && bytes->view() == model.contents) << bytes.status().message();
      for (const auto& [id, expected] : model.snapshots) {
        const auto frozen =
            Await(replica.GetSnapshotReader().Read(id, kCloneWindow, WorkClass::kForeground));
        ASSERT_TRUE(frozen.ok() && frozen->view() == expected) << frozen.status().message();
      }
    }
  }

  Simulation simulation_;
  Random& random_;
  TestStore store_{simulation_,
                   {.log_bytes = 8 * kMiB, .cache_bytes = 64 * kKiB, .max_open_image_count = 2}};
  std::map<ChunkId, Model> models_;
  uint64_t last_volume_id_ = kChunk.volume.value;
};

TEST(ClonePropertyTest, MatchesReferenceModel) {
  const uint64_t first_seed = GetEnvironmentInteger("STORE_TEST_FIRST_SEED", 1);
  const uint64_t seed_count = GetEnvironmentInteger("STORE_TEST_SEED_COUNT", 6);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CloneRun(seed).Run();
  }
}

}  // namespace
}  // namespace cleat
