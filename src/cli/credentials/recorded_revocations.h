#pragma once

#include "cli/command.h"
#include "rpc/admin.pb.h"

namespace cleat {

// Adds to `backup` the revocations that `credentials revoke` has recorded in the directory above
// the administrator's bundle, if that holds the authority. They do not depend on any daemon's
// release.
Status AddRecordedRevocations(const GlobalOptions& global, proto::BackupPage& backup);

}  // namespace cleat
