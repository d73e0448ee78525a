#include "controller/etcd/member_router.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr Duration kProbeInterval = 250ms;
constexpr Duration kOutageProbeInterval = 50ms;
// A member whose probe has been outstanding this long gets no new requests.
constexpr Duration kUnresponsiveDelay = 500ms;
constexpr Duration kProbeTimeout = 3s;
constexpr Duration kStalledMemberExclusion = 1min;
constexpr Duration kCertificateProbeInterval = 5s;
constexpr std::string_view kStatusPath = "/v3/maintenance/status";
// After the leader fails, its followers forward requests to it, which loses them, until they elect
// another. If they still follow it after this long, the fault is probably on the path from here.
constexpr Duration kElectionDelay = 1500ms;
// A member that stays unavailable is logged after the delay, and then once in each interval.
constexpr Duration kWarningDelay = 2s;
constexpr Duration kWarningInterval = 30s;

}  // namespace

Status MemberRouter::Start(Executor& executor, const std::vector<std::string>& addresses,
                           const std::optional<TlsFiles>& tls) {
  CLEAT_ASSIGN_OR_RETURN(http_, HttpClient::Start(executor, tls, [this] { event_.NotifyAll(); }));
  for (const std::string& address : addresses) members_.push_back({address});
  tasks_.Add(NotifyPeriodically());
  for (size_t index = 0; index < members_.size(); ++index) {
    tasks_.Add(ProbeMember(index));
    if (tls) tasks_.Add(ProbeCertificates(index));
  }
  return {};
}

MemberRouter::Route MemberRouter::SelectReadRoute() {
  for (size_t count = 0; count < members_.size(); ++count) {
    read_member_index_ = (read_member_index_ + 1) % members_.size();
    if (clock_.Now() < members_[read_member_index_].read_stalled_at + kStalledMemberExclusion)
      continue;
    if (const Route route{read_member_index_, route_->raft_term}; IsUsable(route)) return route;
  }
  return *route_;
}

void MemberRouter::ReportStalledRead(const Route& route) {
  Member& member = members_[route.member_index];
  spdlog::warn("etcd member {} is slow to answer a read; check its disk", member.address);
  member.read_stalled_at = clock_.Now();
}

bool MemberRouter::IsUsable(const Route& route) const {
  const Member& member = members_[route.member_index];
  return IsUsable(member) && member.status->raft_term == route.raft_term;
}

Status MemberRouter::DescribeOutage() const {
  std::string causes;
  for (const Member& member : members_) {
    const Status status = CheckMember(member);
    causes += fmt::format("; {}: {}", member.address,
                          status.ok() ? "its leader failed" : status.message());
  }
  return {StatusCode::kUnavailable, "no etcd member is available{}", causes};
}

std::vector<std::string> MemberRouter::ListProblems() const {
  std::vector<std::string> problems;
  for (const Member& member : members_) {
    const Status status = CheckMember(member);
    if (status.ok()) continue;
    problems.push_back(fmt::format("etcd member {} is unavailable ({})", member.address, status));
  }
  return problems;
}

CertificateList MemberRouter::ListCertificates(const std::string& client_name) const {
  CertificateList list;
  for (const Member& member : members_) {
    if (!member.certificates) continue;
    const ChainExpiration& expiration = member.certificates->server_expiration;
    AddCertificate(list, "etcd_member", member.address, expiration.certificate_time);
    AddCertificate(list, "etcd_authority", member.address, expiration.authority_time);
  }
  if (client_expiration_time_)
    AddCertificate(list, "etcd_client", client_name, *client_expiration_time_);
  return list;
}

std::vector<std::pair<size_t, EtcdMemberStatus>> MemberRouter::ListMemberStatuses() const {
  std::vector<std::pair<size_t, EtcdMemberStatus>> statuses;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (CheckMember(members_[index]).ok()) statuses.emplace_back(index, *members_[index].status);
  }
  return statuses;
}

std::unique_ptr<HttpExchange> MemberRouter::Post(const Route& route, std::string_view path,
                                                 std::string body) {
  return http_->Post(members_[route.member_index].address, path, std::move(body),
                     ConnectionReuse::kAllowed);
}

void MemberRouter::ReportFailure(const Route& route, const Status& status) {
  UpdateMember(route.member_index, status);
}

Task<> MemberRouter::ProbeMember(size_t index) {
  // A path that drops large packets would pass a short probe, and no batch of grants.
  const std::string request = "{" + std::string(kProbePaddingBytes, ' ') + "}";
  for (Instant warning_time = clock_.Now() + kWarningDelay;;) {
    const Instant start = clock_.Now();
    auto exchange =
        http_->Post(members_[index].address, kStatusPath, request, ConnectionReuse::kAllowed);
    std::string response;
    std::optional<Status> result;
    while (!result && clock_.Now() - start < kProbeTimeout) {
      co_await WaitForEvent();
      HttpProgress progress = exchange->TakeProgress();
      response += progress.body;
      result = std::move(progress.result);
      if (!result && clock_.Now() - start >= kUnresponsiveDelay &&
          (members_[index].status.ok() || !members_[index].is_probed)) {
        UpdateMember(index, Status(StatusCode::kTimeout, "no response within {} ms",
                                   kUnresponsiveDelay / 1ms));
      }
    }
    exchange.reset();
    if (result) {
      UpdateMember(index, result->ok() ? GatewayCodec::DecodeMemberStatus(response) : *result);
    }
    if (const Status status = CheckMember(members_[index]); status.ok()) {
      warning_time = clock_.Now() + kWarningDelay;
    } else if (clock_.Now() >= warning_time) {
      spdlog::warn("etcd member {} is unavailable: {}", members_[index].address, status);
      warning_time = clock_.Now() + kWarningInterval;
    }
    co_await Sleep(clock_, route_ ? kProbeInterval : kOutageProbeInterval);
  }
}

