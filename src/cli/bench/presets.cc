#include "cli/bench/presets.h"

#include <fmt/format.h>

namespace cleat::bench {
namespace {

constexpr const char* kSkew = R"(volume_skew = 1.0
chunk_skew = 0.8
block_skew = 0.8
)";

// `commit_keys` are further keys of the commit stream.
std::string FormatDatabaseMix(int rate, std::string_view working_set,
                              std::string_view commit_keys) {
  return fmt::format(R"(# `rate` counts writes. There are two reads per write.
rate = {}
working_set = "{}"
readers = 1
{}
[[stream]]
name = "commit"
share = 0.5
pattern = "tail"
depth = 1
alignment = "512B"
sizes = [
  {{ size = "512B", max_size = "4KiB", weight = 60 }},
  {{ size = "4KiB", max_size = "16KiB", weight = 32 }},
  {{ size = "16KiB", max_size = "128KiB", weight = 8 }},
]
{}
[[stream]]
name = "page"
share = 0.495
burst_factor = 5.0
alignment = "16KiB"
sizes = [{{ size = "8KiB" }}, {{ size = "16KiB" }}]

[[stream]]
name = "batch"
share = 0.005
alignment = "16KiB"
size = "128KiB"
max_size = "2MiB"

[[stream]]
name = "writer_read"
operation = "read"
share = 1.0
size = "16KiB"

[[stream]]
name = "reader_read"
operation = "read"
read_only_handles = true
share = 0.95
size = "16KiB"

[[stream]]
name = "log_read"
operation = "read"
read_only_handles = true
share = 0.05
pattern = "tail"
size = "16KiB"
)",
                     rate, working_set, kSkew, commit_keys);
}

std::string FormatPoissonWrites(int rate, std::string_view skew) {
  return fmt::format(R"(rate = {}
working_set = "4GiB"
{}
[[stream]]
name = "page"
size = "16KiB"
)",
                     rate, skew);
}

std::string FormatClosedLoopStream(std::string_view name, std::string_view operation,
                                   std::string_view size, int depth) {
  return fmt::format(R"(
[[stream]]
name = "{}"
operation = "{}"
size = "{}"
arrival = "closed-loop"
depth = {}
)",
                     name, operation, size, depth);
}

constexpr const char* kCommitLog = R"(# Byte-unaligned rewrites of a log's tail, with a reader.
rate = 1000
readers = 1

[[stream]]
name = "commit"
pattern = "tail"
depth = 1
group_commit = "128KiB"
alignment = "1B"
size = "512B"
max_size = "16KiB"

[[stream]]
name = "log_read"
operation = "read"
read_only_handles = true
pattern = "tail"
size = "32KiB"
)";

constexpr const char* kHeadOfLine = R"(# `rate` times a second, one 512 KiB write and, 10 ms later,
# 40 writes of 4 KiB to other ranges of the same chunk. Use it with --bulk-write-latency 20ms.
rate = 20
working_set = "256MiB"
max_chunks = 1

[[stream]]
name = "bulk"
arrival = "periodic"
region = "log"
pattern = "sequential"
size = "512KiB"

[[stream]]
name = "small"
arrival = "periodic"
share = 40.0
batch_size = 40
start_delay = "10ms"
pattern = "sequential"
size = "4KiB"
)";

constexpr const char* kOneDatabase = R"(# `rate` commits a second, beside three times as many pages
# in bursts of 64, and a write of 2 MiB for each 50 commits.
rate = 500
working_set = "4GiB"

[[stream]]
name = "commit"
pattern = "tail"
depth = 1
group_commit = "128KiB"
alignment = "512B"
sizes = [
  { size = "512B", max_size = "4KiB", weight = 60 },
  { size = "4KiB", max_size = "16KiB", weight = 32 },
]

[[stream]]
name = "page"
share = 3.0
batch_size = 64
size = "16KiB"

[[stream]]
name = "batch"
share = 0.02
alignment = "16KiB"
size = "2MiB"
)";

constexpr const char* kBulkLoad = R"(# `rate` commits a second, beside 40 MiB/s to the same chunk.
rate = 400
working_set = "512MiB"
max_chunks = 1

[[stream]]
name = "commit"
region = "log"
pattern = "sequential"
depth = 1
group_commit = "128KiB"
size = "4KiB"

[[stream]]
name = "batch"
share = 0.1
arrival = "periodic"
pattern = "sequential"
size = "1MiB"
)";

std::map<std::string, std::string> MakePresets() {
  const std::string header = "working_set = \"4GiB\"\n";
  const std::string fleet_mix = FormatDatabaseMix(6000, "4GiB", "");
  const std::string peak_writes = header + FormatClosedLoopStream("page", "write", "16KiB", 64);
  return {
      {"database", FormatDatabaseMix(2000, "1GiB", "group_commit = \"128KiB\"\n")},
      {"commit-log", kCommitLog},
      {"flood", FormatClosedLoopStream("page", "write", "16KiB", 256) +
                    FormatClosedLoopStream("bulk", "write", "1MiB", 16)},
      {"t1", FormatPoissonWrites(6000, "")},
      {"t2", fleet_mix},
      {"t3", FormatDatabaseMix(2000, "4GiB", "")},
      {"t4", FormatPoissonWrites(60000, kSkew)},
      {"t5", header + FormatClosedLoopStream("page", "write", "16KiB", 1)},
      {"t6", peak_writes},
      {"t7", peak_writes},
      {"t8", header + FormatClosedLoopStream("small", "write", "4KiB", 1) +
                 FormatClosedLoopStream("bulk", "write", "512KiB", 4)},
      {"t9", kHeadOfLine},
      {"t10", header + FormatClosedLoopStream("page", "read", "16KiB", 1)},
      {"t10-peak", header + FormatClosedLoopStream("page", "read", "16KiB", 64)},
      {"t11", fleet_mix},
      {"t12", peak_writes},
      {"t16", kOneDatabase},
      {"t21", kBulkLoad},
  };
}

}  // namespace

const std::map<std::string, std::string>& GetPresets() {
  static const std::map<std::string, std::string> presets = MakePresets();
  return presets;
}

}  // namespace cleat::bench
