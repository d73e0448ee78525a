// `cleat inspect`: what a stopped chunkserver would recover from its data directory.

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <regex>
#include <set>

#include "base/files.h"
#include "base/parse.h"
#include "base/product_limits.h"
#include "cli/file_lock.h"
#include "cli/inspect/salvage.h"
#include "cli/report.h"
#include "io/overlay_disk.h"
#include "io/run_task.h"
#include "store/log/log_file.h"
#include "store/store.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

// A chunkserver that was just killed holds the lock until its I/O has ended.
constexpr Duration kLockTimeout = 2s;
constexpr uint64_t kExportStepBytes = 1 * kMiB;

struct InspectOptions {
  fs::path data_directory;
  fs::path export_directory;
  std::vector<std::string> ranges;
};

Result<ByteRange> ParseChunkRange(std::string_view text) {
  const size_t separator_index = text.find('+');
  if (separator_index == std::string_view::npos) {
    return Status(StatusCode::kInvalidArgument, "--range '{}' is not OFFSET+LENGTH", text);
  }
  CLEAT_ASSIGN_OR_RETURN(const uint64_t offset, ParseSize(text.substr(0, separator_index)));
  CLEAT_ASSIGN_OR_RETURN(const uint64_t length, ParseSize(text.substr(separator_index + 1)));
  const ByteRange range{offset, length};
  if (range.FitsWithin(kChunkBytes)) return range;
  return Status(StatusCode::kOutOfRange, "--range '{}' exceeds the chunk size of {}", text,
                FormatSize(kChunkBytes));
}

// Returns a lock on the directory, so that no other export finds it empty too.
Result<UniqueFd> CreateExportDirectory(const InspectOptions& options) {
  std::error_code error;
  const fs::path relative = fs::relative(options.export_directory, options.data_directory, error);
  if (!error && !relative.empty() && *relative.begin() != "..") {
    return Status(StatusCode::kInvalidArgument, "--export {} is inside the data directory",
                  options.export_directory.string());
  }
  umask(S_IRWXG | S_IRWXO);  // The directory may exist, and be readable by others.
  std::vector<fs::path> new_directories;
  for (fs::path path = options.export_directory; path.has_relative_path() && !FileExists(path);
       path = path.parent_path()) {
    new_directories.push_back(path);
  }
  CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(options.export_directory));
  for (const fs::path& path : new_directories) CLEAT_RETURN_IF_ERROR(SyncParentDirectory(path));
  UniqueFd lock(open(options.export_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // Some network file systems cannot lock a directory, which must not prevent a rescue.
  if (lock && flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return Status(StatusCode::kConflict, "--export {} is in use by another process",
                  options.export_directory.string());
  }
  if (fs::is_empty(options.export_directory, error)) return lock;
  return Status(StatusCode::kAlreadyExists, "--export {} is not an empty directory",
                options.export_directory.string());
}

// Also syncs the directory entry of `path`.
Status SyncFile(const fs::path& path) {
  const UniqueFd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0 || fsync(file.get()) != 0) {
    return Status::FromErrno(errno, fmt::format("cannot sync {}", path.string()));
  }
  return SyncParentDirectory(path);
}

// Writes the bytes of `range` that are not zeros to `file`. Adds those that are damaged or
// unreadable to `damage` instead. Records begin and end at `record_bounds`.
Task<Status> ExportRange(Runtime& runtime, StoredReplica& replica, ByteRange range,
                         const std::set<uint64_t>& record_bounds, std::ofstream& file,
                         RangeSet& damage) {
  static const std::string kZeros(kExportStepBytes, '\0');
  const Result<Buffer> data = co_await replica.GetReader().Read(range);
  if (data.ok()) {
    if (kZeros.starts_with(data->view())) co_return Status();
    file.seekp(static_cast<std::streamoff>(range.offset));
    file << data->view();
    co_return Status();
  }
  const StatusCode code = data.status().code();
  if (code != StatusCode::kCorruptData && code != StatusCode::kIoError) co_return data.status();
  const uint64_t first_offset = AlignDown(range.offset, kBlockBytes);
  if (range.end() <= first_offset + kBlockBytes) {
    std::set<uint64_t> part_ends(record_bounds.upper_bound(range.offset),
                                 record_bounds.lower_bound(range.end()));
    part_ends.insert(range.end());
    const BlockFragments fragments = co_await SalvageFragments(runtime, replica, first_offset);
    for (const ByteRange intact : fragments.ListIntactRanges()) {
      if (const ByteRange part = intact.Intersect(range); !part.empty())
        part_ends.insert({part.offset, part.end()});
    }
    part_ends.erase(range.offset);
    if (part_ends.size() == 1) {
      damage.Insert(range);
      co_return Status();
    }
    for (uint64_t offset = range.offset; const uint64_t end : part_ends) {
      CLEAT_CO_RETURN_IF_ERROR(co_await ExportRange(runtime, replica, {offset, end - offset},
                                                    record_bounds, file, damage));
      offset = end;
    }
    co_return Status();
  }
  for (uint64_t offset = first_offset; offset < range.end(); offset += kBlockBytes) {
    CLEAT_CO_RETURN_IF_ERROR(co_await ExportRange(
        runtime, replica, range.Intersect({offset, kBlockBytes}), record_bounds, file, damage));
  }
  co_return Status();
}

