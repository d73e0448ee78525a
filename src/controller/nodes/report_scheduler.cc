#include "controller/nodes/report_scheduler.h"

#include <algorithm>

namespace cleat {
namespace {

constexpr size_t kMaxAdmittedReplicas = 65'536;
constexpr size_t kMaxAdmittedNodes = 64;
// A node that does not report within this time loses its turn.
constexpr Duration kAdmissionTimeout = 1s;

}  // namespace

bool ReportScheduler::Update(NodeState& node, Instant now) {
  size_t replica_count = 0;
  std::erase_if(admitted_, [&](const Admission& admission) {
    NodeState& admitted = *admission.node;
    const bool has_ended = admitted.session.has_complete_report || now >= admission.deadline;
    if (has_ended) admitted.report_turn = ReportTurn::kNone;
    replica_count += has_ended ? 0 : admitted.chunks.size();
    return has_ended;
  });
  if (!node.session.has_complete_report && node.report_turn == ReportTurn::kNone) {
    node.report_turn = ReportTurn::kWaiting;
    waiting_.push_back(&node);
  }
  while (!waiting_.empty() && admitted_.size() < kMaxAdmittedNodes &&
         replica_count < kMaxAdmittedReplicas) {
    NodeState& next = *waiting_.front();
    waiting_.pop_front();
    next.report_turn = ReportTurn::kAdmitted;
    admitted_.push_back({&next, now + kAdmissionTimeout});
    replica_count += next.chunks.size();
    if (&next != &node) state_.RequestHeartbeat(next);
  }
  return node.report_turn == ReportTurn::kAdmitted;
}

}  // namespace cleat
