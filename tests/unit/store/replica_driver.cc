#include "unit/store/replica_driver.h"

#include <algorithm>
#include <array>

#include "base/product_limits.h"

namespace cleat {
namespace {

constexpr uint64_t kMaxWindowBytes = 512 * kKiB;
// The start of the chunk, a boundary between table pages, and the end of the chunk.
constexpr std::array<uint64_t, 3> kWindowOffsets = {0, 2 * kMiB - 16 * kKiB,
                                                    kChunkBytes - kMaxWindowBytes};

LogRuns ListIdentities(const std::vector<Record>& log) {
  LogRuns runs;
  for (const Record& record : log) {
    AppendRun(runs, {record.header.seq, record.header.seq, record.header.epoch});
  }
  return runs;
}

}  // namespace

ReplicaDriver::ReplicaDriver(Simulation& simulation, TestStore& store, TestStore& source,
                             ChunkId chunk)
    : simulation_(simulation),
      random_(simulation.GetRandom()),
      store_(store),
      chunk_(chunk),
      window_bytes_(random_.DrawChoice({32 * kKiB, 128 * kKiB, kMaxWindowBytes})),
      replica_(store.StartReplica(chunk)),
      source_replica_(source.StartReplica(chunk)) {}

bool ReplicaDriver::CheckStatus(const Status& status) const {
  if (status.ok()) return true;
  const DriveOptions& faults = store_.GetDrive().GetOptions();
  const bool may_fail = faults.write_error_probability > 0 || faults.sync_error_probability > 0;
  EXPECT_TRUE(may_fail && status.code() == StatusCode::kIoError) << status.message();
  return false;
}

std::string ReplicaDriver::GetContents(ByteRange range, Seq prefix_seq,
                                       const std::set<Seq>& later_seqs) const {
  std::string contents(range.length, '\0');
  for (const Record& record : log_) {
    const RecordHeader& header = record.header;
    const ByteRange part = header.range.Intersect(range);
    if (part.empty() || (header.seq > prefix_seq && !later_seqs.contains(header.seq))) continue;
    char* output = contents.data() + (part.offset - range.offset);
    if (header.type == RecordType::kDiscard) {
      std::fill_n(output, part.length, 0);
    } else {
      std::copy_n(record.payload.data() + (part.offset - header.range.offset), part.length, output);
    }
  }
  return contents;
}

RequestTable ReplicaDriver::GetRequestTable(Seq prefix_seq) const {
  RequestTable table(1);
  for (Seq seq = 1; seq <= prefix_seq; ++seq) table.Apply(log_[seq - 1].header);
  return table;
}

ByteRange ReplicaDriver::DrawRange(uint64_t max_length) {
  const ByteRange window{random_.DrawElement(kWindowOffsets), window_bytes_};
  const uint64_t alignment = random_.DrawChoice<uint64_t>({1, 512, kBlockBytes});
  const ByteRange range{AlignDown(window.offset + random_.DrawIndex(window.length), alignment),
                        AlignUp(random_.DrawLogUniform(16, max_length), alignment)};
  return range.Intersect(window);
}

Record ReplicaDriver::DrawRecord(Seq seq, Epoch epoch) {
  if (random_.DrawBool(0.01)) return MakeDiscard(seq, kWholeChunk, epoch);
  const ByteRange range = DrawRange(store_.GetOptions().log_bytes / 8);
  if (random_.DrawBool(0.85)) {
    return MakeWrite(seq, range.offset, MakeBytes(random_.DrawBits(), range.length), epoch);
  }
  if (random_.DrawBool(0.8)) return MakeDiscard(seq, range, epoch);
  return {{.epoch = epoch,
           .seq = seq,
           .writer_epoch = 1,
           .type = random_.DrawChoice({RecordType::kFence, RecordType::kNoop})}};
}

// Returns zero if there is none.
Seq ReplicaDriver::DrawUncheckpointedSeq() {
  const Seq first_seq =
      1 + (random_.DrawBool() ? GetState().checkpoint_seq : GetState().contiguous_seq);
  if (first_seq > log_.size()) return 0;
  return random_.DrawBool() ? first_seq : random_.DrawInteger(first_seq, log_.size());
}

void ReplicaDriver::StartRandomOperation() {
  if (!exclusive_task_.IsRunning() && (is_log_frozen_ || random_.DrawBool(0.03))) {
    exclusive_task_ = StartExclusiveOperation();
  }
  if (is_log_frozen_) return;
  checkpoint_seq_ = GetState().checkpoint_seq;
  const Seq seq = DrawUncheckpointedSeq();
  const uint64_t choice = random_.DrawIndex(100);
  if (choice < 40) {
    AddRecord();
  } else if (choice < 55) {
    if (seq != 0) tasks_.Add(Append(seq));
  } else if (choice < 65) {
    Publish(seq);
  } else if (choice < 80) {
    RaiseStableSeq(random_.DrawBool() ? log_.size()
                                      : random_.DrawInteger(stable_seq_, log_.size()));
  } else if (choice < 92) {
    tasks_.Add(Read(DrawRange(kMaxWindowBytes)));
  } else if (choice < 95) {
    if (seq != 0) tasks_.Add(ReadRecord(seq));
  } else if (choice < 97) {
    tasks_.Add(RunCheckpoint());
  } else if (choice < 98) {
    replica_->GetCheckpointer().SetRetainedSeq(random_.DrawBool() ? UINT64_MAX : seq);
  } else {
    CheckRecords();
  }
}

void ReplicaDriver::AddRecord() {
  // The protocol's window bounds what cannot be checkpointed.
  uint64_t window_bytes = 0;
  for (Seq seq = std::min(stable_seq_, GetState().contiguous_seq); seq < log_.size(); ++seq) {
    window_bytes += log_[seq].payload.size() + 256;
  }
  if (window_bytes > store_.GetOptions().log_bytes / 32) return;
  log_.push_back(DrawRecord(log_.size() + 1, started_epoch_));
  if (random_.DrawBool(0.95)) tasks_.Add(Append(log_.size()));
  if (random_.DrawBool(0.8)) Publish(log_.size());
}

void ReplicaDriver::Publish(Seq seq) {
  if (seq == 0 || !replica_->GetRecordLog().FindHeader(log_[seq - 1].header.epoch, seq)) return;
  replica_->GetReader().Publish(seq);
  published_seqs_.insert(seq);
}

void ReplicaDriver::RaiseStableSeq(Seq seq) {
  stable_seq_ = seq;
  replica_->GetCheckpointer().SetStableSeq(seq);
}

Task<> ReplicaDriver::Append(Seq seq) {
  const Record record = log_[seq - 1];
  const bool extends_prefix = seq <= GetState().contiguous_seq + 1;
  if (!store_->CheckCapacity(record.payload.size(), extends_prefix).ok()) co_return;
  if (!CheckStatus(co_await replica_->GetRecordLog().Append(record))) co_return;
  durable_seqs_.insert(seq);
  if (seq > GetState().checkpoint_seq) {
    EXPECT_EQ(replica_->GetRecordLog().FindRecord(record.header.epoch, seq),
              RecordPresence::kDurable);
  }
}

Task<bool> ReplicaDriver::AppendAll(Log log) {
  for (const Record& record : log) {
    const RecordHeader& header = record.header;
    if (header.seq <= GetState().checkpoint_seq) continue;
    while (replica_->GetRecordLog().FindRecord(header.epoch, header.seq) ==
           RecordPresence::kAbsent) {
      const Status capacity = store_->CheckCapacity(record.payload.size(), true);
      if (capacity.ok() || capacity.code() == StatusCode::kIoError) break;
      co_await simulation_.Sleep(5ms);
    }
    if (!CheckStatus(co_await replica_->GetRecordLog().Append(record))) co_return false;
  }
  co_return true;
}

Task<> ReplicaDriver::Read(ByteRange range) {
  if (GetState().checkpoint_seq < GetState().image_valid_at) co_return;
  // Stable records become visible with their checkpoint, whether they were published or not.
  const Seq first_seq = GetState().checkpoint_seq;
  const Seq last_seq = std::min(stable_seq_, GetState().contiguous_seq);
  const std::set<Seq> published_seqs = published_seqs_;
  const Result<LeadingRun> run = replica_->GetReader().FindLeadingRun(range);
  const Result<ReadBytes> read = co_await replica_->GetReader().Read(range, WorkClass::kForeground);
  if (!CheckStatus(read.status()) || !CheckStatus(run.status())) co_return;
  const std::string_view bytes = read->bytes.view();
  if (read->crc) {
    EXPECT_EQ(*read->crc, ComputeCrc32c(bytes));
  }
  if (run->is_hole) {
    EXPECT_GE(bytes.find_first_not_of('\0'), run->length);
  }
  for (Seq seq = first_seq; seq <= last_seq; ++seq) {
    const bool changes_range = seq == first_seq || (!published_seqs.contains(seq) &&
                                                    log_[seq - 1].header.range.Overlaps(range));
    if (changes_range && bytes == GetContents(range, seq, published_seqs)) co_return;
  }
  ADD_FAILURE() << "wrong bytes at offset " << range.offset << ", length " << range.length;
}

Task<> ReplicaDriver::ReadRecord(Seq seq) {
  const Record expected = log_[seq - 1];
  const bool is_logged =
      replica_->GetRecordLog().FindHeader(expected.header.epoch, seq) == expected.header;
  EXPECT_TRUE(is_logged || !durable_seqs_.contains(seq));
  const Result<Record> record =
      co_await replica_->GetRecordLog().ReadRecord(expected.header.epoch, seq);
  if (!is_logged && record.status().code() == StatusCode::kNotFound) co_return;
  if (!CheckStatus(record.status())) co_return;
  EXPECT_EQ(record->header, expected.header);
  EXPECT_TRUE(record->payload.view() == expected.payload.view());
}

Task<> ReplicaDriver::RunCheckpoint() {
  const Result<Checkpoint> checkpoint = co_await replica_->GetCheckpointer().CheckpointNow();
  if (!CheckStatus(checkpoint.status())) co_return;
  EXPECT_LE(checkpoint->seq, stable_seq_);
  EXPECT_EQ(checkpoint->request_table, GetRequestTable(checkpoint->seq));
}

void ReplicaDriver::CheckRecords() const {
  const ReplicaState& state = GetState();
  ASSERT_LE(state.checkpoint_seq, stable_seq_);
  EXPECT_GE(state.checkpoint_seq, checkpoint_seq_);
  EXPECT_FALSE(state.is_damaged);
  const LogRuns runs = replica_->GetRecordLog().ListRecords();
  EXPECT_TRUE(runs.empty() || runs.back().last_seq <= log_.size());
  RequestTable table = GetRequestTable(state.checkpoint_seq);
  Seq contiguous_seq = state.checkpoint_seq;
  uint64_t bytes_past_prefix = 0;
  for (Seq seq = state.checkpoint_seq + 1; seq <= log_.size(); ++seq) {
    const RecordHeader& header = log_[seq - 1].header;
    if (const std::optional<Epoch> epoch = FindEpoch(runs, seq)) {
      EXPECT_EQ(*epoch, header.epoch);
      table.Apply(header);
      if (seq == contiguous_seq + 1) contiguous_seq = seq;
    } else {
      EXPECT_FALSE(durable_seqs_.contains(seq)) << "record " << seq << " is lost";
    }
    if (seq > contiguous_seq && replica_->GetRecordLog().FindHeader(header.epoch, seq)) {
      bytes_past_prefix += header.GetPayloadBytes();
    }
  }
  EXPECT_EQ(state.contiguous_seq, contiguous_seq);
  EXPECT_EQ(replica_->GetRecordLog().GetBytesPastPrefix(), bytes_past_prefix);
  EXPECT_EQ(replica_->GetRecordLog().BuildRequestTable(), table);
}

Task<> ReplicaDriver::StartExclusiveOperation() {
  const uint64_t choice = random_.DrawIndex(100);
  if (is_recreating_ || choice < 2) return Recreate();
  if (is_log_frozen_ || choice < 25) return ChangeEpoch();
  if (GetState().copy || choice < 60) return CopyImage();
  if (choice < 75) return RepairRange();
  return CompareDigests(random_.DrawBool() ? kWholeChunk : DrawRange(kMaxWindowBytes));
}

Task<> ReplicaDriver::ChangeEpoch() {
  is_log_frozen_ = true;
  tasks_.CancelAll();
  if (!CheckStatus(co_await replica_->GetBlockTransfer().AbortCopy())) co_return;
  const Epoch epoch = GetState().sealed_epoch + 1;
  if (!CheckStatus(co_await replica_->GetRecordLog().Seal(epoch))) co_return;
  sealed_epoch_ = epoch;
  Log log(log_.begin(),
          log_.begin() + static_cast<ptrdiff_t>(random_.DrawInteger(stable_seq_, log_.size())));
  for (Seq seq = stable_seq_ + 1; seq <= log.size(); ++seq) {
    if (random_.DrawBool(0.3)) log[seq - 1] = MakeWrite(seq, seq, MakeBytes(epoch, 100), epoch);
  }
  if (!co_await AppendAll(log)) co_return;
  starting_log_ = log;
  if (!CheckStatus(co_await replica_->GetRecordLog().Start(epoch, ListIdentities(log), log.size())))
    co_return;
  CheckRecovery();
}

Task<> ReplicaDriver::Recreate() {
  is_log_frozen_ = is_recreating_ = true;
  tasks_.CancelAll();
  Task<Status> deletion = store_->DeleteReplica(chunk_);
  EXPECT_EQ(store_->FindReplica(chunk_), nullptr);
  if (!CheckStatus(co_await store_->CreateReplica(chunk_, ReplicaId{2}, 1, 1))) co_return;
  if (!CheckStatus(co_await deletion)) co_return;
  EXPECT_EQ((co_await replica_->GetReader().Read({0, 1})).status().ok(), false);
  replica_ = store_->FindReplica(chunk_);
  if (!CheckStatus(co_await replica_->GetRecordLog().Start(1, {}, 0))) co_return;
  // The peer keeps its data, so this is a new member that has to catch up.
  log_.resize(stable_seq_);
  for (Record& record : log_) record.header.epoch = 1;
  started_epoch_ = sealed_epoch_ = 1;
  checkpoint_seq_ = 0;
  durable_seqs_.clear();
  starting_log_.reset();
  is_recreating_ = false;
  CheckRecovery();
  co_await CopyImage();
}

Task<> ReplicaDriver::UpdateSource() {
  for (Seq seq = source_replica_->GetState().contiguous_seq + 1; seq <= stable_seq_; ++seq) {
    Record record = log_[seq - 1];
    record.header.epoch = 1;
    source_replica_->GetCheckpointer().SetStableSeq(seq);
    EXPECT_OK(co_await source_replica_->GetRecordLog().Append(record));
  }
}

Task<> ReplicaDriver::CompareDigests(ByteRange range) {
  co_await UpdateSource();
  const Seq seq = stable_seq_;
  const uint64_t max_read_bytes = random_.DrawLogUniform(1, 4 * kMiB);
  const Result<RangeDigest> digest =
      co_await replica_->GetReader().ComputeDigest(range, seq, max_read_bytes);
  if (digest.status().code() == StatusCode::kConflict || !CheckStatus(digest.status())) co_return;
  const Result<RangeDigest> expected =
      co_await source_replica_->GetReader().ComputeDigest(digest->range, seq, UINT64_MAX);
  EXPECT_FALSE(digest->range.empty());
  EXPECT_TRUE(digest->corrupt_ranges.empty());
  EXPECT_EQ(digest->range, expected->range);
  EXPECT_EQ(digest->digest, expected->digest);
}

Task<bool> ReplicaDriver::CopyRange(ByteRange& rest, std::optional<Seq> changed_after) {
  if (random_.DrawBool(0.3)) co_await UpdateSource();
  if (random_.DrawBool(0.3)) std::ignore = source_replica_->GetCheckpointer().CheckpointNow();
  const Result<ImageBlocks> blocks = co_await source_replica_->GetBlockTransfer().ReadImage(
      rest, changed_after, random_.DrawLogUniform(16 * kKiB, kMiB));
  const Status status = co_await replica_->GetBlockTransfer().WriteImage(*blocks);
  rest = ByteRange::FromBounds(blocks->range.end(), rest.end());
  const bool is_stale_repair = status.code() == StatusCode::kConflict && !GetState().copy;
  co_return !is_stale_repair && status.code() != StatusCode::kNoSpace && CheckStatus(status);
}

Task<> ReplicaDriver::CopyImage() {
  if (!GetState().copy || random_.DrawBool(0.2)) {
    co_await UpdateSource();
    const Status status = co_await replica_->GetBlockTransfer().BeginCopy(
        *co_await source_replica_->GetCheckpointer().CheckpointNow());
    if (status.code() == StatusCode::kConflict || !CheckStatus(status)) co_return;
  }
  const std::optional<Seq> changed_after =
      random_.DrawBool(0.8) ? std::optional(GetState().checkpoint_seq) : std::nullopt;
  const Seq target_seq = GetState().copy->target_seq;
  for (auto rest = ByteRange::FromBounds(GetState().copy->next_offset, kChunkBytes);
       !rest.empty();) {
    if (random_.DrawBool(0.05) || !co_await CopyRange(rest, changed_after)) {
      CheckStatus(co_await replica_->GetBlockTransfer().AbortCopy());
      co_return;
    }
    EXPECT_EQ(GetState().copy->next_offset, rest.offset);
  }
  if (CheckStatus(co_await replica_->GetBlockTransfer().FinishCopy()))
    EXPECT_GE(GetState().checkpoint_seq, target_seq);
}

Task<> ReplicaDriver::RepairRange() {
  co_await UpdateSource();
  EXPECT_OK(co_await source_replica_->GetCheckpointer().CheckpointNow());
  ByteRange range = DrawRange(kMaxWindowBytes);
  co_await CopyRange(range, std::nullopt);
}

void ReplicaDriver::CancelOperations() {
  exclusive_task_ = {};
  tasks_.CancelAll();
}

void ReplicaDriver::CheckRecovery() {
  replica_ = store_->FindReplica(chunk_);
  if (is_recreating_) {
    if (!replica_) replica_ = store_.StartReplica(chunk_);
    return;
  }
  ASSERT_NE(replica_, nullptr);
  EXPECT_GE(GetState().sealed_epoch, sealed_epoch_);
  if (starting_log_ && GetState().started_epoch == sealed_epoch_) {
    log_ = *starting_log_;
    started_epoch_ = sealed_epoch_;
    durable_seqs_.clear();
    for (Seq seq = 1; seq <= log_.size(); ++seq) durable_seqs_.insert(seq);
  }
  starting_log_.reset();
  EXPECT_EQ(GetState().started_epoch, started_epoch_);
  is_log_frozen_ = GetState().sealed_epoch != started_epoch_;
  CheckRecords();
  // What recovery has shown is durable, whether it was acknowledged or not.
  replica_->GetReader().PublishAll();
  published_seqs_.clear();
  for (const LogRun& run : replica_->GetRecordLog().ListRecords()) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) published_seqs_.insert(seq);
  }
  durable_seqs_.insert(published_seqs_.begin(), published_seqs_.end());
  // A peer may report less than was known before the crash.
  const Seq known_seq = random_.DrawInteger(GetState().checkpoint_seq, stable_seq_);
  replica_->GetCheckpointer().SetStableSeq(is_log_frozen_ ? stable_seq_ : known_seq);
  if (random_.DrawBool(0.3)) std::ignore = replica_->GetCheckpointer().CheckpointNow();
}

