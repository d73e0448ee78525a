#include "chunkserver/catch_up/peer_service.h"

#include "base/blocks.h"
#include "base/check.h"
#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "rpc/disk_latency.h"

namespace cleat {
namespace {

constexpr uint64_t kMaxDigestStepBytes = 64 * kMiB;
// In the trailer of a kReadImage response.
constexpr size_t kOriginsOffset = sizeof(DamageScope) + sizeof(uint64_t) + sizeof(SnapshotCut);

Status CheckBlockRange(ByteRange range) {
  if (!range.empty() && range.FitsWithin(kChunkBytes) && range.offset % kBlockBytes == 0 &&
      range.length % kBlockBytes == 0) {
    return {};
  }
  return {StatusCode::kInvalidArgument, "offset {} and length {} are not whole blocks of a chunk",
          range.offset, range.length};
}

// Lets foreground work run after each kBytesPerSlice. A cached record is read without any wait.
struct SliceCounter {
  Task<> AddBytes(uint64_t bytes) {
    slice_bytes += bytes;
    if (slice_bytes < kBytesPerSlice) co_return;
    slice_bytes = 0;
    co_await executor.WaitForSlice(WorkClass::kRepair);
  }

  Executor& executor;
  uint64_t slice_bytes = 0;
};

// Starts reading the first records of `runs`, up to the first that is not logged. Only a single
// record exceeds `max_bytes`.
Task<std::vector<Task<Result<Record>>>> StartRecordReads(RecordLog& log, const LogRuns& runs,
                                                         uint64_t max_bytes, SliceCounter& slices) {
  std::vector<Task<Result<Record>>> reads;
  uint64_t total_bytes = 0;
  for (const LogRun& run : runs) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      const std::optional<RecordHeader> header = log.FindHeader(run.epoch, seq);
      if (!header || reads.size() == kMaxFetchRecords) co_return reads;
      total_bytes += header->GetPayloadBytes();
      if (total_bytes > max_bytes && !reads.empty()) co_return reads;
      reads.push_back(log.ReadRecord(run.epoch, seq));
      co_await slices.AddBytes(kBlockBytes + header->GetPayloadBytes());
    }
  }
  co_return reads;
}

Task<Packet<Empty>> EncodeRecords(const std::vector<Record>& records, SliceCounter& slices) {
  std::string headers;
  size_t payload_bytes = 0;
  for (const Record& record : records) {
    AppendRecordHeader(record.header, headers);
    payload_bytes += record.payload.size();
  }
  Packet<Empty> packet{.payload = records.front().payload, .trailer = Buffer::CopyFrom(headers)};
  if (records.size() > 1) {
    packet.payload = Buffer::Allocate(payload_bytes);
    char* output = packet.payload.data();
    for (const Record& record : records) {
      output = std::ranges::copy(record.payload.view(), output).out;
      co_await slices.AddBytes(record.payload.size());
    }
  }
  co_return packet;
}

Task<Result<RangeDigest>> StartDigest(Replica& replica, const DigestRequest& request,
                                      SnapshotSelector snapshot) {
  const uint64_t max_read_bytes = std::min(request.max_read_bytes, kMaxDigestStepBytes);
  if (snapshot.id == 0) {
    return replica.GetReader().ComputeDigest(request.range, request.seq, max_read_bytes);
  }
  replica.RaiseStableSeq(request.seq);
  return replica.GetStored().GetSnapshotReader().ComputeDigest(snapshot.id, snapshot.base_id,
                                                               request.range, max_read_bytes);
}

}  // namespace

Response<SealResponse> ServeSeal(Replica& replica, Packet<ReplicaAddress> request) {
  CLEAT_CO_RETURN_IF_ERROR(co_await replica.Seal(request.body.epoch));
  const LogRuns dispensable = co_await replica.ListDispensableRecords();
  LogSummary log = replica.SummarizeLog();
  std::string payload(ViewBytes(replica.GetLogTrust()));
  payload += ViewBytes(SealFlags{replica.GetState().IsPartial(), replica.HasStalledAsPrimary()});
  payload += ViewArrayBytes<LogRun>(EncodeForkRuns(log.forks));
  if (const Floor image = replica.GetImagePrefix();
      image.seq > log.checkpoint_seq &&
      (image.seq > replica.GetState().contiguous_seq || image.epoch > log.started_epoch)) {
    payload += ViewBytes(LogRun{.first_seq = image.seq, .epoch = image.epoch});
  }
  payload += ViewArrayBytes<LogRun>(dispensable);
  if (CLEAT_MUTATION("floor_not_merged")) log.checkpoint_seq = replica.GetState().checkpoint_seq;
  co_return Packet<SealResponse>{
      .body = {log.started_epoch, log.checkpoint_seq, replica.HasDamagedImage(),
               replica.CountUnservedEpochs(), log.stable_epoch},
      .payload = Buffer::CopyFrom(payload),
      .trailer = Buffer::CopyFrom(ViewArrayBytes<LogRun>(log.records))};
}