// Writes a sparse file that has each byte of `ranges` at its offset in the chunk, other than those
// that it adds to `damage`.
Task<Status> ExportReplica(Runtime& runtime, StoredReplica& replica, std::vector<ByteRange> ranges,
                           fs::path path, RangeSet& damage) {
  replica.GetReader().PublishAll();
  std::set<uint64_t> record_bounds;
  for (const LogRun& run : replica.GetRecordLog().ListRecords()) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      if (const auto header = replica.GetRecordLog().FindHeader(run.epoch, seq))
        record_bounds.insert({header->range.offset, header->range.end()});
    }
  }
  std::ofstream file(path, std::ios::binary);
  for (const ByteRange range : ranges) {
    for (uint64_t offset = range.offset; file && offset < range.end(); offset += kExportStepBytes) {
      CLEAT_CO_RETURN_IF_ERROR(co_await ExportRange(runtime, replica,
                                                    range.Intersect({offset, kExportStepBytes}),
                                                    record_bounds, file, damage));
    }
  }
  file.close();
  if (file && truncate(path.c_str(), kChunkBytes) == 0) co_return Status();
  co_return Status::FromErrno(errno, fmt::format("cannot write {}", path.string()));
}

// Collects the report. A damaged shard or replica is an entry in `errors`, and stops nothing else.
class Inspector {
 public:
  Inspector(Runtime& runtime, const InspectOptions& options, std::vector<ByteRange> export_ranges)
      : runtime_(runtime), options_(options), export_ranges_(std::move(export_ranges)) {}

