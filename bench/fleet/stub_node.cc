#include "stub_node.h"

#include "rpc/heartbeat_methods.h"
#include "rpc/latency_histogram.h"

namespace cleat {
namespace {

// As the real chunkserver's.
constexpr Duration kInterval = 1s;
constexpr Duration kTimeout = 1500ms;
constexpr Duration kLargeTimeout = 4s;
constexpr Duration kRoundDelay = 100ms;
constexpr Duration kMinSpacing = 5ms;

constexpr Duration kRoundTrip = 200us;
constexpr uint64_t kBootCount = 1;
constexpr uint64_t kDiskBytes = 40 * kTiB;

proto::PrimaryReport MakeReport(const ChunkRecord& record) {
  proto::PrimaryReport report;
  report.set_volume_id(record.chunk.volume.value);
  report.set_chunk_index(record.chunk.index);
  report.set_epoch(record.epoch);
  report.set_phase(proto::PrimaryReport::SERVING);
  if (record.learner_phase == LearnerPhase::kPromoting) {
    report.set_phase(proto::PrimaryReport::AWAITING_MEMBERS);
  }
  if (record.successor_index != kNoIndex) report.set_phase(proto::PrimaryReport::RELEASED);
  for (const ReplicaRecord& replica : record.replicas) {
    if (!replica.id) continue;
    proto::InSyncReplica& entry = *report.add_in_sync();
    entry.set_replica_id(replica.id.value);
    entry.set_boot_count(kBootCount);
  }
  return report;
}

}  // namespace

StubNode::StubNode(Runtime& runtime, Rpc& rpc, const std::vector<std::string>& controller_addresses,
                   std::string name, std::string rack)
    : runtime_(runtime),
      rpc_(rpc),
      name_(std::move(name)),
      rack_(std::move(rack)),
      id_(ComputeNodeId(name_)) {
  for (const std::string& address : controller_addresses) {
    channels_.push_back(runtime.network.Connect({address}, Role::kController));
  }
  request_.set_node_id(id_.value);
  request_.set_boot_count(kBootCount);
  request_.mutable_stats()->set_total_bytes(kDiskBytes);
  request_.mutable_stats()->set_available_bytes(kDiskBytes);
  runner_ = Run();
}

void StubNode::RequestHeartbeat() {
  if (!heartbeat_requested_.IsSet()) heartbeat_requested_.Set();
}

void StubNode::WithdrawFrom(NodeId peer) {
  if (!peers_.contains(peer)) return;
  request_.add_withdrawals()->set_node_id(peer.value);
  RequestHeartbeat();
}

Task<> StubNode::Run() {
  for (;;) {
    heartbeat_requested_ = {};
    const Status status = co_await (request_.cluster_id() == 0 ? Register() : SendHeartbeat());
    if (status.ok()) {
      co_await Sleep(runtime_.clock, kMinSpacing);
      const Task<> request = heartbeat_requested_.GetTask();
      co_await WaitWithTimeout(runtime_.clock, request, kInterval - kMinSpacing);
      continue;
    }
    request_.set_report_kind(proto::HeartbeatRequest::NONE);
    leader_index_ = (leader_index_ + 1) % channels_.size();
    if (leader_index_ == 0) co_await Sleep(runtime_.clock, kRoundDelay);
  }
}

Task<Status> StubNode::Register() {
  proto::RegisterRequest request;
  request.set_supports_snapshots(true);
  proto::DiskIdentity& identity = *request.mutable_identity();
  identity.set_node_name(name_);
  identity.set_disk_id(id_.value);
  identity.set_shard_count(1);
  identity.set_boot_count(kBootCount);
  request.set_rack(rack_);
  request.set_address(name_ + ".invalid:1");
  request.set_process_token(id_.value);
  request.add_positions(0);
  CLEAT_CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await rpc_.Call(channels_[leader_index_], kRegister, {request}, kTimeout));
  request_.set_cluster_id(response.body.cluster_id());
  RequestHeartbeat();
  co_return Status();
}

Task<Status> StubNode::SendHeartbeat() {
  request_.set_sequence(request_.sequence() + 1);
  proto::HeartbeatRequest request = request_;
  request_.clear_primaries();
  for (const NodeId peer : peers_) {
    proto::PeerRoundTrips& round_trips = *request.mutable_latency_report()->add_round_trips();
    round_trips.set_node_id(peer.value);
    LatencyHistogram::RecordSample(*round_trips.mutable_counts(), kRoundTrip);
  }
  const bool is_complete = request.report_kind() == proto::HeartbeatRequest::COMPLETE;
  if (request.report_kind() != proto::HeartbeatRequest::DIFFERENCE) request.clear_primaries();
  if (is_complete) {
    for (const auto& [chunk, report] : primaries_) *request.add_primaries() = report;
  }
  CLEAT_CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await rpc_.Call(channels_[leader_index_], kHeartbeat, {std::move(request)},
                         is_complete ? kLargeTimeout : kTimeout));
  ApplyResponse(response.body);
  co_return Status();
}

void StubNode::ApplyResponse(const proto::HeartbeatResponse& response) {
  if (response.is_lease_renewed()) {
    const Instant now = runtime_.clock.Now();
    longest_renewal_gap_ = std::max(longest_renewal_gap_, now - renewed_at_.value_or(now));
    renewed_at_ = now;
  }
  request_.set_term(response.term());
  request_.set_assignment_version(response.assignment_version());
  request_.set_report_kind(response.needs_complete_report() ? proto::HeartbeatRequest::COMPLETE
                                                            : proto::HeartbeatRequest::DIFFERENCE);
  for (const proto::PeerInfo& peer : response.peers()) peers_.insert({peer.node_id()});
  for (const proto::ReplicaName& name : response.unassigned()) {
    primaries_.erase({{name.volume_id()}, name.chunk_index()});
  }
  const std::vector<ChunkRecord> records = *DecodeChunkRecords(response.assigned());
  for (const ChunkRecord& record : records) {
    if (record.primary_index != kNoIndex && record.replicas[record.primary_index].node == id_) {
      *request_.add_primaries() = primaries_[record.chunk] = MakeReport(record);
    } else {
      primaries_.erase(record.chunk);
    }
  }
  if (response.needs_complete_report() || request_.primaries_size() > 0) RequestHeartbeat();
}

}  // namespace cleat
