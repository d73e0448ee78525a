#include "fault/checker/checker.h"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>
#include <set>

#include "fault/checker/availability.h"
#include "fault/checker/client_rules.h"
#include "fault/checker/durability.h"
#include "fault/checker/linearizability.h"

namespace cleat::fault {
namespace {

const char* GetKindName(ViolationKind kind) {
  static constexpr std::array kNames = {
      "corrupt_data",          "stale_read", "partial_request",       "not_linearizable",
      "refused_write_applied", "fencing",    "answer_without_quorum", "not_durable",
      "wrong_snapshot",        "stall",      "invalid_result",        "invalid_history"};
  return kNames.at(static_cast<size_t>(kind));
}

std::set<uint64_t> ListChunks(const History& history) {
  std::set<uint64_t> chunks;
  const auto add_chunks = [&chunks](ByteRange range) {
    for (uint64_t index = range.offset / CLEAT_CHUNK_BYTES; index * CLEAT_CHUNK_BYTES < range.end();
         ++index) {
      chunks.insert(index);
    }
  };
  for (const ClientHistory& client : history.clients) {
    for (const WriteRequest& write : client.writes) add_chunks(write.range);
    for (const ReadRequest& read : client.reads) add_chunks(read.range);
  }
  return chunks;
}

void CountRequests(const History& history, Report& report) {
  uint64_t& acknowledged_count = report.counts["acknowledged_writes"];
  uint64_t& unacknowledged_count = report.counts["unacknowledged_writes"];
  uint64_t& read_count = report.counts["reads"];
  for (const ClientHistory& client : history.clients) {
    if (client.role == ClientRole::kCopy) continue;
    if (!client.writes.empty()) ++report.counts["writers"];
    for (const WriteRequest& write : client.writes) {
      ++(write.acknowledgment_time == kNever ? unacknowledged_count : acknowledged_count);
    }
    for (const ReadRequest& read : client.reads) read_count += read.status == CLEAT_OK ? 1 : 0;
  }
  if (acknowledged_count == 0 || read_count == 0) {
    report.AddViolation(
        ViolationKind::kInvalidHistory,
        fmt::format("the history has {} acknowledged writes and {} successful reads",
                    acknowledged_count, read_count));
  }
}

}  // namespace

void Report::AddViolation(ViolationKind kind, std::string message) {
  if (++violation_counts_[kind] <= kMaxExamplesPerKind) {
    violations_.push_back({kind, std::move(message)});
  }
}

std::string Report::FormatJson() const {
  nlohmann::json report = {{"counts", counts},
                           {"stalls_us", stalls_us},
                           {"violation_counts", nlohmann::json::object()},
                           {"violations", nlohmann::json::array()}};
  for (const auto& [kind, count] : violation_counts_) {
    report["violation_counts"][GetKindName(kind)] = count;
  }
  for (const Violation& violation : violations_) {
    report["violations"].push_back(
        fmt::format("{}: {}", GetKindName(violation.kind), violation.message));
  }
  return report.dump(1);
}

Report CheckHistory(const History& history, Time stall_limit_us) {
  Report report;
  CountRequests(history, report);
  const std::vector<Writer> writers = OrderWriters(history, report);
  CheckResults(history, writers, report);
  CheckAvailability(history, stall_limit_us, report);
  // Linearizability is a local property, and a request is atomic only within a chunk.
  for (const uint64_t chunk_index : ListChunks(history)) {
    WriteOrder order(writers, {chunk_index * CLEAT_CHUNK_BYTES, CLEAT_CHUNK_BYTES});
    CheckLinearizability(history, order, report);
    CheckDurability(history, order, report);
    CheckSnapshots(history, order, report);
  }
  return report;
}

}  // namespace cleat::fault
