#pragma once

#include "simulation/harness/recorded_client.h"

namespace cleat {

// Deletes every other volume and each snapshot of `volume`. Fails unless each member is then left
// with at most one image for each chunk, no other image, and no more space than the layout needs.
Status AuditFreedSpace(Cluster& cluster, const CheckedVolume& volume);

}  // namespace cleat