Response<Empty> ServeFetch(Replica& replica, Packet<ReplicaAddress> request) {
  const std::optional<LogRuns> runs = DecodeRuns(request.trailer.view());
  if (!runs) co_return Status(StatusCode::kInvalidArgument, "malformed list of records");
  const uint64_t max_bytes = GetTransferWindowBytes(
      DecodeDiskLatency(request.payload) + replica.GetContext().store.GetStats().log_write_latency);
  Status failure(StatusCode::kNotFound);
  std::vector<Record> records;
  SliceCounter slices{replica.GetContext().runtime.executor};
  const auto reads = co_await StartRecordReads(replica.GetRecordLog(), *runs, max_bytes, slices);
  for (const Task<Result<Record>>& read : reads) {
    Result<Record> record = co_await read;
    if (!record.ok()) {
      failure = record.status();
      break;
    }
    records.push_back(*std::move(record));
  }
  if (records.empty()) co_return failure;
  CLEAT_CHECK(replica.GetSealedEpoch() == request.body.epoch);  // C3
  co_return co_await EncodeRecords(records, slices);
}

Result<Packet<Empty>> EncodeLostRecord(const Replica& replica,
                                       const Packet<ReplicaAddress>& request) {
  const std::optional<LogRuns> runs = DecodeRuns(request.trailer.view());
  if (!runs || runs->empty()) return Status(StatusCode::kNotFound);
  const auto header =
      replica.GetRecordLog().FindHeader(runs->front().epoch, runs->front().first_seq);
  if (!header) return Status(StatusCode::kNotFound);
  CLEAT_COVER("lost_record_passed_on");
  std::string trailer;
  AppendRecordHeader(*header, trailer);
  return Packet<Empty>{.trailer = Buffer::CopyFrom(trailer)};
}

Response<BeginCopyResponse> ServeBeginCopy(Replica& replica, Seq target_seq) {
  CLEAT_CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint,
                            co_await replica.GetCheckpointer().CheckpointThrough(target_seq));
  co_return Packet<BeginCopyResponse>{{checkpoint.seq},
                                      Buffer::CopyFrom(checkpoint.request_table.Encode()),
                                      Buffer::CopyFrom(ViewBytes(replica.GetSourceEpoch()))};
}

Response<ImageHeader> ServeReadImage(Replica& replica, Packet<ReadImageRequest> request) {
  const bool omits_data = !request.payload.empty();
  if (Checkpointer& checkpointer = replica.GetCheckpointer();
      omits_data && checkpointer.GetLastDiscardSeq() > request.body.changed_after) {
    CLEAT_CO_RETURN_IF_ERROR(
        co_await checkpointer.CheckpointThrough(checkpointer.GetLastDiscardSeq()));
  }
  const DamagePolicy policy =
      request.body.includes_damage != 0 ? DamagePolicy::kMark : DamagePolicy::kFail;
  co_return co_await ServeReadImageWithPolicy(replica, request.body,
                                              omits_data ? DamagePolicy::kOmitData : policy,
                                              DecodeFrozenId(request), DecodeStableEpoch(request));
}

