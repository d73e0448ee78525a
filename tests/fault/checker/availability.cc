#include "fault/checker/availability.h"

#include <fmt/format.h>

#include <algorithm>

namespace cleat::fault {
namespace {

// From docs/reference/filesystem.md.
constexpr Time kMountLeaseUs = 250'000;

class WaitChecker {
 public:
  WaitChecker(const History& history, const ClientHistory& client, Time stall_limit_us,
              Report& report)
      : client_(client), stall_limit_us_(stall_limit_us), report_(report) {
    for (const NamedInterval& isolation : history.isolations) {
      if (isolation.name == client.site) isolations_.push_back(isolation.interval);
    }
    excused_intervals_ = isolations_;
    for (const NamedInterval& outage : history.outages) {
      excused_intervals_.push_back(outage.interval);
    }
    std::ranges::sort(excused_intervals_, {}, &Interval::start);
  }

  // Returns the longest part of `wait` that is not excused. A request that is issued within
  // `lease_us` of the start of an isolation may succeed without a quorum.
  Interval CheckWait(std::string_view operation, Interval wait, bool needed_quorum,
                     Time lease_us = 0) {
    wait.end = std::min(wait.end, client_.last_time);
    const auto reject = [&](ViolationKind kind, std::string_view problem, Interval interval) {
      report_.AddViolation(
          kind, fmt::format("{} by client {} at [{}, {}] {} [{}, {}]", operation, client_.id,
                            wait.start, wait.end, problem, interval.start, interval.end));
    };
    for (const Interval& isolation : isolations_) {
      if (wait.start <= isolation.start || wait.start >= isolation.end) continue;
      ++report_.counts["requests_issued_in_isolation"];
      if (needed_quorum && wait.start > isolation.start + lease_us && wait.end < isolation.end) {
        reject(ViolationKind::kAnswerWithoutQuorum, "succeeded within the isolation", isolation);
      }
    }
    const Interval stall = FindLongestStall(wait);
    if (stall.end - stall.start > stall_limit_us_) {
      reject(ViolationKind::kStall, "exceeded the stall limit during", stall);
    }
    return stall;
  }

 private:
  Interval FindLongestStall(Interval wait) const {
    Interval longest{wait.start, wait.start};
    const auto extend_to = [&](Time end) {
      if (end - wait.start > longest.end - longest.start) longest = {wait.start, end};
    };
    for (const Interval& excused : excused_intervals_) {
      if (excused.start >= wait.end) break;
      extend_to(excused.start);
      wait.start = std::max(wait.start, excused.end);
    }
    extend_to(wait.end);
    return longest;
  }

  const ClientHistory& client_;
  Time stall_limit_us_;
  Report& report_;
  std::vector<Interval> isolations_;
  std::vector<Interval> excused_intervals_;  // By start.
};

}  // namespace

void CheckAvailability(const History& history, Time stall_limit_us, Report& report) {
  std::vector<NamedInterval> faults = history.faults;
  const auto get_start = [](const NamedInterval& fault) { return fault.interval.start; };
  faults.push_back({{INT64_MIN, INT64_MIN}, "none"});
  std::ranges::sort(faults, {}, get_start);
  std::vector<Time> longest_stalls(faults.size());

  for (const ClientHistory& client : history.clients) {
    if (client.role == ClientRole::kCopy) continue;
    WaitChecker checker(history, client, stall_limit_us, report);
    checker.CheckWait("an open", client.open, false);
    for (const ReadRequest& read : client.reads) {
      checker.CheckWait("a read", read.interval, read.status == CLEAT_OK,
                        read.may_use_lease ? kMountLeaseUs : 0);
    }
    for (const WriteRequest& write : client.writes) {
      const Interval stall = checker.CheckWait(
          "a write", {write.call_time, std::min(write.acknowledgment_time, write.last_result_time)},
          write.acknowledgment_time != kNever);
      // A stall belongs to the last fault that began before it ended.
      const auto next_fault = std::ranges::upper_bound(faults, stall.end, {}, get_start);
      Time& longest_stall = longest_stalls[next_fault - faults.begin() - 1];
      longest_stall = std::max(longest_stall, stall.end - stall.start);
    }
  }
  for (size_t index = 0; index < faults.size(); ++index) {
    report.stalls_us[faults[index].name].push_back(longest_stalls[index]);
  }
}

}  // namespace cleat::fault
