#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "store/store.h"
#include "support/simulation.h"

#define EXPECT_OK(expression) EXPECT_EQ(::cleat::GetStatus(expression).message(), "ok")

namespace cleat {

inline constexpr ChunkId kChunk{VolumeId{7}, 0};
inline constexpr ChunkId kOtherChunk{VolumeId{7}, 1};
inline constexpr ByteRange kWholeChunk{0, 10 * kGiB};

uint64_t GetEnvironmentInteger(const char* name, uint64_t default_value);
// The bytes depend on `seed` alone.
std::string MakeBytes(uint64_t seed, size_t length);
Record MakeWrite(Seq seq, uint64_t offset, std::string_view bytes, Epoch epoch = 1);
Record MakeDiscard(Seq seq, ByteRange range, Epoch epoch = 1);

// A formatted and opened store on a simulated machine of its own.
class TestStore {
 public:
  TestStore(Simulation& simulation, StoreOptions options);

  Store* operator->() const { return store_.get(); }
  SimulatedDrive& GetDrive() { return machine_.GetDrive(); }
  StoreOptions& GetOptions() { return options_; }

  // Destroys the store. Without a power loss, unsynced data stays readable.
  void Crash(bool loses_power);
  // Follows Crash, and may be interrupted by another.
  void BeginOpen();
  Status FinishOpen();
  Status Restart();

  // Creates a replica that has started epoch 1.
  std::shared_ptr<StoredReplica> StartReplica(ChunkId chunk);
  size_t CountImageFiles() const;
  // The chunk has one.
  std::string GetImageFileName() const;

 private:
  Simulation& simulation_;
  SimulatedMachine& machine_;
  StoreOptions options_;
  Task<Result<std::unique_ptr<Store>>> opening_;
  std::unique_ptr<Store> store_;
};

// One store with one started replica of kChunk, and blocking helpers for it.
class StoreFixture : public testing::Test {
 protected:
  explicit StoreFixture(StoreOptions options = {.log_bytes = 4 * kMiB, .cache_bytes = kMiB});

  template <typename T>
  T Await(Task<T> task) {
    return simulation_.RunUntilDone(task);
  }
  // These two append the next record, publish it and make it stable.
  void Write(uint64_t offset, std::string_view bytes);
  void Discard(ByteRange range);
  void RunCheckpoint() { EXPECT_OK(Await(replica_->GetCheckpointer().CheckpointNow())); }
  // Returns the bytes, or the name of the error.
  std::string Read(ByteRange range);
  // Loses power, recovers and publishes all. `replica_` is null if it was not recovered.
  void Restart();
  // Runs until no event is left.
  void RunUntilIdle();

  Simulation simulation_;
  TestStore store_;
  std::shared_ptr<StoredReplica> replica_;
  Seq last_seq_ = 0;

 private:
  void Commit(Record record);
};

}  // namespace cleat
