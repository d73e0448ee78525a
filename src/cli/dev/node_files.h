#pragma once

#include "cli/dev/dev_cluster.h"

namespace cleat {

// Each writes configuration files, and creates the credentials that are missing.
// `cluster_id` is zero until the cluster has served.
Status WriteClientFiles(const DevCluster& cluster, uint64_t cluster_id);
// Call WriteClientFiles first: it creates the authorities.
Status WriteNodeFiles(const DevCluster& cluster, const DevNode& node);

// Returns the entries of DIR that belong to the cluster.
std::vector<std::filesystem::path> ListClusterPaths(const DevCluster& cluster);

}  // namespace cleat
