#include "cli/volume_verify.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "cli/report.h"
#include "rpc/admin_methods.h"
#include "rpc/client_messages.h"
#include "rpc/routing_methods.h"
#include "rpc/snapshot_methods.h"
#include "rpc/verify_findings.h"

namespace cleat {
namespace {

constexpr Duration kStepTimeout = 15s;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxListedRepairs = 16;  // Of one chunk.

bool IsTransient(const Status& status) {
  return ControllerClient::IsRetryable(status) || status.code() == StatusCode::kNotPrimary ||
         status.code() == StatusCode::kStaleEpoch;
}

class VolumeVerifier {
 public:
  VolumeVerifier(AdminSession::Context& context, const proto::VolumeSummary& volume,
                 VerifyOptions options)
      : context_(context),
        volume_id_{volume.volume_id()},
        volume_name_(volume.name()),
        options_(options),
        report_{.chunk_count = volume.chunk_count()} {}

  Task<VerifyReport> Run() {
    std::vector<Task<>> workers(
        std::min<uint64_t>(options_.parallel_chunk_count, report_.chunk_count));
    for (Task<>& worker : workers) worker = VerifyRemainingChunks();
    for (const Task<>& worker : workers) co_await worker;
    co_return report_;
  }

 private:
  Task<> VerifyRemainingChunks() {
    while (next_index_ < report_.chunk_count) {
      const uint64_t index = next_index_++;
      const Status status = co_await VerifyChunk({volume_id_, index});
      if (status.ok()) {
        ++report_.identical_chunk_count;
        continue;
      }
      report_.failures[index] =
          Status(status.code(), "{}",
                 ConvertToVolumeOffsets({volume_id_, index}, std::string(status.message())));
      // Thousands of chunks could each take the whole timeout for the same cause.
      if (status.code() != StatusCode::kCorruptData) next_index_ = report_.chunk_count;
    }
  }

  Task<Status> VerifyChunk(ChunkId chunk) {
    Clock& clock = context_.runtime.clock;
    uint64_t offset = 0;
    Instant last_progress_time = clock.Now();
    std::vector<std::string> findings;
    Status status;
    for (;;) {
      status = co_await VerifyAtPrimary(chunk, offset, last_progress_time, findings);
      if (!IsTransient(status) || clock.Now() - last_progress_time >= options_.timeout) break;
      co_await Sleep(clock, kRetryDelay);
    }
    if (findings.empty()) co_return status;
    size_t repair_count = 0;
    std::erase_if(findings, [&](const std::string& finding) {
      return finding.ends_with(kRepairedFinding) && ++repair_count > kMaxListedRepairs;
    });
    if (repair_count > kMaxListedRepairs) {
      findings.push_back(fmt::format("{} more repairs are in the primary's log",
                                     repair_count - kMaxListedRepairs));
    }
    co_await NameSnapshots(findings);
    if (!status.ok()) findings.emplace_back(status.message());
    co_return Status(status.ok() ? StatusCode::kCorruptData : status.code(), "{}",
                     fmt::join(findings, "; "));
  }

  // A snapshot that is not listed keeps its ID.
  Task<> NameSnapshots(std::vector<std::string>& findings) {
    proto::ListSnapshotsRequest request;
    request.set_volume_name(volume_name_);
    const auto list =
        co_await context_.controllers.Call(kListSnapshots, request, AdminSession::kDefaultTimeout);
    if (!list.ok()) co_return;
    for (const proto::Snapshot& snapshot : list->snapshots()) {
      const std::string prefix = MakeSnapshotFindingPrefix(snapshot.snapshot_id());
      for (std::string& finding : findings) {
        if (!finding.starts_with(prefix)) continue;
        finding.replace(0, prefix.size(),
                        fmt::format("snapshot {}@{}: ", volume_name_, snapshot.name()));
      }
    }
  }

  // Advances `offset` to the end of the chunk, or to the first error.
  Task<Status> VerifyAtPrimary(ChunkId chunk, uint64_t& offset, Instant& last_progress_time,
                               std::vector<std::string>& findings) {
    CLEAT_CO_ASSIGN_OR_RETURN(const auto channel, co_await ConnectToPrimary(chunk));
    while (offset < kChunkBytes) {
      CLEAT_CO_ASSIGN_OR_RETURN(
          const auto response,
          co_await context_.rpc.Call(
              channel, kVerify, {{chunk, offset}, Buffer::CopyFrom("findings")}, kStepTimeout));
      if (response.body.next_offset <= offset) {
        co_return Status(StatusCode::kUnavailable, "no progress at offset {}", offset);
      }
      const std::vector<std::string> lines =
          absl::StrSplit(std::string(response.payload.view()), '\n', absl::SkipEmpty());
      findings.insert(findings.end(), lines.begin(), lines.end());
      verified_bytes_ += response.body.next_offset - offset;
      offset = response.body.next_offset;
      last_progress_time = context_.runtime.clock.Now();
      progress_.Update(
          fmt::format("verified {}%", 100 * verified_bytes_ / (report_.chunk_count * kChunkBytes)));
    }
    co_return Status();
  }

  Task<Result<std::shared_ptr<Channel>>> ConnectToPrimary(ChunkId chunk) {
    proto::GetRoutesRequest request;
    request.set_volume_id(chunk.volume.value);
    request.add_chunk_indexes(chunk.index);
    CLEAT_CO_ASSIGN_OR_RETURN(
        const proto::VolumeRoutes routes,
        co_await context_.controllers.Call(kGetRoutes, request, AdminSession::kDefaultTimeout));
    if (routes.chunks().empty() || !routes.chunks(0).has_server_index() ||
        std::cmp_greater_equal(routes.chunks(0).server_index(), routes.servers_size())) {
      co_return Status(StatusCode::kUnavailable, "the chunk has no primary");
    }
    const auto& server = routes.servers(static_cast<int>(routes.chunks(0).server_index()));
    const Endpoint endpoint{
        server.address(),
        GetShardThreadIndex(GetShardIndex(chunk, std::max(server.shard_count(), 1U))),
        routes.cluster_id()};
    if (channels_.size() >= kMaxChannelCount) channels_.clear();
    std::shared_ptr<Channel>& channel = channels_[endpoint];
    if (!channel) channel = context_.runtime.network.Connect(endpoint, Role::kChunkserver);
    co_return channel;
  }

  static constexpr size_t kMaxChannelCount = 256;

  AdminSession::Context& context_;
  VolumeId volume_id_;
  std::string volume_name_;
  VerifyOptions options_;
  VerifyReport report_;
  uint64_t next_index_ = 0;
  uint64_t verified_bytes_ = 0;
  std::map<Endpoint, std::shared_ptr<Channel>> channels_;
  ProgressPrinter progress_;
};

}  // namespace

Task<Result<VerifyReport>> VerifyVolume(AdminSession::Context& context, std::string name,
                                        VerifyOptions options) {
  if (options.parallel_chunk_count == 0) {
    co_return Status(StatusCode::kInvalidArgument, "--parallel must be at least 1");
  }
  proto::GetVolumeRequest request;
  request.set_name(name);
  CLEAT_CO_ASSIGN_OR_RETURN(
      const proto::VolumeInfo info,
      co_await context.controllers.Call(kGetVolume, request, AdminSession::kDefaultTimeout));
  VolumeVerifier verifier(context, info.volume(), options);
  co_return co_await verifier.Run();
}

}  // namespace cleat
