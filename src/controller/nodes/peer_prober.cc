#include "controller/nodes/peer_prober.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"
#include "replication/lease.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr size_t kMaxWitnessCount = 3;
constexpr Duration kReachableProbeInterval = 5s;
constexpr Duration kNextWitnessDelay = 200ms;
constexpr Duration kProbeRetryDelay = 500ms;
// A node that reaches the new leader has done so by then, and resumes its lease in the same epochs.
constexpr Duration kLeaseProbeDelay = kHeartbeatTimeout + 3 * kSharedRetryDelay;
// This term may be as short as the last one, and then never reach that delay.
constexpr Duration kShortTermProbeDelay = 3 * kSharedRetryDelay;

// A learner proves nothing: it may never have reached its primary.
bool IsMember(const NodeState& node) {
  return std::ranges::any_of(
      node.chunks, [&](const auto& entry) { return entry.second->nodes[kLearnerIndex] != &node; });
}

bool ExchangesPings(const ClusterState& state, const NodeState& node) {
  return IsMember(node) && std::ranges::any_of(node.peers, [&](const auto& entry) {
           const NodeState& peer = *state.FindNode(entry.first);
           return &peer != &node && peer.is_up && CanCommunicate(node, peer);
         });
}

Instant GetNextProbeTime(const NodeState& node) {
  const bool is_suspected = node.IsUnreachable() || node.session.needs_probe;
  return node.session.probed_at + (is_suspected ? kProbeRetryDelay : kReachableProbeInterval);
}

bool HoldsGrant(const NodeState& node) {
  return std::ranges::any_of(
      node.chunks, [&](const auto& entry) { return entry.second->GetPrimary() == &node; });
}

// Only earlier leaders can have renewed its lease.
bool IsUnheard(const NodeState& node) {
  return !node.session.was_up && node.registered_at == Instant::min();
}

}  // namespace

void PeerProber::StartProbes() {
  std::erase_if(probes_, [](const auto& entry) { return entry.second.IsDone(); });
  if (!context_.CanChangeMetadata()) return;
  const Instant now = context_.Now();
  const Instant lease_probe_time =
      context_.elected_at + (context_.follows_short_term ? kShortTermProbeDelay : kLeaseProbeDelay);
  for (NodeState* node : context_.state.GetNodes()) {
    if (node->IsRemoved() || now < GetNextProbeTime(*node) || probes_.contains(node->id)) continue;
    if (!node->is_up) {
      if (IsUnheard(*node) && !node->is_lease_expired && now >= lease_probe_time &&
          HoldsGrant(*node)) {
        probes_.emplace(node->id, ShortenInheritedLease(*node));
      }
    } else if (!node->IsUnreachable() && !node->session.needs_probe &&
               ExchangesPings(context_.state, *node)) {
      node->session.is_reachable = true;
    } else {
      probes_.emplace(node->id, ProbeReachability(*node));
    }
  }
}

Task<> PeerProber::ProbeReachability(NodeState& node) {
  const uint64_t boot_count = node.record.boot_count();
  std::vector<Task<std::optional<bool>>> pairs;
  for (const NodeState* witness : SelectWitnesses(node)) {
    pairs.push_back(ProbePair(node, *witness));
    if (!co_await WaitWithTimeout(context_.runtime.clock, pairs.back(), kNextWitnessDelay))
      continue;
    const std::optional<bool> has_succeeded = pairs.back().TakeResult();
    pairs.back() = MakeCompletedTask(has_succeeded);
    if (has_succeeded == true) break;
  }
  std::optional<bool> best_result;
  if (pairs.empty()) best_result = true;
  for (; best_result != true && !pairs.empty(); pairs.pop_back()) {
    const std::optional<bool> result = co_await pairs.back();
    best_result = std::max(best_result, result);
  }
  const bool is_reachable = best_result.value_or(!node.IsUnreachable());
  if (node.record.boot_count() != boot_count) co_return;
  if (!is_reachable && !node.IsUnreachable()) {
    CLEAT_COVER("node_found_unreachable");
    spdlog::warn("node {} at {} and the other nodes cannot reach each other", node.record.name(),
                 node.record.address());
  }
  node.session.is_reachable = is_reachable;
  node.session.needs_probe = false;
  node.session.probed_at = context_.Now();
}

