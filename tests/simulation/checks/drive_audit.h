#pragma once

// Checks of what is durable. Each opens copies of the drives with the production store, as after a
// power loss of every machine, in a simulation of its own.

#include <string>
#include <vector>

#include "simulation/harness/recorded_client.h"

namespace cleat {

// Checks that every acknowledged write is durable on at least two drives, less one if
// `damaged_node` is not null. That node's drive is not examined.
void AuditDurability(Cluster& cluster, const CheckedVolume& volume, const Node* damaged_node);

// Makes every check accept, at each forced recovery of the volume, the loss of exactly the writes
// that the survivor's drive lacks.
void AuditForcedRecoveries(Cluster& cluster, CheckedVolume& volume);

// Checks that no image on the node's drive has a block that is newer than the image admits (C4).
void AuditImages(Cluster& cluster, const CheckedVolume& volume, Node& node);

// Checks that each replica that `info` lists holds `contents`, one string for each region.
// `rotten_node` may be null. Its drive may fail checksums, but must not return other bytes.
void AuditReplicas(Cluster& cluster, const CheckedVolume& volume, const proto::VolumeInfo& info,
                   const std::vector<std::string>& contents, const Node* rotten_node);

}  // namespace cleat
