#pragma once

#include "controller/leader_context.h"
#include "controller/nodes/slow_node_detector.h"

namespace cleat {

// Derives the conditions of nodes that depend on time: lease expiry, liveness, absence and
// slowness. Its work is proportional to the number of nodes. Not thread-safe.
class NodeMonitor {
 public:
  static constexpr Duration kTickInterval = 100ms;

  explicit NodeMonitor(LeaderContext& context);

  void Tick();
  void HandleDisconnect(const Channel& channel);

 private:
  void ExtendDeadlines(Instant now);
  void UpdateLiveness(NodeState& node, Instant now);
  void MarkDown(NodeState& node);
  void UpdateAbsence(Instant now);
  void UpdateSlowness(Instant now);
  void UpdateCopyRate();
  void StoreFirstReport(NodeState& node);
  void StoreReconciliation(NodeState& node);
  void RepeatLostRemoval(NodeState& node);
  void CancelDeclaredLoss(NodeState& node);
  void FinishRemoval(NodeState& node);
  Task<> StoreRemoval(NodeState& node);
  void CancelNeedlessDiskReplacement(NodeState& node);
  void StoreAdvancedPositions(Instant now);
  Task<> StoreWitnessedPositions(NodeState& node);
  // Returns whether it has started a write.
  bool StorePositions(NodeState& node);

  LeaderContext& context_;
  Instant last_tick_at_;
  SlowNodeDetector slow_node_detector_{context_.state};
  Instant latency_period_start_ = last_tick_at_;
  size_t next_positions_index_ = 0;   // In the list of nodes.
  uint32_t peak_receiver_count_ = 0;  // Since no node last received blocks.
  TaskGroup tasks_;
};

}  // namespace cleat