  Task<Status> InspectShards() {
    CLEAT_CO_ASSIGN_OR_RETURN(const auto disk,
                              OpenOverlayDisk(runtime_.clock, options_.data_directory));
    CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<std::string> files, co_await disk->ListFiles());
    const auto log_count = std::ranges::count_if(
        files, [](const std::string& name) { return name.ends_with(".log"); });
    if (!std::ranges::binary_search(files, GetLogFileName(0))) {
      if (!options_.export_directory.empty()) SalvageImages(files, 0);
      if (!errors_.empty()) co_return Status();
      co_return Status(StatusCode::kNotFound, "{} has no {}: it is not a formatted data directory",
                       options_.data_directory.string(), GetLogFileName(0));
    }
    for (uint32_t index = 0; index < log_count; ++index) {
      AddIfError(co_await InspectShard(*disk, files, index));
    }
    co_return Status();
  }

  Status PrintResult(const GlobalOptions& global) const {
    PrintReport(global, {{"replicas", replicas_}, {"images", images_}, {"errors", errors_}}, rows_);
    if (errors_.empty()) return {};
    return {StatusCode::kCorruptData, "{}", fmt::join(errors_, "; ")};
  }

 private:
  Task<Status> InspectShard(Disk& disk, const std::vector<std::string>& files,
                            uint32_t shard_index) {
    StoreOptions store_options{.shard_index = shard_index,
                               .upgrades_images = false,
                               .merges_layers = false,
                               .rebuilds_summaries = true};
    if (const Result<LogFile> log = co_await LogFile::Open(disk, shard_index); log.ok()) {
      store_options.log_bytes = log->GetSuperblock().log_bytes;
    }
    const auto opened = co_await Store::Open(runtime_, disk, store_options);
    if (opened.status().code() == StatusCode::kCorruptData && !options_.export_directory.empty()) {
      SalvageImages(files, shard_index);
    }
    CLEAT_CO_RETURN_IF_ERROR(opened);
    const auto& store = *opened;
    for (const ChunkId chunk : store->ListReplicas()) {
      const std::shared_ptr<StoredReplica> replica = store->FindReplica(chunk);
      AddReplica(chunk, shard_index, *replica);
      if (options_.export_directory.empty()) continue;
      const fs::path path = options_.export_directory /
                            fmt::format("volume-{}-chunk-{}", chunk.volume.value, chunk.index);
      RangeSet damage;
      const ReplicaState& state = replica->GetState();
      const bool is_incomplete = state.checkpoint_seq < state.image_valid_at || state.IsPartial();
      Task<Status> writing = is_incomplete
                                 ? SalvageReplica(runtime_, *replica, export_ranges_, path, damage)
                                 : ExportReplica(runtime_, *replica, export_ranges_, path, damage);
      const Status status = co_await writing;
      if (status.ok()) {
        AddExport(replicas_.back(), path, damage);
        if (is_incomplete)
          errors_.push_back(fmt::format(
              "{} mixes older and newer blocks, as a block copy is unfinished", path.string()));
      } else {
        unlink(path.c_str());
      }
      AddIfError(status.WithContext(fmt::format("chunk {} was not exported", chunk)));
    }
    co_return Status();
  }

  void AddReplica(ChunkId chunk, uint32_t shard_index, StoredReplica& replica) {
    const ReplicaState& state = replica.GetState();
    ReportJson records = ReportJson::array();
    std::vector<std::string> record_texts;
    for (const LogRun& run : replica.GetRecordLog().ListRecords()) {
      records.push_back(
          {{"epoch", run.epoch}, {"first_seq", run.first_seq}, {"last_seq", run.last_seq}});
      record_texts.push_back(fmt::format("{}:{}-{}", run.epoch, run.first_seq, run.last_seq));
    }
    replicas_.push_back(
        {{"volume_id", chunk.volume.value},
         {"chunk_index", chunk.index},
         {"shard", shard_index},
         {"replica_id", fmt::to_string(state.replica_id.value)},
         {"sealed_epoch", state.sealed_epoch},
         {"started_epoch", state.started_epoch},
         {"writer_epoch", replica.GetRecordLog().BuildRequestTable().GetWriterEpoch()},
         {"checkpoint_seq", state.checkpoint_seq},
         {"floor_seq", state.floor.seq},
         {"contiguous_seq", state.contiguous_seq},
         {"image_valid_at", state.image_valid_at},
         {"allocated_bytes", state.allocated_bytes},
         {"snapshot_id", state.frozen_id},
         {"snapshot_layers", replica.GetSnapshotReader().ListSnapshots()},
         {"records", records}});
    rows_.push_back({fmt::to_string(chunk.volume.value), fmt::to_string(chunk.index),
                     fmt::to_string(state.sealed_epoch), fmt::to_string(state.started_epoch),
                     fmt::to_string(state.checkpoint_seq),
                     FormatApproximateSize(state.allocated_bytes),
                     fmt::to_string(fmt::join(record_texts, " "))});
    if (state.is_damaged || !state.damage.IsEmpty()) {
      AddIfError({StatusCode::kCorruptData, "chunk {} is damaged", chunk});
    }
  }

  void SalvageImages(const std::vector<std::string>& files, uint32_t shard_index) {
    // A merged log has the images of all earlier shards.
    const bool is_only_log = !std::ranges::binary_search(files, GetLogFileName(1));
    const std::regex pattern(
        fmt::format(R"({}{}-chunk-(\d+)\.(\d+)-([0-9a-f]{{1,16}})(?:\.(\d{{1,10}}))?\.image)",
                    kStoreFilePrefix, is_only_log ? R"(\d+)" : fmt::to_string(shard_index)));
    std::map<fs::path, ImageFiles> replicas;  // By export file.
    for (const std::string& name : files) {
      std::smatch match;
      if (!std::regex_match(name, match, pattern)) continue;
      ImageFiles& images =
          replicas[options_.export_directory / match.format("volume-$1-chunk-$2-image-$3")];
      images.image_id = std::stoull(match[3], nullptr, 16);
      images.paths[match[4].matched ? std::stoull(match[4]) : 0] = options_.data_directory / name;
    }
    std::map<fs::path, std::vector<uint64_t>> hidden_layers;
    for (const auto& [path, images] : replicas) {
      RangeSet damage;
      const auto hidden_numbers = SalvageImage(images, export_ranges_, path, damage);
      AddIfError(hidden_numbers.status());
      if (!hidden_numbers.ok()) continue;
      hidden_layers[path] = *hidden_numbers;
      AddExport(images_.emplace_back(), path, damage);
      errors_.push_back(fmt::format("{} lacks the writes that only the log has", path.string()));
    }
    // These come last, as the export directory may run out of space.
    for (const auto& [path, numbers] : hidden_layers) {
      for (const uint64_t number : numbers) ExportLayer(replicas.at(path), number, path);
    }
  }

  void ExportLayer(const ImageFiles& images, uint64_t number, const fs::path& image_export) {
    const fs::path path = fmt::format("{}-layer-{}", image_export.string(), number);
    RangeSet damage;
    const Status status = SalvageLayer(images, number, export_ranges_, path, damage);
    AddIfError(status);
    if (!status.ok()) return;
    AddExport(images_.emplace_back(), path, damage);
    errors_.push_back(fmt::format(
        "{} has the blocks of an earlier snapshot, which clones may share", path.string()));
  }

  void AddExport(ReportJson& entry, const fs::path& path, const RangeSet& damage) {
    ReportJson ranges = ReportJson::array();
    std::vector<std::string> range_texts;
    for (const ByteRange range : damage.GetRanges()) {
      ranges.push_back({{"offset", range.offset}, {"length", range.length}});
      range_texts.push_back(fmt::format("{}+{}", range.offset, range.length));
    }
    entry["export_file"] = path.string();
    entry["missing_ranges"] = ranges;
    AddIfError(SyncFile(path));
    if (damage.IsEmpty()) return;
    AddIfError({StatusCode::kCorruptData, "{} has zeros instead of the damaged bytes {}",
                path.string(), fmt::join(range_texts, ", ")});
  }

  void AddIfError(const Status& status) {
    if (!status.ok()) errors_.emplace_back(status.message());
  }

  Runtime& runtime_;
  const InspectOptions& options_;
  std::vector<ByteRange> export_ranges_;
  ReportJson replicas_ = ReportJson::array();
  ReportJson images_ = ReportJson::array();  // The exports of a damaged store.
  std::vector<std::string> errors_;
  ReportRows rows_ = {{"VOLUME ID", "CHUNK", "SEALED", "STARTED", "CHECKPOINT", "ALLOCATED",
                       "RECORDS (EPOCH:SEQ)"}};
};

