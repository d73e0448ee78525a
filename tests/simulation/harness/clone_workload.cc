#include "simulation/harness/clone_workload.h"

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "client/snapshot_requests.h"

namespace cleat {

CloneWorkload::CloneWorkload(Cluster& cluster, CheckedVolume& volume, SnapshotWorkload& snapshots)
    : cluster_(cluster),
      volume_(volume),
      snapshots_(snapshots),
      random_(cluster.GetSimulation().GetRandom()),
      process_(cluster.GetSimulation().AddMachine("cloner").StartProcess(
          {.identity = {.role = Role::kAdministrator}})),
      client_(process_.Emplace<Client>(process_.GetRuntime(), cluster.GetControllerAddresses(),
                                       "cloner", cluster.GetClusterId())) {}

Task<> CloneWorkload::RunOperations() {
  constexpr size_t kMaxCloneCount = 3;
  const Duration max_interval = random_.DrawLogUniformDuration({20ms, 500ms});
  while (!is_stopped_) {
    co_await cluster_.GetSimulation().Sleep(random_.DrawDuration({0ms, max_interval}));
    const bool adds_clone = clones_.size() < kMaxCloneCount && random_.DrawBool(0.2);
    if (clones_.empty() || (adds_clone && random_.DrawBool())) {
      if (const auto id = snapshots_.FindCheckedSnapshot())
        std::ignore = co_await CloneSnapshot(*id);
      continue;
    }
    Clone& clone =
        *std::next(clones_.begin(), static_cast<ptrdiff_t>(random_.DrawIndex(clones_.size())));
    if (adds_clone) {
      std::ignore = co_await CloneAgain(clone);
    } else if (random_.DrawBool(0.3)) {
      std::ignore = co_await CheckClone(clone);
    } else if (const Status status = co_await ChangeClone(clone);
               !status.ok() || random_.DrawBool(0.05)) {
      std::ignore = co_await DeleteClone(clone);  // After a failure, its contents are unknown.
    }
  }
}

Task<> CloneWorkload::ForceRecoveries(std::set<std::string>& source_names) {
  for (;;) {
    co_await cluster_.GetSimulation().Sleep(300ms);
    const auto list = co_await cluster_.GetAdministrator().Call(kListVolumes, {});
    if (!list.ok()) continue;
    for (const proto::VolumeSummary& volume : list->volumes()) {
      if (volume.volume_id() != volume_.id.value)
        std::ignore = co_await ForceRecovery(volume.name(), source_names);
    }
  }
}

Task<Status> CloneWorkload::ForceRecovery(std::string name, std::set<std::string>& source_names) {
  Administrator& administrator = cluster_.GetAdministrator();
  proto::ForceRecoveryRequest request;
  request.set_name(name);
  CLEAT_CO_ASSIGN_OR_RETURN(const auto plan, co_await administrator.Call(kForceRecovery, request));
  if (plan.chunks().empty()) co_return Status();
  request.set_volume_id(plan.volume_id());
  *request.mutable_accepted_snapshot_ids() = plan.lost_snapshot_ids();
  for (const auto& chunk : plan.chunks()) {
    request.add_chunk_indexes(chunk.index());
    source_names.insert(chunk.source());
    if (!chunk.blocking_node().empty()) request.add_discarded_nodes(chunk.blocking_node());
    if (!chunk.source().empty() && !chunk.may_tear_writes()) continue;
    // The operator deletes a clone that the plan shows to be lost.
    proto::DeleteVolumeRequest deletion;
    deletion.set_name(name);
    deletion.set_force(true);
    clones_.remove_if([&](const Clone& clone) { return clone.id.value == plan.volume_id(); });
    co_return (co_await administrator.Call(kDeleteVolume, deletion)).status();
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await administrator.Call(kForceRecovery, request));
  CLEAT_COVER("operator_recovered_clone");
  co_return Status();
}

// SeedRun follows the advice to delete a volume with such a name.
std::string CloneWorkload::DrawName() { return fmt::format("temporary-{:x}", random_.DrawBits()); }

auto CloneWorkload::CloneSnapshot(SnapshotId id) -> Task<Result<Clone*>> {
  const SnapshotWorkload::KnownSnapshot& snapshot = snapshots_.GetSnapshot(id);
  std::vector<std::string> regions;
  regions.reserve(snapshot.regions.size());
  for (const Buffer& region : snapshot.regions) regions.emplace_back(region.view());
  return CreateClone(volume_.name, snapshot.name, DrawName(), std::move(regions));
}

auto CloneWorkload::CloneAgain(Clone& source) -> Task<Result<Clone*>> {
  const std::string name = DrawName();
  CLEAT_CO_RETURN_IF_ERROR(co_await CreateSnapshot(client_.GetControllers(), source.name, name,
                                                   random_.DrawBits() | 1, 0,
                                                   kDefaultRequestTimeout));
  Result<Clone*> clone = co_await CreateClone(source.name, name, name, source.regions);
  if (random_.DrawBool()) {
    std::ignore = co_await DeleteSnapshot(client_.GetControllers(), source.name, name,
                                          kDefaultRequestTimeout);
  }
  co_return clone;
}

auto CloneWorkload::CreateClone(std::string volume_name, std::string snapshot_name,
                                std::string name, std::vector<std::string> regions)
    -> Task<Result<Clone*>> {
  CLEAT_CO_ASSIGN_OR_RETURN(
      const proto::VolumeSummary summary,
      co_await CloneVolume(client_.GetControllers(), volume_name, snapshot_name, name, {},
                           random_.DrawBits() | 1, kDefaultRequestTimeout));
  CLEAT_COVER("clone_created");
  co_return &clones_.emplace_back(name, VolumeId{summary.volume_id()}, summary.size_bytes(),
                                  std::move(regions));
}

ByteRange CloneWorkload::GetRegionRange(const Clone& clone, size_t index) const {
  const ByteRange range = volume_.layout.GetRange(volume_.layout.GetRegions()[index]);
  return range.offset < clone.size_bytes ? range.Intersect({0, clone.size_bytes}) : ByteRange();
}

Task<Status> CloneWorkload::ChangeClone(Clone& clone) {
  if (!clone.writer) {
    CLEAT_CO_ASSIGN_OR_RETURN(clone.writer,
                              co_await client_.OpenVolume(clone.name, AccessMode::kWriter));
  }
  const size_t index = random_.DrawIndex(clone.regions.size());
  const ByteRange region = GetRegionRange(clone, index);
  if (region.empty()) co_return Status();
  ByteRange range{region.offset + random_.DrawIndex(region.length),
                  random_.DrawInteger(1, 3 * kBlockBytes)};
  range = (random_.DrawBool() ? WidenToBlocks(range) : range).Intersect(region);
  const bool is_write = random_.DrawBool(0.8);
  const std::string bytes(range.length,
                          static_cast<char>(is_write ? random_.DrawInteger(1, 127) : 0));
  clone.regions[index].replace(range.offset - region.offset, range.length, bytes);
  const Task<Status> change = is_write ? clone.writer->Write(range.offset, Buffer::CopyFrom(bytes))
                                       : clone.writer->Discard(range);
  co_return co_await change;
}

Task<Status> CloneWorkload::CheckClone(Clone& clone) {
  CLEAT_CO_ASSIGN_OR_RETURN(const auto reader,
                            co_await client_.OpenVolume(clone.name, AccessMode::kReader));
  for (size_t index = 0; index < clone.regions.size(); ++index) {
    const ByteRange range = GetRegionRange(clone, index);
    if (range.empty()) continue;
    CLEAT_CO_ASSIGN_OR_RETURN(const Buffer data, co_await reader->Read(range));
    if (clone.regions[index].starts_with(data.view())) continue;
    cluster_.GetVerdict().ReportViolation("clone {} is wrong after offset {}", clone.id,
                                          range.offset);
  }
  CLEAT_COVER("clone_checked");
  co_return Status();
}

Task<Status> CloneWorkload::CheckAllClones(bool has_restored) {
  Administrator& administrator = cluster_.GetAdministrator();
  CLEAT_CO_ASSIGN_OR_RETURN(const proto::VolumeList list,
                            co_await administrator.Call(kListVolumes, {}));
  for (Clone& clone : clones_) {
    const auto listed =
        std::ranges::find(list.volumes(), clone.id.value, &proto::VolumeSummary::volume_id);
    if (listed != list.volumes().end()) {
      clone.name = listed->name();  // A metadata restore may have changed it.
    } else if (has_restored) {
      continue;
    }
    CLEAT_CO_RETURN_IF_ERROR(co_await CheckClone(clone));
    for (uint64_t index = 0; index * kChunkBytes < clone.size_bytes; ++index) {
      const Status status = co_await administrator.VerifyChunk({clone.id, index});
      if (status.code() != StatusCode::kCorruptData || !volume_.may_have_bit_rot) {
        CLEAT_CO_RETURN_IF_ERROR(status);
      }
    }
  }
  co_return Status();
}

Task<Status> CloneWorkload::DeleteClone(Clone& clone) {
  proto::DeleteVolumeRequest request;
  request.set_name(clone.name);
  request.set_force(true);
  clones_.remove_if([&](const Clone& other) { return &other == &clone; });
  co_return (co_await cluster_.GetAdministrator().Call(kDeleteVolume, request)).status();
}

}  // namespace cleat
