// Measures one store without replication: write amplification, reads after random overwrites,
// restart time and space, and the cost of snapshots. Every read is verified.

#include <fmt/format.h>
#include <sys/resource.h>

#include <chrono>
#include <cstring>
#include <filesystem>
#include <random>

#include "base/concurrency.h"
#include "base/product_limits.h"
#include "common/program.h"
#include "io/run_task.h"
#include "store/store.h"

namespace cleat {
namespace {

constexpr ChunkId kChunk{VolumeId{1}, 0};
constexpr uint64_t kPageBytes = 16 * kKiB;
constexpr uint64_t kWriteDepth = 64;

class StoreBenchmark {
 public:
  StoreBenchmark(Runtime& runtime, Disk& disk, StoreOptions options, uint64_t data_bytes)
      : runtime_(runtime), disk_(disk), options_(options), page_seqs_(data_bytes / kPageBytes) {}

  Task<Status> Run(uint64_t snapshot_count) {
    CLEAT_CO_RETURN_IF_ERROR(co_await Store::Format(disk_, options_));
    CLEAT_CO_ASSIGN_OR_RETURN(store_, co_await Store::Open(runtime_, disk_, options_));
    CLEAT_CO_RETURN_IF_ERROR(co_await store_->CreateReplica(kChunk, ReplicaId{1}, 1, 1));
    replica_ = store_->FindReplica(kChunk);
    CLEAT_CO_RETURN_IF_ERROR(co_await replica_->GetRecordLog().Start(1, {}, 0));
    const uint64_t page_count = page_seqs_.size();
    CLEAT_CO_RETURN_IF_ERROR(co_await WritePages("sequential fill", page_count, false));
    CLEAT_CO_RETURN_IF_ERROR(co_await ReadAll("read after fill"));
    if (snapshot_count > 0) co_return co_await MeasureSnapshots(snapshot_count);
    CLEAT_CO_RETURN_IF_ERROR(co_await WritePages("random overwrite", 2 * page_count, true));
    CLEAT_CO_RETURN_IF_ERROR(co_await ReadAll("read after overwrite"));
    CLEAT_CO_RETURN_IF_ERROR(co_await Reopen());
    co_return co_await WritePages("first checkpoint", 1, true);
  }

 private:
  double GetSecondsSince(Instant start) const {
    return std::chrono::duration<double>(runtime_.clock.Now() - start).count();
  }

  uint64_t GetWrittenBytes() const {
    return store_->GetStats().log_bytes_written + store_->GetStats().image_bytes_written;
  }

  // As many pages are overwritten, between all snapshots together, as the chunk has.
  Task<Status> MeasureSnapshots(uint64_t snapshot_count) {
    CLEAT_CO_RETURN_IF_ERROR(co_await ReopenAndRead("without snapshots"));
    while (snapshot_id_ < snapshot_count) {
      ++snapshot_id_;
      CLEAT_CO_RETURN_IF_ERROR(co_await WriteAndCheckpoint(
          std::max<uint64_t>(page_seqs_.size() / snapshot_count, 1), true));
    }
    CLEAT_CO_RETURN_IF_ERROR(co_await ReopenAndRead("with snapshots"));
    const Instant start = runtime_.clock.Now();
    Record deletion{MakeSnapshotMarker(kChunk, snapshot_id_, {1, snapshot_id_})};
    deletion.header.epoch = 1;
    deletion.header.seq = ++last_seq_;
    CLEAT_CO_RETURN_IF_ERROR(co_await replica_->GetRecordLog().Append(deletion));
    CLEAT_CO_RETURN_IF_ERROR(co_await WriteAndCheckpoint(1, true));
    while (replica_->GetState().allocated_bytes > page_seqs_.size() * kPageBytes) {
      co_await Sleep(runtime_.clock, 10ms);
    }
    fmt::print("deletion of all snapshots: {:.3f} s\n", GetSecondsSince(start));
    co_return co_await ReopenAndRead("after the deletion");
  }

  Task<Status> ReopenAndRead(const char* label) {
    constexpr int kReadCount = 5000;
    CLEAT_CO_RETURN_IF_ERROR(co_await Reopen());
    for (const char* cache_state : {"cold", "warm"}) {
      const Instant start = runtime_.clock.Now();
      for (int index = 0; index < kReadCount; ++index) {
        const uint64_t page_index = runtime_.random() % page_seqs_.size();
        CLEAT_CO_RETURN_IF_ERROR(co_await ReadPages({page_index * kPageBytes, kPageBytes}));
      }
      fmt::print("{}: {:.1f} us per random read with a {} table cache\n", label,
                 GetSecondsSince(start) * 1e6 / kReadCount, cache_state);
      CLEAT_CO_RETURN_IF_ERROR(co_await ReadAll(label));
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("{}: {} descriptors, {} MiB of cached tables, peak memory {} MiB\n", label,
               std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}),
               store_->GetStats().cached_table_bytes / kMiB, usage.ru_maxrss / 1024);
    co_return Status();
  }