Task<std::optional<bool>> PeerProber::ProbePair(const NodeState& node, const NodeState& witness) {
  const uint64_t witness_boot_count = witness.record.boot_count();
  const auto inbound_call = CallNode(witness, node, 0);
  const auto outbound = co_await CallNode(node, witness, 0);
  const auto inbound = co_await inbound_call;
  const auto has_failed = [](const auto& answer) { return answer && !answer->is_reachable(); };
  if (has_failed(inbound) || has_failed(outbound)) {
    const bool has_witness_stopped = !witness.is_up || witness.session.stats.is_stopping() ||
                                     witness.record.boot_count() != witness_boot_count;
    co_return has_witness_stopped ? std::nullopt : std::optional(false);
  }
  if (!inbound || !outbound) co_return std::nullopt;
  co_return true;
}

// Otherwise each change of leader would add a whole lease duration to one that has long expired.
Task<> PeerProber::ShortenInheritedLease(NodeState& node) {
  for (const NodeState* witness : SelectWitnesses(node)) {
    const auto answer = co_await CallNode(*witness, node, context_.term);
    if (!IsUnheard(node)) co_return;
    if (!answer || answer->boot_count() == 0 || answer->boot_count() != node.record.boot_count())
      continue;
    CLEAT_COVER("inherited_lease_shortened");
    const Duration remaining = std::clamp<Duration>(Duration(answer->remaining_lease_ns()), 0s, 1h);
    // Each of the two clocks may be off by the margin, in opposite directions.
    node.lease_expiry =
        std::min(node.lease_expiry,
                 ComputeGrantorExpiry(context_.Now(), remaining + 2 * GetDriftMargin(remaining)));
    break;
  }
  co_await Sleep(context_.runtime.clock, kProbeRetryDelay);
}

Task<std::optional<proto::PeerProbeResponse>> PeerProber::CallNode(const NodeState& caller,
                                                                   const NodeState& target,
                                                                   uint64_t term) {
  if (!caller.is_up) co_return std::nullopt;
  proto::PeerProbeRequest request;
  request.set_node_id(target.id.value);
  request.set_address(target.record.address());
  request.set_term(term);
  auto response =
      co_await context_.rpc.Call(caller.session.channel, kProbePeer, {std::move(request)},
                                 kPeerProbeTimeout + kProbeRetryDelay);
  if (!response.ok()) co_return std::nullopt;
  co_return std::move(response->body);
}

// Prefers its peers, and then nodes that have replicas: a group of new nodes may reach only each
// other.
std::vector<const NodeState*> PeerProber::SelectWitnesses(const NodeState& node) {
  std::vector<const NodeState*> witnesses;
  for (const NodeState* other : context_.state.GetNodes()) {
    if (other->is_up && other->rack_index != node.rack_index) witnesses.push_back(other);
  }
  const auto is_unproven = [](const NodeState* witness) {
    return !IsMember(*witness) || witness->IsUnreachable();
  };
  if (!std::ranges::all_of(witnesses, is_unproven)) std::erase_if(witnesses, is_unproven);
  const uint64_t salt = context_.GenerateId();
  const size_t count = std::min(witnesses.size(), kMaxWitnessCount);
  std::ranges::partial_sort(witnesses, witnesses.begin() + static_cast<ptrdiff_t>(count), {},
                            [&](const NodeState* witness) {
                              return std::tuple(witness->IsUnreachable(),
                                                !node.peers.contains(witness->id),
                                                witness->id.value * salt);
                            });
  witnesses.resize(count);
  return witnesses;
}

}  // namespace cleat
