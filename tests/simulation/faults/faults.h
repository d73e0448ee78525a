#pragma once

#include <span>
#include <string_view>

#include "simulation/faults/fault_context.h"

namespace cleat {

struct FaultType {
  std::string_view name;
  Task<> (*run)(FaultContext&);
  double enable_probability;  // The share of seeds that use it.
  double weight;              // Its frequency within such a seed.
};

std::span<const FaultType> ListFaultTypes();

// ---- Processes and clocks (process_faults.cc)

// Crashes `node`, cuts its power, pauses it or isolates it, and repairs that after `duration`.
Task<> DisableNode(FaultContext& context, Node& node, Duration duration);
Task<> IsolateNode(FaultContext& context, Node& node, std::vector<Node*> others, Duration duration);
// Crashes `node` or cuts its power.
void KillNode(FaultContext& context, Node& node);
Task<> DisableServer(FaultContext& context);
Task<> StopServerGracefully(FaultContext& context);
// Kills and restarts a primary. The report of its exit may arrive after the next registration.
Task<> DelayExitReport(FaultContext& context);
Task<> CutPowerOfSeveral(FaultContext& context);
// Disables the sender or the receiver of a message of recovery, catch-up or repair.
Task<> InterruptProtocolStep(FaultContext& context);
// Disables several primaries of a chunk in a row, each during its recovery.
Task<> InterruptRecoveries(FaultContext& context);
Task<> PauseThread(FaultContext& context);
Task<> ReplaceWriter(FaultContext& context);
Task<> DisturbClock(FaultContext& context);
// Cuts a primary off until it is replaced, and then lets it reach its backups again, while it
// hears of no later epoch.
Task<> ReconnectDeposedPrimary(FaultContext& context);
// Stops a primary's clock and cuts it off from the servers, but not from all clients.
Task<> StrandPrimary(FaultContext& context);

// ---- Network and etcd (network_faults.cc)

Task<> PartitionRandomLinks(FaultContext& context);
// Cuts all clients off from `node`.
Task<> CutOffClients(FaultContext& context, Node& node, Duration duration);
Task<> CutClientsFromPrimary(FaultContext& context);
Task<> DegradeNetwork(FaultContext& context);
Task<> DisturbMethod(FaultContext& context);
// Starts writers whose opens or closes reach the leader late or twice. Some die during the open.
Task<> DelayOpens(FaultContext& context);
// Lets all, some or none of the primary's records reach each log, its own included.
Task<> WithholdRecords(FaultContext& context, Node& primary, Duration duration);
// Leaves each replica with another subset of a burst of writes, and then disables the primary.
Task<> ScatterWrites(FaultContext& context);
// Lets the source of a block copy advance during the copy, and then audits the drives.
Task<> DelayCopy(FaultContext& context);
Task<> DisturbEtcd(FaultContext& context);

// ---- Slow nodes (slow_node_faults.cc)

// Slows a chunkserver's drive, link or process for long enough that the controller can react.
Task<> SlowDownNode(FaultContext& context);

// ---- Drives (drive_faults.cc)

Task<> WaitUntilReady(FaultContext& context, const Node& node);
// Completes when the new process has registered.
Task<> Reboot(FaultContext& context, Node& node);
Node& DrawDamageTarget(FaultContext& context);
// Returns whether the caller may damage the node's drive now.
bool ClaimDamage(FaultContext& context, Node& node);
// Ends the claim once the restarted node has registered and the cluster is healthy.
Task<> ReleaseDamagedNode(FaultContext& context, Node& node, uint64_t damage_count);
// Returns the contents of the drive in an earlier boot, if the node may be rolled back to them now.
Task<std::optional<DriveSnapshot>> PrepareRollback(FaultContext& context, Node& node);
Task<> SlowDrive(FaultContext& context);
Task<> HoldDriveOperations(FaultContext& context);
Task<> KillDuringDriveOperation(FaultContext& context);
Task<> FillDrive(FaultContext& context);
// For long enough that clients report the lack of space, and cancel writes for discards.
Task<> FillAllDrives(FaultContext& context);
Task<> FailDrive(FaultContext& context);
Task<> FailReadsBriefly(FaultContext& context);
// Until RepairAll, the node is dead, paused or cut off from its peers, or its drive is full, hung
// or failing.
void ImpairNode(FaultContext& context, Node& node);
Task<> WipeDrive(FaultContext& context);
// Deletes the logs, the images or all files under a running process.
Task<> DeleteFiles(FaultContext& context);
Task<> ReplaceImageWithCopy(FaultContext& context);
// Truncates one file, under a running process or while the node is down.
Task<> TruncateFile(FaultContext& context);
Task<> RollBackDrive(FaultContext& context);
// While another node lags, rolls a drive back to a time after a backup, and restores that backup.
Task<> RollBackBeforeRestore(FaultContext& context);
Task<> CorruptDrive(FaultContext& context);
Task<> CorruptLastBatch(FaultContext& context);
Task<> RollBackLastWrites(FaultContext& context);
// The rollback stays within one boot, so at most the log position reveals it (M3). The other
// machines must be healthy throughout.
Task<> RollBackWithinBoot(FaultContext& context);

// ---- Mounts (mount_faults.cc)

// Starts one node on an empty directory and on its own disk in turn.
Task<> AlternateDisks(FaultContext& context);
// Starts one node on an empty directory, and then on an old copy of its disk.
Task<> ReturnRolledBackDisk(FaultContext& context);
// Starts all chunkservers, or all but one, on empty directories, and then on their disks again.
Task<> StartWithoutDisks(FaultContext& context);

// ---- Administration (membership_faults.cc)

Task<> DrainNode(FaultContext& context);
// Leaves writes uncommitted as a membership change begins, and then disables its primary.
Task<> InterruptPromotion(FaultContext& context);
Task<> RemoveNode(FaultContext& context);
Task<> AddChunkserver(FaultContext& context);
Task<> CreateAndDeleteVolume(FaultContext& context);
Task<> ChangeVolumeLimits(FaultContext& context);
Task<> RestoreStaleMetadata(FaultContext& context);
// Restores the metadata while the nodes of the volume's next new chunk are disabled.
Task<> RestoreDuringCreation(FaultContext& context);
// Does nothing if the run has had its one restore.
void StartRestore(FaultContext& context, const proto::BackupPage& backup);

// ---- Partial replicas (partial_replica_faults.cc)

// Leaves one replica behind with a slow copy, disables another member, and then the next primary.
Task<> FailBesideLaggingReplica(FaultContext& context);

// ---- Forced recovery (forced_recovery.cc)

// Wipes, rolls back or removes two members of a chunk, whose third member is in sync or lags. It
// may leave a fault that loses two nodes again, or restores older metadata, after the forced
// recovery. The cluster must be healthy, and no other fault may run until it completes.
Task<> LoseTwoNodes(FaultContext& context);
// Forces the recovery of each chunk that has one replica left. Never completes.
Task<> ForceRecoveries(FaultContext& context);
// Forces the recovery of the restored chunks that have lost only one member. The checks accept no
// loss of a write to it.
Task<Status> AbandonLostMembers(FaultContext& context, std::string volume_name);
// Does the same whenever the status says that a merge lacks a witness beside a lost member (M5).
Task<> AbandonLostWitnesses(FaultContext& context);

}  // namespace cleat
