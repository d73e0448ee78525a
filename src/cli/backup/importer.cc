#include "cli/backup/importer.h"

#include <ctime>

#include "backup/extent_writer.h"
#include "base/parse.h"
#include "cli/admin_session.h"

namespace cleat::backup {
namespace {

template <typename Field>
const proto::Snapshot* FindListedSnapshot(const proto::SnapshotList& list, Field field,
                                          const auto& value) {
  const auto snapshot = std::ranges::find(list.snapshots(), value, field);
  return snapshot == list.snapshots().end() ? nullptr : &*snapshot;
}

SnapshotLabel MakeTemporaryLabel(std::string_view name) {
  return {std::string(name), GenerateRequestToken()};
}

Status MakeTakeoverError() {
  return {StatusCode::kFenced, "another import has taken over the volume"};
}

// Calls `clean_up` after an error, unless another import has taken over the volume.
Status HandleImportResult(const Status& status, const std::function<Status()>& clean_up) {
  if (status.ok() || status.code() == StatusCode::kFenced) return status;
  const Status cleanup = clean_up();
  if (cleanup.ok()) return {status.code(), "{}; the import was cancelled", status};
  if (cleanup.code() == StatusCode::kFenced) return cleanup.WithContext(status.message());
  return {status.code(), "{}. The import could not be cancelled, so repeat it: {}", status,
          cleanup};
}

}  // namespace

Status Importer::Run() {
  if (header_.snapshot.name.starts_with(kImportSnapshotName)) {
    return {StatusCode::kInvalidArgument, "the snapshot name {} is reserved",
            header_.snapshot.name};
  }
  Status status = session_.FetchSnapshots().status();
  if (status.ok()) return ImportIntoExistingVolume();
  if (status.code() != StatusCode::kNotFound) return status;
  if (!header_.IsIncremental()) return ImportIntoNewVolume();
  return status.WithContext(
      fmt::format("the stream has only the changes since {}", header_.base.name));
}

Status Importer::ImportIntoNewVolume() {
  proto::CreateVolumeRequest creation;
  creation.set_name(session_.GetVolumeName());
  creation.set_size_bytes(header_.size_bytes);
  creation.set_request_token(GenerateRequestToken());
  CLEAT_ASSIGN_OR_RETURN(const auto volume, session_.Call(kCreateVolume, creation));
  const auto guard = TakeSnapshot(MakeTemporaryLabel(kImportSnapshotName), nullptr);
  if (!guard.ok())
    return HandleImportResult(guard.status(), [&] { return DeleteOwnVolume(volume); });
  guard_id_ = guard->snapshot_id();
  CLEAT_RETURN_IF_ERROR(HandleImportResult(ApplyStream(), [&] {
    return writer_epoch_ == 0 ? RevertUnfinishedImport() : DeleteOwnVolume(volume);
  }));
  return session_.RemoveSnapshot(*guard, volume.volume_id());
}

Status Importer::DeleteOwnVolume(const proto::VolumeSummary& volume) {
  proto::DeleteVolumeRequest request;
  request.set_name(volume.name());
  request.set_volume_id(volume.volume_id());
  request.set_writer_epoch(writer_epoch_);
  request.set_force(true);
  request.set_request_token(GenerateRequestToken());
  return session_.Call(kDeleteVolume, request).status();
}

Status Importer::ImportIntoExistingVolume() {
  CLEAT_RETURN_IF_ERROR(RevertUnfinishedImport());
  CLEAT_ASSIGN_OR_RETURN(const proto::SnapshotList list, session_.FetchSnapshots());
  CLEAT_RETURN_IF_ERROR(CheckTarget(list));
  CLEAT_ASSIGN_OR_RETURN(const auto guard,
                         TakeSnapshot(MakeTemporaryLabel(kImportSnapshotName), nullptr));
  guard_id_ = guard.snapshot_id();
  CLEAT_RETURN_IF_ERROR(
      HandleImportResult(ApplyStream(), [this] { return RevertUnfinishedImport(); }));
  return session_.RemoveSnapshot(guard, list.volume_id());
}

Status Importer::CheckTarget(const proto::SnapshotList& list) {
  const std::string& name = session_.GetVolumeName();
  if (const auto* snapshot =
          FindListedSnapshot(list, &proto::Snapshot::name, header_.snapshot.name)) {
    return {StatusCode::kAlreadyExists, "snapshot {}@{} already exists, and is {}the stream's",
            name, snapshot->name(),
            snapshot->identity() == header_.snapshot.identity ? "" : "not "};
  }
  if (header_.IsIncremental() &&
      !FindListedSnapshot(list, &proto::Snapshot::identity, header_.base.identity)) {
    return {StatusCode::kConflict,
            "the stream has only the changes since snapshot {} with the identity {:016x}, which "
            "volume {} lacks",
            header_.base.name, header_.base.identity, name};
  }
  if (list.snapshots_size() + 2 > kMaxSnapshotsPerVolume) {
    return {StatusCode::kTooLarge,
            "volume {} has {} of at most {} snapshots, and an import needs two more", name,
            list.snapshots_size(), kMaxSnapshotsPerVolume};
  }
  return {};
}

Status Importer::CheckUnchangedSinceBase(const proto::SnapshotList& list) {
  const std::string& name = session_.GetVolumeName();
  CLEAT_ASSIGN_OR_RETURN(const auto current, session_.OpenSnapshot(kImportSnapshotName));
  if (current->GetSnapshot()->id != guard_id_) return MakeTakeoverError();
  if (const uint64_t size = current->GetSnapshot()->size_bytes; size > header_.size_bytes) {
    return {StatusCode::kConflict, "volume {} has {}, which exceeds the stream's {}", name,
            FormatSize(size), FormatSize(header_.size_bytes)};
  }
  LoopPointer<Volume> base;
  if (header_.IsIncremental()) {
    const auto* listed =
        FindListedSnapshot(list, &proto::Snapshot::identity, header_.base.identity);
    if (listed == nullptr)
      return {StatusCode::kNotFound, "the stream's base has just been deleted"};
    CLEAT_ASSIGN_OR_RETURN(base, session_.OpenSnapshot(listed->name()));
  }
  CLEAT_ASSIGN_OR_RETURN(const bool is_unchanged,
                         session_.Run([&] { return HaveEqualContents({base.get(), *current}); }));
  if (is_unchanged) return {};
  return {StatusCode::kConflict, "volume {} {}; import into a new volume", name,
          base ? "has changed since snapshot " + header_.base.name : "is not empty"};
}

Status Importer::ApplyStream() {
  CLEAT_ASSIGN_OR_RETURN(const proto::SnapshotList list, session_.FetchSnapshots());
  CLEAT_ASSIGN_OR_RETURN(const auto volume, session_.OpenAsImporter());
  CLEAT_RETURN_IF_ERROR(CheckUnchangedSinceBase(list));
  writer_epoch_ = volume->GetWriterEpoch();
  if (session_.Run([&] { return MakeCompletedTask(volume->GetSizeBytes()); }) <
      header_.size_bytes) {
    proto::ResizeVolumeRequest resize;
    resize.set_name(session_.GetVolumeName());
    resize.set_size_bytes(header_.size_bytes);
    CLEAT_RETURN_IF_ERROR(session_.Call(kResizeVolume, resize));
  }
  CLEAT_RETURN_IF_ERROR(WriteExtents(*volume));
  return TakeSnapshot(header_.snapshot, volume.get()).status();
}

Status Importer::WriteExtents(Volume& volume) {
  const auto writer = session_.Construct<ExtentWriter>(volume);
  std::vector<Extent> batch;
  for (uint64_t batch_bytes = 0;;) {
    CLEAT_ASSIGN_OR_RETURN(const std::optional<Extent> extent, stream_.ReadExtent());
    if (extent) {
      progress_.AddExtent(*extent);
      batch.push_back(*extent);
      batch_bytes += extent->data.size();
      if (batch_bytes < kMaxBatchBytes && batch.size() < kMaxBatchExtents) continue;
    }
    CLEAT_RETURN_IF_ERROR(
        session_.Run([&] { return writer->SubmitBatch(std::exchange(batch, {})); }));
    if (!extent) return session_.Run([&] { return writer->WaitUntilDurable(); });
    batch_bytes = 0;
  }
}

Status Importer::RevertUnfinishedImport() {
  CLEAT_ASSIGN_OR_RETURN(const proto::SnapshotList list, session_.FetchSnapshots());
  const auto* guard = FindListedSnapshot(list, &proto::Snapshot::name, kImportSnapshotName);
  if (guard == nullptr) return guard_id_ == 0 ? Status() : MakeTakeoverError();
  if (guard_id_ != 0 && guard->snapshot_id() != guard_id_) return MakeTakeoverError();
  // The open fences the writes that the failed import still has in progress.
  CLEAT_ASSIGN_OR_RETURN(auto volume, session_.OpenAsImporter());
  if (const auto* leftover =
          FindListedSnapshot(list, &proto::Snapshot::name, kRevertedSnapshotName)) {
    CLEAT_RETURN_IF_ERROR(session_.RemoveSnapshot(*leftover, list.volume_id()));
  }
  CLEAT_ASSIGN_OR_RETURN(const auto reverted,
                         TakeSnapshot(MakeTemporaryLabel(kRevertedSnapshotName), volume.get()));
  // Its predecessor is the imported snapshot if the import got that far, and otherwise the guard.
  CLEAT_ASSIGN_OR_RETURN(const proto::SnapshotList current_list, session_.FetchSnapshots());
  const proto::Snapshot* predecessor = guard;
  for (const proto::Snapshot& snapshot : current_list.snapshots()) {
    if (snapshot.snapshot_id() > predecessor->snapshot_id() &&
        snapshot.snapshot_id() < reverted.snapshot_id())
      predecessor = &snapshot;
  }
  CLEAT_ASSIGN_OR_RETURN(const auto target, session_.OpenSnapshot(predecessor->name()));
  CLEAT_ASSIGN_OR_RETURN(const auto current, session_.OpenSnapshot(kRevertedSnapshotName));
  CLEAT_RETURN_IF_ERROR(
      session_.Run([&] { return RevertChanges({target.get(), *current}, *volume); }));
  volume.reset();
  CLEAT_RETURN_IF_ERROR(session_.RemoveSnapshot(reverted, list.volume_id()));
  return session_.RemoveSnapshot(*guard, list.volume_id());
}

Result<proto::Snapshot> Importer::TakeSnapshot(const SnapshotLabel& label, const Volume* importer) {
  proto::CreateSnapshotRequest request;
  request.set_volume_name(session_.GetVolumeName());
  request.set_name(label.name);
  request.set_identity(label.identity);
  request.set_creation_time_seconds(label == header_.snapshot ? header_.creation_time_seconds
                                                              : std::time(nullptr));
  request.set_importer_epoch(importer == nullptr ? 0 : importer->GetWriterEpoch());
  return session_.Call(kCreateSnapshot, request);
}

}  // namespace cleat::backup
