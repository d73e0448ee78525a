#include "cli/backup/importer.h"

#include <ctime>

#include "backup/extent_writer.h"
#include "cli/admin_session.h"

namespace cleat::backup {
namespace {

// Another import, or the late request of a killed one, has preceded each but the last.
constexpr int kMaxImportAttempts = 8;

template <typename Field>
const proto::Snapshot* FindListedSnapshot(const proto::SnapshotList& list, Field field,
                                          const auto& value) {
  const auto snapshot = std::ranges::find(list.snapshots(), value, field);
  return snapshot == list.snapshots().end() ? nullptr : &*snapshot;
}

int CountOrdinarySnapshots(const proto::SnapshotList& list) {
  return static_cast<int>(std::ranges::count_if(list.snapshots(), std::not_fn(IsImportSnapshotName),
                                                &proto::Snapshot::name));
}

// Returns the snapshot that an import has completed under `guard`, if any.
const proto::Snapshot* FindImportedSnapshot(const proto::SnapshotList& list,
                                            const proto::Snapshot& guard) {
  const proto::Snapshot* imported = nullptr;
  for (const proto::Snapshot& snapshot : list.snapshots()) {
    if (snapshot.snapshot_id() > guard.snapshot_id() && !IsImportSnapshotName(snapshot.name())) {
      imported = &snapshot;
    }
  }
  return imported;
}

}  // namespace

Status Importer::Run() {
  if (IsImportSnapshotName(header_.snapshot.name)) {
    return {StatusCode::kInvalidArgument, "the snapshot name {} is reserved",
            header_.snapshot.name};
  }
  for (int attempt = 0; attempt < kMaxImportAttempts; ++attempt) {
    CLEAT_ASSIGN_OR_RETURN(const bool is_imported, TryImport());
    if (is_imported) return {};
  }
  return {StatusCode::kConflict, "other commands keep changing volume {}",
          session_.GetVolumeName()};
}

Result<bool> Importer::TryImport() {
  const Result<proto::SnapshotList> list = FetchSnapshots();
  if (list.status().code() == StatusCode::kNotFound && session_.GetVolumeId() == 0) {
    if (!header_.IsIncremental()) return CreateVolume();
    return list.status().WithContext(
        fmt::format("the stream has only the changes since {}", header_.base.name));
  }
  if (!list.ok()) return has_created_volume_ ? FinishImport(list.status()) : list.status();
  const proto::Snapshot* guard = FindImportGuard(list->snapshots());
  keeps_guard_ =
      CountOrdinarySnapshots(*list) == 0 && (guard != nullptr || list->is_awaiting_import());
  has_opened_ = false;
  claim_.set_writer_epoch(list->writer_epoch());
  if (guard == nullptr) {
    has_created_volume_ &= list->is_awaiting_import();
    return ImportUnderNewGuard(*list);
  }
  has_created_volume_ = false;
  guard_ = *guard;
  claim_.set_guard_identity(guard_.identity());
  return TakeOverImport(*list);
}

Result<bool> Importer::CreateVolume() {
  proto::CreateVolumeRequest request;
  request.set_name(session_.GetVolumeName());
  request.set_size_bytes(header_.size_bytes);
  request.set_request_token(GenerateRequestToken());
  request.set_is_import_target(true);
  const Result<proto::VolumeSummary> volume = session_.Call(kCreateVolume, request);
  if (volume.status().code() == StatusCode::kAlreadyExists) return false;
  CLEAT_RETURN_IF_ERROR(volume);
  session_.PinVolume(volume->volume_id());
  has_created_volume_ = true;
  return false;
}

Result<bool> Importer::ImportUnderNewGuard(const proto::SnapshotList& list) {
  CLEAT_RETURN_IF_ERROR(CheckTarget(list));
  claim_.set_guard_identity(GenerateRequestToken());
  const Result<proto::Snapshot> guard =
      TakeSnapshot({std::string(kImportSnapshotName), claim_.guard_identity()});
  if (guard.status().code() == StatusCode::kAlreadyExists) return false;
  if (!guard.ok()) return has_created_volume_ ? FinishImport(guard.status()) : guard.status();
  guard_ = *guard;
  Status status = CheckUnchangedSinceBase(list, guard_);
  if (status.ok()) status = ReopenVolume();
  if (status.code() == StatusCode::kFenced) return false;
  CLEAT_RETURN_IF_ERROR(FinishImport(status.ok() ? ApplyStream() : status));
  return true;
}

Result<bool> Importer::TakeOverImport(const proto::SnapshotList& list) {
  // An import that is refused must not end the running one.
  const proto::Snapshot* imported = FindImportedSnapshot(list, guard_);
  if (!IsStreamSnapshot(imported)) {
    Status check = CheckTarget(list);
    if (check.ok()) check = CheckUnchangedSinceBase(list, imported != nullptr ? *imported : guard_);
    if (!check.ok()) return RefuseTakeover(check);
  }
  const Status status = ReopenVolume();
  if (status.code() == StatusCode::kFenced) return false;
  CLEAT_RETURN_IF_ERROR(status);
  CLEAT_ASSIGN_OR_RETURN(const proto::SnapshotList current_list, FetchSnapshots());
  if (const proto::Snapshot* current = FindImportedSnapshot(current_list, guard_)) {
    CLEAT_RETURN_IF_ERROR(DeleteGuard());
    return IsStreamSnapshot(current);
  }
  CLEAT_RETURN_IF_ERROR(RevertToGuard(current_list));
  if (imported != nullptr) return false;  // It was deleted, so the checks were of other contents.
  CLEAT_RETURN_IF_ERROR(ReopenVolume());  // The stream must not use the disks' reserve.
  CLEAT_RETURN_IF_ERROR(FinishImport(ApplyStream()));
  return true;
}

Status Importer::RefuseTakeover(const Status& refusal) {
  if (refusal.code() != StatusCode::kConflict && refusal.code() != StatusCode::kAlreadyExists &&
      refusal.code() != StatusCode::kTooLarge) {
    return refusal;
  }
  if (keeps_guard_) {
    CLEAT_ASSIGN_OR_RETURN(const auto guard, session_.OpenListedSnapshot(guard_));
    CLEAT_ASSIGN_OR_RETURN(keeps_guard_,
                           session_.Run([&] { return HaveEqualContents({nullptr, *guard}); }));
    if (keeps_guard_) return refusal;  // A full stream can finish the import.
  }
  session_.WaitForCloseReports();
  proto::GetVolumeRequest request;
  request.set_name(session_.GetVolumeName());
  CLEAT_ASSIGN_OR_RETURN(const proto::VolumeInfo info, session_.Call(kGetVolume, request));
  if (!info.users().empty()) {
    return {refusal.code(),
            "{}. An earlier import may still run, because the volume is open in {}. To cancel it, "
            "repeat this command 30 s after every such process has ended",
            refusal, info.users(0)};
  }
  if (info.may_lack_users()) {
    return {refusal.code(),
            "{}. An earlier import may still run, which the new leader does not know yet. To "
            "cancel it, repeat this command in 30 s",
            refusal};
  }
  has_opened_ = true;
  const Status status = FinishImport(refusal);
  return status.ok() ? refusal : status;
}

Result<proto::SnapshotList> Importer::FetchSnapshots() {
  CLEAT_ASSIGN_OR_RETURN(proto::SnapshotList list, session_.FetchSnapshots());
  if (!list.has_writer_epoch()) {
    return Status(StatusCode::kUnsupportedVersion,
                  "an import needs controllers of release 0.4.0 or later");
  }
  CLEAT_RETURN_IF_ERROR(CheckListIsComplete(list, session_.GetVolumeName()));
  return list;
}

Status Importer::CheckTarget(const proto::SnapshotList& list) {
  const std::string& name = session_.GetVolumeName();
  if (const auto* snapshot =
          FindListedSnapshot(list, &proto::Snapshot::name, header_.snapshot.name)) {
    return {StatusCode::kAlreadyExists, "snapshot {}@{} already exists, and is {}the stream's",
            name, snapshot->name(), IsStreamSnapshot(snapshot) ? "" : "not "};
  }
  if (header_.IsIncremental()) {
    const auto* base = FindListedSnapshot(list, &proto::Snapshot::identity, header_.base.identity);
    if (base == nullptr) {
      return {StatusCode::kConflict,
              "the stream has only the changes since snapshot {} with the identity {:016x}, which "
              "volume {} lacks",
              header_.base.name, header_.base.identity, name};
    }
    base_size_bytes_ = base->size_bytes();
  }
  if (const int count = CountOrdinarySnapshots(list); count + 2 > kMaxSnapshotsPerVolume) {
    return {StatusCode::kTooLarge,
            "volume {} has {} of at most {} snapshots, and an import needs two more", name, count,
            kMaxSnapshotsPerVolume};
  }
  return {};
}

Status Importer::CheckUnchangedSinceBase(const proto::SnapshotList& list,
                                         const proto::Snapshot& current) {
  LoopPointer<Volume> base;
  if (header_.IsIncremental()) {
    const auto* listed =
        FindListedSnapshot(list, &proto::Snapshot::identity, header_.base.identity);
    if (listed->snapshot_id() == current.snapshot_id()) return {};
    CLEAT_ASSIGN_OR_RETURN(base, session_.OpenListedSnapshot(*listed));
  }
  CLEAT_ASSIGN_OR_RETURN(const auto snapshot, session_.OpenListedSnapshot(current));
  CLEAT_ASSIGN_OR_RETURN(const bool is_unchanged,
                         session_.Run([&] { return HaveEqualContents({base.get(), *snapshot}); }));
  if (is_unchanged) return {};
  return {StatusCode::kConflict, "volume {} {}; import into a new volume", session_.GetVolumeName(),
          base ? "has changed since snapshot " + header_.base.name : "is not empty"};
}

bool Importer::IsStreamSnapshot(const proto::Snapshot* snapshot) const {
  return snapshot != nullptr && snapshot->identity() == header_.snapshot.identity;
}

Status Importer::ReopenVolume() {
  volume_.reset();
  has_opened_ = true;
  CLEAT_ASSIGN_OR_RETURN(volume_, session_.OpenAsImporter(claim_));
  claim_.set_writer_epoch(volume_->GetWriterEpoch());
  return {};
}

Status Importer::ApplyStream() {
  CLEAT_RETURN_IF_ERROR(WriteExtents());
  return TakeSnapshot(header_.snapshot).status();
}

// A volume cannot shrink, so it grows only once the stream has data for the new part, or has ended.
Status Importer::WriteExtents() {
  uint64_t size_bytes = session_.Run([&] { return MakeCompletedTask(volume_->GetSizeBytes()); });
  // Finds out now whether the credential permits it.
  if (size_bytes < header_.size_bytes) CLEAT_RETURN_IF_ERROR(GrowVolume(size_bytes));
  ProgressTracker tracker;
  const auto writer = session_.Construct<ExtentWriter>(*volume_, tracker);
  std::vector<Extent> batch;
  // The stream has no changes beyond its own size.
  if (base_size_bytes_ > header_.size_bytes) {
    batch.push_back({{header_.size_bytes, base_size_bytes_ - header_.size_bytes}});
  }
  for (uint64_t batch_bytes = 0;;) {
    CLEAT_ASSIGN_OR_RETURN(std::optional<Extent> extent, stream_.ReadExtent());
    if (size_bytes < header_.size_bytes &&
        (!extent || (!extent->IsHole() && extent->range.end() > size_bytes))) {
      size_bytes = header_.size_bytes;
      CLEAT_RETURN_IF_ERROR(GrowVolume(size_bytes));
    }
    if (extent) {
      progress_.AddExtent(*extent);
      extent->range = extent->range.Intersect({0, size_bytes});
      if (!extent->range.empty()) batch.push_back(*extent);
      batch_bytes += extent->data.size();
      if (batch_bytes < kMaxBatchBytes && batch.size() < kMaxBatchExtents) continue;
    }
    CLEAT_RETURN_IF_ERROR(
        session_.Run([&] { return writer->SubmitBatch(std::exchange(batch, {})); }));
    if (!extent) return session_.Run([&] { return writer->WaitUntilDurable(); });
    batch_bytes = 0;
  }
}

Status Importer::GrowVolume(uint64_t size_bytes) {
  proto::ResizeVolumeRequest request;
  request.set_name(session_.GetVolumeName());
  request.set_volume_id(session_.GetVolumeId());
  request.set_size_bytes(size_bytes);
  *request.mutable_import_claim() = claim_;
  return session_.Call(kResizeVolume, request).status();
}

Status Importer::FinishImport(const Status& status) {
  if (status.ok()) return DeleteGuard();
  if (status.code() == StatusCode::kFenced) return status;
  const Result<bool> is_imported = CancelImport();
  if (is_imported.status().code() == StatusCode::kFenced) {
    return is_imported.status().WithContext(status.message());
  }
  if (!is_imported.ok()) {
    return {status.code(), "{}. The import could not be cancelled, so repeat it: {}", status,
            is_imported.status()};
  }
  if (*is_imported) return {};
  return {status.code(), "{}; the import was cancelled{}", status,
          keeps_guard_ && !has_created_volume_
              ? ", and the volume stays locked until an import succeeds"
              : ""};
}

Result<bool> Importer::CancelImport() {
  if (has_created_volume_) {
    CLEAT_RETURN_IF_ERROR(DeleteOwnVolume());
    return false;
  }
  const proto::Snapshot* imported = nullptr;
  proto::SnapshotList list;
  if (has_opened_) {
    CLEAT_RETURN_IF_ERROR(ReopenVolume());
    CLEAT_ASSIGN_OR_RETURN(list, FetchSnapshots());
    imported = FindImportedSnapshot(list, guard_);
    if (imported == nullptr) CLEAT_RETURN_IF_ERROR(RevertToGuard(list));
  }
  if (imported != nullptr || !keeps_guard_) CLEAT_RETURN_IF_ERROR(DeleteGuard());
  return IsStreamSnapshot(imported);
}

// The temporary snapshot only lists the changes. It would keep their blocks on a full disk, so it
// is deleted before the first write. After a crash, the next one lists them all again.
Status Importer::RevertToGuard(const proto::SnapshotList& list) {
  for (const proto::Snapshot& leftover : list.snapshots()) {
    if (IsImportSnapshotName(leftover.name()) && leftover.snapshot_id() != guard_.snapshot_id()) {
      CLEAT_RETURN_IF_ERROR(DeleteSnapshot(leftover));
    }
  }
  CLEAT_ASSIGN_OR_RETURN(const auto guard, session_.OpenListedSnapshot(guard_));
  CLEAT_ASSIGN_OR_RETURN(const proto::Snapshot temporary,
                         TakeSnapshot({guard_.name() + ".reverted", GenerateRequestToken()}));
  CLEAT_ASSIGN_OR_RETURN(auto current, session_.OpenListedSnapshot(temporary));
  CLEAT_ASSIGN_OR_RETURN(std::deque<ChangedRange> changes,
                         session_.Run([&] { return ListAllChanges({guard.get(), *current}); }));
  current.reset();
  CLEAT_RETURN_IF_ERROR(DeleteSnapshot(temporary));
  return session_.Run([&] {
    return RevertChanges(std::move(changes), *guard, *volume_, list.reserve_bytes() / 2);
  });
}

Status Importer::DeleteOwnVolume() {
  volume_.reset();
  proto::DeleteVolumeRequest request;
  request.set_name(session_.GetVolumeName());
  request.set_volume_id(session_.GetVolumeId());
  request.set_writer_epoch(claim_.writer_epoch());
  request.set_force(true);
  request.set_request_token(GenerateRequestToken());
  return session_.Call(kDeleteVolume, request).status();
}

Result<proto::Snapshot> Importer::TakeSnapshot(const SnapshotLabel& label) {
  proto::CreateSnapshotRequest request;
  request.set_volume_name(session_.GetVolumeName());
  request.set_volume_id(session_.GetVolumeId());
  request.set_name(label.name);
  request.set_identity(label.identity);
  request.set_creation_time_seconds(std::time(nullptr));
  if (label == header_.snapshot) {
    request.set_creation_time_seconds(header_.creation_time_seconds);
    request.set_imported_size_bytes(header_.size_bytes);
  }
  *request.mutable_import_claim() = claim_;
  return session_.Call(kCreateSnapshot, request);
}

Status Importer::DeleteSnapshot(const proto::Snapshot& snapshot) {
  proto::DeleteSnapshotRequest request;
  request.set_volume_id(session_.GetVolumeId());
  request.set_snapshot_id(snapshot.snapshot_id());
  *request.mutable_import_claim() = claim_;
  return session_.Call(kDeleteSnapshot, request).status();
}

Status Importer::DeleteGuard() {
  volume_.reset();
  session_.WaitForCloseReports();
  return DeleteSnapshot(guard_);
}

}  // namespace cleat::backup
