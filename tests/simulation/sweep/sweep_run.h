#pragma once

#include "simulation/runner/seed_run.h"

namespace cleat {

// Runs the SweepCase of `seed`, and checks the invariants of src/scheduling/README.md before,
// during and after its disturbance. Each finding in the violation begins with its invariant, as in
// "S3:". It logs each measurement beside its bound.
SeedResult RunSweepSeed(uint64_t seed);

}  // namespace cleat
