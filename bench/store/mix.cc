// One store's part of the database mix, without replication or a network: the latency of its
// commits from their due times, and its reads. Processes with one --seed get the same arrivals, as
// the replicas of a chunk do.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <filesystem>
#include <random>

#include "base/task_group.h"
#include "common/program.h"
#include "io/run_task.h"
#include "store/store.h"

namespace cleat {
namespace {

constexpr uint64_t kVolumeCount = 20;
constexpr uint64_t kChunksPerVolume = 20;
constexpr uint64_t kPageBytes = 16 * kKiB;
constexpr uint64_t kPageRegionBytes = 2 * kMiB;
constexpr uint64_t kCommitRegionBytes = 12 * kMiB;  // It follows the pages of a volume's chunk 0.
constexpr Duration kWarmupDuration = 3s;

struct MixOptions {
  std::filesystem::path directory;
  double write_rate = 6000;
  int duration_s = 10;
  uint64_t seed = 1;
  int snapshot_interval_s = 0;
};

std::discrete_distribution<uint64_t> MakeZipfDistribution(uint64_t value_count, double exponent) {
  return {value_count, 0.5, static_cast<double>(value_count) + 0.5,
          [exponent](double rank) { return std::pow(rank, -exponent); }};
}

std::string FormatPercentiles(std::vector<Duration>& latencies) {
  if (latencies.empty()) return "none";
  std::ranges::sort(latencies);
  const auto get_us = [&](size_t per_mille) {
    return latencies[latencies.size() * per_mille / 1000] / 1us;
  };
  return fmt::format("{}/{}/{}", get_us(500), get_us(990), get_us(999));
}

class MixBenchmark {
 public:
  MixBenchmark(Runtime& runtime, Disk& disk, const MixOptions& options)
      : runtime_(runtime), disk_(disk), options_(options), random_(options.seed) {}

  Task<Status> Run() {
    CLEAT_CO_RETURN_IF_ERROR(co_await FillStore());
    // Processes that were started together begin at the same instant.
    const Instant start_time =
        runtime_.clock.Now() + 4s - runtime_.clock.Now().time_since_epoch() % 4s;
    measurement_time_ = start_time + kWarmupDuration;
    const Instant end_time = measurement_time_ + options_.duration_s * 1s;
    // A replica serves a third of the two reads for each write.
    std::discrete_distribution<> kinds{0.5, 0.495, 0.005, 2.0 / 3};
    std::exponential_distribution<> gaps_s(options_.write_rate * 5 / 3);
    uint64_t max_log_bytes = 0;
    const Task<> snapshots = RotateSnapshots(start_time);
    for (Instant due_time = start_time; due_time < end_time;
         due_time += std::chrono::round<Duration>(gaps_s(random_) * 1s)) {
      const Duration delay = due_time - runtime_.clock.Now();
      if (delay > 0ns) co_await Sleep(runtime_.clock, delay);
      const auto kind = static_cast<Kind>(kinds(random_));
      requests_.Add(RunRequest(kind, due_time));
      if (kind == kBatch)
        max_log_bytes = std::max(max_log_bytes, store_->GetStats().log_used_bytes);
      while (request_count_ > 4096) co_await Sleep(runtime_.clock, 100us);
    }
    while (request_count_ > 0) co_await Sleep(runtime_.clock, 1ms);
    fmt::print("p50/p99/p99.9 in us: commit {} page {} batch {} read {}; at most {} MiB of log\n",
               FormatPercentiles(latencies_[kCommit]), FormatPercentiles(latencies_[kPage]),
               FormatPercentiles(latencies_[kBatch]), FormatPercentiles(latencies_[kRead]),
               max_log_bytes / kMiB);
    co_return Status();
  }

 private:
  enum Kind : uint8_t { kCommit, kPage, kBatch, kRead, kKindCount };

  struct Chunk {
    ChunkId id;
    std::shared_ptr<StoredReplica> replica;
    Seq last_seq = 0;
    uint64_t commit_offset = 0;
    SnapshotId snapshot_id = 0;
  };