  Task<Status> WritePage(uint64_t page_index) {
    const Seq seq = page_seqs_[page_index] = ++last_seq_;
    Record record{{.epoch = 1,
                   .seq = seq,
                   .range = {page_index * kPageBytes, kPageBytes},
                   .type = RecordType::kWrite,
                   .snapshot_id = snapshot_id_},
                  Buffer::AllocateAligned(kPageBytes)};
    std::memset(record.payload.data(), static_cast<int>(seq), kPageBytes);
    std::memcpy(record.payload.data(), &seq, sizeof(seq));
    CLEAT_CO_RETURN_IF_ERROR(co_await replica_->GetRecordLog().Append(std::move(record)));
    replica_->GetCheckpointer().SetStableSeq(replica_->GetState().contiguous_seq);
    co_return Status();
  }

  Task<Status> WriteAndCheckpoint(uint64_t write_count, bool is_random) {
    TaskWindow writes;
    for (uint64_t index = 0; index < write_count && !writes.HasFailed(); ++index) {
      writes.Add(WritePage(is_random ? runtime_.random() % page_seqs_.size() : index));
      co_await writes.WaitUntilBelow(kWriteDepth);
    }
    CLEAT_CO_RETURN_IF_ERROR(co_await writes.Drain());
    while (replica_->GetState().checkpoint_seq < last_seq_) {
      CLEAT_CO_RETURN_IF_ERROR(co_await replica_->GetCheckpointer().CheckpointNow());
    }
    co_return Status();
  }

  Task<Status> WritePages(const char* label, uint64_t write_count, bool is_random) {
    const Instant start = runtime_.clock.Now();
    const uint64_t start_bytes = GetWrittenBytes();
    CLEAT_CO_RETURN_IF_ERROR(co_await WriteAndCheckpoint(write_count, is_random));
    CLEAT_CO_ASSIGN_OR_RETURN(const DiskSpace space, disk_.GetSpace());
    fmt::print("{}: {:.3f} s, {:.0f} writes/s, write amplification {:.2f}, {} MiB free\n", label,
               GetSecondsSince(start), static_cast<double>(write_count) / GetSecondsSince(start),
               static_cast<double>(GetWrittenBytes() - start_bytes) /
                   static_cast<double>(write_count * kPageBytes),
               space.available_bytes / kMiB);
    co_return Status();
  }

  Task<Status> ReadPages(ByteRange range) {
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await replica_->GetReader().Read(range));
    for (uint64_t page_offset = 0; page_offset < range.length; page_offset += kPageBytes) {
      const Seq expected_seq = page_seqs_[(range.offset + page_offset) / kPageBytes];
      CLEAT_CHECK(bytes.view().substr(page_offset).starts_with(ViewBytes(expected_seq)));
    }
    co_return Status();
  }

  Task<Status> ReadAll(const char* label) {
    const Instant start = runtime_.clock.Now();
    const uint64_t data_bytes = page_seqs_.size() * kPageBytes;
    for (uint64_t offset = 0; offset < data_bytes; offset += kMiB) {
      CLEAT_CO_RETURN_IF_ERROR(co_await ReadPages({offset, kMiB}));
    }
    fmt::print("{}: {:.0f} MiB/s in sequential 1 MiB reads\n", label,
               static_cast<double>(data_bytes) / kMiB / GetSecondsSince(start));
    co_return Status();
  }

  Task<Status> Reopen() {
    co_await Sleep(runtime_.clock, 200ms);  // No I/O of the old store may be in progress.
    store_.reset();
    const Instant start = runtime_.clock.Now();
    CLEAT_CO_ASSIGN_OR_RETURN(store_, co_await Store::Open(runtime_, disk_, options_));
    replica_ = store_->FindReplica(kChunk);
    fmt::print("restart: {:.3f} s\n", GetSecondsSince(start));
    co_return Status();
  }

  Runtime& runtime_;
  Disk& disk_;
  const StoreOptions options_;
  std::vector<Seq> page_seqs_;
  Seq last_seq_ = 0;
  SnapshotId snapshot_id_ = 0;
  std::shared_ptr<StoredReplica> replica_;
  std::unique_ptr<Store> store_;
};

Task<Status> RunOnThread(IoThread& thread, std::filesystem::path directory, StoreOptions options,
                         uint64_t data_bytes, uint64_t snapshot_count) {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::unique_ptr<Disk> disk, thread.OpenDisk(directory));
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<std::string> files, co_await disk->ListFiles());
  if (!files.empty()) {
    co_return Status(StatusCode::kInvalidArgument, "{} is not empty", directory.string());
  }
  StoreBenchmark benchmark(thread.GetRuntime(), *disk, options, data_bytes);
  co_return co_await benchmark.Run(snapshot_count);
}

}  // namespace

Status RunProgram(CLI::App& app, int argc, char** argv) {
  app.description("Measure one store without replication");
  std::filesystem::path directory;
  uint64_t data_mib = 1024;
  uint64_t snapshot_count = 0;
  StoreOptions options{.log_bytes = 256 * kMiB};
  app.add_option("directory", directory, "An empty directory, which keeps the files")->required();
  app.add_option("--data-mib", data_mib)->check(CLI::Range(uint64_t{1}, kChunkBytes / kMiB));
  app.add_option("--snapshots", snapshot_count, "Measure reads behind this many snapshots instead");
  app.add_option("--open-images", options.max_open_image_count)->check(CLI::PositiveNumber);
  app.parse(argc, argv);
  CLEAT_ASSIGN_OR_RETURN(const auto thread, IoThread::Start("store", {.submits_directly = true}));
  return RunTaskAndWait(*thread, [&] {
    return RunOnThread(*thread, directory, options, data_mib * kMiB, snapshot_count);
  });
}

}  // namespace cleat
