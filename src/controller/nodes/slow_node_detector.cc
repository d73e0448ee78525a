#include "controller/nodes/slow_node_detector.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

// A finding adds at most 1 to a node's score, so a single stall, which spans two periods, is not
// enough.
constexpr float kSlowScore = 2.5F;
constexpr float kConfirmationScore = 1.5F;
constexpr float kMaxScore = 3;
// A finding weighs less if it is below both this latency and LatencyExcess::kDecisiveShare.
constexpr Duration kFullWeightLatency = 8ms;
constexpr float kMinFindingWeight = 0.25F;
// A lack of CPU time is a node's own if it delays this many times the usual share of samples.
// Probes underestimate it, because the scheduler preempts a thread mainly during its longer work.
constexpr float kOwnLatenessFactor = 16;
constexpr float kMinOwnLatenessWeight = 0.7F;
// Late timers are a finding by themselves from this share, and this multiple of the usual share.
constexpr float kMinLateTimerShare = 0.03F;
constexpr float kLateTimerFactor = 32;
constexpr size_t kLateBucketIndex = LatencyHistogram::GetBucketIndex(1024us);
// From this usual share of late timers, the whole cluster is short of CPU time.
constexpr float kClusterShortageLateShare = 1 / kOwnLatenessFactor;
// During that shortage, one of this many nodes may become slow in each kRelapsePeriod.
constexpr int64_t kNodesPerSlowNodeInShortage = 10;
// A lost TCP segment takes longer than this, and a wait for a core rarely does.
constexpr Duration kMinRetransmissionLatency = 128ms;
// This many changes of primary in one period explain a lack of CPU time for a while.
constexpr int64_t kBulkHandoverCount = 32;
constexpr Duration kBulkHandoverDuration = 4s;
// A primary's bulk transfers fill the queue of its link, as they would that of any other primary.
constexpr uint64_t kMinBulkTransferBytes = 4 * kMiB;
constexpr Duration kBulkTransferDuration = 8s;
constexpr Duration kMaxLinkQueueDelay = 50ms;
// The score decays by this much in each period, and faster if the other nodes have findings too.
constexpr float kMinScoreDecay = 0.1F;
constexpr float kMaxScoreDecay = 0.9F;
constexpr float kScoreDecayPerNoiseRate = 4;
constexpr float kFindingRateDecay = 1.0F / 32;
constexpr float kShareDecay = 1.0F / 8;

// The hold time doubles if the node is slow again within kRelapsePeriod, since it may be slow only
// while it has primaries.
constexpr Duration kMinHoldTime = 30s;
constexpr Duration kMaxHoldTime = 64min;
constexpr Duration kRelapsePeriod = 10min;

float ComputeFindingWeight(SlownessCause cause, LatencyExcess excess, float usual_late_share) {
  float weight = std::chrono::duration<float>(excess.GetThreshold()) / kFullWeightLatency;
  if (cause == SlownessCause::kCpu) {
    const bool is_own = excess.share >= kOwnLatenessFactor * usual_late_share;
    weight = is_own ? std::max(weight, kMinOwnLatenessWeight) : 0;
  }
  return std::clamp(std::max(weight, excess.share / LatencyExcess::kDecisiveShare),
                    kMinFindingWeight, 1.0F);
}

// Returns how many more nodes may become slow while the cluster is short of CPU time.
int64_t CountShortageAllowance(const std::vector<NodeState*>& nodes, Instant now) {
  return std::max<int64_t>(std::ssize(nodes) / kNodesPerSlowNodeInShortage, 1) -
         std::ranges::count_if(nodes, [now](const NodeState* node) {
           return now < node->slowness.began_at + kRelapsePeriod;
         });
}

Duration GetHoldTime(const NodeState& node, Duration hold_time) {
  // A restart may be a repair.
  if (node.registered_at > node.slowness.confirmed_at) return kMinHoldTime;
  return node.chunks.empty() ? kMaxHoldTime : hold_time;  // An empty node has no samples.
}

}  // namespace

