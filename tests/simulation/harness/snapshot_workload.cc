#include "simulation/harness/snapshot_workload.h"

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "client/snapshot_requests.h"

namespace cleat {

SnapshotWorkload::SnapshotWorkload(Cluster& cluster, CheckedVolume& volume)
    : cluster_(cluster),
      volume_(volume),
      random_(cluster.GetSimulation().GetRandom()),
      process_(cluster.GetSimulation().AddMachine("backup").StartProcess(
          {.identity = {.role = Role::kWriter, .volume = volume.id}})),
      client_(process_.Emplace<Client>(process_.GetRuntime(), cluster.GetControllerAddresses(),
                                       "backup", cluster.GetClusterId())) {}

Task<> SnapshotWorkload::RunOperations(Callback<> on_creation) {
  constexpr Duration kOperationTimeout = 3s;
  const Duration max_interval = random_.DrawLogUniformDuration({100ms, 2s});
  const auto max_count = random_.DrawChoice<size_t>({1, 3, 12});
  for (;;) {
    co_await cluster_.GetSimulation().Sleep(random_.DrawDuration({0ms, max_interval}));
    if (snapshots_.empty() || (snapshots_.size() < max_count && random_.DrawBool(0.4))) {
      on_creation();
      std::ignore = co_await CreateSnapshot(kOperationTimeout);
      continue;
    }
    const SnapshotId id =
        std::next(snapshots_.begin(), static_cast<ptrdiff_t>(random_.DrawIndex(snapshots_.size())))
            ->first;
    std::ignore = co_await CheckSnapshot(id, kOperationTimeout);
    if (random_.DrawBool(0.3)) std::ignore = co_await DeleteSnapshot(id, kOperationTimeout);
  }
}

Task<Result<SnapshotId>> SnapshotWorkload::CreateSnapshot(Duration timeout) {
  const HistoryChecker::Tick request_tick = volume_.history.RecordReadIssued();
  const uint64_t identity = random_.DrawBits() | 1;
  CLEAT_CO_ASSIGN_OR_RETURN(
      const proto::Snapshot snapshot,
      co_await cleat::CreateSnapshot(client_.GetControllers(), volume_.name,
                                     fmt::format("{:x}", identity), identity, 0, timeout));
  CLEAT_COVER("snapshot_created");
  const KnownSnapshot known{request_tick, volume_.history.RecordReadIssued(), snapshot.size_bytes(),
                            snapshot.name()};
  if (!snapshots_.emplace(snapshot.snapshot_id(), known).second) {
    cluster_.GetVerdict().ReportViolation("snapshot ID {} was reused", snapshot.snapshot_id());
  }
  co_return snapshot.snapshot_id();
}

std::optional<SnapshotId> SnapshotWorkload::FindCheckedSnapshot() {
  std::vector<SnapshotId> ids;
  for (const auto& [id, snapshot] : snapshots_) {
    if (!snapshot.regions.empty()) ids.push_back(id);
  }
  return ids.empty() ? std::nullopt : std::optional(random_.DrawElement(ids));
}

Task<Status> SnapshotWorkload::DeleteSnapshot(SnapshotId id, Duration timeout) {
  snapshots_.erase(id);
  proto::DeleteSnapshotRequest request;
  request.set_volume_id(volume_.id.value);
  request.set_snapshot_id(id);
  co_return (co_await client_.GetControllers().Call(kDeleteSnapshot, request, timeout)).status();
}

Task<Status> SnapshotWorkload::CheckSnapshot(SnapshotId id, Duration timeout) {
  const Task<Status> check = ReadAndCheck(id);
  if (co_await WaitWithTimeout(process_.GetRuntime().clock, check, timeout))
    co_return co_await check;
  co_return Status(StatusCode::kTimeout, "snapshot {} was not read in time", id);
}

Task<Status> SnapshotWorkload::CheckAllSnapshots(Duration timeout) {
  for (const auto& [id, snapshot] : snapshots_) {
    const Status status = co_await CheckSnapshot(id, timeout);
    const bool may_be_lost = volume_.accepted_snapshot_losses.contains(id);
    if (status.code() != StatusCode::kNotFound || !may_be_lost) CLEAT_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Task<Status> SnapshotWorkload::ReadAndCheck(SnapshotId id) {
  KnownSnapshot& known = snapshots_.at(id);
  CLEAT_CO_ASSIGN_OR_RETURN(const auto handle, co_await OpenSnapshot(id));
  CLEAT_CO_ASSIGN_OR_RETURN(auto regions, co_await ReadRegions(*handle, known.size_bytes));
  CLEAT_COVER("snapshot_checked");
  if (known.regions.empty()) {
    volume_.history.CheckSnapshot(known.request_tick, known.completion_tick, regions, id);
    known.regions = std::move(regions);
  } else if (!std::ranges::equal(regions, known.regions, {}, &Buffer::view, &Buffer::view)) {
    cluster_.GetVerdict().ReportViolation("snapshot {} has changed", id);
  }
  SnapshotId base_id = 0;
  for (const auto& [other_id, other] : snapshots_) {
    if (other_id < id && !other.regions.empty() && random_.DrawBool()) base_id = other_id;
  }
  // A snapshot whose loss was accepted is still a base if it has survived.
  if (volume_.accepted_snapshot_losses.contains(base_id)) {
    const Status status = (co_await OpenSnapshot(base_id)).status();
    if (status.code() == StatusCode::kNotFound) {
      base_id = 0;
    } else {
      CLEAT_CO_RETURN_IF_ERROR(status);
    }
  }
  co_return co_await CheckChanges(*handle, base_id);
}

// A metadata restore may have changed the name.
Task<Result<std::unique_ptr<Volume>>> SnapshotWorkload::OpenSnapshot(SnapshotId id) {
  CLEAT_CO_ASSIGN_OR_RETURN(
      const proto::SnapshotList list,
      co_await ListSnapshots(client_.GetControllers(), volume_.name, kDefaultRequestTimeout));
  const auto listed = std::ranges::find(list.snapshots(), id, &proto::Snapshot::snapshot_id);
  if (listed != list.snapshots().end()) {
    auto handle =
        co_await client_.OpenVolume(volume_.name + "@" + listed->name(), AccessMode::kReader);
    if (!handle.ok() || (*handle)->GetSnapshot()->id == id) co_return handle;
  }
  co_return Status(StatusCode::kNotFound, "snapshot {} is not listed", id);
}

Task<Result<std::vector<Buffer>>> SnapshotWorkload::ReadRegions(Volume& handle,
                                                                uint64_t size_bytes) {
  std::vector<Buffer> regions;
  for (const CellSpan span : volume_.layout.GetRegions()) {
    const ByteRange range = volume_.layout.GetRange(span);
    regions.push_back(AllocateZeros(range.length));
    if (range.offset >= size_bytes) continue;
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer data,
                              co_await handle.Read(range.Intersect({0, size_bytes}), kNoTimeout));
    std::ranges::copy(data.view(), regions.back().data());
  }
  co_return regions;
}

Task<Status> SnapshotWorkload::CheckChanges(Volume& handle, SnapshotId base_id) {
  const SnapshotId id = handle.GetSnapshot()->id;
  const KnownSnapshot& known = snapshots_.at(id);
  const KnownSnapshot base = base_id == 0 ? KnownSnapshot() : snapshots_.at(base_id);
  std::vector<ChangedRange> changes;
  for (uint64_t offset = 0; offset < known.size_bytes;) {
    CLEAT_CO_ASSIGN_OR_RETURN(const ChangeList list,
                              co_await handle.ListChanges(base_id, base.size_bytes, offset));
    changes.insert(changes.end(), list.ranges.begin(), list.ranges.end());
    offset = list.next_offset;
  }
  for (size_t index = 0; index < known.regions.size(); ++index) {
    const ByteRange region = volume_.layout.GetRange(volume_.layout.GetRegions()[index]);
    const std::string_view expected = known.regions[index].view();
    std::string restored =
        base_id == 0 ? std::string(region.length, 0) : std::string(base.regions[index].view());
    for (const ChangedRange& change : changes) {
      const ByteRange range = change.range.Intersect(region);
      if (range.empty()) continue;
      const size_t offset = range.offset - region.offset;
      restored.replace(offset, range.length, range.length, 0);
      if (change.has_data) expected.copy(&restored[offset], range.length, offset);
    }
    if (restored == expected) continue;
    cluster_.GetVerdict().ReportViolation(
        "the changes from snapshot {} to {} are wrong after offset {}", base_id, id, region.offset);
  }
  co_return Status();
}

}  // namespace cleat
