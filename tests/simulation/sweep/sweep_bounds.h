#pragma once

// What the scheduler's invariants allow. Each bound follows from a case's MachineModel and from the
// rules and constants of the scheduler, and none from a measurement.

#include "simulation/sweep/sweep_case.h"

namespace cleat {

// The time that the scheduler has to adapt to a change, after any backlog could have drained.
inline constexpr Duration kAdaptationTime = 1s;

// The latency of a foreground page write. `machine` has the latencies of the present quorum.
Duration GetForegroundLatencyBound(const SweepCase& sweep_case, const MachineModel& machine);
// What reads of the log add to that while a replica lags. They bypass the disk's fair queue.
Duration GetLogReadDelayBound(const MachineModel& machine);
// The latency of a request that waits in the cluster as long as a client's window allows.
Duration GetBacklogLatencyBound(const SweepCase& sweep_case, const MachineModel& machine);
// The time until the steady volume has drained `request_count` requests at its fair share.
Duration GetDrainTimeBound(const SweepCase& sweep_case, size_t request_count);
// The time until all windows have grown to fill a quorum with the latencies of `machine`.
Duration GetWindowGrowthTimeBound(const MachineModel& machine);
// The share of the bottleneck that `work_class` gets when every class has work.
double GetClassShare(WorkClass work_class);
// The time until one machine has received all data, at the least share that repair has.
Duration GetRepairTimeBound(const SweepCase& sweep_case);
// The payload bytes that clients have sent and the cluster has not answered.
uint64_t GetAdmittedBytesBound(const SweepCase& sweep_case);

}  // namespace cleat
