#pragma once

#include <list>

#include "base/task_group.h"
#include "client/route_source.h"
#include "client/witness_requests.h"

namespace cleat {

// Tells the controller leader which volumes a client has open, so that it refuses to delete them.
// Requests wait for a report only if a merge needs the writer as its witness (M5). Not thread-safe.
class UseReporter {
 public:
  class Source {
   public:
    virtual ~Source() = default;
    // Whether a merge (M5) or a metadata restore may need its reports, which are then more
    // frequent.
    virtual bool IsWitness() const = 0;
    virtual WitnessRequests& GetWitnessRequests() = 0;
    // Takes and answers the witness requests.
    virtual proto::ReportUseRequest BuildReport() = 0;
    virtual proto::ReportUseRequest BuildCloseReport() = 0;
  };

  UseReporter(Runtime& runtime, Rpc& rpc, RouteSource& route_source)
      : runtime_(runtime), rpc_(rpc), route_source_(route_source) {}

  // Reports until the Task is destroyed, and then reports the close. It must not outlive this
  // object or `source`.
  Task<> ReportUntilClosed(Source& source);
  // Completes once each close so far is acknowledged or has timed out.
  Task<> WaitForCloseReports();
  // Repeats the close of a writer in the background. A merge may wait for it (M5).
  void RepeatClose(proto::ReportUseRequest request);

 private:
  struct CloseCall;

  Task<> SendCloseRepeatedly(CloseCall& call, size_t controller_index, Duration delay);
  Task<Result<proto::ReportUseResponse>> SendReport(size_t controller_index,
                                                    proto::ReportUseRequest request);
  Task<Status> SendClose(size_t controller_index, proto::ReportUseRequest request);
  Task<> SendUntilAnswered(proto::ReportUseRequest request);
  void ReportClose(size_t controller_index, proto::ReportUseRequest request);

  Runtime& runtime_;
  Rpc& rpc_;
  RouteSource& route_source_;
  Instant election_deadline_ = Instant::min();  // Until then a close may wait for a leader.
  std::list<Task<Status>> close_reports_;
  Semaphore repetition_lock_{1};
  TaskGroup repeated_closes_;
};

}  // namespace cleat
