#include "cli/recovery_summary.h"

#include <algorithm>

#include "base/crc32c.h"
#include "base/files.h"
#include "cli/credentials/credential_directory.h"
#include "cli/file_owner.h"
#include "client/client_config.h"
#include "rpc/admin_methods.h"

namespace cleat {
namespace {

constexpr uint64_t kMaxFileBytes = 16 * kMiB;
// Both files must fit in the requests of a restore. The most recent summaries are first.
constexpr uint64_t kMaxKeptBytes = 4 * kMiB;
constexpr std::string_view kRecoverySuffix = ".recovery";
constexpr std::string_view kDeletionSuffix = ".deletions";

Result<std::filesystem::path> GetSummaryPath(const GlobalOptions& global, std::string_view suffix) {
  CLEAT_ASSIGN_OR_RETURN(std::filesystem::path path, ResolveConfigPath(global.config));
  return path += suffix;
}

// Returns the path of the copy in the credential directory, if the administrator's bundle is in
// one. Only configurations with the same `controllers` share a copy, since another one may be that
// of a rehearsal or a cloned cluster.
std::optional<std::filesystem::path> FindSharedSummaryPath(const GlobalOptions& global,
                                                           std::string_view suffix) {
  Result<ClientConfig> config = LoadClientConfig(global.config);
  if (!config.ok() || !config->io.tls) return std::nullopt;
  const std::filesystem::path directory = config->io.tls->certificate.parent_path() / "..";
  if (!CredentialDirectory(directory).HasAuthority()) return std::nullopt;
  std::ranges::sort(config->controllers);
  return directory / fmt::format("controllers-{:08x}{}",
                                 ComputeCrc32c(FormatStringArray(config->controllers)), suffix);
}

// The file has a CRC32C, and then a proto::SummaryList.
Result<proto::SummaryList> ReadSummaries(const std::filesystem::path& path) {
  proto::SummaryList list;
  if (!FileExists(path)) return list;
  CLEAT_ASSIGN_OR_RETURN(const std::string contents, ReadWholeFile(path, kMaxFileBytes));
  std::string_view bytes = contents;
  const std::optional<uint32_t> crc = ConsumeStruct<uint32_t>(bytes);
  if (crc == ComputeCrc32c(bytes) && list.ParseFromString(std::string(bytes))) return list;
  return Status(StatusCode::kCorruptData, "{} has a wrong checksum", path.string());
}

// Whether `later_bytes` is a summary of the same cluster and restore that is at least as recent.
bool IsSuperseded(const std::string& bytes, const std::string& later_bytes) {
  proto::ClusterSummary summary;
  proto::ClusterSummary later;
  return summary.ParseFromString(bytes) && later.ParseFromString(later_bytes) &&
         summary.cluster_id() == later.cluster_id() &&
         summary.own_restore_version() == later.own_restore_version() &&
         summary.version() <= later.version() &&
         summary.forced_recovery_version() <= later.forced_recovery_version();
}

// Appends the summaries of `source` that `list` does not supersede. An empty `list` takes the first
// one whatever its size.
void MergeSummaries(const proto::SummaryList& source, proto::SummaryList& list) {
  const proto::SummaryList known = list;
  for (const std::string& bytes : source.summaries()) {
    const auto supersedes = [&](const std::string& other) { return IsSuperseded(bytes, other); };
    if (std::ranges::any_of(known.summaries(), supersedes)) continue;
    if (list.summaries().empty() || list.ByteSizeLong() + bytes.size() <= kMaxKeptBytes) {
      list.add_summaries(bytes);
    }
  }
}

// Keeps the summaries of other histories, since `summary` may be from a rehearsal or an outdated
// etcd.
Status AddSummaryToFile(const std::filesystem::path& path, const std::string& summary) {
  proto::SummaryList list;
  list.add_summaries(summary);
  if (const Result<proto::SummaryList> earlier = ReadSummaries(path); earlier.ok()) {
    MergeSummaries(*earlier, list);
  }
  const std::string bytes = list.SerializeAsString();
  const uint32_t crc = ComputeCrc32c(bytes);
  CLEAT_RETURN_IF_ERROR(WriteWholeFile(path, std::string(ViewBytes(crc)) + bytes));
  InheritDirectoryOwner(path);
  return {};
}

Status WriteSummary(const GlobalOptions& global, std::string_view suffix,
                    const std::string& summary) {
  CLEAT_ASSIGN_OR_RETURN(const std::filesystem::path path, GetSummaryPath(global, suffix));
  Status status = AddSummaryToFile(path, summary);
  // The credential directory may be read-only for this user.
  if (const auto shared_path = FindSharedSummaryPath(global, suffix)) {
    std::ignore = AddSummaryToFile(*shared_path, summary);
  }
  return status;
}

void WarnIfNotRecorded(std::string_view change, const Status& status) {
  if (status.ok()) return;
  fmt::print(stderr,
             "cleat: the {} is not recorded for a metadata restore ({}); run `cleat metadata "
             "backup` after it\n",
             change, status);
}

// A concurrent command may have saved a later summary just before, so each write is checked.
Status WriteDeletionSummary(const GlobalOptions& global) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  std::string saved_deletions;
  for (int count = 0; count < kMaxFailedAttempts; ++count) {
    Result<proto::ClusterSummary> summary = session->Call(kGetDeletionSummary, {});
    if (ControllerClient::IsUnknownMethod(summary.status())) break;  // Release 0.3.0.
    CLEAT_RETURN_IF_ERROR(summary);
    const std::string bytes = summary->SerializeAsString();
    summary->clear_version();
    if (std::exchange(saved_deletions, summary->SerializeAsString()) == saved_deletions) break;
    CLEAT_RETURN_IF_ERROR(WriteSummary(global, kDeletionSuffix, bytes));
  }
  return {};
}

// The controller may be starting.
Task<Result<proto::SummaryList>> ListKeptSummaries(AdminSession::Context& context, size_t index) {
  Clock& clock = context.runtime.clock;
  for (const Instant deadline = clock.Now() + kQueuedCallTimeout;;) {
    auto response = co_await context.rpc.Call(context.controllers.GetChannels()[index],
                                              kListKeptSummaries, {}, kQueuedCallTimeout);
    if (response.ok()) co_return std::move(response->body);
    if (ControllerClient::IsUnknownMethod(response.status())) co_return proto::SummaryList();
    if (clock.Now() >= deadline) co_return response.status();
    co_await Sleep(clock, kLateReplyTime);
  }
}

// Returns an empty string if there is none.
std::string FindLatestSummary(const proto::SummaryList& list, uint64_t cluster_id) {
  std::string latest;
  uint64_t latest_version = 0;
  for (const std::string& bytes : list.summaries()) {
    proto::ClusterSummary summary;
    if (summary.ParseFromString(bytes) && summary.cluster_id() == cluster_id &&
        summary.version() >= latest_version) {
      latest = bytes;
      latest_version = summary.version();
    }
  }
  return latest;
}

Task<Result<std::vector<std::string>>> CollectControllerSummaries(
    AdminSession::Context& context, uint64_t cluster_id, std::vector<std::string> lost_addresses) {
  const std::vector<std::string>& addresses = context.controller_addresses;
  for (const std::string& address : lost_addresses) {
    if (std::ranges::count(addresses, address) > 0) continue;
    co_return Status(StatusCode::kInvalidArgument,
                     "--lost-controllers lists {}, which is not in the configuration's "
                     "`controllers`",
                     address);
  }
  std::vector<std::string> summaries;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (std::ranges::count(lost_addresses, addresses[index]) > 0) continue;
    const Result<proto::SummaryList> list = co_await ListKeptSummaries(context, index);
    if (!list.ok()) {
      co_return Status(StatusCode::kUnavailable,
                       "nothing was changed: controller {0} does not answer ({1}), and it may be "
                       "the only one that knows of a forced recovery or a deletion after the "
                       "backup; start it, or add {0} to --lost-controllers if its state directory "
                       "is lost",
                       addresses[index], list.status());
    }
    summaries.push_back(FindLatestSummary(*list, cluster_id));
  }
  co_return summaries;
}

}  // namespace

