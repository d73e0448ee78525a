// Random snapshots, deletions, copies, full disks and crashes against a reference model.
// STORE_TEST_FIRST_SEED and STORE_TEST_SEED_COUNT select the seeds.

#include <algorithm>
#include <deque>
#include <map>

#include "base/blocks.h"
#include "base/concurrency.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

// Each window straddles two table pages.
constexpr uint64_t kWindowBytes = 16 * kBlockBytes;
constexpr std::array<uint64_t, 2> kWindowOffsets = {2 * kMiB - kWindowBytes / 2,
                                                    kGiB - kWindowBytes / 2};

using WindowContents = std::array<std::string, kWindowOffsets.size()>;

class SnapshotRun {
 public:
  explicit SnapshotRun(uint64_t seed) : simulation_(seed), random_(simulation_.GetRandom()) {
    for (size_t index = 0; index < 3; ++index) {
      stores_.emplace_back(simulation_, StoreOptions{.log_bytes = 8 * kMiB,
                                                     .cache_bytes = index * 64 * kKiB,
                                                     .max_open_image_count = 2});
      stores_.back().StartReplica(kChunk);
    }
    contents_.fill(std::string(kWindowBytes, '\0'));
    zeros_ = contents_;
  }

  void Run() {
    for (int step = 0; step < 100 && !testing::Test::HasFailure(); ++step) {
      for (uint64_t count = random_.DrawInteger(0, 3); count > 0; --count) AddRandomRecord();
      TestStore& store = random_.DrawElement(stores_);
      TestStore& source = random_.DrawElement(stores_);
      DriveOptions& faults = store.GetDrive().GetOptions();
      if (random_.DrawBool(0.15)) {
        faults.capacity_bytes = store.GetDrive().GetUsedBytes() + random_.DrawIndex(64 * kKiB);
      }
      const bool is_copy = &source != &store && random_.DrawBool();
      RunOrCrash(store, is_copy ? CopyImage(store, source) : ReplayLog(store, DrawReplayEnd()));
      faults.capacity_bytes = kTiB;
      CheckSnapshots(store);
    }
    if (!testing::Test::HasFailure()) CheckFinalState();
  }

 private:
  template <typename T>
  T Await(Task<T> task) {
    return simulation_.RunUntilDone(task);
  }

  Seq DrawReplayEnd() { return log_.size() - std::min(log_.size(), random_.DrawInteger(0, 6)); }

  void AddRecord(Record record) {
    record.header.epoch = 1;
    record.header.seq = log_.size() + 1;
    record.header.snapshot_id = snapshot_id_;
    log_.push_back(std::move(record));
  }

  void DeleteSnapshot(SnapshotId id) {
    live_ids_.erase(std::ranges::find(live_ids_, id));
    AddRecord({MakeSnapshotMarker(kChunk, snapshot_id_, {id, id})});
  }

  void AddRandomRecord() {
    if (!live_ids_.empty() && random_.DrawBool(deletion_probability_)) {
      return DeleteSnapshot(random_.DrawElement(live_ids_));
    }
    while (random_.DrawBool(0.2)) {
      snapshots_[live_ids_.emplace_back(++snapshot_id_)] = contents_;
      if (random_.DrawBool()) return AddRecord({MakeSnapshotMarker(kChunk, snapshot_id_)});
    }
    const size_t index = random_.DrawIndex(kWindowOffsets.size());
    ByteRange range{random_.DrawIndex(kWindowBytes), random_.DrawInteger(1, 5 * kBlockBytes)};
    range = (random_.DrawBool() ? WidenToBlocks(range) : range).Intersect({0, kWindowBytes});
    const bool is_write = random_.DrawBool(0.75);
    const Seq seq = log_.size() + 1;
    const std::string bytes =
        is_write ? MakeBytes(seq, range.length) : std::string(range.length, 0);
    contents_[index].replace(range.offset, range.length, bytes);
    range.offset += kWindowOffsets[index];
    AddRecord(is_write ? MakeWrite(seq, range.offset, bytes) : MakeDiscard(seq, range));
  }

