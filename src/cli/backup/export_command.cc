#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "backup/change_reader.h"
#include "base/files.h"
#include "cli/backup/backup_commands.h"
#include "cli/backup/backup_session.h"
#include "cli/backup/transfer_progress.h"

namespace cleat::backup {
namespace {

struct ExportOptions {
  std::string source;
  std::string path;
  std::optional<std::string> base_name;
};

using OutputFunction = std::function<Status(FILE&)>;

// The file gets its name only once it is complete and durable.
Status WriteNewFile(const std::string& path, const OutputFunction& write_output) {
  const std::string operation = "cannot write " + path;
  std::string temporary_path = path + ".partial-XXXXXX";
  const int fd = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (fd < 0) return Status::FromErrno(errno, operation);
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  const FileHandle file(fdopen(fd, "w"), &fclose);
  if (!file) return Status::FromErrno(errno, operation);
  CLEAT_RETURN_IF_ERROR(write_output(*file));
  if (fsync(fd) != 0) return Status::FromErrno(errno, operation);
  return PublishFile(temporary_path, path, ExistingFile::kKeep);
}

Status WritePipe(const std::string& path, const OutputFunction& write_output) {
  const int fd = path == "-" ? dup(STDOUT_FILENO) : open(path.c_str(), O_WRONLY | O_CLOEXEC);
  FileHandle file(fd < 0 ? nullptr : fdopen(fd, "w"), &fclose);
  if (!file) return Status::FromErrno(errno, "cannot write " + path);
  if (struct stat info{}; path != "-" && fstat(fd, &info) == 0 && S_ISREG(info.st_mode)) {
    return {StatusCode::kAlreadyExists, "{} has become a regular file", path};
  }
  if (isatty(fileno(file.get()))) {
    return {StatusCode::kInvalidArgument, "the output is a terminal; redirect it, or name a file"};
  }
  CLEAT_RETURN_IF_ERROR(write_output(*file));
  // The standard output may be a file, whose write errors only a sync or the close reports.
  const bool is_synced = fsync(fd) == 0 || errno == EINVAL || errno == EROFS;
  if (is_synced && fclose(file.release()) == 0) return {};
  return Status::FromErrno(errno, "cannot write " + path);
}

SnapshotLabel GetLabel(const Volume* snapshot) {
  if (snapshot == nullptr) return {};
  return {snapshot->GetSnapshot()->name, snapshot->GetSnapshot()->identity};
}

Status WriteChanges(BackupSession& session, SnapshotPair pair, StreamWriter& stream,
                    TransferProgress& progress) {
  ProgressTracker tracker;
  const auto reader = session.Construct<ChangeReader>(pair, pair.snapshot, tracker);
  for (;;) {
    CLEAT_ASSIGN_OR_RETURN(const auto batch, session.Run([&] { return reader->ReadBatch(); }));
    if (batch.empty()) return stream.WriteEnd();
    for (const Extent& extent : batch) {
      if (pair.base != nullptr || !extent.IsHole())
        CLEAT_RETURN_IF_ERROR(stream.WriteExtent(extent));
      progress.AddExtent(extent);
    }
  }
}

Status RunExport(const GlobalOptions& global, const ExportOptions& options) {
  const size_t separator = options.source.find('@');
  if (separator == std::string::npos) {
    return {StatusCode::kInvalidArgument, "expected VOLUME@SNAPSHOT, not {}", options.source};
  }
  std::error_code ignored_error;  // Creating the file reports it.
  const auto file_status = std::filesystem::status(options.path, ignored_error);
  const bool is_pipe =
      options.path == "-" || is_fifo(file_status) || is_character_file(file_status);
  if (!is_pipe && exists(std::filesystem::symlink_status(options.path, ignored_error))) {
    return {StatusCode::kAlreadyExists, "{} already exists", options.path};
  }
  CLEAT_ASSIGN_OR_RETURN(BackupSession session,
                         BackupSession::Open(global, options.source.substr(0, separator)));
  CLEAT_ASSIGN_OR_RETURN(const auto snapshot,
                         session.OpenSnapshot(options.source.substr(separator + 1)));
  const SnapshotInfo& info = *snapshot->GetSnapshot();
  LoopPointer<Volume> base;
  if (options.base_name) {
    CLEAT_ASSIGN_OR_RETURN(base, session.OpenSnapshot(*options.base_name));
    if (base->GetSnapshot()->id >= info.id) {
      return {StatusCode::kInvalidArgument, "--since names {}, which is not older than {}",
              *options.base_name, info.name};
    }
  }
  const StreamHeader header{GetLabel(snapshot.get()), GetLabel(base.get()), info.size_bytes,
                            info.creation_time_seconds};
  TransferProgress progress(header);
  const auto write_stream = [&](FILE& file) {
    StreamWriter stream(file);
    CLEAT_RETURN_IF_ERROR(stream.WriteHeader(header));
    return WriteChanges(session, {base.get(), *snapshot}, stream, progress);
  };
  // A pipe may be the standard output, so it gets no summary.
  if (is_pipe) return WritePipe(options.path, write_stream);
  CLEAT_RETURN_IF_ERROR(WriteNewFile(options.path, write_stream));
  progress.PrintSummary(global, "Exported", session.GetVolumeName());
  return {};
}

}  // namespace

void DefineExport(const Command& snapshot) {
  auto& options = snapshot.MakeOptions<ExportOptions>();
  const Command command =
      snapshot.AddSubcommand("export", "Write a snapshot to a file or a pipe", options, RunExport);
  command.AddOption("SOURCE", options.source, "VOLUME@SNAPSHOT").Require();
  command.AddOption("FILE", options.path, "A new file, or - for the standard output").Require();
  const auto set_base = [&options](const std::string& name) {
    options.base_name = name;
    return Status();
  };
  command.AddParsedOption("--since", set_base, "Write only the changes since this snapshot")
      .SetValueName("SNAPSHOT");
}

}  // namespace cleat::backup
