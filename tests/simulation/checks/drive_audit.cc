#include "simulation/checks/drive_audit.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace cleat {
namespace {

// The store on a copy of one chunkserver's drive.
class OfflineDrive {
 public:
  OfflineDrive(const ClusterOptions& options, Node& node)
      : options_(options), machine_(simulation_.AddMachine("copy of " + node.GetName())) {
    machine_.GetDrive().RestoreSnapshot(node.machine.GetDrive().TakeDurableSnapshot());
  }

  Result<std::shared_ptr<StoredReplica>> OpenReplica(ChunkId chunk) {
    if (!store_) {
      CLEAT_ASSIGN_OR_RETURN(
          store_, simulation_.RunUntilDone(
                      Store::Open(process_.GetRuntime(), process_.GetDisk(), options_.store)));
    }
    std::shared_ptr<StoredReplica> replica = store_->FindReplica(chunk);
    if (replica && !replica->GetState().is_damaged) return replica;
    return Status(StatusCode::kNotFound, "the drive has no replica of chunk {}", chunk);
  }

  Result<Buffer> ReadReplica(ChunkId chunk, ByteRange range) {
    CLEAT_ASSIGN_OR_RETURN(const std::shared_ptr<StoredReplica> replica, OpenReplica(chunk));
    replica->GetCheckpointer().SetStableSeq(replica->GetState().image_valid_at);
    replica->GetReader().PublishAll();
    return simulation_.RunUntilDone(replica->GetReader().Read(range));
  }

  RequestTable ReadCheckpointTable(StoredReplica& replica) {
    return simulation_.RunUntilDone(replica.GetCheckpointer().CheckpointNow())->request_table;
  }

  // Returns false if the replica is unreadable.
  bool HasBlocksPastValidSeq(ChunkId chunk) {
    const auto replica = OpenReplica(chunk);
    if (!replica.ok()) return false;
    const auto read_changes = [&](Seq after) {
      return simulation_.RunUntilDone(
          (*replica)->GetBlockTransfer().ReadImage({0, kChunkBytes}, after, kGiB));
    };
    const Result<ImageBlocks> none = read_changes(UINT64_MAX);
    if (!none.ok()) return false;
    const Result<ImageBlocks> newer = read_changes(none->valid_at);
    return newer.ok() && newer->encoded.size() > none->encoded.size();
  }

 private:
  const ClusterOptions& options_;
  Simulation simulation_;
  SimulatedMachine& machine_;
  SimulatedProcess& process_ = machine_.StartProcess();
  std::unique_ptr<Store> store_;
};

void RecordSurvivor(Cluster& cluster, CheckedVolume& volume, const ChunkRecord& record, Node& node,
                    const SurvivorContents& contents) {
  const size_t lost_count = volume.history.RecordForcedRecovery(
      record.chunk.index, record.initial_writer_epoch, contents);
  spdlog::info("chunk {}: the survivor {} lacks {} acknowledged writes", record.chunk,
               node.GetName(), lost_count);
  if (lost_count > 0) CLEAT_COVER("forced_recovery_lost_writes");
  if (lost_count > 0 && !volume.may_lose_writes) {
    cluster.GetVerdict().ReportViolation("the in-sync survivor {} lacks {} writes to chunk {}",
                                         node.GetName(), lost_count, record.chunk);
  }
  ++volume.writer_count;  // The recovery fences like a writer.
}

void AuditSurvivor(Cluster& cluster, CheckedVolume& volume, const ChunkRecord& record, Node& node) {
  OfflineDrive drive(cluster.GetOptions(), node);
  const auto opened = drive.OpenReplica(record.chunk);
  if (!opened.ok()) {
    cluster.GetVerdict().ReportViolation("the survivor {}: {}", node.GetName(), opened.status());
    return;
  }
  StoredReplica& replica = **opened;
  const ReplicaState state = replica.GetState();
  SurvivorContents contents = {.has_copied_blocks = state.image_valid_at > state.checkpoint_seq};
  // F3. A copied layer may end above `image_valid_at`, and no new record reuses its seq values.
  const Seq copied_seq = std::max({state.image_valid_at, state.copied_seq, state.last_cut_seq});
  Seq last_seq = std::max(copied_seq, state.floor.seq);
  for (const LogRun& run : replica.GetRecordLog().ListRecords()) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      const RecordHeader header = *replica.GetRecordLog().FindHeader(run.epoch, seq);
      contents.logged_writes.insert({header.writer_epoch, header.request_id});
    }
    last_seq = std::max(last_seq, run.last_seq);
  }
  // An empty replica's table has a writer epoch, but stands for no write.
  if (state.checkpoint_seq > 0) contents.checkpointed_writes = drive.ReadCheckpointTable(replica);

  // CloneWorkload checks the contents of the other volumes.
  if (record.chunk.volume == volume.id) RecordSurvivor(cluster, volume, record, node, contents);
  cluster.GetMonitor().ObserveForcedRecovery(record.chunk, record.epoch);
  cluster.GetReplicaMonitor().ObserveForcedRecovery(
      record.chunk, record.epoch,
      copied_seq > state.checkpoint_seq ? last_seq : state.contiguous_seq);
}

