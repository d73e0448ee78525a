#include "controller/etcd/space_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace cleat {
namespace {

constexpr std::string_view kNoSpaceAlarm = "NOSPACE";
constexpr Duration kQuotaCheckInterval = 10s;
constexpr Duration kMaintenanceRetryDelay = 1s;
constexpr Duration kMaintenanceQueryTimeout = 2s;
constexpr Duration kReclamationTimeout = 60s;
// The router has probed every member by then.
constexpr Duration kSizeRefreshDelay = 1s;
constexpr Duration kPastAlarmWarningDuration = 1h;

// Defragmentation blocks a member, so the next check waits this many times as long as the last
// took.
constexpr int kMaintenancePauseFactor = 5;

// Shares of the quota.
constexpr uint64_t kReclamationPercent = 80;
constexpr uint64_t kDisarmPercent = 95;

constexpr std::string_view kQuotaRemedy =
    "delete the keys of other programs, or raise ETCD_QUOTA_BACKEND_BYTES and restart each member";

}  // namespace

SpaceKeeper::SpaceKeeper(Clock& clock, MemberRouter& router) : clock_(clock), router_(router) {
  tasks_.Add(TrackAlarm());
  tasks_.Add(MaintainSpace());
}

MetadataSpace SpaceKeeper::GetSpace() const {
  MetadataSpace space{.size_bytes = GetSizeBytes(), .quota_bytes = quota_bytes_};
  const std::string usage = fmt::format("uses {} MiB of its quota of {} MiB",
                                        space.size_bytes / kMiB, quota_bytes_ / kMiB);
  if (HasAlarm("CORRUPT")) {
    space.alarm =
        "etcd has a CORRUPT alarm and refuses all requests; replace the member that `etcdctl alarm "
        "list` names, and run `etcdctl alarm disarm`";
  } else if (HasAlarm(kNoSpaceAlarm)) {
    space.alarm = fmt::format(
        "etcd has a NOSPACE alarm and {}, so no failover or repair is possible; if that persists, "
        "{}",
        usage, kQuotaRemedy);
  } else if (IsNearQuota()) {
    space.warning =
        fmt::format("etcd {}, and failovers stop at the quota; {}", usage, kQuotaRemedy);
  } else if (last_alarm_time_ && clock_.Now() < *last_alarm_time_ + kPastAlarmWarningDuration) {
    space.warning = fmt::format("etcd was out of space {}s ago, and now {}; {}",
                                (clock_.Now() - *last_alarm_time_) / 1s, usage, kQuotaRemedy);
  }
  return space;
}

bool SpaceKeeper::HasAlarm(std::string_view type) const {
  return std::ranges::any_of(router_.ListMemberStatuses(), [type](const auto& entry) {
    return entry.second.alarms.find(type) != std::string::npos;
  });
}

uint64_t SpaceKeeper::GetSizeBytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [index, status] : router_.ListMemberStatuses()) {
    size_bytes = std::max(size_bytes, status.database_bytes);
  }
  return size_bytes;
}

bool SpaceKeeper::IsNearQuota() const {
  return quota_bytes_ != 0 && GetSizeBytes() >= quota_bytes_ * kReclamationPercent / 100;
}

// Also sees an alarm that another controller ends while MaintainSpace waits for a member.
Task<> SpaceKeeper::TrackAlarm() {
  for (;;) {
    co_await router_.WaitForEvent();
    if (HasAlarm(kNoSpaceAlarm)) last_alarm_time_ = clock_.Now();
  }
}

Task<> SpaceKeeper::MaintainSpace() {
  for (Instant check_time = clock_.Now();; co_await Sleep(clock_, kMaintenanceRetryDelay)) {
    const bool has_alarm = HasAlarm(kNoSpaceAlarm);
    if (!router_.GetRoute() || (!has_alarm && clock_.Now() < check_time)) continue;
    const Instant start_time = clock_.Now();
    Status status = co_await RefreshQuota();
    if (status.ok() && (has_alarm || IsNearQuota())) status = co_await ReclaimSpace();
    if (status.ok() && has_alarm &&
        (quota_bytes_ == 0 || GetSizeBytes() < quota_bytes_ * kDisarmPercent / 100)) {
      status = co_await DisarmAlarm();
    }
    if (!status.ok()) spdlog::warn("maintaining the space of etcd: {}", status);
    check_time = clock_.Now() + std::max(kQuotaCheckInterval,
                                         kMaintenancePauseFactor * (clock_.Now() - start_time));
  }
}