  Task<Status> FillStore() {
    std::ranges::generate_n(source_.data(), std::ssize(source_.view()), std::ref(random_));
    CLEAT_CO_RETURN_IF_ERROR(co_await Store::Format(disk_, {}));
    CLEAT_CO_ASSIGN_OR_RETURN(store_, co_await Store::Open(runtime_, disk_, {}));
    for (uint64_t index = 0; index < kVolumeCount * kChunksPerVolume; ++index) {
      const ChunkId id{VolumeId{1 + index / kChunksPerVolume}, index % kChunksPerVolume};
      CLEAT_CO_RETURN_IF_ERROR(co_await store_->CreateReplica(id, ReplicaId{1}, 1, 1));
      Chunk& chunk = chunks_.emplace_back(id, store_->FindReplica(id));
      CLEAT_CO_RETURN_IF_ERROR(co_await chunk.replica->GetRecordLog().Start(1, {}, 0));
      const uint64_t end_offset = kPageRegionBytes + (id.index == 0 ? kCommitRegionBytes : 0);
      for (uint64_t offset = 0; offset < end_offset; offset += kPageRegionBytes) {
        co_await WriteRange(chunk, {offset, kPageRegionBytes});
      }
    }
    co_return Status();
  }

  // In each interval, every volume in turn takes a snapshot and deletes its previous one.
  Task<> RotateSnapshots(Instant due_time) {
    for (uint64_t step = 0; options_.snapshot_interval_s > 0; ++step) {
      co_await Sleep(runtime_.clock, due_time - runtime_.clock.Now());
      due_time += Duration(options_.snapshot_interval_s * 1s) / kVolumeCount;
      for (uint64_t index = 0; index < kChunksPerVolume; ++index) {
        Chunk& chunk = chunks_[step % kVolumeCount * kChunksPerVolume + index];
        const SnapshotId previous_id = chunk.snapshot_id++;
        requests_.Add(CommitRecord(
            chunk, {MakeSnapshotMarker(chunk.id, chunk.snapshot_id, {previous_id, previous_id})}));
      }
    }
  }

  // The logarithm of the result is uniform.
  uint64_t DrawSize(uint64_t min_bytes, uint64_t max_bytes, uint64_t alignment) {
    std::uniform_real_distribution<> exponents(std::log(min_bytes), std::log(max_bytes));
    return AlignUp(static_cast<uint64_t>(std::exp(exponents(random_))), alignment);
  }

  ByteRange DrawCommitRange(Chunk& chunk) {
    constexpr std::array<uint64_t, 4> kBounds = {kSectorBytes, 4 * kKiB, 16 * kKiB, 128 * kKiB};
    const size_t index = commit_sizes_(random_);
    const uint64_t length = DrawSize(kBounds[index], kBounds[index + 1], kSectorBytes);
    if (chunk.commit_offset + length > kCommitRegionBytes) chunk.commit_offset = 0;
    const ByteRange range{kPageRegionBytes + chunk.commit_offset, length};
    chunk.commit_offset += length - kSectorBytes;  // The next commit rewrites the last sector.
    return range;
  }

  Task<> RunRequest(Kind kind, Instant due_time) {
    ++request_count_;
    const uint64_t first_index = volumes_(random_) * kChunksPerVolume;
    Chunk& chunk = chunks_[first_index + (kind == kCommit ? 0 : chunk_indexes_(random_))];
    const uint64_t page_offset = pages_(random_) * 37 * kPageBytes % kPageRegionBytes;
    if (kind == kCommit) {
      co_await WriteRange(chunk, DrawCommitRange(chunk));
    } else if (kind == kPage) {
      co_await WriteRange(chunk, {page_offset, kPageBytes >> random_() % 2});
    } else if (kind == kBatch) {
      const uint64_t length = DrawSize(128 * kKiB, kPageRegionBytes, kPageBytes);
      co_await WriteRange(chunk, {std::min(page_offset, kPageRegionBytes - length), length});
    } else {
      CLEAT_CHECK((co_await chunk.replica->GetReader().Read({page_offset, kPageBytes})).ok());
    }
    if (due_time >= measurement_time_) latencies_[kind].push_back(runtime_.clock.Now() - due_time);
    --request_count_;
  }

