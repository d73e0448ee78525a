#pragma once

// A workload file in memory. docs/reference/benchmarking.md describes each key.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/units.h"

namespace cleat::bench {

// Per process. Together with kMaxOutstandingBytes, below the limits at which libcleat blocks.
inline constexpr uint32_t kMaxOutstandingRequests = 8192;
inline constexpr uint64_t kMaxOutstandingBytes = 128 * kMiB;

enum class Operation { kWrite, kRead, kDiscard };
enum class Arrival { kPoisson, kPeriodic, kClosedLoop };
enum class Pattern { kRandom, kSequential, kTail };
enum class Region { kData, kLog };

struct SizeRange {
  uint64_t min_bytes = 0;
  uint64_t max_bytes = 0;
  double weight = 1;
};

// One class of request. It runs independently on each volume.
struct Stream {
  std::string name;
  Operation operation = Operation::kWrite;
  bool read_only_handles = false;

  Pattern pattern = Pattern::kRandom;
  Region region = Region::kData;
  std::vector<SizeRange> sizes;
  uint64_t alignment_bytes = 0;

  Arrival arrival = Arrival::kPoisson;
  double share = 1;  // A fraction of Workload::rate.
  uint32_t depth = kMaxOutstandingRequests;
  uint32_t batch_size = 1;
  Duration start_delay{};  // Added to every due time.
  double burst_factor = 1;
  Duration burst_duration = 50ms;
  uint64_t group_commit_bytes = 0;  // 0 disables group commit.

  uint64_t GetMaxRequestBytes() const;
};

struct Workload {
  std::vector<Stream> streams;
  double rate = 0;  // Per second, over all volumes. 0 if every stream is closed-loop.
  Duration duration = 10s;
  Duration warmup = 1s;
  uint32_t process_count = 4;
  uint32_t reader_count = 0;  // Read-only handles per volume.

  uint64_t working_set_bytes = kGiB;  // Over all volumes.
  uint64_t log_bytes = 16 * kMiB;     // Per volume.
  uint32_t max_chunk_count = UINT32_MAX;
  bool prefill = true;

  // Zipf exponents. 0 is uniform.
  double volume_skew = 0;
  double chunk_skew = 0;
  double block_skew = 0;

  // Returns 0 if no stream uses `region`.
  uint64_t GetMaxRequestBytes(Region region) const;
};

// Returns the TOML text of a preset or, if there is none of that name, of a file.
Result<std::string> LoadWorkloadText(const std::string& file_or_preset);

// `source_name` identifies the text in errors.
Result<Workload> ParseWorkload(std::string_view text, const std::string& source_name);

// Checks the values that command-line options can replace.
Status ValidateWorkload(const Workload& workload);

}  // namespace cleat::bench
