#include "cli/bench/workload.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/config_table.h"
#include "base/files.h"
#include "base/parse.h"
#include "base/product_limits.h"
#include "cli/bench/presets.h"

namespace cleat::bench {
namespace {

constexpr double kMinRate = 0.001;
constexpr double kMaxRate = 1e8;
constexpr Duration kMaxDuration = 24h * 30;

template <typename T>
void ReadChoice(const ConfigTable& table, std::string_view key, T& value,
                std::initializer_list<std::pair<std::string_view, T>> choices) {
  if (!table.Contains(key)) return;
  std::string text;
  table.Read(key, text);
  std::vector<std::string_view> names;
  for (const auto& [name, choice] : choices) {
    if (name == text) {
      value = choice;
      return;
    }
    names.push_back(name);
  }
  table.Reject(key, fmt::format("'{}' is not one of: {}", text, fmt::join(names, ", ")));
}

template <typename T>
void ReadBounded(const ConfigTable& table, std::string_view key, T& value,
                 std::type_identity_t<T> min, std::type_identity_t<T> max) {
  table.Read(key, value);
  if (table.Contains(key) && !(value >= min && value <= max)) {
    table.Reject(key, fmt::format("{} is outside the range {} to {}", value, min, max));
  }
}

void ReadBoundedSize(const ConfigTable& table, std::string_view key, uint64_t& bytes,
                     uint64_t min_bytes = 1, uint64_t max_bytes = kMaxRequestBytes) {
  table.ReadSize(key, bytes);
  if (table.Contains(key) && (bytes < min_bytes || bytes > max_bytes)) {
    table.Reject(key, fmt::format("{} is outside the range {} to {}", FormatSize(bytes),
                                  FormatSize(min_bytes), FormatSize(max_bytes)));
  }
}

// Rejects `key` if it is present although `is_applicable` is false.
void RestrictKey(const ConfigTable& table, std::string_view key, bool is_applicable,
                 std::string_view requirement) {
  if (table.Contains(key) && !is_applicable) {
    table.Reject(key, fmt::format("this key requires {}", requirement));
  }
}

SizeRange ReadSizeRange(const ConfigTable& table) {
  SizeRange range;
  if (!table.Contains("size")) table.Reject("size", "this key is required");
  ReadBoundedSize(table, "size", range.min_bytes);
  range.max_bytes = range.min_bytes;
  ReadBoundedSize(table, "max_size", range.max_bytes, range.min_bytes);
  return range;
}

void ReadAddressing(const ConfigTable& table, Stream& stream) {
  ReadChoice(table, "pattern", stream.pattern,
             {{"random", Pattern::kRandom},
              {"sequential", Pattern::kSequential},
              {"tail", Pattern::kTail}});
  if (stream.pattern == Pattern::kTail) stream.region = Region::kLog;
  ReadChoice(table, "region", stream.region, {{"data", Region::kData}, {"log", Region::kLog}});
  RestrictKey(table, "region", stream.pattern != Pattern::kTail, "a pattern other than \"tail\"");

  for (const ConfigTable& entry : table.GetTables("sizes")) {
    stream.sizes.push_back(ReadSizeRange(entry));
    ReadBounded(entry, "weight", stream.sizes.back().weight, 1e-9, 1e9);
  }
  if (stream.sizes.empty() || table.Contains("size")) stream.sizes = {ReadSizeRange(table)};
  RestrictKey(table, "sizes", !table.Contains("size"), "that `size` is absent");
  stream.alignment_bytes = std::ranges::min(stream.sizes, {}, &SizeRange::min_bytes).min_bytes;
  ReadBoundedSize(table, "alignment", stream.alignment_bytes);
}

void ReadArrival(const ConfigTable& table, Stream& stream) {
  ReadChoice(table, "arrival", stream.arrival,
             {{"poisson", Arrival::kPoisson},
              {"periodic", Arrival::kPeriodic},
              {"closed-loop", Arrival::kClosedLoop}});
  const bool is_open_loop = stream.arrival != Arrival::kClosedLoop;
  if (!is_open_loop) stream.depth = 1;
  ReadBounded(table, "depth", stream.depth, 1, kMaxOutstandingRequests);
  ReadBounded(table, "share", stream.share, 1e-6, 1000);
  ReadBounded(table, "batch_size", stream.batch_size, 1, kMaxOutstandingRequests);
  ReadBounded(table, "burst_factor", stream.burst_factor, 1, 1000);
  table.Read("burst_duration", stream.burst_duration);
  if (stream.burst_duration < 1ms || stream.burst_duration > 1h) {
    table.Reject("burst_duration", fmt::format("{} is outside the range 1ms to 1h",
                                               FormatDuration(stream.burst_duration)));
  }
  table.Read("start_delay", stream.start_delay);
  ReadBoundedSize(table, "group_commit", stream.group_commit_bytes);
  for (const char* key : {"share", "batch_size", "start_delay", "burst_factor", "group_commit"}) {
    RestrictKey(table, key, is_open_loop, "an open-loop `arrival`");
  }
  RestrictKey(table, "burst_duration", table.Contains("burst_factor"), "`burst_factor`");
  RestrictKey(table, "group_commit", stream.depth == 1 && stream.operation == Operation::kWrite,
              "a write stream with depth = 1");
}

Stream ReadStream(const ConfigTable& table, const Workload& workload) {
  Stream stream;
  table.ReadRequired("name", stream.name);
  if (stream.name.empty()) table.Reject("name", "must not be empty");
  if (std::ranges::count(workload.streams, stream.name, &Stream::name) > 0) {
    table.Reject("name", fmt::format("another stream is named '{}'", stream.name));
  }
  ReadChoice(table, "operation", stream.operation,
             {{"write", Operation::kWrite}, {"read", Operation::kRead}});
  table.Read("read_only_handles", stream.read_only_handles);
  RestrictKey(table, "read_only_handles",
              !stream.read_only_handles ||
                  (stream.operation == Operation::kRead && workload.reader_count > 0),
              "operation = \"read\" and a top-level `readers` of at least 1");
  ReadAddressing(table, stream);
  ReadArrival(table, stream);
  return stream;
}

}  // namespace

uint64_t Stream::GetMaxRequestBytes() const {
  return std::max(group_commit_bytes, std::ranges::max(sizes, {}, &SizeRange::max_bytes).max_bytes);
}

uint64_t Workload::GetMaxRequestBytes(Region region) const {
  uint64_t bytes = 0;
  for (const Stream& stream : streams) {
    if (stream.region == region) bytes = std::max(bytes, stream.GetMaxRequestBytes());
  }
  return bytes;
}

Result<std::string> LoadWorkloadText(const std::string& file_or_preset) {
  const auto& presets = GetPresets();
  if (const auto preset = presets.find(file_or_preset); preset != presets.end()) {
    return preset->second;
  }
  Result<std::string> text = ReadWholeFile(file_or_preset, kMiB);
  if (text.ok()) return text;
  std::vector<std::string_view> names;
  names.reserve(presets.size());
  for (const auto& [name, preset_text] : presets) names.push_back(name);
  return text.status().WithContext(
      fmt::format("workload '{}' is not a preset ({}) or a readable file", file_or_preset,
                  fmt::join(names, ", ")));
}

Result<Workload> ParseWorkload(std::string_view text, const std::string& source_name) {
  CLEAT_ASSIGN_OR_RETURN(const ConfigTable file, ConfigTable::Parse(text, source_name));
  Workload workload;
  file.Read("rate", workload.rate);
  file.Read("duration", workload.duration);
  file.Read("warmup", workload.warmup);
  file.Read("processes", workload.process_count);
  file.ReadSize("working_set", workload.working_set_bytes);
  file.Read("prefill", workload.prefill);
  ReadBounded(file, "readers", workload.reader_count, 0, 16);
  ReadBounded(file, "max_chunks", workload.max_chunk_count, 1, kMaxVolumeBytes / kChunkBytes);
  ReadBoundedSize(file, "log_size", workload.log_bytes, 1, kChunkBytes / 2);
  ReadBounded(file, "volume_skew", workload.volume_skew, 0, 3);
  ReadBounded(file, "chunk_skew", workload.chunk_skew, 0, 3);
  ReadBounded(file, "block_skew", workload.block_skew, 0, 3);
  for (const ConfigTable& table : file.GetTables("stream")) {
    workload.streams.push_back(ReadStream(table, workload));
  }
  if (workload.streams.empty()) file.Reject("stream", "at least one [[stream]] is required");
  if (const uint64_t bytes = workload.GetMaxRequestBytes(Region::kLog);
      bytes > workload.log_bytes) {
    file.Reject("log_size", fmt::format("{} is less than the largest request to the log, {}",
                                        FormatSize(workload.log_bytes), FormatSize(bytes)));
  }
  CLEAT_RETURN_IF_ERROR(file.Finish());
  return workload;
}

Status ValidateWorkload(const Workload& workload) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  const bool is_closed_loop = std::ranges::all_of(workload.streams, [](const Stream& stream) {
    return stream.arrival == Arrival::kClosedLoop;
  });
  if (is_closed_loop && workload.rate != 0) {
    return Status(kInvalid, "rate {} has no effect: every stream is closed-loop", workload.rate);
  }
  if (!is_closed_loop && !(workload.rate >= kMinRate && workload.rate <= kMaxRate)) {
    return Status(kInvalid, "rate is {}, but an open-loop stream needs a rate from {} to {}",
                  workload.rate, kMinRate, kMaxRate);
  }
  if (workload.duration < 1ms || workload.duration > kMaxDuration) {
    return Status(kInvalid, "duration {} is outside the range 1ms to {}",
                  FormatDuration(workload.duration), FormatDuration(kMaxDuration));
  }
  if (workload.warmup > kMaxDuration) {
    return Status(kInvalid, "warmup {} exceeds {}", FormatDuration(workload.warmup),
                  FormatDuration(kMaxDuration));
  }
  if (workload.process_count < 1 || workload.process_count > 256) {
    return Status(kInvalid, "processes is {}, outside the range 1 to 256", workload.process_count);
  }
  return {};
}

}  // namespace cleat::bench