  void RunOrCrash(TestStore& store, Task<Status> operation) {
    if (random_.DrawBool(0.6)) {
      const Status status = Await(std::move(operation));
      if (status.code() != StatusCode::kNoSpace && status.code() != StatusCode::kConflict) {
        EXPECT_OK(status);
      }
      return;
    }
    simulation_.RunFor(random_.DrawInteger(0, 8000) * 1us);
    operation = {};
    store.Crash(/*loses_power=*/random_.DrawBool(0.7));
    store.BeginOpen();
    EXPECT_OK(store.FinishOpen());
    EXPECT_FALSE(store->FindReplica(kChunk)->GetState().is_damaged);
  }

  Task<Status> ReplayLog(TestStore& store, Seq last_seq) {
    StoredReplica& replica = *store->FindReplica(kChunk);
    CLEAT_CO_RETURN_IF_ERROR(co_await replica.GetBlockTransfer().AbortCopy());
    TaskWindow appends;
    for (Seq seq = replica.GetState().contiguous_seq; seq < last_seq; ++seq) {
      appends.Add(replica.GetRecordLog().Append(log_[seq]));
    }
    CLEAT_CO_RETURN_IF_ERROR(co_await appends.Drain());
    replica.GetCheckpointer().SetStableSeq(last_seq);
    co_return (co_await replica.GetCheckpointer().CheckpointNow()).status();
  }

  // Each step may have another source, which may know of other snapshots and deletions.
  Task<Status> CopyImage(TestStore& store, TestStore& first_source) {
    BlockTransfer& transfer = store->FindReplica(kChunk)->GetBlockTransfer();
    const ReplicaState& state = store->FindReplica(kChunk)->GetState();
    if (!state.copy || random_.DrawBool(0.3)) {
      CLEAT_CO_ASSIGN_OR_RETURN(
          const Checkpoint target,
          co_await first_source->FindReplica(kChunk)->GetCheckpointer().CheckpointNow());
      CLEAT_CO_RETURN_IF_ERROR(co_await transfer.BeginCopy(target));
    }
    while (state.copy) {
      if (state.copy->next_offset == kChunkBytes) {
        CLEAT_CO_RETURN_IF_ERROR(co_await transfer.FinishCopy());
        continue;
      }
      TestStore& drawn = random_.DrawElement(stores_);
      StoredReplica& source = *(&drawn == &store ? first_source : drawn)->FindReplica(kChunk);
      if (source.GetState().checkpoint_seq < state.copy->target_seq) {
        if (random_.DrawBool(0.1)) break;
        continue;
      }
      CLEAT_CO_ASSIGN_OR_RETURN(
          ImageBlocks blocks,
          co_await source.GetBlockTransfer().ReadImage(
              ByteRange::FromBounds(state.copy->next_offset, kChunkBytes), state.copied_seq,
              random_.DrawChoice({16 * kKiB, kMiB}), DamagePolicy::kFail, 0, state.frozen_id));
      CLEAT_CO_RETURN_IF_ERROR(co_await transfer.WriteImage(std::move(blocks)));
    }
    co_return Status();
  }

  // Returns `contents`, which is that of `base_id`, with the listed changes of snapshot `id`.
  Result<WindowContents> ApplyChanges(SnapshotReader& reader, SnapshotId id, SnapshotId base_id,
                                      WindowContents contents) {
    CLEAT_ASSIGN_OR_RETURN(const SnapshotChanges changes,
                           Await(reader.ListChanges(id, base_id, kWholeChunk)));
    EXPECT_EQ(changes.range, kWholeChunk);
    for (const SnapshotChanges::Run& run : changes.runs) {
      for (size_t index = 0; index < contents.size(); ++index) {
        const ByteRange window{kWindowOffsets[index], kWindowBytes};
        if (!run.range.Overlaps(window)) continue;
        const ByteRange range = run.range.Intersect(window);
        Buffer bytes = AllocateZeros(range.length);
        if (run.has_data) {
          CLEAT_ASSIGN_OR_RETURN(bytes, Await(reader.Read(id, range, WorkClass::kBacklog)));
        }
        contents[index].replace(range.offset - window.offset, range.length, bytes.view());
      }
    }
    return contents;
  }