Response<ImageHeader> ServeReadImageWithPolicy(Replica& replica, ReadImageRequest request,
                                               DamagePolicy policy, SnapshotId frozen_id,
                                               Epoch stable_epoch) {
  CLEAT_CO_RETURN_IF_ERROR(CheckBlockRange(request.range));
  if (replica.GetState().checkpoint_seq < request.min_checkpoint_seq) {
    // A source always holds the latest log, so a seq that is stable anywhere is stable here.
    replica.RaiseStableSeq(request.min_checkpoint_seq, stable_epoch);
    // A copy that an earlier epoch left open suspends checkpoints (P5).
    const ReplicaState& state = replica.GetState();
    if (state.copy && !state.IsPartial() && !replica.IsFollowing(request.address.epoch) &&
        state.contiguous_seq >= request.min_checkpoint_seq) {
      CLEAT_COVER("source_aborted_its_own_copy");
      CLEAT_CO_RETURN_IF_ERROR(co_await replica.ChangeImage(&BlockTransfer::AbortCopy));
    }
    // A search for fragments usually finds none, and must leave an absent member its records.
    const Seq target_seq = request.includes_damage != 0 ? 0 : request.min_checkpoint_seq;
    CLEAT_CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint,
                              co_await replica.GetCheckpointer().CheckpointThrough(target_seq));
    // A repair goes on without the checkpoint, which may itself be waiting for a repair.
    if (checkpoint.seq < request.min_checkpoint_seq && request.includes_unchanged == 0) {
      co_return Status(StatusCode::kConflict, "the source's checkpoint {} is below {}",
                       checkpoint.seq, request.min_checkpoint_seq);
    }
  }
  const auto changed_after =
      request.includes_unchanged != 0 ? std::nullopt : std::optional(request.changed_after);
  CLEAT_CO_ASSIGN_OR_RETURN(
      ImageBlocks blocks,
      co_await replica.GetStored().GetBlockTransfer().ReadImage(
          request.range, changed_after, std::min(request.max_read_bytes, kMaxTransferBytes), policy,
          request.min_checkpoint_seq, frozen_id));
  CLEAT_CHECK(replica.GetSealedEpoch() == request.address.epoch);  // C3
  const uint32_t crc = ComputeCrc32c(blocks.encoded.view());
  std::string trailer(ViewBytes(DamageScope()));
  trailer += ViewBytes(replica.GetState().allocated_bytes);
  trailer += ViewBytes(blocks.cut);
  trailer += ViewBytes(blocks.origins);
  trailer += ViewBytes(replica.GetSourceEpoch());
  if (policy == DamagePolicy::kOmitData)
    trailer += replica.GetStored().GetBlockTransfer().BuildSnapshotTable().Encode();
  co_return Packet<ImageHeader>{{blocks.range, blocks.checkpoint_seq, blocks.valid_at, crc},
                                std::move(blocks.encoded),
                                Buffer::CopyFrom(trailer)};
}

Response<Empty> ServeRepair(Replica& replica, Packet<RepairRequest> request) {
  std::string_view trailer = request.trailer.view();
  const SnapshotId snapshot_id = ConsumeStruct<SnapshotId>(trailer).value_or(0);
  CLEAT_CO_ASSIGN_OR_RETURN(ImageBlocks blocks,
                            DecodeImage(request.body.image, std::move(request.payload), trailer));
  CLEAT_CO_RETURN_IF_ERROR(
      co_await replica.ChangeImage([&](BlockTransfer& transfer) -> Task<Status> {
        if (!replica.IsFollowing(request.body.address.epoch) || replica.GetState().copy ||
            replica.GetState().IsPartial()) {
          return MakeCompletedTask(Status(StatusCode::kConflict, "the replica is catching up"));
        }
        if (snapshot_id != 0) return transfer.RepairSnapshot(snapshot_id, std::move(blocks));
        return transfer.WriteIntactBlocks({std::move(blocks)});
      }));
  co_return Packet<Empty>{};
}

Response<DigestResponse> ServeDigest(Replica& replica, Packet<DigestRequest> packet) {
  const DigestRequest request = packet.body;
  CLEAT_CO_RETURN_IF_ERROR(CheckBlockRange(request.range));
  Clock& clock = replica.GetContext().runtime.clock;
  const Instant deadline = clock.Now() + kDigestWaitTimeout +
                           2 * replica.GetContext().store.GetStats().log_write_latency;
  while (!replica.IsFollowing(request.address.epoch) || replica.GetState().copy ||
         replica.GetState().IsPartial() || replica.GetState().contiguous_seq < request.seq) {
    if (clock.Now() >= deadline) {
      co_return Status(StatusCode::kUnavailable, "the replica is catching up");
    }
    co_await Sleep(clock, kConditionPollInterval);
  }
  std::string_view trailer = packet.trailer.view();
  const auto snapshot = ConsumeStruct<SnapshotSelector>(trailer).value_or(SnapshotSelector());
  CLEAT_CO_ASSIGN_OR_RETURN(const RangeDigest digest,
                            co_await StartDigest(replica, request, snapshot));
  std::string payload(
      ViewBytes(DigestDetails{digest.digest, digest.has_read_error, digest.has_recent_read_error}));
  payload += ViewBytes(replica.GetState().frozen_id);
  payload += ViewBytes(replica.GetStored().GetHints().GetOrigins(digest.range));
  co_return Packet<DigestResponse>{
      .body = {digest.range},
      .payload = Buffer::CopyFrom(payload),
      .trailer = Buffer::CopyFrom(ViewArrayBytes<ByteRange>(digest.corrupt_ranges))};
}

