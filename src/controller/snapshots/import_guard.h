#pragma once

// While a volume has an import guard, its contents may be incomplete. A request can then open it,
// resize it or take a snapshot of it only with an ImportClaim for that guard and the latest writer
// epoch. A takeover opens the volume, and so ends every earlier claim.

#include "base/status.h"
#include "rpc/metadata.pb.h"
#include "rpc/routing.pb.h"

namespace cleat {

// Whether an import has created the volume, and may not have taken its guard yet.
bool IsAwaitingImport(const proto::VolumeRecord& volume);
// An empty `claim` stands for a request that is not an import's.
Status CheckImportClaim(const proto::VolumeRecord& volume, const proto::ImportClaim& claim);

// The caller checks the request's `expected_writer_epoch`.
Status CheckImportAllowsOpen(const proto::VolumeRecord& volume,
                             const proto::OpenVolumeRequest& request);
Status CheckImportAllowsSnapshot(const proto::VolumeRecord& volume,
                                 const proto::CreateSnapshotRequest& request);
// Returns the IDs of the snapshots that the request deletes.
Result<std::vector<uint64_t>> SelectDeletedSnapshots(const proto::VolumeRecord& volume,
                                                     const proto::DeleteSnapshotRequest& request);

}  // namespace cleat
