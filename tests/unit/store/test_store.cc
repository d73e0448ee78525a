#include "unit/store/test_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "base/crc32c.h"

namespace cleat {

uint64_t GetEnvironmentInteger(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

std::string MakeBytes(uint64_t seed, size_t length) {
  std::string bytes(AlignUp(length, sizeof(uint64_t)), '\0');
  Random random(seed);
  for (size_t offset = 0; offset < length; offset += sizeof(uint64_t)) {
    const uint64_t word = random.DrawBits();
    std::memcpy(bytes.data() + offset, &word, sizeof(word));
  }
  bytes.resize(length);
  return bytes;
}

Record MakeDiscard(Seq seq, ByteRange range, Epoch epoch) {
  return {{.epoch = epoch,
           .seq = seq,
           .range = range,
           .writer_epoch = 1,
           .request_id = seq,
           .completed_below = seq - seq % 8,
           .type = RecordType::kDiscard}};
}

Record MakeWrite(Seq seq, uint64_t offset, std::string_view bytes, Epoch epoch) {
  Record record = MakeDiscard(seq, {offset, bytes.size()}, epoch);
  record.header.type = RecordType::kWrite;
  record.header.payload_crc = ComputeCrc32c(bytes);
  record.payload = Buffer::CopyFrom(bytes);
  return record;
}

TestStore::TestStore(Simulation& simulation, StoreOptions options)
    : simulation_(simulation), machine_(simulation.AddMachine("node")), options_(options) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_OK(simulation_.RunUntilDone(Store::Format(machine_.StartProcess().GetDisk(), options)));
  EXPECT_OK(Restart());
}

void TestStore::Crash(bool loses_power) {
  opening_ = {};
  store_.reset();
  if (loses_power) {
    machine_.LosePower();
  } else {
    machine_.CrashProcesses();
  }
}

void TestStore::BeginOpen() {
  SimulatedProcess& process = machine_.StartProcess();
  opening_ = Store::Open(process.GetRuntime(), process.GetDisk(), options_);
}

Status TestStore::FinishOpen() {
  CLEAT_ASSIGN_OR_RETURN(store_, simulation_.RunUntilDone(opening_));
  return {};
}

Status TestStore::Restart() {
  Crash(/*loses_power=*/true);
  BeginOpen();
  return FinishOpen();
}

std::shared_ptr<StoredReplica> TestStore::StartReplica(ChunkId chunk) {
  EXPECT_OK(simulation_.RunUntilDone(store_->CreateReplica(chunk, ReplicaId{1}, 1, 1)));
  std::shared_ptr<StoredReplica> replica = store_->FindReplica(chunk);
  EXPECT_OK(simulation_.RunUntilDone(replica->GetRecordLog().Start(1, {}, 0)));
  return replica;
}

size_t TestStore::CountImageFiles() const {
  return std::ranges::count_if(machine_.GetDrive().ListFileNames(),
                               [](const std::string& name) { return name.ends_with(".image"); });
}

std::string TestStore::GetImageFileName() const {
  for (const std::string& name : machine_.GetDrive().ListFileNames()) {
    if (name.ends_with(".image")) return name;
  }
  ADD_FAILURE() << "there is no image file";
  return {};
}

StoreFixture::StoreFixture(StoreOptions options)
    : store_(simulation_, options), replica_(store_.StartReplica(kChunk)) {}

void StoreFixture::Commit(Record record) {
  EXPECT_OK(Await(replica_->GetRecordLog().Append(std::move(record))));
  replica_->GetReader().Publish(last_seq_);
  replica_->GetCheckpointer().SetStableSeq(last_seq_);
}

void StoreFixture::Write(uint64_t offset, std::string_view bytes) {
  Commit(MakeWrite(++last_seq_, offset, bytes));
}

void StoreFixture::Discard(ByteRange range) { Commit(MakeDiscard(++last_seq_, range)); }

std::string StoreFixture::Read(ByteRange range) {
  const Result<Buffer> bytes = Await(replica_->GetReader().Read(range));
  return std::string(bytes.ok() ? bytes->view() : GetStatusCodeName(bytes.status().code()));
}

void StoreFixture::Restart() {
  ASSERT_EQ(store_.Restart().message(), "ok");
  replica_ = store_->FindReplica(kChunk);
  if (replica_) replica_->GetReader().PublishAll();
}

void StoreFixture::RunUntilIdle() {
  const Duration deadline = simulation_.GetTime() + 60s;
  while (simulation_.RunNextEvent(deadline)) {
  }
  EXPECT_FALSE(simulation_.RunNextEvent()) << "a timer is still pending";
}

}  // namespace cleat
