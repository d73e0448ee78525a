#include "fault/checker/client_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

namespace cleat::fault {
namespace {

// An open that failed or never returned may take effect at any later time. For a reader, only a
// forced recovery counts.
Time FindEarliestCompetingOpen(const History& history, const ClientHistory& client) {
  Time earliest_time = kNever;
  if (client.role == ClientRole::kReader) {
    for (const Time time : history.recovery_times) {
      if (time > client.open.start) earliest_time = std::min(earliest_time, time);
    }
  }
  if (client.role != ClientRole::kWriter) return earliest_time;
  for (const ClientHistory& other : history.clients) {
    const bool is_older = other.open_status == CLEAT_OK && other.open.end < client.open.start;
    if (&other != &client && other.role == ClientRole::kWriter && !is_older) {
      earliest_time = std::min(earliest_time, other.open.start);
    }
  }
  return earliest_time;
}

class StatusChecker {
 public:
  StatusChecker(const History& history, const ClientHistory& client, Report& report)
      : history_(history),
        client_(client),
        report_(report),
        competing_open_time_(FindEarliestCompetingOpen(history, client)) {
    for (const WriteResult& result : client.results) {
      if (result.status == CLEAT_FENCED) fenced_time_ = std::min(fenced_time_, result.interval.end);
    }
  }

  // `write` is the request of which this is a result, or null for an open or a read.
  void CheckStatus(std::string_view operation, Interval interval, cleat_status status,
                   const WriteRequest* write = nullptr) {
    if (status != CLEAT_OK)
      ++report_.counts[fmt::format("status: {}", cleat_get_status_name(status))];
    const auto reject = [&](ViolationKind kind, std::string_view problem) {
      report_.AddViolation(
          kind, fmt::format("{} by client {} at [{}, {}] returned '{}' {}", operation, client_.id,
                            interval.start, interval.end, cleat_get_status_name(status), problem));
    };
    if (status == CLEAT_FENCED && interval.end < competing_open_time_) {
      reject(ViolationKind::kFencing, "although there was no newer writer");
    } else if (status == CLEAT_OK && interval.start > fenced_time_) {
      reject(ViolationKind::kFencing, "after the handle had reported that it is fenced");
    } else if (!IsExpected(status, interval, write)) {
      reject(ViolationKind::kInvalidResult, "although no fault explains that");
    }
  }

 private:
  bool OverlapsNoSpaceOutage(Interval interval) const {
    return std::ranges::any_of(history_.outages, [&](const NamedInterval& outage) {
      return outage.name == "no_space" && outage.interval.start <= interval.end &&
             interval.start <= outage.interval.end;
    });
  }

  bool IsExpected(cleat_status status, Interval interval, const WriteRequest* write) const {
    if (status == CLEAT_NO_SPACE) return OverlapsNoSpaceOutage(interval);
    // A write that lacks space is cancelled for a discard. A retry after the outage may report it.
    if (status == CLEAT_CANCELLED) {
      return write != nullptr && !write->is_discard &&
             OverlapsNoSpaceOutage({write->call_time, interval.end});
    }
    return status == CLEAT_OK || status == CLEAT_FENCED || status == CLEAT_TIMEOUT ||
           status == CLEAT_BUSY;
  }

