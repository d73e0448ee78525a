#include "cli/backup/backup_session.h"

#include "rpc/chunk_record.h"

namespace cleat::backup {

Result<BackupSession> BackupSession::Open(const GlobalOptions& global, std::string volume_name) {
  CLEAT_RETURN_IF_ERROR(ValidateName("volume", volume_name));
  CLEAT_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(global.config));
  config.io.polling = false;
  CLEAT_ASSIGN_OR_RETURN(auto client, ClientThread::Start(config));
  return BackupSession(std::move(client), std::move(volume_name));
}

Result<proto::SnapshotList> BackupSession::FetchSnapshots() {
  return Run(
      [this] { return ListSnapshots(GetControllers(), volume_name_, kDefaultRequestTimeout); });
}

Result<LoopPointer<Volume>> BackupSession::OpenSnapshot(std::string_view name) {
  return OpenVolume(fmt::format("{}@{}", volume_name_, name), AccessMode::kReader);
}

Result<LoopPointer<Volume>> BackupSession::OpenAsImporter() {
  return OpenVolume(volume_name_, AccessMode::kImporter);
}

Status BackupSession::RemoveSnapshot(const proto::Snapshot& snapshot, uint64_t volume_id) {
  client_->WaitForCloseReports();
  proto::DeleteSnapshotRequest request;
  request.set_volume_id(volume_id);
  request.set_snapshot_id(snapshot.snapshot_id());
  return Call(kDeleteSnapshot, request).status();
}

Result<LoopPointer<Volume>> BackupSession::OpenVolume(const std::string& name, AccessMode mode) {
  CLEAT_ASSIGN_OR_RETURN(auto volume, client_->OpenVolume(name, mode, kDefaultRequestTimeout));
  return Adopt(std::move(volume));
}

}  // namespace cleat::backup
