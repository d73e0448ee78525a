#pragma once

#include <optional>
#include <vector>

#include "store/replica/replica_parts.h"
#include "store/transfer/block_encoding.h"

namespace cleat {

// Decides what becomes of the damaged blocks that a source has sent (V3 to V5). Every returned Task
// must be awaited.
class DamagedRunRestorer {
 public:
  DamagedRunRestorer(const ReplicaParts& parts, const ReplicaState& state);
  DamagedRunRestorer(const DamagedRunRestorer&) = delete;

  // Gives a damaged run its data if the image or the log has the contents that the source expects.
  // Fails with kAlreadyExists if another one would replace a block outside `scope`. Without a
  // `scope`, the other ones are removed, unless they extend the local fragments.
  Task<Status> RestoreDamagedRuns(std::vector<ImportedRun>& runs, std::optional<DamageScope> scope);
  // A partial replica needs no checksum for a block that its records through `valid_at` cover (V4).
  Task<> RestoreLoggedBlocks(std::vector<ImportedRun>& runs, Seq valid_at);
  // Returns the blocks of `candidates` that are damaged here, and have the expected checksum.
  Task<std::vector<ImportedRun>> SelectMatchingBlocks(const std::vector<ImportedRun>& candidates);
  // The same for the blocks of `view`, whose image the caller keeps.
  Task<std::vector<ImportedRun>> SelectMatchingBlocks(const ChunkView& view,
                                                      const std::vector<ImportedRun>& candidates);

 private:
  Task<Status> RestoreDamagedRun(ImportedRun& run, const ExtentMap& records);
  // Completes `run.fragments` if the local block is their base, by its seq or its checksum (V5).
  Task<Status> CompleteFragments(ImportedRun& run);
  // Whether `run.fragments` has every byte that is intact here, and more.
  Task<bool> ExtendsFragments(const ImportedRun& run, const ExtentMap& records);
  // Fails with kAlreadyExists unless each byte that `imported` lacks is damaged here too, or in a
  // hole within `scope`.
  Task<Status> CheckHasNoIntactData(const ImportedRun& imported, const ExtentMap& records,
                                    DamageScope scope);

  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageTracker& damage_;
  ReplicaImage& image_;
  const ReplicaState& state_;
  bool has_refused_damage_ = false;
};

}  // namespace cleat
