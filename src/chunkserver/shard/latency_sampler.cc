#include "chunkserver/shard/latency_sampler.h"

#include "chunkserver/peer_messages.h"

namespace cleat {
namespace {

// The mean time between samples under load. It doubles with each sample that finds the shard idle.
constexpr Duration kMinSampleInterval = 10ms;
constexpr Duration kMaxSampleInterval = 100ms;
constexpr Duration kRetransmissionTimeout = 200ms;  // The minimum of Linux's TCP.
constexpr uint64_t kUsualRequestBytes = 32 * kKiB;

// Detects a log whose recent records exceed kMaxSmallPayloadBytes on average.
class BulkLogDetector {
 public:
  // Both arguments are totals since the start of the shard.
  void AddSample(uint64_t log_bytes, uint64_t record_count) {
    const auto excess_bytes =
        static_cast<int64_t>(log_bytes - kMaxSmallPayloadBytes * record_count);
    const int64_t added_bytes = excess_bytes - std::exchange(total_excess_bytes_, excess_bytes);
    recent_excess_bytes_ -= recent_excess_bytes_ / kDecaySampleCount;
    recent_excess_bytes_ = std::max<int64_t>(recent_excess_bytes_ + added_bytes, 0);
  }
  bool HasBulkLoad() const { return recent_excess_bytes_ >= kMinExcessBytes; }

 private:
  static constexpr int64_t kDecaySampleCount = 64;
  static constexpr int64_t kMinExcessBytes = 4 * kMiB;

  int64_t total_excess_bytes_ = 0;
  int64_t recent_excess_bytes_ = 0;
};

}  // namespace

void LatencySampler::SetPeers(std::vector<Member> peers) {
  absl::btree_map<NodeId, Peer> previous = std::exchange(peers_, {});
  for (Member& member : peers) {
    Peer& peer = peers_[member.node] = std::move(previous[member.node]);
    if (peer.member.boot_count != member.boot_count) peer.connected_at = Instant::max();
    peer.lanes = context_.lanes.GetLanes(member.endpoint);
    peer.member = std::move(member);
  }
  if (!sampler_.IsRunning()) sampler_ = SamplePeriodically();
}

proto::LatencyReport LatencySampler::TakeReport() {
  for (auto& [node, peer] : peers_) {
    if (peer.counts.empty()) continue;
    proto::PeerRoundTrips& round_trips = *report_.add_round_trips();
    round_trips.set_node_id(node.value);
    round_trips.mutable_counts()->Swap(&peer.counts);
  }
  const ShardCounters& counters = context_.metrics;
  const uint64_t disk_bytes = context_.store.GetStats().log_bytes_written + counters.copied_bytes;
  const uint64_t forwarded_cost =
      counters.written_bytes + kRequestOverheadCost * counters.small_write_latency.GetTotalCount();
  const uint64_t disk_cost = disk_bytes + counters.read_bytes +
                             kRequestOverheadCost * (counters.log_latency.GetTotalCount() +
                                                     counters.read_latency.GetTotalCount());
  const uint64_t work_cost = disk_cost + (kReplicaCount - 1) * forwarded_cost;
  const uint64_t total_cost = disk_cost + context_.store.GetStats().image_bytes_written;
  report_.set_disk_cost(total_cost - std::exchange(reported_disk_cost_, total_cost));
  report_.set_work_cost(work_cost - std::exchange(reported_work_cost_, work_cost));
  const uint64_t request_count =
      counters.small_write_latency.GetTotalCount() + counters.read_latency.GetTotalCount();
  const auto bulk_bytes = static_cast<int64_t>(counters.written_bytes + counters.read_bytes -
                                               kUsualRequestBytes * request_count);
  report_.set_bulk_bytes(
      std::max<int64_t>(bulk_bytes - std::exchange(reported_bulk_bytes_, bulk_bytes), 0));
  return std::exchange(report_, {});
}

Task<> LatencySampler::SamplePeriodically() {
  Duration interval = kMaxSampleInterval;
  BulkLogDetector bulk_detector;
  for (uint64_t previous_bytes = 0; !peers_.empty();) {
    // Random, so that no periodic stall stays between the samples.
    const Duration delay = interval / 2 + Duration(context_.runtime.random() % interval.count());
    const Instant due_at = context_.Now() + delay;
    co_await Sleep(context_.runtime.clock, delay);
    // The sample also stands for those that the lateness has prevented.
    const Duration lateness = std::clamp(context_.Now() - due_at, 0ns, kStallTimeout);
    LatencyHistogram::RecordSample(*report_.mutable_scheduling_counts(), lateness,
                                   static_cast<uint32_t>(1 + lateness / interval));
    context_.store.RecordSchedulingDelay(lateness);
    const StoreStats stats = context_.store.GetStats();
    // The log of a hung disk may be idle.
    const Duration disk_latency =
        context_.is_disk_stalled ? kDiskStallTimeout : stats.current_write_latency;
    bulk_detector.AddSample(stats.log_bytes_written, context_.metrics.log_latency.GetTotalCount());
    // A bulk load delays the log writes of a healthy disk too, so only a stall counts (K29).
    if (disk_latency > (bulk_detector.HasBulkLoad() ? kStallTimeout : 0ns)) {
      LatencyHistogram::RecordSample(*report_.mutable_disk_counts(), disk_latency);
    }
    ProbeNextPeer();
    const uint64_t bytes = stats.log_bytes_written + context_.metrics.read_bytes;
    const bool is_idle = std::exchange(previous_bytes, bytes) == bytes;
    interval = is_idle ? std::min(2 * interval, kMaxSampleInterval) : kMinSampleInterval;
  }
}

void LatencySampler::ProbeNextPeer() {
  auto entry = peers_.upper_bound(last_probed_node_);
  if (entry == peers_.end()) entry = peers_.begin();
  if (entry == peers_.end()) return;
  auto& [node, peer] = *entry;
  last_probed_node_ = node;
  // A peer without pings is down or cut off, which other rules cover.
  if (peer.member.support_expiry->load() < context_.Now() - kStallTimeout) {
    peer.connected_at = Instant::max();
  } else {
    probes_.Add(ProbePeer(node, peer.lanes->GetChannel(Lane::kForeground)));
  }
}

Task<> LatencySampler::ProbePeer(NodeId node, std::shared_ptr<Channel> channel) {
  const Instant sent_at = context_.Now();
  const auto response =
      co_await context_.rpc.Call(std::move(channel), kBarrier, {}, kUnusableServerTimeout);
  const auto entry = peers_.find(node);
  if (entry == peers_.end()) co_return;
  Peer& peer = entry->second;
  const Instant now = context_.Now();
  peer.connected_at = response.ok() ? std::min(peer.connected_at, now) : Instant::max();
  // A link that loses many large packets can pass the pings, and no probe.
  const bool has_stalled =
      now - sent_at >= kStallTimeout && now < peer.member.support_expiry->load();
  if (sent_at < peer.connected_at && !has_stalled) co_return;
  if (now >= peer.next_loss_check_time) {
    peer.next_loss_check_time = now + kMaxSampleInterval;
    peer.is_retransmitting = peer.lanes->IsRetransmitting();
  }
  // A probe is one small packet, which passes a link that loses the large ones.
  LatencyHistogram::RecordSample(
      peer.counts, std::max(now - sent_at, peer.is_retransmitting ? kRetransmissionTimeout : 0ns));
  peer.lanes->RecordProbeLatency(now - sent_at);
}

}  // namespace cleat
