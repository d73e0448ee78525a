#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "chunkserver/node/record_archive.h"
#include "chunkserver/node/resource_monitor.h"

namespace cleat {

// Turns the shard's reports into the differences that a heartbeat carries. Not thread-safe.
class ReportBuilder {
 public:
  ReportBuilder(NodeContext& context, const RecordArchive& archive)
      : context_(context), archive_(archive) {}

  // Fetches the shard's report if it changed. If `is_periodic`, does so anyway and measures load.
  Task<> Collect(bool is_periodic);
  // Adds what changed since the last call, or everything, according to `request.report_kind`.
  void AddReport(proto::HeartbeatRequest& request);
  void AddStats(proto::NodeStats& stats) const;
  bool IsUnassigned(ChunkId chunk) const;

 private:
  // The rate of a cumulative count.
  struct SmoothedRate {
    // Returns the rate per second, which is zero before the first sample.
    double AddSample(uint64_t count, Instant now);

    Instant measured_at;
    uint64_t measured_count = 0;
    std::optional<double> rate;
  };

  struct PrimaryState {
    PrimaryReport report;
    uint64_t allocated_bytes = 0;  // As last sent.
    Instant sent_at;
    SmoothedRate request_rate;
  };

  struct IrregularReplica {
    ReplicaId id;
    bool is_lost = false;
    Epoch sealed_epoch = 0;

    bool operator==(const IrregularReplica&) const = default;
  };

  void Update(ShardReport report);
  void MeasureLoad();
  void AddOtherDisks(proto::NodeStats& stats) const;
  void AddIrregularReplicas(proto::IrregularReplicas& list) const;

  NodeContext& context_;
  const RecordArchive& archive_;
  absl::btree_map<ChunkId, PrimaryState> primaries_;
  absl::btree_set<ChunkId> changed_primaries_;
  absl::btree_map<ChunkId, IrregularReplica> irregular_;
  uint64_t max_write_bytes_ = 0;
  std::vector<CopyReport> copies_;
  std::vector<ChunkId> damaged_chunks_;
  Duration log_write_latency_{};
  proto::LatencyReport latency_report_;  // Not sent yet.
  uint64_t log_bytes_written_ = 0;
  SmoothedRate log_byte_rate_{.measured_at = context_.Now()};
  bool is_low_on_space_ = false;
  bool has_irregular_changed_ = false;
  proto::NodeStats periodic_stats_;
  ResourceMonitor resources_{context_.disk};
};

}  // namespace cleat