void SlowNodeDetector::EvaluatePeriod(Instant now) {
  const std::vector<NodeState*>& nodes = state_.GetNodes();
  histories_.resize(nodes.size());
  const auto network_excesses = round_trip_finder_.FindOutliers(CollectRoundTrips());
  const auto disk_excesses =
      disk_finder_.FindOutliers(CollectLocalLatencies(&LatencySamples::disk));
  const auto timer_excesses =
      timer_finder_.FindOutliers(CollectLocalLatencies(&LatencySamples::scheduling));
  const auto shows_noise = [](const NodeState* node) { return node->is_up && !node->is_slow; };
  const auto other_count =
      static_cast<float>(std::max<int64_t>(std::ranges::count_if(nodes, shows_noise) - 1, 1));
  float rate_sum = 0;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (shows_noise(nodes[index])) rate_sum += histories_[index].finding_rate;
    const LatencyHistogram& scheduling = nodes[index]->latency_samples.scheduling;
    LatencyHistogram& shares = histories_[index].scheduling_shares;
    shares.AddCounts(shares, -kShareDecay);
    shares.AddCounts(scheduling, 1 / std::max(scheduling.CountSamples(), 1.0F));
  }
  const float usual_late_share = ComputeUsualLateShare();
  int64_t shortage_allowance = CountShortageAllowance(nodes, now);
  for (size_t index = 0; index < nodes.size(); ++index) {
    NodeState& node = *nodes[index];
    std::optional<Finding> finding;
    if (const auto& excess = disk_excesses[index]) finding = {SlownessCause::kDisk, *excess};
    if (const auto& excess = network_excesses[index];
        excess && (!finding || excess->GetCostUs() > finding->excess.GetCostUs())) {
      finding = {SlownessCause::kNetwork, *excess};
    }
    AttributeToCpu(histories_[index], finding);
    if (finding) {
      finding->weight = ComputeFindingWeight(finding->cause, finding->excess, usual_late_share);
    }
    if (const auto& excess = timer_excesses[index];
        excess && (!finding || finding->weight < 1) &&
        node.latency_samples.scheduling.GetShare(kLateBucketIndex) >=
            std::max(kMinLateTimerShare, kLateTimerFactor * usual_late_share)) {
      finding = {SlownessCause::kCpu, *excess};
    }
    DiscountBulkWork(node, histories_[index], finding, now);
    if (usual_late_share >= kClusterShortageLateShare) {
      DiscountClusterShortage(node, shortage_allowance, finding, now);
    }
    node.latency_samples = {};
    const float own_rate = shows_noise(&node) ? histories_[index].finding_rate : 0;
    UpdateNode(node, histories_[index], finding, (rate_sum - own_rate) / other_count, now);
    if (node.slowness.began_at == now) --shortage_allowance;
  }
}

std::vector<NodeLatencies> SlowNodeDetector::CollectRoundTrips() const {
  const std::vector<NodeState*>& nodes = state_.GetNodes();
  std::vector<NodeLatencies> latencies;
  absl::flat_hash_map<NodeId, size_t> indexes;
  for (const NodeState* node : nodes) {
    indexes[node->id] = latencies.size();
    latencies.push_back({.load = node->latency_samples.work_cost, .is_slow = node->is_slow});
  }
  const auto add_samples = [&](size_t index, size_t peer_index, const LatencyHistogram& histogram) {
    auto& paths = latencies[index].paths;
    auto path = std::ranges::find(paths, peer_index, &NodeLatencies::Path::peer_index);
    if (path == paths.end()) path = paths.insert(path, {peer_index});
    path->histogram.AddCounts(histogram);
  };
  for (size_t index = 0; index < nodes.size(); ++index) {
    for (const auto& [peer_id, histogram] : nodes[index]->latency_samples.round_trips) {
      const auto peer = indexes.find(peer_id);
      if (peer == indexes.end()) continue;
      add_samples(index, peer->second, histogram);
      add_samples(peer->second, index, histogram);
    }
  }
  return latencies;
}

std::vector<NodeLatencies> SlowNodeDetector::CollectLocalLatencies(
    LatencyHistogram LatencySamples::* histogram) const {
  std::vector<NodeLatencies> latencies;
  for (const NodeState* node : state_.GetNodes()) {
    const LatencySamples& samples = node->latency_samples;
    latencies.push_back({.paths = {{.histogram = samples.*histogram}},
                         .load = samples.work_cost,
                         .is_slow = node->is_slow});
    if (histogram != &LatencySamples::disk) continue;
    latencies.back().disk_load = samples.disk_cost;
    if (samples.disk_operation_count > 0) {
      latencies.back().completion_interval = Duration(kPeriod / 1ns / samples.disk_operation_count);
    }
  }
  return latencies;
}

float SlowNodeDetector::ComputeUsualLateShare() const {
  std::vector<float> shares;
  for (size_t index = 0; index < histories_.size(); ++index) {
    if (state_.GetNodes()[index]->latency_samples.scheduling.IsEmpty()) continue;
    shares.push_back(histories_[index].scheduling_shares.GetShare(kLateBucketIndex));
  }
  if (shares.empty()) return 0;
  const auto usual = shares.begin() + (std::ssize(shares) - 1) * 2 / 3;
  std::ranges::nth_element(shares, usual);
  return *usual;
}

// A thread that does not run delays both its round trips and its disk's completions.
void SlowNodeDetector::AttributeToCpu(NodeHistory& history, std::optional<Finding>& finding) {
  history.excess_share *= 1 - kShareDecay;
  if (!finding) return;
  history.excess_share += finding->excess.share;
  if (2 * history.scheduling_shares.CountSamples(finding->excess.bucket_index - 1) >=
      history.excess_share) {
    finding->cause = SlownessCause::kCpu;
  }
}

