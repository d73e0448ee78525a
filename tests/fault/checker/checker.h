#pragma once

#include <map>
#include <string>
#include <vector>

#include "fault/history/history.h"

namespace cleat::fault {

enum class ViolationKind : uint8_t {
  kCorruptData,      // A read returned bytes that no write put there.
  kStaleRead,        // A lost write, a broken issue order, or a retry that was applied again.
  kPartialRequest,   // A read saw part of a request within one chunk.
  kNotLinearizable,  // Each read is plausible alone, but no single order explains them all.
  kRefusedWriteApplied,
  kFencing,
  kAnswerWithoutQuorum,  // An isolated primary accepted a write or answered a read.
  kNotDurable,           // An acknowledged write is on fewer than two copies.
  kWrongSnapshot,        // No crash during its creation could have left its contents.
  kStall,
  kInvalidResult,
  kInvalidHistory,  // The history is well-formed, but proves nothing.
};

struct Violation {
  ViolationKind kind;
  std::string message;
};

class Report {
 public:
  static constexpr size_t kMaxExamplesPerKind = 10;

  void AddViolation(ViolationKind kind, std::string message);
  const std::vector<Violation>& GetViolations() const { return violations_; }
  std::string FormatJson() const;

  std::map<std::string, uint64_t> counts;
  // For each fault name, the longest write stall of each occurrence, outages excluded.
  std::map<std::string, std::vector<Time>> stalls_us;

 private:
  std::vector<Violation> violations_;
  std::map<ViolationKind, uint64_t> violation_counts_;
};

// Checks every promise that `history` can show. Time is O(n log n) in its size.
Report CheckHistory(const History& history, Time stall_limit_us);

}  // namespace cleat::fault