  // A deleted snapshot may still be readable, but never with other contents.
  void CheckSnapshots(TestStore& store) {
    StoredReplica& replica = *store->FindReplica(kChunk);
    SnapshotId base_id = 0;
    for (const auto& [id, expected] : snapshots_) {
      if (id > replica.GetState().frozen_id) break;
      const bool is_live = std::ranges::count(live_ids_, id) != 0;
      for (const SnapshotId used_id : {SnapshotId{0}, base_id}) {
        const auto actual = ApplyChanges(replica.GetSnapshotReader(), id, used_id,
                                         used_id == 0 ? zeros_ : snapshots_[used_id]);
        if (!is_live && actual.status().code() == StatusCode::kNotFound) break;
        ASSERT_TRUE(actual.ok()) << "snapshot " << id << ": " << actual.status().message();
        ASSERT_TRUE(*actual == expected) << "snapshot " << id << ", base " << used_id;
      }
      if (is_live && random_.DrawBool(0.7)) base_id = id;
    }
  }

  void CatchUp(TestStore& store) {
    EXPECT_OK(Await(ReplayLog(store, log_.size())));
    simulation_.RunFor(70s);
    StoredReplica& replica = *store->FindReplica(kChunk);
    ASSERT_EQ(replica.GetState().checkpoint_seq, log_.size());
    for (size_t index = 0; index < contents_.size(); ++index) {
      const auto bytes = Await(replica.GetReader().Read({kWindowOffsets[index], kWindowBytes}));
      ASSERT_TRUE(bytes.ok() && bytes->view() == contents_[index]) << bytes.status().message();
    }
    CheckSnapshots(store);
  }

  std::vector<uint64_t> ComputeDigests(TestStore& store) {
    std::vector<uint64_t> digests;
    for (SnapshotId base_id = 0; const SnapshotId id : live_ids_) {
      const auto digest = Await(store->FindReplica(kChunk)->GetSnapshotReader().ComputeDigest(
          id, std::exchange(base_id, id), kWholeChunk, kGiB));
      EXPECT_TRUE(digest.ok() && digest->corrupt_ranges.empty());
      if (digest.ok()) digests.push_back(digest->digest);
    }
    return digests;
  }

  void CheckFinalState() {
    for (TestStore& store : stores_) {
      CatchUp(store);
      EXPECT_EQ(ComputeDigests(store), ComputeDigests(stores_.front()));
      EXPECT_LE(store.CountImageFiles(), live_ids_.size() + 1);
    }
    while (!live_ids_.empty()) DeleteSnapshot(random_.DrawElement(live_ids_));
    for (TestStore& store : stores_) {
      CatchUp(store);
      EXPECT_EQ(store.CountImageFiles(), 1);
      EXPECT_LE(store->FindReplica(kChunk)->GetState().allocated_bytes,
                contents_.size() * kWindowBytes);
    }
  }

  Simulation simulation_;
  Random& random_;
  const double deletion_probability_ = random_.DrawChoice({0.1, 0.2, 0.4});
  std::deque<TestStore> stores_;
  std::vector<Record> log_;  // By seq, from 1. Every record is stable.
  WindowContents zeros_;
  WindowContents contents_;
  std::map<SnapshotId, WindowContents> snapshots_;  // Deleted ones too.
  std::vector<SnapshotId> live_ids_;
  SnapshotId snapshot_id_ = 0;
};

TEST(SnapshotPropertyTest, MatchesReferenceModel) {
  const uint64_t first_seed = GetEnvironmentInteger("STORE_TEST_FIRST_SEED", 1);
  const uint64_t seed_count = GetEnvironmentInteger("STORE_TEST_SEED_COUNT", 8);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SnapshotRun(seed).Run();
  }
}

}  // namespace
}  // namespace cleat