// The loss of the whole chunk is accepted only after the loss of two members beside a lagging one,
// and only if no running node has a record of the chunk.
void AuditRecreation(Cluster& cluster, CheckedVolume& volume, const ChunkRecord& record) {
  if (!volume.may_lose_writes) return;
  for (Node* node : cluster.ListNodes(NodeKind::kChunkserver)) {
    if (!node->IsRunning() || !node->is_ready) continue;
    OfflineDrive drive(cluster.GetOptions(), *node);
    const auto replica = drive.OpenReplica(record.chunk);
    if (!replica.ok()) continue;
    if ((*replica)->GetState().checkpoint_seq > 0 ||
        !(*replica)->GetRecordLog().ListRecords().empty())
      return;
  }
  volume.history.RecordForcedRecovery(record.chunk.index, record.initial_writer_epoch, {});
  cluster.GetMonitor().ObserveForcedRecovery(record.chunk, record.epoch);
  cluster.GetReplicaMonitor().ObserveForcedRecovery(record.chunk, record.epoch, 0);
}

void AuditRegion(Cluster& cluster, const CheckedVolume& volume, const proto::VolumeInfo& info,
                 const Node& node, OfflineDrive& drive, CellSpan region, std::string_view expected,
                 bool may_be_corrupt) {
  for (const CellSpan part : volume.layout.SplitByChunk(region)) {
    const ChunkId chunk = {volume.id, volume.layout.GetChunkIndex(part.begin)};
    const auto& members = info.chunks(static_cast<int>(chunk.index)).replicas();
    if (std::ranges::find(members, node.GetName()) == members.end()) continue;
    const ByteRange range = volume.layout.GetRange(part);
    const uint64_t offset_in_region = range.offset - volume.layout.GetRange(region).offset;
    const Result<Buffer> data =
        drive.ReadReplica(chunk, {range.offset % kChunkBytes, range.length});
    if (data.ok() && data->view() != expected.substr(offset_in_region, range.length)) {
      cluster.GetVerdict().ReportViolation(
          "the replica of chunk {} on {} differs from the volume in {} bytes at offset {}", chunk,
          node.GetName(), range.length, range.offset % kChunkBytes);
    } else if (!data.ok() && !may_be_corrupt) {
      cluster.GetVerdict().ReportViolation("the replica of chunk {} on {} is unreadable: {}", chunk,
                                           node.GetName(), data.status());
    }
  }
}

}  // namespace

void AuditDurability(Cluster& cluster, const CheckedVolume& volume, const Node* damaged_node) {
  const uint64_t chunk_count = volume.layout.GetChunkCount();
  std::vector<std::vector<RequestTable>> tables(chunk_count);
  for (Node* node : cluster.ListNodes(NodeKind::kChunkserver)) {
    if (node == damaged_node) continue;
    OfflineDrive drive(cluster.GetOptions(), *node);
    for (uint64_t index = 0; index < chunk_count; ++index) {
      const auto replica = drive.OpenReplica({volume.id, index});
      if (replica.ok()) tables[index].push_back((*replica)->GetRecordLog().BuildRequestTable());
    }
  }
  const ptrdiff_t required_count = damaged_node != nullptr ? kQuorumSize - 1 : kQuorumSize;
  for (uint64_t index = 0; index < chunk_count; ++index) {
    for (const WriteKey key : volume.history.ListAcknowledgedWrites(index)) {
      const ptrdiff_t copy_count = std::ranges::count_if(
          tables[index], [key](const RequestTable& table) { return HoldsWrite(table, key); });
      if (copy_count >= required_count) continue;
      cluster.GetVerdict().ReportViolation(
          "acknowledged write {}:{} to chunk index {} is durable on {} drives, expected {}",
          key.writer_epoch, key.request_id, index, copy_count, required_count);
    }
  }
}

void AuditForcedRecoveries(Cluster& cluster, CheckedVolume& volume) {
  cluster.SetForcedRecoveryObserver([&cluster, &volume](const ChunkRecord& record, Node& survivor) {
    AuditSurvivor(cluster, volume, record, survivor);
  });
  cluster.SetRecreationObserver([&cluster, &volume](const ChunkRecord& record) {
    if (record.chunk.volume == volume.id) AuditRecreation(cluster, volume, record);
  });
}

void AuditImages(Cluster& cluster, const CheckedVolume& volume, Node& node) {
  OfflineDrive drive(cluster.GetOptions(), node);
  for (uint64_t index = 0; index < volume.layout.GetChunkCount(); ++index) {
    if (!drive.HasBlocksPastValidSeq({volume.id, index})) continue;
    cluster.GetVerdict().ReportViolation(
        "the image of chunk index {} on {} has blocks above its checkpoint and image_valid_at",
        index, node.GetName());
  }
}

void AuditReplicas(Cluster& cluster, const CheckedVolume& volume, const proto::VolumeInfo& info,
                   const std::vector<std::string>& contents, const Node* rotten_node) {
  const std::vector<CellSpan>& regions = volume.layout.GetRegions();
  for (Node* node : cluster.ListNodes(NodeKind::kChunkserver)) {
    OfflineDrive drive(cluster.GetOptions(), *node);
    for (size_t index = 0; index < regions.size(); ++index) {
      AuditRegion(cluster, volume, info, *node, drive, regions[index], contents[index],
                  node == rotten_node);
    }
  }
}

}  // namespace cleat