  const History& history_;
  const ClientHistory& client_;
  Report& report_;
  Time competing_open_time_;
  Time fenced_time_ = kNever;
};

void CheckStatuses(const History& history, const ClientHistory& client, Report& report) {
  StatusChecker checker(history, client, report);
  if (client.open.end != kNever) checker.CheckStatus("an open", client.open, client.open_status);
  for (const WriteResult& result : client.results) {
    checker.CheckStatus("a write", result.interval, result.status,
                        &client.writes[result.write_index]);
  }
  for (const ReadRequest& read : client.reads) {
    checker.CheckStatus("a read", read.interval, read.status);
  }
}

void CheckRetries(const ClientHistory& client, Report& report) {
  const auto reject = [&](uint64_t write_index, std::string_view problem) {
    report.AddViolation(ViolationKind::kInvalidResult,
                        fmt::format("write {}.{} {}", client.id, write_index, problem));
  };
  std::vector<uint64_t> request_ids(client.writes.size());
  uint64_t& retry_count = report.counts["retries"];
  for (const WriteResult& result : client.results) {
    const uint64_t previous_id = std::exchange(request_ids[result.write_index], result.request_id);
    retry_count += previous_id != 0 ? 1 : 0;
    if (previous_id != 0 && previous_id != result.request_id) {
      reject(result.write_index, "changed its request ID in a retry");
    }
    if (result.interval.end > client.writes[result.write_index].acknowledgment_time &&
        result.status != CLEAT_OK && result.status != CLEAT_FENCED) {
      reject(result.write_index, "failed in a retry after it was acknowledged");
    }
  }
  uint64_t last_id = 0;
  for (uint64_t index = 0; index < request_ids.size(); ++index) {
    if (request_ids[index] != 0 &&
        request_ids[index] <= std::exchange(last_id, request_ids[index])) {
      reject(index, "has a request ID that is not above that of an earlier write");
    }
  }
}

void CheckAcknowledgments(const Writer& writer, Report& report) {
  const ClientHistory& client = *writer.client;
  uint64_t& late_count = report.counts["writes_issued_after_fence"];
  for (uint64_t index = 0; index < client.writes.size(); ++index) {
    const WriteRequest& write = client.writes[index];
    const bool is_late = write.call_time > writer.fence_time;
    late_count += is_late ? 1 : 0;
    if (write.acknowledgment_time == kNever || !(is_late || write.is_refused)) continue;
    report.AddViolation(
        is_late ? ViolationKind::kFencing : ViolationKind::kRefusedWriteApplied,
        fmt::format("write {}.{}, issued at {}, was acknowledged although {}", client.id, index,
                    write.call_time, is_late ? "a newer writer was open" : "it was refused"));
  }
}

void CheckReadsAfterFence(const Writer& writer, Report& report) {
  uint64_t& late_count = report.counts["reads_issued_after_fence"];
  for (const ReadRequest& read : writer.client->reads) {
    if (read.interval.start <= writer.fence_time) continue;
    ++late_count;
    if (read.status != CLEAT_OK) continue;
    report.AddViolation(ViolationKind::kFencing,
                        fmt::format("a read by writer {}, issued at {}, succeeded although a newer "
                                    "writer was open",
                                    writer.client->id, read.interval.start));
  }
}

}  // namespace

std::vector<Writer> OrderWriters(const History& history, Report& report) {
  std::vector<Writer> writers;
  std::set<uint64_t> ids;
  for (const ClientHistory& client : history.clients) {
    if (client.role != ClientRole::kWriter || client.open_status != CLEAT_OK) continue;
    if (ids.insert(client.id).second) {
      writers.push_back({&client});
    } else {
      report.AddViolation(ViolationKind::kInvalidHistory,
                          fmt::format("two writers have the client ID {}", client.id));
    }
  }
  std::ranges::sort(writers, {}, [](const Writer& writer) { return writer.client->open.start; });
  for (size_t index = 1; index < writers.size(); ++index) {
    const ClientHistory& older = *writers[index - 1].client;
    const ClientHistory& newer = *writers[index].client;
    writers[index - 1].fence_time = newer.open.end;
    if (older.open.end >= newer.open.start) {
      report.AddViolation(
          ViolationKind::kInvalidHistory,
          fmt::format("the opens of writers {} and {} overlap", older.id, newer.id));
    }
  }
  return writers;
}

void CheckResults(const History& history, const std::vector<Writer>& writers, Report& report) {
  for (const ClientHistory& client : history.clients) CheckStatuses(history, client, report);
  for (const Writer& writer : writers) {
    CheckRetries(*writer.client, report);
    CheckAcknowledgments(writer, report);
    CheckReadsAfterFence(writer, report);
  }
}

}  // namespace cleat::fault