void SaveRecoverySummary(const GlobalOptions& global, const std::string& summary) {
  if (summary.empty()) return;
  WarnIfNotRecorded("recovery", WriteSummary(global, kRecoverySuffix, summary));
}

RecoveryList ListRecoveries(const proto::ForcedRecoveryPlan& plan) {
  proto::ClusterSummary summary;
  if (!summary.ParseFromString(plan.cluster_summary())) return {};
  const auto volume =
      std::ranges::find(summary.volumes(), plan.volume_id(), &proto::VolumeSize::volume_id);
  return volume == summary.volumes().end() ? RecoveryList() : volume->recovered_chunks();
}

void SaveEarlierRecovery(const GlobalOptions& global, const proto::ForcedRecoveryPlan& plan) {
  if (!ListRecoveries(plan).empty()) SaveRecoverySummary(global, plan.cluster_summary());
}

void SaveDeletionSummary(const GlobalOptions& global) {
  WarnIfNotRecorded("deletion", WriteDeletionSummary(global));
}

Result<std::vector<std::string>> CollectRecoverySummaries(
    const GlobalOptions& global, AdminSession& session, uint64_t cluster_id,
    const std::vector<std::string>& lost_addresses) {
  std::vector<std::string> summaries;
  for (const auto& [suffix, change] :
       {std::pair(kRecoverySuffix, "forced recovery"), std::pair(kDeletionSuffix, "deletion")}) {
    CLEAT_ASSIGN_OR_RETURN(const std::filesystem::path own_path, GetSummaryPath(global, suffix));
    proto::SummaryList merged;
    for (const auto& path : {std::optional(own_path), FindSharedSummaryPath(global, suffix)}) {
      if (!path) continue;
      if (const Result<proto::SummaryList> list = ReadSummaries(*path); list.ok()) {
        MergeSummaries(*list, merged);
      } else {
        fmt::print(stderr, "cleat: not using the record of the last {}: {}\n", change,
                   list.status());
      }
    }
    summaries.insert(summaries.end(), merged.summaries().begin(), merged.summaries().end());
  }
  CLEAT_ASSIGN_OR_RETURN(const std::vector<std::string> kept,
                         session.Run([&](AdminSession::Context& context) {
                           return CollectControllerSummaries(context, cluster_id, lost_addresses);
                         }));
  summaries.insert(summaries.end(), kept.begin(), kept.end());
  std::erase(summaries, "");
  return summaries;
}

}  // namespace cleat
