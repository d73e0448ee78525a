#include "base/crc32c.h"
#include "base/files.h"
#include "cli/admin_session.h"
#include "cli/credentials/recorded_revocations.h"
#include "cli/recovery_summary.h"
#include "cli/report.h"
#include "controller/metadata/metadata_keys.h"
#include "rpc/admin_methods.h"
#include "rpc/chunk_record.h"
#include "rpc/metadata.pb.h"

namespace cleat {
namespace {

constexpr uint64_t kBackupMagic = 0x4154454d41454c43;  // "CLEAMETA"
constexpr uint32_t kBackupFormatVersion = 1;
constexpr uint64_t kMaxBackupBytes = 2 * kGiB - 1;  // The limit of a protocol buffer.
constexpr int kMaxSymbolicLinkCount = 40;           // As in Linux.
constexpr size_t kRestorePageBytes = kMiB;
constexpr int kMaxRestoreUploadCount = 3;
constexpr Duration kRestoreTimeout = 10min;
constexpr Duration kRestoreAttemptTimeout = 10s;

// A backup file is this header, then one proto::BackupPage that has every entry.
struct BackupHeader {
  uint64_t magic = kBackupMagic;
  uint32_t format_version = kBackupFormatVersion;
  uint32_t body_crc = 0;
};

struct MetadataOptions {
  std::filesystem::path file;
  bool overwrite = false;
  std::vector<std::string> node_names;
  std::vector<std::string> lost_controller_addresses;
};

Result<proto::BackupPage> ReadBackupFile(const std::filesystem::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const std::string contents, ReadWholeFile(path, kMaxBackupBytes));
  std::string_view body = contents;
  const auto header = ConsumeStruct<BackupHeader>(body);
  if (!header || header->magic != kBackupMagic) {
    return Status(StatusCode::kInvalidArgument, "{} is not a Cleat metadata backup", path.string());
  }
  if (header->format_version != kBackupFormatVersion) {
    return Status(StatusCode::kUnsupportedVersion,
                  "{} has format version {}; this release reads version {}", path.string(),
                  header->format_version, kBackupFormatVersion);
  }
  proto::BackupPage backup;
  if (body.empty() || ComputeCrc32c(body) != header->body_crc ||
      !backup.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return Status(StatusCode::kCorruptData, "{} is truncated or corrupt: its checksum differs",
                  path.string());
  }
  return backup;
}

struct BackupOrigin {
  uint64_t cluster_id = 0;
  uint64_t version = 0;  // The highest of any entry.
};

BackupOrigin FindOrigin(const proto::BackupPage& backup) {
  BackupOrigin origin;
  for (const proto::MetadataEntry& entry : backup.entries()) {
    if (entry.key().starts_with(kChunkKeyPrefix)) {
      std::string_view bytes = entry.value();
      const ChunkRecord record = ConsumeStruct<ChunkRecord>(bytes).value_or(ChunkRecord());
      origin.version = std::max(origin.version, record.version);
    } else if (proto::VersionedRecord record; record.ParseFromString(entry.value())) {
      origin.version = std::max(origin.version, record.version());
    }
    if (proto::ClusterRecord cluster;
        entry.key() == kClusterKey && cluster.ParseFromString(entry.value())) {
      origin.cluster_id = cluster.cluster_id();
    }
  }
  return origin;
}

// Fails if `path` has a backup that may be needed although `backup` exists.
Status CheckCanReplaceFile(const std::filesystem::path& path, const proto::BackupPage& backup) {
  const Result<proto::BackupPage> earlier = ReadBackupFile(path);
  const StatusCode code = earlier.status().code();
  if (code == StatusCode::kNotFound || code == StatusCode::kInvalidArgument ||
      code == StatusCode::kCorruptData) {
    return {};
  }
  CLEAT_RETURN_IF_ERROR(earlier.status());
  const BackupOrigin old_origin = FindOrigin(*earlier);
  const BackupOrigin new_origin = FindOrigin(backup);
  std::string reason = backup.deficiency();
  if (old_origin.cluster_id != new_origin.cluster_id) {
    reason = fmt::format("it is of cluster {:016x}, and the controllers serve cluster {:016x}",
                         old_origin.cluster_id, new_origin.cluster_id);
  } else if (old_origin.version > new_origin.version) {
    reason = fmt::format("it has metadata version {}, and etcd has only {}", old_origin.version,
                         new_origin.version);
  }
  if (reason.empty()) return {};
  return {StatusCode::kConflict,
          "the backup in {} was not replaced: {}. To back up now, name another file", path.string(),
          reason};
}

// Also follows a link whose target does not exist yet, unlike std::filesystem::weakly_canonical.
Result<std::filesystem::path> FollowSymbolicLinks(std::filesystem::path path) {
  for (int count = 0; count < kMaxSymbolicLinkCount; ++count) {
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(path, error);
    if (error) return path;
    path = path.parent_path() / target;
  }
  return Status::FromErrno(ELOOP, fmt::format("cannot write {}", path.string()));
}

void PrintEntryCount(const GlobalOptions& global, const MetadataOptions& options,
                     const proto::BackupPage& backup, std::string_view verb) {
  PrintReport(
      global, {{"file", options.file.string()}, {"entry_count", backup.entries_size()}},
      {{fmt::format("{} {} entries ({})", verb, backup.entries_size(), options.file.string())}});
}

Status BackUpMetadata(const GlobalOptions& global, const MetadataOptions& options) {
  if (!options.overwrite && FileExists(options.file)) {
    return {StatusCode::kAlreadyExists, "{} exists; pass --overwrite to replace it",
            options.file.string()};
  }
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  proto::BackupPage backup;
  ProgressPrinter progress;
  do {
    CLEAT_ASSIGN_OR_RETURN(const auto page, session->Call(kBackUpMetadata, backup.next()));
    backup.clear_next();
    backup.MergeFrom(page);
    progress.Update(fmt::format("read {} entries", backup.entries_size()));
  } while (backup.has_next());
  CLEAT_ASSIGN_OR_RETURN(const std::filesystem::path path, FollowSymbolicLinks(options.file));
  std::error_code error;
  if (FileExists(path) && !std::filesystem::is_regular_file(path, error)) {
    return {StatusCode::kInvalidArgument, "cannot write {}: it is not a regular file",
            path.string()};
  }
  CLEAT_RETURN_IF_ERROR(CheckCanReplaceFile(path, backup));
  backup.clear_deficiency();
  const std::string body = backup.SerializeAsString();
  const BackupHeader header{.body_crc = ComputeCrc32c(body)};
  CLEAT_RETURN_IF_ERROR(
      WriteWholeFile(path, std::string(ViewBytes(header)) + body,
                     options.overwrite ? ExistingFile::kReplace : ExistingFile::kKeep));
  PrintEntryCount(global, options, backup, "Backed up");
  return {};
}

Status RestoreMetadata(const GlobalOptions& global, const MetadataOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(proto::BackupPage backup, ReadBackupFile(options.file));
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  session->AllowOtherCluster();
  // Upgraded chunkservers have these too, so a failure must not prevent the recovery.
  if (const Status status = AddRecordedRevocations(global, backup); !status.ok()) {
    fmt::print(stderr, "cleat: not using the revocations in the authority's directory: {}\n",
               status);
  }
  proto::RestoreRequest request;
  request.set_request_token(GenerateRequestToken());
  request.set_unix_time_seconds(std::chrono::system_clock::now().time_since_epoch() / 1s);
  request.set_overwrite(options.overwrite);
  CLEAT_ASSIGN_OR_RETURN(const std::vector<std::string> summaries,
                         CollectRecoverySummaries(global, *session, FindOrigin(backup).cluster_id,
                                                  options.lost_controller_addresses));
  request.mutable_recovery_summaries()->Add(summaries.begin(), summaries.end());
  request.mutable_node_names()->Add(options.node_names.begin(), options.node_names.end());
  ProgressPrinter progress;
  for (int index = 0, upload_count = 1; index < backup.entries_size();) {
    request.clear_entries();
    for (size_t bytes = 0; bytes < kRestorePageBytes && index < backup.entries_size(); ++index) {
      bytes += (*request.add_entries() = backup.entries(index)).ByteSizeLong();
    }
    request.set_is_last_page(index == backup.entries_size());
    const Status status =
        session->Call(kRestoreMetadata, request, kRestoreTimeout, kRestoreAttemptTimeout).status();
    // A new leader lacks the earlier pages.
    if (status.code() == StatusCode::kConflict && request.page_index() > 0 &&
        upload_count < kMaxRestoreUploadCount) {
      ++upload_count;
      index = 0;
      request.set_page_index(0);
      continue;
    }
    CLEAT_RETURN_IF_ERROR(status);
    request.set_page_index(request.page_index() + 1);
    progress.Update(fmt::format("sent {} of {} entries", index, backup.entries_size()));
  }
  PrintEntryCount(global, options, backup, "Restored");
  return {};
}

void DefineMetadata(Command cleat) {
  const Command metadata = cleat.AddSubcommand("metadata", "Back up and restore the metadata");
  auto& options = metadata.MakeOptions<MetadataOptions>();
  const Command backup = metadata.AddSubcommand("backup", "Write a consistent copy to a file",
                                                options, BackUpMetadata);
  backup.AddOption("FILE", options.file, "Backup file").Require();
  backup.AddOption("--overwrite", options.overwrite, "Replace FILE if it exists");
  const Command restore = metadata.AddSubcommand("restore", "Replace the metadata with a backup",
                                                 options, RestoreMetadata);
  restore.AddOption("FILE", options.file, "Backup file").Require();
  restore
      .AddOption("--nodes", options.node_names,
                 "Required: every chunkserver, running or not, including those added after the "
                 "backup. No chunk serves until each has reported or is removed")
      .SetValueName("NAME,");
  restore
      .AddOption("--lost-controllers", options.lost_controller_addresses,
                 "Proceed without these controllers, whose state directories are lost")
      .SetValueName("ADDRESS,");
  restore.AddOption("--overwrite", options.overwrite, "Proceed although the cluster has volumes");
}

const CommandRegistration kMetadataRegistration(DefineMetadata);

}  // namespace
}  // namespace cleat
