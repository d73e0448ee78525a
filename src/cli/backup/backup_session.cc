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
  const auto fetch = [this] {
    return ListSnapshots(GetControllers(), volume_name_, kDefaultRequestTimeout);
  };
  CLEAT_ASSIGN_OR_RETURN(proto::SnapshotList list, Run(fetch));
  if (volume_id_ != 0 && list.volume_id() != volume_id_) {
    return Status(StatusCode::kNotFound, "volume {} was deleted, and its name has been reused",
                  volume_name_);
  }
  PinVolume(list.volume_id());
  return list;
}

Result<LoopPointer<Volume>> BackupSession::OpenSnapshot(std::string_view name) {
  return OpenVolume(fmt::format("{}@{}", volume_name_, name), AccessMode::kReader, {{volume_id_}});
}

Result<LoopPointer<Volume>> BackupSession::OpenListedSnapshot(const proto::Snapshot& snapshot) {
  CLEAT_ASSIGN_OR_RETURN(auto volume, OpenSnapshot(snapshot.name()));
  if (volume->GetSnapshot()->id == snapshot.snapshot_id()) return volume;
  return Status(StatusCode::kNotFound, "snapshot {}@{} was deleted", volume_name_, snapshot.name());
}

Result<LoopPointer<Volume>> BackupSession::OpenAsImporter(const proto::ImportClaim& claim) {
  return OpenVolume(volume_name_, AccessMode::kImporter,
                    {{volume_id_}, claim.writer_epoch(), claim.guard_identity()});
}

Result<LoopPointer<Volume>> BackupSession::OpenVolume(const std::string& name, AccessMode mode,
                                                      OpenCondition condition) {
  CLEAT_ASSIGN_OR_RETURN(auto volume,
                         client_->OpenVolume(name, mode, kDefaultRequestTimeout, condition));
  PinVolume(volume->GetId().value);
  return Adopt(std::move(volume));
}

}  // namespace cleat::backup
