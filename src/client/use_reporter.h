#pragma once

#include <list>
#include <memory>

#include "client/route_source.h"

namespace cleat {

// Tells the controller leader which volumes a client has open, so that it refuses to delete them.
// No request of a volume ever waits for a report. Not thread-safe.
class UseReporter {
 public:
  UseReporter(Runtime& runtime, Rpc& rpc, RouteSource& route_source)
      : runtime_(runtime), rpc_(rpc), route_source_(route_source) {}

  // Reports until the Task is destroyed, and then reports the close. It must not outlive this
  // object. Each report is a copy of `request` as it is then.
  Task<> ReportUntilClosed(std::shared_ptr<const proto::ReportUseRequest> request);
  // Completes once each close so far is acknowledged or has timed out.
  Task<> WaitForCloseReports();

 private:
  Task<Status> SendReport(size_t controller_index, proto::ReportUseRequest request);
  Task<Status> SendClose(size_t controller_index, proto::ReportUseRequest request);
  void ReportClose(size_t controller_index, proto::ReportUseRequest request);

  Runtime& runtime_;
  Rpc& rpc_;
  RouteSource& route_source_;
  Instant election_deadline_ = Instant::min();  // Until then a close may wait for a leader.
  std::list<Task<Status>> close_reports_;
};

}  // namespace cleat
