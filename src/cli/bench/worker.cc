#include "cli/bench/worker.h"

#include <sys/prctl.h>

#include <algorithm>
#include <random>

#include "base/product_limits.h"
#include "cli/bench/data_pattern.h"
#include "cli/bench/load_generator.h"

namespace cleat::bench {
namespace {

constexpr uint64_t kTransferBytes = kMiB;
constexpr size_t kTransferDepth = 16;

constexpr std::string_view kMarkerPrefix = "cleat bench scratch volume, format ";

// It names the benchmark's own open, so it matches no longer once another writer has opened.
std::string MakeMarker(const OpenCondition& condition) {
  const std::string line = fmt::format("{}2, volume ID {}, writer epoch {}\n", kMarkerPrefix,
                                       condition.volume_id, condition.writer_epoch.value_or(0));
  std::string marker;
  while (marker.size() < kMarkerRange.length) marker += line;
  marker.resize(kMarkerRange.length);
  return marker;
}

// Alternates between the chunks so that all of their servers are busy. Stops early if
// `should_stop` returns true. Requests may remain outstanding.
void SubmitWorkingSet(VerifyingQueue& queue, TestedVolume& volume, Backend::Handle handle,
                      Operation operation, const std::function<bool()>& should_stop) {
  const uint64_t step = operation == Operation::kDiscard ? kChunkBytes : kTransferBytes;
  std::vector<ByteRange> remaining = volume.layout.GetAllRanges();
  while (!remaining.empty()) {
    for (ByteRange& range : remaining) {
      while (queue.IsFull() || queue.outstanding_count() >= kTransferDepth) queue.Poll(1s);
      if (should_stop()) return;
      const ByteRange part{range.offset, std::min(step, range.length)};
      queue.Submit({.volume = &volume, .handle = handle, .operation = operation, .range = part});
      range = ByteRange::FromBounds(part.end(), range.end());
    }
    std::erase_if(remaining, [](ByteRange range) { return range.empty(); });
  }
}

Status GetRequestError(const Measurement& measurement) {
  if (measurement.error_count == 0) return {};
  return Status(StatusCode::kIoError, "{}", measurement.first_error);
}

}  // namespace

Worker::Worker(const BenchmarkOptions& options, size_t worker_index, size_t worker_count,
               std::unique_ptr<Backend> backend)
    : options_(&options),
      worker_index_(worker_index),
      backend_(std::move(backend)),
      queue_(*backend_, measurement_) {
  // Independent of --seed: data from an earlier run must never match.
  std::random_device entropy;
  for (size_t index = worker_index; index < options.volume_names.size(); index += worker_count) {
    const uint64_t data_seed = std::uniform_int_distribution<uint64_t>()(entropy);
    volumes_.push_back(
        {.name = options.volume_names[index], .index = index, .model = VolumeModel(data_seed)});
  }
}

Status Worker::TransferMarker(Backend::Handle handle, Operation operation, std::string& data) {
  CLEAT_RETURN_IF_ERROR(backend_->Submit(handle, operation, kMarkerRange, data.data(), nullptr));
  std::vector<Backend::Completion> completions;
  while (completions.empty()) backend_->Poll(1s, completions);
  return completions.front().status;
}

Result<bool> Worker::HasForeignData(TestedVolume& volume, Backend::Handle handle) {
  CLEAT_ASSIGN_OR_RETURN(const bool is_allocated, backend_->HasAllocatedBlocks(volume.name));
  if (is_allocated) return true;
  // The model still describes an all-zero volume, so any other byte is a mismatch.
  Measurement scan;
  VerifyingQueue queue(*backend_, scan);
  SubmitWorkingSet(queue, volume, handle, Operation::kRead,
                   [&scan] { return scan.mismatch_count + scan.error_count > 0; });
  queue.Drain();
  if (scan.mismatch_count > 0) return true;
  CLEAT_RETURN_IF_ERROR(GetRequestError(scan));
  return false;
}

Status Worker::CheckVolumeIsUnused(TestedVolume& volume, Backend::Handle handle) {
  std::string header(kMarkerRange.length, '\0');
  CLEAT_RETURN_IF_ERROR(TransferMarker(handle, Operation::kRead, header));
  if (header == MakeMarker(volume.open_condition)) return {};
  if (header.starts_with(kMarkerPrefix)) {
    return {StatusCode::kConflict,
            "another program may have written to it since `cleat bench` last ran; use a new "
            "volume, or pass --overwrite to destroy the data and fence the volume's writer"};
  }
  bool has_data = FindPatternMismatch(kZeroKey, 0, header) != header.size();
  if (!has_data) {
    CLEAT_ASSIGN_OR_RETURN(has_data, HasForeignData(volume, handle));
  }
  if (!has_data && volume.open_condition.writer_epoch.value_or(0) == 0) return {};
  return {StatusCode::kConflict,
          "{}; use a new volume, or pass --overwrite to destroy the data and fence the volume's "
          "writer",
          has_data ? "it holds data that `cleat bench` did not write"
                   : "another program has opened it for writing"};
}

Status Worker::InspectVolume(TestedVolume& volume) {
  if (!options_->overwrite) {
    CLEAT_ASSIGN_OR_RETURN(volume.open_condition, options_->fetch_open_condition(volume.name));
  }
  CLEAT_ASSIGN_OR_RETURN(const Backend::OpenedVolume opened,
                         backend_->Open(volume.name, 0, /*is_writer=*/false));
  CLEAT_ASSIGN_OR_RETURN(
      volume.layout,
      PlanLayout(options_->workload, options_->volume_names.size(), opened.size_bytes));
  if (!options_->overwrite) CLEAT_RETURN_IF_ERROR(CheckVolumeIsUnused(volume, opened.handle));
  backend_->Close(opened.handle);
  return {};
}

Status Worker::InspectVolumes() {
  for (TestedVolume& volume : volumes_) {
    CLEAT_RETURN_IF_ERROR(
        InspectVolume(volume).WithContext(fmt::format("cannot use volume '{}'", volume.name)));
  }
  return {};
}

Status Worker::OpenVolume(TestedVolume& volume) {
  CLEAT_ASSIGN_OR_RETURN(Backend::OpenedVolume opened,
                         backend_->OpenWriter(volume.name, volume.open_condition));
  volume.writer = opened.handle;
  std::string marker = MakeMarker(opened.next_condition);
  // Each reader has its own client, as a read-only database node has.
  for (size_t index = 1; index <= options_->workload.reader_count; ++index) {
    CLEAT_ASSIGN_OR_RETURN(opened, backend_->Open(volume.name, index, /*is_writer=*/false));
    volume.readers.push_back(opened.handle);
  }
  return TransferMarker(volume.writer, Operation::kWrite, marker);
}

void Worker::TransferWorkingSets(Operation operation) {
  for (TestedVolume& volume : volumes_) {
    SubmitWorkingSet(queue_, volume, volume.writer, operation,
                     [this] { return measurement_.error_count > 0; });
  }
  queue_.Drain();
}

Status Worker::PrepareVolumes() {
  for (TestedVolume& volume : volumes_) {
    CLEAT_RETURN_IF_ERROR(
        OpenVolume(volume).WithContext(fmt::format("cannot prepare volume '{}'", volume.name)));
  }
  // Either operation gives every byte of the working set a known value.
  TransferWorkingSets(options_->workload.prefill ? Operation::kWrite : Operation::kDiscard);
  return GetRequestError(measurement_);
}

Status Worker::CheckWorkloadFits() const {
  const Workload& workload = options_->workload;
  for (const TestedVolume& volume : volumes_) {
    const Layout& layout = volume.layout;
    const uint64_t data_bytes = layout.data.empty() ? 0 : layout.data.front().length;
    if (workload.GetMaxRequestBytes(Region::kData) > data_bytes ||
        workload.GetMaxRequestBytes(Region::kLog) > layout.log.length ||
        workload.reader_count > volume.readers.size()) {
      return Status(StatusCode::kInvalidArgument,
                    "the workload does not fit volume '{}', which was prepared with {} data bytes "
                    "per chunk, {} log bytes and {} readers",
                    volume.name, data_bytes, layout.log.length, volume.readers.size());
    }
  }
  return {};
}

const Measurement& Worker::RunLoad(TimePoint start) {
  measurement_.requests.clear();
  measurement_.small_write_timeline.clear();
  measurement_.generator_lateness = {};
  measurement_.unsubmitted_count = 0;
  // The default slack of 50 microseconds would delay every timed wait. Only this thread changes.
  prctl(PR_SET_TIMERSLACK, 1UL);
  GeneratorOptions options = options_->generator;
  options.volume_count = options_->volume_names.size();
  options.seed = DeriveKey(options.seed, worker_index_);
  LoadGenerator(options_->workload, options, volumes_, queue_, measurement_).Run(start);
  return measurement_;
}

const Measurement& Worker::ReadBackVolumes() {
  TransferWorkingSets(Operation::kRead);
  if (measurement_.error_count > 0) return measurement_;
  for (const TestedVolume& volume : volumes_) {
    for (const ByteRange range : volume.layout.GetAllRanges()) {
      measurement_.read_back_bytes += range.length;
    }
  }
  return measurement_;
}

}  // namespace cleat::bench