void SlowNodeDetector::DiscountBulkWork(const NodeState& node, NodeHistory& history,
                                        std::optional<Finding>& finding, Instant now) {
  const PlannedUsage& usage = node.usage;
  if (std::abs(usage.primary_count - std::exchange(history.primary_count, usage.primary_count)) >=
      kBulkHandoverCount) {
    history.bulk_handovers_at = now;
  }
  if (node.latency_samples.bulk_bytes >= kMinBulkTransferBytes ||
      usage.outgoing_copy_cost >= kCopySlotCost) {
    history.bulk_transfer_at = now;
  }
  if (!finding || node.is_slow || finding->cause == SlownessCause::kDisk) return;
  if ((finding->cause == SlownessCause::kCpu &&
       now < history.bulk_handovers_at + kBulkHandoverDuration) ||
      (finding->excess.GetThreshold() < kMaxLinkQueueDelay &&
       now < history.bulk_transfer_at + kBulkTransferDuration)) {
    finding.reset();
  }
}

// Each node is then the slowest for some seconds, and none has the CPU time for its primaries.
void SlowNodeDetector::DiscountClusterShortage(const NodeState& node, int64_t allowance,
                                               std::optional<Finding>& finding, Instant now) {
  if (!finding || node.is_slow) return;
  const bool is_disk_stall =
      finding->cause == SlownessCause::kDisk && finding->excess.GetThreshold() >= kStallTimeout;
  const bool is_allowed = allowance > 0 || now < node.slowness.began_at + kRelapsePeriod;
  const bool is_significant = finding->excess.share >= LatencyExcess::kDecisiveShare ||
                              finding->excess.GetThreshold() >= kMinRetransmissionLatency;
  if (finding->cause == SlownessCause::kCpu || !is_significant || !(is_allowed || is_disk_stall)) {
    finding.reset();
  }
}

void SlowNodeDetector::UpdateNode(NodeState& node, NodeHistory& history,
                                  const std::optional<Finding>& finding, float noise_rate,
                                  Instant now) {
  if (!node.is_slow) {
    history.finding_rate += kFindingRateDecay * ((finding ? 1.0F : 0.0F) - history.finding_rate);
  }
  if (!finding || finding->excess.share < LatencyExcess::kDecisiveShare) {
    const float decay = kMinScoreDecay + kScoreDecayPerNoiseRate * noise_rate;
    history.score = std::max(history.score - std::min(decay, kMaxScoreDecay), 0.0F);
  }
  NodeSlowness& slowness = node.slowness;
  if (finding) {
    spdlog::debug("in this period, node {} {}; score {:.1f}, noise_rate {:.2f}", node.record.name(),
                  DescribeSlowness({finding->cause, finding->excess}), history.score, noise_rate);
    slowness.cause = finding->cause;
    slowness.excess = finding->excess;
    history.score = std::min(history.score + finding->weight, kMaxScore);
    if (!node.is_slow && history.score >= kSlowScore) MarkSlow(node, history, now);
    if (node.is_slow && history.score >= kConfirmationScore) slowness.confirmed_at = now;
  }
  if (node.is_slow && now >= slowness.confirmed_at + GetHoldTime(node, history.hold_time)) {
    spdlog::info("node {} is no longer slow", node.record.name());
    node.is_slow = false;
    slowness.ended_at = now;
    state_.QueueForReview(node);
  }
}

void SlowNodeDetector::MarkSlow(NodeState& node, NodeHistory& history, Instant now) {
  CLEAT_COVER("node_found_slow");
  spdlog::warn("node {} {}", node.record.name(), DescribeSlowness(node.slowness));
  const bool is_relapse = now < node.slowness.ended_at + kRelapsePeriod;
  history.hold_time = is_relapse ? std::min(2 * history.hold_time, kMaxHoldTime) : kMinHoldTime;
  node.is_slow = true;
  node.slowness.began_at = now;
  state_.QueueForReview(node);
}

std::string DescribeSlowness(const NodeSlowness& slowness) {
  static constexpr std::array<std::pair<std::string_view, std::string_view>,
                              kSlownessCauseNames.size()>
      kTexts = {{{"has a slow disk", "log writes"},
                 {"has a slow or lossy network link", "round trips"},
                 {"is short of CPU time", "operations"}}};
  const auto& [fault, samples] = kTexts[static_cast<size_t>(slowness.cause)];
  return fmt::format("{} ({:.0f}% of its {} take over {} ms)", fault, 100 * slowness.excess.share,
                     samples, slowness.excess.GetThreshold() / 1ms);
}

}  // namespace cleat
