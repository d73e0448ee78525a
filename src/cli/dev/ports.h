#pragma once

#include "cli/dev/dev_cluster.h"

namespace cleat {

// Whether a server could listen on this loopback port now.
bool IsPortFree(uint32_t port);
bool ArePortsFree(uint32_t first_port, uint32_t port_count);

// Gives every port that is zero a value, and saves the cluster. The ports are free, outside the
// kernel's ephemeral range, and not those of another cluster of this user, running or stopped.
Status AssignPortsAndSave(DevCluster& cluster);

}  // namespace cleat