// Before etcd 3.6, only its metrics state the quota.
Task<Status> SpaceKeeper::RefreshQuota() {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::string metrics,
                            co_await CallMember({}, "/metrics", {}, kMaintenanceQueryTimeout));
  CLEAT_CO_ASSIGN_OR_RETURN(quota_bytes_, GatewayCodec::DecodeQuotaMetric(metrics));
  co_return Status();
}

// Compaction frees pages inside each member's file, and only defragmentation shrinks the file.
Task<Status> SpaceKeeper::ReclaimSpace() {
  const auto members = router_.ListMemberStatuses();
  Revision revision = 0;
  for (const auto& [index, status] : members) revision = std::max(revision, status.revision);
  if (revision == reclaimed_revision_ && GetSizeBytes() <= reclaimed_size_bytes_)
    co_return Status();
  spdlog::warn("etcd uses {} of {} bytes: compacting and defragmenting it", GetSizeBytes(),
               quota_bytes_);
  CLEAT_CO_ASSIGN_OR_RETURN(
      const std::string compaction,
      co_await CallMember({}, "/v3/kv/compaction", GatewayCodec::EncodePhysicalCompaction(revision),
                          kReclamationTimeout));
  CLEAT_CO_RETURN_IF_ERROR(GatewayCodec::DecodeCompaction(compaction));
  // Only the member that received the request has waited for its compaction.
  co_await Sleep(clock_, kSizeRefreshDelay);
  for (const auto& [index, status] : members) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        const std::string response,
        co_await CallMember(index, "/v3/maintenance/defragment", "{}", kReclamationTimeout));
    CLEAT_CO_RETURN_IF_ERROR(GatewayCodec::DecodeMaintenance(response));
  }
  co_await Sleep(clock_, kSizeRefreshDelay);
  reclaimed_revision_ = revision;
  reclaimed_size_bytes_ = GetSizeBytes();
  co_return Status();
}

Task<Status> SpaceKeeper::DisarmAlarm() {
  constexpr std::string_view kPath = "/v3/maintenance/alarm";
  CLEAT_CO_ASSIGN_OR_RETURN(const std::string list,
                            co_await CallMember({}, kPath, "{}", kMaintenanceQueryTimeout));
  CLEAT_CO_ASSIGN_OR_RETURN(const auto member_ids, GatewayCodec::DecodeNoSpaceAlarms(list));
  for (const uint64_t member_id : member_ids) {
    spdlog::info("disarming the NOSPACE alarm of etcd member {:x}", member_id);
    CLEAT_CO_ASSIGN_OR_RETURN(
        const std::string response,
        co_await CallMember({}, kPath, GatewayCodec::EncodeNoSpaceDisarm(member_id),
                            kMaintenanceQueryTimeout));
    CLEAT_CO_RETURN_IF_ERROR(GatewayCodec::DecodeMaintenance(response));
  }
  co_return Status();
}

Task<Result<std::string>> SpaceKeeper::CallMember(std::optional<size_t> member_index,
                                                  std::string_view path, std::string request,
                                                  Duration timeout) {
  if (!router_.GetRoute()) co_return router_.DescribeOutage();
  const auto exchange = router_.Post({member_index.value_or(router_.GetRoute()->member_index)},
                                     path, std::move(request));
  std::string body;
  for (const Instant deadline = clock_.Now() + timeout; clock_.Now() < deadline;) {
    co_await router_.WaitForEvent();
    const HttpProgress progress = exchange->TakeProgress();
    body += progress.body;
    if (!progress.result) continue;
    CLEAT_CO_RETURN_IF_ERROR(progress.result->WithContext(path));
    co_return body;
  }
  co_return Status(StatusCode::kTimeout, "{}: no response within {}s", path, timeout / 1s);
}

}  // namespace cleat