// Only a new connection shows a renewed certificate. After a failure the previous times remain.
Task<> MemberRouter::ProbeCertificates(size_t index) {
  for (;;) {
    const auto exchange =
        http_->Post(members_[index].address, kStatusPath, "{}", ConnectionReuse::kForbidden);
    const Instant next_probe_time = clock_.Now() + kCertificateProbeInterval;
    HttpProgress progress;
    while (!progress.result && clock_.Now() < next_probe_time) {
      co_await WaitForEvent();
      progress = exchange->TakeProgress();
    }
    if (progress.certificates) {
      members_[index].certificates = progress.certificates;
      client_expiration_time_ = progress.certificates->client_expiration_time;
    }
    co_await Sleep(clock_, members_[index].certificates
                               ? std::max(next_probe_time - clock_.Now(), 0ns)
                               : kProbeInterval);
  }
}

Task<> MemberRouter::NotifyPeriodically() {
  for (;;) {
    co_await Sleep(clock_, kTickInterval);
    event_.NotifyAll();
  }
}

void MemberRouter::UpdateMember(size_t index, Result<EtcdMemberStatus> status) {
  Member& member = members_[index];
  const bool was_available = CheckMember(member).ok();
  member.is_probed = true;
  if (status.ok()) member.cluster_id = status->cluster_id;
  if (status.ok() && !status->has_leader) status = Status(StatusCode::kUnavailable, "no leader");
  if (was_available && !status.ok()) {
    spdlog::warn("etcd member {}: {}", member.address, status.status());
    if (member.status->is_leader) {
      failed_term_ = member.status->raft_term;
      leader_failure_time_ = clock_.Now();
    }
  }
  member.status = std::move(status);
  SelectCluster();
  SelectRoute();
}

void MemberRouter::SelectCluster() {
  const auto count_members = [this](uint64_t cluster_id) {
    return cluster_id == 0 ? 0 : std::ranges::count(members_, cluster_id, &Member::cluster_id);
  };
  // Only a majority replaces a cluster that has been selected.
  const bool accepts_minority =
      cluster_id_ == 0 && std::ranges::all_of(members_, &Member::is_probed);
  for (const Member& member : members_) {
    const auto member_count = count_members(member.cluster_id);
    if (member_count > count_members(cluster_id_) &&
        (accepts_minority || 2 * member_count > std::ssize(members_))) {
      cluster_id_ = member.cluster_id;
    }
  }
}

Status MemberRouter::CheckClusterId(uint64_t cluster_id) const {
  if (cluster_id == 0 || cluster_id == cluster_id_) return {};
  return {StatusCode::kUnavailable,
          "it belongs to etcd cluster {:x}, but the other members to {:x}", cluster_id,
          cluster_id_};
}

Status MemberRouter::CheckMember(const Member& member) const {
  CLEAT_RETURN_IF_ERROR(member.status.status());
  if (cluster_id_ == 0)
    return {StatusCode::kUnavailable, "the other members have not answered yet"};
  CLEAT_RETURN_IF_ERROR(CheckClusterId(member.cluster_id));
  // `etcd --force-new-cluster` keeps the cluster ID, and may have the highest Raft term.
  const auto is_leader_of_majority = [&](const Member& leader) {
    const auto is_follower = [&](const Member& other) {
      return other.status.ok() && other.status->leader_id == leader.status->leader_id;
    };
    return leader.status.ok() && leader.status->is_leader && leader.cluster_id == cluster_id_ &&
           2 * std::ranges::count_if(members_, is_follower) > std::ssize(members_);
  };
  const auto leader = std::ranges::find_if(members_, is_leader_of_majority);
  if (leader == members_.end() || leader->status->leader_id == member.status->leader_id) return {};
  return {StatusCode::kUnavailable, "it does not follow {}, the leader of the other members",
          leader->address};
}

bool MemberRouter::IsUsable(const Member& member) const {
  return CheckMember(member).ok() &&
         (member.status->is_leader || member.status->raft_term != failed_term_ ||
          clock_.Now() - leader_failure_time_ >= kElectionDelay);
}

void MemberRouter::SelectRoute() {
  const auto get_rank = [this](size_t candidate) {
    const EtcdMemberStatus& state = *members_[candidate].status;
    const bool is_current = route_ && route_->member_index == candidate;
    return std::tuple(state.raft_term, state.is_leader, is_current);
  };
  std::optional<Route> best;
  for (size_t candidate = 0; candidate < members_.size(); ++candidate) {
    if (!IsUsable(members_[candidate])) continue;
    if (!best || get_rank(candidate) > get_rank(best->member_index)) {
      best = Route{candidate, members_[candidate].status->raft_term};
    }
  }
  if (best == route_) return;
  if (best) spdlog::info("using etcd member {}", members_[best->member_index].address);
  route_ = best;
  event_.NotifyAll();
}

}  // namespace cleat
