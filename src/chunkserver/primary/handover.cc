#include "chunkserver/primary/handover.h"

#include "base/tuning.h"

namespace cleat {
namespace {

// A shard releases one chunk in this time, so that no request queues behind many recoveries.
constexpr Duration kHandoverInterval = 1ms;

ReplicaAddress MakeSuccessorAddress(const Replica& replica, Epoch epoch, const Member& successor) {
  return {replica.GetChunk(), successor.replica_id, epoch + 1};
}

}  // namespace

Task<> PrepareHandover(const Replica& replica, Epoch epoch, Member successor) {
  ShardContext& context = replica.GetContext();
  const Task<> clients = replica.GetVolume().clients.PrepareRoute(context.rpc, replica.GetChunk(),
                                                                  epoch + 1, successor.endpoint);
  const std::shared_ptr<MonitoredLanes> lanes = context.lanes.GetLanes(successor.endpoint);
  const Instant deadline = context.Now() + kMaxHandoverDuration;
  // The successor may get its assignment later than this node.
  for (Duration delay = kMinRetryDelay; context.Now() < deadline; delay *= 2) {
    const auto response = co_await context.rpc.Call(
        lanes->GetChannel(Lane::kForeground), kPrepareSuccessor,
        {MakeSuccessorAddress(replica, epoch, successor)}, deadline - context.Now());
    if (response.status().code() != StatusCode::kNotPrimary) break;
    co_await Sleep(context.runtime.clock, delay);
  }
  co_await clients;
  const Instant release_time = std::max(context.next_handover_time, context.Now());
  context.next_handover_time = release_time + kHandoverInterval;
  co_await Sleep(context.runtime.clock, std::max(release_time - context.Now(), Duration()));
}

void AnnounceRelease(const Replica& replica, Epoch epoch, const Member& successor) {
  const auto lanes = replica.GetContext().lanes.GetLanes(successor.endpoint);
  SendNotification(*lanes->GetChannel(Lane::kForeground), kPredecessorReleased,
                   {MakeSuccessorAddress(replica, epoch, successor)});
  replica.GetVolume().clients.AnnounceRoute(replica.GetChunk(), epoch + 1, successor.endpoint);
}

Task<Result<Packet<Empty>>> OpenVoterLanes(const ShardContext& context, const ReplicaGroup& group) {
  const Instant start_time = context.Now();
  std::vector<std::shared_ptr<LaneMonitor>> monitors;
  for (const ReplicaGroup::Link& voter : group.GetVoters()) {
    for (const Lane lane : {Lane::kForeground, Lane::kBacklog, Lane::kBulk, Lane::kRepair}) {
      monitors.emplace_back(voter->GetLanes(), &voter->GetLanes()->GetMonitor(lane));
    }
  }
  const auto is_open = [start_time](const std::shared_ptr<LaneMonitor>& monitor) {
    return monitor->IsDrainedThrough(start_time - kStateRefreshInterval);
  };
  for (Duration delay = kMinRetryDelay; delay < kLateReplyTime; delay *= 2) {
    std::erase_if(monitors, is_open);
    if (monitors.empty()) break;
    for (const auto& monitor : monitors) monitor->RequestBarrier(context.Now());
    co_await Sleep(context.runtime.clock, delay);
  }
  co_return Packet<Empty>{};
}

}  // namespace cleat
