#include "simulation/faults/faults.h"

#include <array>

namespace cleat {

std::span<const FaultType> ListFaultTypes() {
  static constexpr auto kTypes = std::to_array<FaultType>({
      {"disable_server", DisableServer, 0.7, 3},
      {"stop_gracefully", StopServerGracefully, 0.3, 1},
      {"delay_exit_report", DelayExitReport, 0.2, 1},
      {"cut_power_of_several", CutPowerOfSeveral, 0.3, 0.7},
      {"interrupt_protocol_step", InterruptProtocolStep, 0.6, 3},
      {"interrupt_recoveries", InterruptRecoveries, 0.4, 1.5},
      {"pause_thread", PauseThread, 0.2, 1},
      {"replace_writer", ReplaceWriter, 0.5, 1},
      {"disturb_clock", DisturbClock, 0.2, 2},
      {"strand_primary", StrandPrimary, 0.25, 1.5},
      {"reconnect_deposed_primary", ReconnectDeposedPrimary, 0.2, 1},
      {"partition_links", PartitionRandomLinks, 0.4, 1.5},
      {"cut_clients_from_primary", CutClientsFromPrimary, 0.25, 1.5},
      {"degrade_network", DegradeNetwork, 0.4, 1.5},
      {"disturb_method", DisturbMethod, 0.6, 3},
      {"delay_opens", DelayOpens, 0.25, 1},
      {"scatter_writes", ScatterWrites, 0.5, 2},
      {"delay_copy", DelayCopy, 0.25, 1},
      {"fail_beside_lagging_replica", FailBesideLaggingReplica, 0.25, 1},
      {"disturb_etcd", DisturbEtcd, 0.3, 1},
      {"slow_down_node", SlowDownNode, 0.25, 1},
      {"slow_drive", SlowDrive, 0.3, 1},
      {"hold_drive_operations", HoldDriveOperations, 0.4, 1.5},
      {"kill_during_drive_operation", KillDuringDriveOperation, 0.4, 2},
      {"fill_drive", FillDrive, 0.15, 1},
      {"fill_all_drives", FillAllDrives, 0.03, 1},
      {"fail_drive", FailDrive, 0.15, 1},
      {"fail_reads_briefly", FailReadsBriefly, 0.2, 1},
      {"wipe_drive", WipeDrive, 0.25, 1},
      {"delete_files", DeleteFiles, 0.15, 1},
      {"replace_image_with_copy", ReplaceImageWithCopy, 0.05, 1},
      {"truncate_file", TruncateFile, 0.15, 1},
      {"roll_back_drive", RollBackDrive, 0.15, 1},
      {"roll_back_last_writes", RollBackLastWrites, 0.12, 1},
      {"alternate_disks", AlternateDisks, 0.15, 1},
      {"return_rolled_back_disk", ReturnRolledBackDisk, 0.1, 1},
      {"start_without_disks", StartWithoutDisks, 0.1, 0.7},
      {"corrupt_drive", CorruptDrive, 0.15, 2},
      {"corrupt_last_batch", CorruptLastBatch, 0.1, 1},
      {"drain_node", DrainNode, 0.3, 1.5},
      {"interrupt_promotion", InterruptPromotion, 0.25, 1.5},
      {"remove_node", RemoveNode, 0.1, 1},
      {"add_chunkserver", AddChunkserver, 0.15, 0.7},
      {"create_and_delete_volume", CreateAndDeleteVolume, 0.15, 1},
      {"change_volume_limits", ChangeVolumeLimits, 0.1, 1},
      {"restore_stale_metadata", RestoreStaleMetadata, 0.1, 1.5},
      {"roll_back_before_restore", RollBackBeforeRestore, 0.05, 1.5},
  });
  return kTypes;
}

}  // namespace cleat