Status InspectDirectory(const GlobalOptions& global, const InspectOptions& options) {
  std::vector<ByteRange> ranges;
  for (const std::string& text : options.ranges) {
    CLEAT_ASSIGN_OR_RETURN(ranges.emplace_back(), ParseChunkRange(text));
  }
  if (!ranges.empty() && options.export_directory.empty()) {
    return {StatusCode::kInvalidArgument, "--range requires --export"};
  }
  if (ranges.empty()) ranges.push_back({0, kChunkBytes});
  // A copy of a directory may lack the lock file.
  const fs::path lock_path = options.data_directory / "lock";
  UniqueFd lock;
  if (FileExists(lock_path)) {
    CLEAT_ASSIGN_OR_RETURN(lock, LockFile(lock_path, kLockTimeout, LockMode::kShared));
  }
  UniqueFd export_lock;
  if (!options.export_directory.empty()) {
    CLEAT_ASSIGN_OR_RETURN(export_lock, CreateExportDirectory(options));
  }

  CLEAT_ASSIGN_OR_RETURN(const auto thread, IoThread::Start("inspect", {.polling = false}));
  Inspector inspector(thread->GetRuntime(), options, std::move(ranges));
  CLEAT_RETURN_IF_ERROR(RunTaskAndWait(*thread, [&] { return inspector.InspectShards(); }));
  return inspector.PrintResult(global);
}

void DefineInspect(Command cleat) {
  const Command command = cleat.AddSubcommand(
      "inspect", "List or export the replicas of a stopped chunkserver, changing nothing");
  auto& options = command.MakeOptions<InspectOptions>();
  command.AddOption("DATA_DIRECTORY", options.data_directory, "The chunkserver's data directory")
      .Require();
  command.AddOption("--export", options.export_directory,
                    "Write each replica's contents to a sparse file in this empty directory");
  command.AddOption("--range", options.ranges, "Export only these parts of each chunk")
      .SetValueName("OFFSET+LENGTH");
  command.SetAction(
      [&options](const GlobalOptions& global) { return InspectDirectory(global, options); });
}

const CommandRegistration kRegistration(DefineInspect);

}  // namespace
}  // namespace cleat
