#include <unistd.h>

#include "cli/backup/backup_commands.h"
#include "cli/backup/importer.h"

namespace cleat::backup {
namespace {

struct ImportOptions {
  std::string path;
  std::string volume_name;
};

Status RunImport(const GlobalOptions& global, const ImportOptions& options) {
  const std::string& path = options.path;
  const FileHandle file(path == "-" ? fdopen(dup(STDIN_FILENO), "r") : fopen(path.c_str(), "re"),
                        &fclose);
  if (!file) return Status::FromErrno(errno, "cannot read " + path);
  StreamReader stream(*file);
  CLEAT_ASSIGN_OR_RETURN(const StreamHeader header, stream.ReadHeader());
  CLEAT_ASSIGN_OR_RETURN(BackupSession session, BackupSession::Open(global, options.volume_name));
  TransferProgress progress(header);
  CLEAT_RETURN_IF_ERROR(Importer(session, stream, header, progress).Run());
  progress.PrintSummary(global, "Imported", options.volume_name);
  return {};
}

}  // namespace

void DefineImport(const Command& snapshot) {
  auto& options = snapshot.MakeOptions<ImportOptions>();
  const Command command = snapshot.AddSubcommand(
      "import", "Restore an exported snapshot into a volume", options, RunImport);
  command.AddOption("FILE", options.path, "An export, or - for the standard input").Require();
  command
      .AddOption("VOLUME", options.volume_name,
                 "A new volume, or one that has the base of an incremental export")
      .Require();
}

}  // namespace cleat::backup
