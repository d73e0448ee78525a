#include "fault/checker/durability.h"

#include <fmt/format.h>

namespace cleat::fault {
namespace {

struct CopyRule {
  int required_count = 0;
  ViolationKind violation_kind{};
  const char* counter_name = nullptr;
};

constexpr CopyRule kReplicaRule{2, ViolationKind::kNotDurable, "durable_ranges_checked"};
constexpr CopyRule kSnapshotRule{1, ViolationKind::kWrongSnapshot, "snapshot_ranges_checked"};

// For each byte, the newest discard that was issued before `time`.
RangeMap FindNewestDiscards(const WriteOrder& order, Time time) {
  RangeMap discards(kInitialVersion);
  const std::vector<Version>& versions = order.GetVersions();
  for (VersionIndex index = 0; index < versions.size(); ++index) {
    const Version& version = versions[index];
    const bool may_be_applied =
        version.state == Version::State::kApplied || version.state == Version::State::kUnknown;
    if (version.is_discard && may_be_applied && version.interval.start <= time) {
      discards.Assign(version.range, index);
    }
  }
  return discards;
}

// For each byte, the newest version that the copy can hold.
RangeMap FindStoredVersions(const ClientHistory& copy, const WriteOrder& order,
                            const RangeMap& discards, Report& report) {
  RangeMap stored(kInitialVersion);
  for (const ReadRequest& read : copy.reads) {
    order.VisitRuns(read, [&](ByteRange range, Tag tag) {
      if (tag == kZerosTag) {
        discards.VisitParts(
            range, [&](ByteRange part, VersionIndex index) { stored.Assign(part, index); });
      } else if (const VersionIndex index = order.FindWrite(tag, range); index != kNoVersion) {
        stored.Assign(range, index);
      } else {
        report.AddViolation(ViolationKind::kCorruptData,
                            fmt::format("bytes {}+{} on {} at {} are from no write", range.offset,
                                        range.length, copy.site, copy.open.start));
      }
    });
  }
  return stored;
}

void CheckCopies(const CopyRule& rule, Time time, const std::vector<const ClientHistory*>& copies,
                 const WriteOrder& order, const RangeMap& settled, Report& report) {
  const RangeMap discards = FindNewestDiscards(order, time);
  std::vector<RangeMap> stored_versions;
  stored_versions.reserve(copies.size());
  for (const ClientHistory* copy : copies) {
    stored_versions.push_back(FindStoredVersions(*copy, order, discards, report));
  }
  // A discard may reach beyond the exported ranges, where there never was data.
  RangeMap written(0);
  for (const Version& version : order.GetVersions()) {
    if (!version.is_discard) written.Assign(version.range, 1);
  }
  const auto check_part = [&](ByteRange range, VersionIndex expected) {
    if (expected == kInitialVersion) return;
    std::map<uint64_t, int> count_changes = {{range.offset, 0}};
    for (const RangeMap& stored : stored_versions) {
      stored.VisitParts(range, [&](ByteRange part, VersionIndex index) {
        if (index < expected) return;
        ++count_changes[part.offset];
        if (part.end() < range.end()) --count_changes[part.end()];
      });
    }
    ++report.counts[rule.counter_name];
    int copy_count = 0;
    for (const auto& [offset, change] : count_changes) {
      copy_count += change;
      if (copy_count >= rule.required_count) continue;
      return report.AddViolation(rule.violation_kind,
                                 fmt::format("at {}, byte {} of {} is on {} copies", time, offset,
                                             order.DescribeVersion(expected), copy_count));
    }
  };
  written.VisitParts(order.GetChunkRange(), [&](ByteRange range, uint32_t is_written) {
    if (is_written != 0) settled.VisitParts(range, check_part);
  });
}

Time FindEarliestCrashTime(const History& history, const ClientHistory& snapshot) {
  Time time = snapshot.open.start;
  for (const ReadRequest& read : snapshot.reads) {
    for (const ByteRun& run : read.runs) {
      const auto writer =
          std::ranges::find(history.clients, GetClientId(run.tag), &ClientHistory::id);
      if (writer == history.clients.end() || GetWriteIndex(run.tag) >= writer->writes.size())
        continue;
      time = std::max(time, writer->writes[GetWriteIndex(run.tag)].call_time);
    }
  }
  return time;
}

}  // namespace

void CheckDurability(const History& history, const WriteOrder& order, Report& report) {
  std::map<Time, std::vector<const ClientHistory*>> copies_by_time;
  for (const ClientHistory& client : history.clients) {
    if (client.role == ClientRole::kCopy) copies_by_time[client.open.start].push_back(&client);
  }
  SettledVersions settled(order);
  for (const auto& [time, copies] : copies_by_time) {
    CheckCopies(kReplicaRule, time, copies, order, settled.AdvanceTo(time), report);
  }
}

void CheckSnapshots(const History& history, const WriteOrder& order, Report& report) {
  std::multimap<Time, const ClientHistory*> snapshots;
  for (const ClientHistory& snapshot : history.snapshots) {
    snapshots.emplace(FindEarliestCrashTime(history, snapshot), &snapshot);
  }
  SettledVersions settled(order);
  for (const auto& [time, snapshot] : snapshots) {
    if (time > snapshot->open.end) {
      report.AddViolation(
          ViolationKind::kWrongSnapshot,
          fmt::format(
              "the snapshot of client {} was complete at {}, and holds a write issued at {}",
              snapshot->id, snapshot->open.end, time));
    }
    CheckCopies(kSnapshotRule, snapshot->open.end, {snapshot}, order, settled.AdvanceTo(time),
                report);
  }
}

}  // namespace cleat::fault
