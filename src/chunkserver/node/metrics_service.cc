#include "chunkserver/node/metrics_service.h"

#include "base/tuning.h"
#include "rpc/load_methods.h"

namespace cleat {
namespace {

void AddCounts(const auto& addends, google::protobuf::RepeatedField<uint64_t>& counts) {
  counts.Resize(static_cast<int>(addends.size()), 0);
  for (int index = 0; index < counts.size(); ++index) counts[index] += addends[index];
}

template <typename Cause>
void AddWaitSums(const WaitTimes<Cause>& times, proto::WaitSums& sums) {
  sums.set_request_count(sums.request_count() + times.request_count);
  AddCounts(times.total_us, *sums.mutable_total_us());
}

void AddShardLoad(const ShardMetrics& shard, proto::NodeLoad& load) {
  const ShardCounters& counters = shard.counters;
  AddCounts(counters.small_write_latency.counts, *load.mutable_small_write_latency());
  AddCounts(counters.bulk_write_latency.counts, *load.mutable_bulk_write_latency());
  AddCounts(counters.read_latency.counts, *load.mutable_read_latency());
  AddCounts(counters.log_latency.counts, *load.mutable_log_latency());
  load.set_written_bytes(load.written_bytes() + counters.written_bytes);
  load.set_read_bytes(load.read_bytes() + counters.read_bytes);
  load.set_copied_bytes(load.copied_bytes() + counters.copied_bytes);
  for (const PrimaryLoad& primary : shard.loads) {
    proto::PrimaryLoad& entry = *load.add_primaries();
    entry.set_volume_id(primary.chunk.volume.value);
    entry.set_chunk_index(primary.chunk.index);
    entry.set_epoch(primary.epoch);
    entry.set_request_count(primary.request_count);
    entry.set_request_bytes(primary.request_bytes);
  }
  for (const VolumeMetrics& volume : shard.volumes) {
    if (volume.waits.client.request_count + volume.waits.primary.request_count == 0) continue;
    proto::VolumeWaitSums& sums = (*load.mutable_volume_waits())[volume.id.value];
    AddWaitSums(volume.waits.client, *sums.mutable_client());
    AddWaitSums(volume.waits.primary, *sums.mutable_primary());
  }
}

}  // namespace

MetricsService::MetricsService(NodeContext& context) : context_(context) {
  context.rpc.Serve(kGetNodeLoad, [this](const Packet<Empty>&, Responder responder) {
    // Requests wait for as long as a shard's thread is stuck.
    if (is_stopped_ || pending_request_count_ >= kMaxPendingLoadRequests) {
      responder.SendStatus({StatusCode::kUnavailable, "the chunkserver is stopping or is stuck"});
    } else {
      requests_.Add(ServeLoad(std::move(responder)));
    }
  });
}

Task<ChunkserverMetrics> MetricsService::Collect() {
  ChunkserverMetrics metrics{.has_assignment = context_.applied_version != 0,
                             .has_failed_disk = has_failed_disk_ || has_hung_disk_};
  metrics.shard = co_await context_.shard.CollectMetrics();
  if (const Result<DiskSpace> space = context_.disk.GetSpace(); space.ok()) metrics.space = *space;
  co_return metrics;
}

Task<> MetricsService::ServeLoad(Responder responder) {
  ++pending_request_count_;
  const ChunkserverMetrics metrics = co_await Collect();
  --pending_request_count_;
  Packet<proto::NodeLoad> response;
  response.body.set_process_token(context_.process_token);
  response.body.set_clock_ns(context_.Now().time_since_epoch().count());
  AddShardLoad(metrics.shard, response.body);
  responder.SendResponse(std::move(response));
}

}  // namespace cleat