Task<> ReplicaDriver::FinishLog() {
  if (!is_recreating_) replica_->GetCheckpointer().SetStableSeq(stable_seq_);
  if (exclusive_task_.IsRunning()) co_await exclusive_task_.WaitUntilDone();
  while (is_log_frozen_) co_await StartExclusiveOperation();
  EXPECT_OK(co_await replica_->GetBlockTransfer().AbortCopy());
  replica_->GetCheckpointer().SetRetainedSeq(UINT64_MAX);
  RaiseStableSeq(log_.size());
  EXPECT_TRUE(co_await AppendAll(log_));
  co_await CompareDigests(kWholeChunk);
}

void ReplicaDriver::CheckFinalState() {
  CheckRecords();
  EXPECT_EQ(GetState().checkpoint_seq, log_.size());
  uint64_t nonzero_bytes = 0;
  for (const uint64_t offset : kWindowOffsets) {
    const Result<Buffer> bytes =
        simulation_.RunUntilDone(replica_->GetReader().Read({offset, window_bytes_}));
    ASSERT_TRUE(bytes.ok()) << bytes.status().message();
    EXPECT_TRUE(bytes->view() == GetContents({offset, window_bytes_}, log_.size()));
    for (size_t index = 0; index < window_bytes_; index += kBlockBytes) {
      const std::string_view block = bytes->view().substr(index, kBlockBytes);
      if (block.find_first_not_of('\0') != std::string_view::npos) nonzero_bytes += kBlockBytes;
    }
  }
  EXPECT_GE(GetState().allocated_bytes, nonzero_bytes);
  EXPECT_LE(GetState().allocated_bytes, kWindowOffsets.size() * window_bytes_);
}

}  // namespace cleat
