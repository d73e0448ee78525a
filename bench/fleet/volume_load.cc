#include "volume_load.h"

#include <cmath>
#include <cstring>

#include "base/product_limits.h"
#include "cli/bench/data_pattern.h"

namespace cleat {
namespace {

constexpr uint64_t kRegisterBytes = 4 * kKiB;
constexpr Duration kOpenTimeout = 120s;
constexpr Duration kStallThreshold = 1s;
// Half of a database's writes go to its commit log, and so to one chunk.
constexpr double kFirstChunkProbability = 0.5;

}  // namespace

VolumeLoad::VolumeLoad(Runtime& runtime, LoadStatistics& statistics, std::string name,
                       uint64_t chunk_count, double writes_per_second)
    : runtime_(runtime),
      statistics_(statistics),
      name_(std::move(name)),
      writes_per_second_(writes_per_second),
      registers_(chunk_count) {}

Task<> VolumeLoad::Open(std::vector<Client*> clients) {
  handles_.resize(clients.size());
  std::vector<Task<>> openings;
  openings.reserve(clients.size());
  for (size_t index = 0; index < clients.size(); ++index) {
    openings.push_back(OpenHandle(*clients[index], index));
  }
  for (const Task<>& opening : openings) co_await opening;
}

void VolumeLoad::Close() {
  request_loops_.CancelAll();
  pending_requests_.clear();
  handles_.clear();
}

Task<> VolumeLoad::WaitForRequests() {
  const uint64_t end_index = next_request_index_;
  while (!pending_requests_.empty() && *pending_requests_.begin() < end_index) {
    co_await Sleep(runtime_.clock, 20ms);
  }
}

Task<> VolumeLoad::OpenHandle(Client& client, size_t handle_index) {
  const Instant start_time = runtime_.clock.Now();
  auto handle = co_await client.OpenVolume(
      name_, handle_index == 0 ? AccessMode::kWriter : AccessMode::kReader, kOpenTimeout);
  RecordCompletion(start_time, handle.status());
  if (!handle.ok()) co_return;
  handles_[handle_index] = *std::move(handle);
  request_loops_.Add(IssueRequests(handle_index));
}

Task<> VolumeLoad::IssueRequests(size_t handle_index) {
  const size_t sharing_count = handle_index == 0 ? 1 : handles_.size() - 1;
  std::exponential_distribution<double> gap_s(writes_per_second_ /
                                              static_cast<double>(sharing_count));
  for (;;) {
    const std::chrono::duration<double> gap(gap_s(runtime_.random));
    co_await Sleep(runtime_.clock, std::chrono::duration_cast<Duration>(gap));
    // The other chunks have log-uniform indexes, which approximates Zipf's law.
    const double exponent = std::uniform_real_distribution<double>()(runtime_.random);
    const uint64_t chunk_index =
        std::bernoulli_distribution(kFirstChunkProbability)(runtime_.random)
            ? 0
            : static_cast<uint64_t>(std::pow(GetChunkCount(), exponent)) % GetChunkCount();
    const auto entry = pending_requests_.insert(next_request_index_++).first;
    co_await (handle_index == 0 ? WriteChunk(chunk_index)
                                : ReadChunk(*handles_[handle_index], chunk_index));
    pending_requests_.erase(entry);
  }
}

Task<> VolumeLoad::WriteChunk(uint64_t chunk_index) {
  Register& state = registers_[chunk_index];
  const uint64_t version = ++state.issued_version;
  const Buffer data = Buffer::Allocate(kRegisterBytes);
  std::memcpy(data.data(), &version, sizeof(version));
  bench::FillPattern(GetPatternKey(chunk_index, version), 0,
                     std::span(data.data(), data.size()).subspan(sizeof(version)));
  const Instant start_time = runtime_.clock.Now();
  const Status status = co_await handles_.front()->Write(chunk_index * kChunkBytes, data);
  if (status.ok()) state.min_version = std::max(state.min_version, version);
  ++statistics_.write_count;
  if (const Instant now = runtime_.clock.Now(); now - start_time > kStallThreshold) {
    statistics_.last_write_stall_end = now;
  }
  RecordCompletion(start_time, status);
}

Task<> VolumeLoad::ReadWrittenChunks() {
  for (uint64_t index = 0; index < GetChunkCount(); ++index) {
    if (registers_[index].issued_version != 0) co_await ReadChunk(*handles_.front(), index);
  }
}

Task<> VolumeLoad::ReadChunk(Volume& volume, uint64_t chunk_index) {
  Register& state = registers_[chunk_index];
  const uint64_t min_version = state.min_version;
  const Instant start_time = runtime_.clock.Now();
  const Result<Buffer> data = co_await volume.Read({chunk_index * kChunkBytes, kRegisterBytes});
  Status status;  // Of the contents.
  if (data.ok()) {
    std::string_view bytes = data->view();
    const uint64_t version = *ConsumeStruct<uint64_t>(bytes);
    if (version < min_version || version > state.issued_version) {
      status = {StatusCode::kCorruptData,
                "chunk {} returned version {}; expected {} to {}",
                chunk_index,
                version,
                min_version,
                state.issued_version};
    } else if (bench::FindPatternMismatch(GetPatternKey(chunk_index, version), 0, bytes) !=
               bytes.size()) {
      status = {StatusCode::kCorruptData, "version {} of chunk {} has wrong bytes", version,
                chunk_index};
    } else {
      state.min_version = std::max(state.min_version, version);
    }
  }
  if (!status.ok() && statistics_.wrong_read_count++ == 0) {
    statistics_.first_wrong_read = fmt::format("volume {}: {}", name_, status);
  }
  ++statistics_.read_count;
  RecordCompletion(start_time, data.status());
}

uint64_t VolumeLoad::GetPatternKey(uint64_t chunk_index, uint64_t version) const {
  if (version == 0) return bench::kZeroKey;
  return bench::DeriveKey(bench::DeriveKey(std::hash<std::string>()(name_), chunk_index), version);
}

void VolumeLoad::RecordCompletion(Instant start_time, const Status& status) {
  const Instant now = runtime_.clock.Now();
  statistics_.longest_latency = std::max(statistics_.longest_latency, now - start_time);
  if (now - start_time > kStallThreshold) statistics_.last_stall_end = now;
  if (!status.ok() && statistics_.error_count++ == 0) {
    statistics_.first_error = fmt::format("volume {}: {}", name_, status);
  }
}

}  // namespace cleat