  // Copies and checksums the payload as a connection does: a bulk one in slices.
  Task<> WriteRange(Chunk& chunk, ByteRange range) {
    const bool is_bulk = range.length > kMaxSmallPayloadBytes;
    Record record{.header = {.chunk = chunk.id, .range = range, .type = RecordType::kWrite},
                  .payload = range.length % kBlockBytes == 0 ? Buffer::AllocateAligned(range.length)
                                                             : Buffer::Allocate(range.length),
                  .work_class = is_bulk ? WorkClass::kReplication : WorkClass::kForeground};
    for (uint64_t offset = 0; offset < range.length; offset += 64 * kKiB) {
      if (is_bulk) co_await runtime_.executor.WaitForSlice(WorkClass::kBacklog);
      const std::string_view part =
          source_.view().substr(0, range.length).substr(offset, 64 * kKiB);
      std::ranges::copy(part, record.payload.data() + offset);
      ComputeBlockCrcs(part, record.block_crcs);
    }
    co_await CommitRecord(chunk, std::move(record));
  }

  Task<> CommitRecord(Chunk& chunk, Record record) {
    record.header.epoch = 1;
    record.header.snapshot_id = chunk.snapshot_id;
    const Seq seq = record.header.seq = ++chunk.last_seq;
    StoredReplica& replica = *chunk.replica;
    const Task<Status> append = replica.GetRecordLog().Append(std::move(record));
    replica.GetReader().Publish(seq);
    CLEAT_CHECK((co_await append).ok());
    replica.GetCheckpointer().SetStableSeq(replica.GetState().contiguous_seq);
  }

  Runtime& runtime_;
  Disk& disk_;
  const MixOptions& options_;
  std::mt19937_64 random_;
  std::discrete_distribution<uint64_t> volumes_ = MakeZipfDistribution(kVolumeCount, 1);
  std::discrete_distribution<uint64_t> chunk_indexes_ = MakeZipfDistribution(kChunksPerVolume, 0.8);
  std::discrete_distribution<uint64_t> pages_ =
      MakeZipfDistribution(kPageRegionBytes / kPageBytes, 0.8);
  std::discrete_distribution<size_t> commit_sizes_{60, 32, 8};
  const Buffer source_ = Buffer::Allocate(kPageRegionBytes);
  Instant measurement_time_;
  std::array<std::vector<Duration>, kKindCount> latencies_;
  size_t request_count_ = 0;  // In progress.
  std::vector<Chunk> chunks_;
  std::unique_ptr<Store> store_;
  TaskGroup requests_;
};

Task<Status> RunOnThread(IoThread& thread, const MixOptions& options) {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::unique_ptr<Disk> disk, thread.OpenDisk(options.directory));
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<std::string> files, co_await disk->ListFiles());
  if (!files.empty()) {
    co_return Status(StatusCode::kInvalidArgument, "{} is not empty", options.directory.string());
  }
  MixBenchmark benchmark(thread.GetRuntime(), *disk, options);
  co_return co_await benchmark.Run();
}

}  // namespace

Status RunProgram(CLI::App& app, int argc, char** argv) {
  app.description("Measure one store's part of the database mix");
  MixOptions options;
  int disk_latency_us = 0;
  app.add_option("directory", options.directory, "An empty directory, which keeps the files")
      ->required();
  app.add_option("--rate", options.write_rate, "Writes/s")->check(CLI::Range(1.0, 1e6));
  app.add_option("--duration-s", options.duration_s)->check(CLI::Range(1, 3600));
  app.add_option("--disk-latency-us", disk_latency_us, "Injected")->check(CLI::Range(0, 1'000'000));
  app.add_option("--seed", options.seed);
  app.add_option("--snapshot-interval-s", options.snapshot_interval_s,
                 "For each volume; 0 takes none");
  app.parse(argc, argv);
  CLEAT_ASSIGN_OR_RETURN(const auto thread,
                         IoThread::Start("store", {.disk_latency = disk_latency_us * 1us}));
  return RunTaskAndWait(*thread, [&] { return RunOnThread(*thread, options); });
}

}  // namespace cleat
