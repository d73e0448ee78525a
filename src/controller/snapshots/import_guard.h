#pragma once

// While a volume has the snapshot kImportSnapshotName, its contents may be incomplete. Only the
// latest importer can then open it or take a snapshot of it.

#include "base/status.h"
#include "rpc/metadata.pb.h"

namespace cleat {

Status CheckImportAllowsOpen(const proto::VolumeRecord& volume, bool is_importer);
Status CheckImportAllowsSnapshot(const proto::VolumeRecord& volume,
                                 const proto::CreateSnapshotRequest& request);

}  // namespace cleat