Response<Empty> ServeMarkScrubbed(Replica& replica, Packet<MarkScrubbedRequest> request) {
  CLEAT_CO_RETURN_IF_ERROR(CheckBlockRange(request.body.range));
  if (request.body.is_equal != 0 || !replica.GetStored().GetHints().IsUnverified())
    replica.RecordScrubStep(request.body.range);
  co_return Packet<Empty>{};
}

Response<Empty> ServeListDamage(Replica& replica, Packet<ListDamageRequest> /*request*/) {
  const std::vector<ByteRange>& ranges = replica.GetState().damage.GetRanges();
  co_return Packet<Empty>{.trailer = Buffer::CopyFrom(ViewArrayBytes<ByteRange>(ranges))};
}

Result<std::vector<Record>> DecodeRecords(const Packet<Empty>& response) {
  std::vector<Record> records;
  std::string_view headers = response.trailer.view();
  size_t offset = 0;
  while (const std::optional<RecordHeader> header = ConsumeRecordHeader(headers)) {
    const size_t size = std::min(header->GetPayloadBytes(), response.payload.size() - offset);
    Record& record = records.emplace_back(*header, response.payload.Slice(offset, size));
    record.is_payload_lost = response.payload.empty() && header->GetPayloadBytes() > 0 &&
                             header->GetPayloadBytes() <= kMaxRequestBytes &&
                             response.trailer.size() == header->GetEncodedBytes();
    if (record.is_payload_lost) record.payload = AllocateZeros(header->GetPayloadBytes());
    CLEAT_RETURN_IF_ERROR(ValidateRecordFormat(record));
    if (record.is_payload_lost) break;
    CLEAT_RETURN_IF_ERROR(CheckPayloadCrc(
        ComputeBlockCrcs(record.payload.view(), record.block_crcs), header->payload_crc));
    offset += size;
  }
  if (records.empty()) return Status(StatusCode::kInvalidArgument, "the response has no record");
  return records;
}

Result<ImageBlocks> DecodeImage(const ImageHeader& header, Buffer payload,
                                std::string_view trailer) {
  CLEAT_RETURN_IF_ERROR(CheckBlockRange(header.range));
  if (ComputeCrc32c(payload.view()) != header.payload_crc) {
    return Status(StatusCode::kUnavailable, "image blocks were damaged in transit");
  }
  const Seq valid_at = CLEAT_MUTATION("no_image_valid_at") ? 0 : header.valid_at;
  ImageBlocks blocks{header.range, header.checkpoint_seq, valid_at, std::move(payload)};
  if (ConsumeStruct<DamageScope>(trailer) && ConsumeStruct<uint64_t>(trailer)) {
    blocks.cut = ConsumeStruct<SnapshotCut>(trailer).value_or(SnapshotCut());
    blocks.origins = ImageOrigins::FromBits(ConsumeStruct<uint64_t>(trailer).value_or(0));
    blocks.stable_epoch = ConsumeStruct<Epoch>(trailer).value_or(kUnknownEpoch);
  }
  return blocks;
}

std::string_view RemoveOrigins(std::string_view trailer) {
  return trailer.substr(0, kOriginsOffset);
}

std::optional<SnapshotTable> DecodeSourceSnapshots(const Packet<ImageHeader>& response) {
  constexpr size_t kOffset = kOriginsOffset + sizeof(ImageOrigins) + sizeof(Epoch);
  if (response.trailer.size() <= kOffset) return std::nullopt;
  return SnapshotTable::Decode(response.trailer.view().substr(kOffset));
}

Buffer EncodeReceiverState(const CopyReceiverState& state, SnapshotId frozen_id,
                           Epoch stable_epoch) {
  return Buffer::CopyFrom(
      std::string(ViewBytes(state)).append(ViewBytes(frozen_id)).append(ViewBytes(stable_epoch)));
}

SnapshotId DecodeFrozenId(const Packet<ReadImageRequest>& request) {
  std::string_view trailer = request.trailer.view();
  if (!ConsumeStruct<CopyReceiverState>(trailer)) return 0;
  return ConsumeStruct<SnapshotId>(trailer).value_or(0);
}

Epoch DecodeStableEpoch(const Packet<ReadImageRequest>& request) {
  std::string_view trailer = request.trailer.view();
  if (!ConsumeStruct<CopyReceiverState>(trailer) || !ConsumeStruct<SnapshotId>(trailer)) {
    return kUnknownEpoch;
  }
  return ConsumeStruct<Epoch>(trailer).value_or(kUnknownEpoch);
}

}  // namespace cleat
