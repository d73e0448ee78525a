#pragma once

// What the clients of one volume sent and received, and what was done to the cluster meanwhile.
// tests/fault/README.md describes the files.

#include <cleat/cleat.h>

#include <cstdint>
#include <istream>
#include <string>
#include <vector>

#include "fault/history/payload.h"

namespace cleat::fault {

// Microseconds on CLOCK_MONOTONIC of the one machine that runs all clients of the volume.
using Time = int64_t;
inline constexpr Time kNever = INT64_MAX;
inline constexpr std::string_view kHistoryHeader = "cleat-history 1";

// A call is timed before it is made and a return after it happened, so the true interval is inside.
struct Interval {
  Time start = 0;
  Time end = kNever;
};

struct WriteRequest {
  ByteRange range;
  bool is_discard = false;
  Time call_time = 0;
  Time acknowledgment_time = kNever;  // The time of the first CLEAT_OK.
  Time last_result_time = kNever;     // kNever while a call or a retry is outstanding.
  bool is_refused = false;            // CLEAT_BUSY: the library promised never to send it.
};

// The result of a write, of a discard, or of a retry of one.
struct WriteResult {
  uint64_t write_index = 0;
  Interval interval;
  uint64_t request_id = 0;
  cleat_status status = CLEAT_OK;
};

struct ReadRequest {
  ByteRange range;
  Interval interval;
  cleat_status status = CLEAT_OK;
  std::vector<ByteRun> runs;
  bool may_use_lease = false;  // A writer's mount may answer it from memory.
};

enum class ClientRole : uint8_t {
  kWriter,
  kReader,
  kCopy,      // The reads are the contents of one replica of a stopped cluster.
  kSnapshot,  // The reads are the contents of a snapshot, which was created within `open`.
};

// One volume handle, in one process.
struct ClientHistory {
  uint64_t id = 0;
  ClientRole role = ClientRole::kReader;
  std::string site;  // Clients of a site have the same connectivity. For kCopy, the chunkserver.
  Interval open;
  cleat_status open_status = CLEAT_TIMEOUT;
  Time last_time = 0;                // The process is known to have run until then.
  std::vector<WriteRequest> writes;  // In issue order.
  std::vector<WriteResult> results;
  std::vector<ReadRequest> reads;
};

struct NamedInterval {
  Interval interval;
  std::string name;
};

struct History {
  std::vector<ClientHistory> clients;
  std::vector<ClientHistory> snapshots;
  std::vector<NamedInterval> faults;      // Only for the stall statistics.
  std::vector<NamedInterval> outages;     // Progress is not promised. The name is the reason.
  std::vector<NamedInterval> isolations;  // The site of that name can reach no quorum.
  std::vector<Time> recovery_times;  // Each forced recovery may end the readers that were open.
};

// Adds one file to `history`. Ignores an unterminated last line, which a killed process may leave.
// Throws std::runtime_error, naming `file_name` and the line, if the file is malformed.
void ParseHistory(std::istream& input, const std::string& file_name, History& history);

}  // namespace cleat::fault
