#pragma once

#include "fault/checker/write_order.h"

namespace cleat::fault {

// Copies with the same time are one snapshot of a stopped cluster. Checks that in each snapshot,
// for every byte of the chunk, two copies hold the newest version that had taken effect, or a newer
// one. `order` is linked.
void CheckDurability(const History& history, const WriteOrder& order, Report& report);

// A snapshot must hold each write that had taken effect by its request, or by the issue of a write
// that it holds in any chunk. It holds none that was issued after its creation.
void CheckSnapshots(const History& history, const WriteOrder& order, Report& report);

}  // namespace cleat::fault
