#include "simulation/sweep/sweep_run.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "simulation/sweep/loaded_cluster.h"
#include "simulation/sweep/sweep_bounds.h"

namespace cleat {
namespace {

// Checkpoints have begun by then.
constexpr Duration kWarmUpTime = 2s;
constexpr Duration kMeasurementTime = 2s;
// The controller has moved any primaries off a slow disk by then.
constexpr Duration kSlowBackupTime = 5s;

double ToMilliseconds(Duration time) { return 1000 * ToSeconds(time); }

class SweepRun {
 public:
  explicit SweepRun(uint64_t seed) : case_(seed), loaded_(seed, case_) {}

  SeedResult Run() {
    spdlog::info("{}", case_.Describe());
    const MachineModel& machine = case_.machine;
    simulation_.RunFor(kWarmUpTime);
    const TimeWindow before = RunMeasurement("before");
    CheckTotalLoad("S1", before, kMinEfficiency);
    CheckSteadyKeepsUp("S1", before, machine);
    CheckForegroundLatency("S2", before, /*extra_delay=*/{});
    CheckShares(before);

    phase_ = "during";
    RunDisturbance();
    const Duration end_time = simulation_.GetTime();
    // The checks that follow fail if the backlog has not drained in time.
    static_cast<void>(simulation_.RunUntil(
        [&] { return steady_.GetIncompleteCount() * kPageCost < kPriorityBudgetCost; },
        GetDrainTimeBound(case_, steady_.GetIncompleteCount())));
    simulation_.RunFor(kAdaptationTime);
    const TimeWindow drained = RunMeasurement("drained");
    CheckSteadyKeepsUp("S3", drained, machine);
    CheckForegroundLatency("S3", drained, GetLogReadDelayBound(machine));
    CheckRepair(end_time);

    simulation_.RunFor(kAdaptationTime);
    const TimeWindow after = RunMeasurement("after");
    CheckTotalLoad("S3", after, kMinEfficiency);
    CheckSteadyKeepsUp("S3", after, machine);
    CheckForegroundLatency("S3", after, /*extra_delay=*/{});
    CheckLatencyAsBefore(before, after);

    std::string violation = cluster_.GetVerdict().GetViolation();
    if (!findings_.empty()) {
      violation += fmt::format("({}) {}", case_.Describe(), fmt::join(findings_, "; "));
    }
    return {violation, simulation_.GetTraceHash()};
  }

 private:
  TimeWindow RunMeasurement(std::string_view phase) {
    phase_ = phase;
    const Duration begin = simulation_.GetTime();
    simulation_.RunFor(kMeasurementTime);
    return {begin, simulation_.GetTime()};
  }

  void RunDisturbance() {
    MachineModel slow = case_.machine;
    switch (case_.disturbance) {
      case Disturbance::kFailover:
        loaded_.GetPrimary().machine.CrashProcesses();
        simulation_.RunFor(case_.outage_time);
        return RestartNode(loaded_.GetPrimary());
      case Disturbance::kPause: {
        Node& node =
            simulation_.GetRandom().DrawBool() ? loaded_.GetPrimary() : loaded_.GetBackup();
        node.process->Pause();
        simulation_.RunFor(case_.outage_time);
        return node.process->Resume();
      }
      case Disturbance::kBurst:
        return RunOverload(/*load=*/3, 100ms);
      case Disturbance::kOverload:
        return RunOverload(/*load=*/1.5, 2s);
      case Disturbance::kRebuild:
        loaded_.GetBackup().machine.CrashProcesses();
        loaded_.GetBackup().ReplaceDisk();
        return RestartNode(loaded_.GetBackup());
      case Disturbance::kSlowBackupDisk:
        slow.disk_latency = case_.slow_latency;
        return RunSlowBackup(slow);
      case Disturbance::kNarrowBackupDisk:
        slow.disk_time_per_kib = 4 * MachineModel(Resource::kDisk).disk_time_per_kib;
        return RunSlowBackup(slow);
      case Disturbance::kNarrowBackupLink:
        slow.link_time_per_kib = 8 * MachineModel(Resource::kLink).link_time_per_kib;
        return RunSlowBackup(slow);
      case Disturbance::kSlowDisks:
        slow.disk_latency = case_.slow_latency;
        return RunSlowQuorum(slow);
      case Disturbance::kSlowNetwork:
        slow.network_latency = case_.slow_latency / kHopCount;
        return RunSlowQuorum(slow);
    }
  }

  void RestartNode(Node& node) {
    cluster_.StartNode(node);
    CLEAT_CHECK(simulation_.RunUntil([&] { return node.is_ready; }));
  }

  // The steady volume offers `load` times the cluster's capacity.
  void RunOverload(double load, Duration duration) {
    const LoadSpec& spec = case_.GetSteadyLoad();
    const uint64_t failover_count = loaded_.GetStatus().failover_count();
    steady_.SetRate(load / case_.machine.GetLoad(spec.request));
    const Duration begin = simulation_.GetTime();
    uint64_t admitted_bytes = 0;
    static_cast<void>(simulation_.RunUntil(
        [&] {
          admitted_bytes = std::max(admitted_bytes, loaded_.GetAdmittedBytes());
          return false;
        },
        duration));
    CheckAtMost("S7", "KiB in the cluster", static_cast<double>(admitted_bytes) / kKiB,
                static_cast<double>(GetAdmittedBytesBound(case_)) / kKiB);
    if (duration >= kMeasurementTime) {
      const TimeWindow window = {begin, simulation_.GetTime()};
      CheckTotalLoad("S7", window, kMinEfficiency);
      CheckLatency("S2", light_, window, 99, GetForegroundLatencyBound(case_, case_.machine));
    }
    steady_.SetRate(spec.rate);
    CheckAtMost("S7", "failovers",
                static_cast<double>(loaded_.GetStatus().failover_count() - failover_count), 0);
  }

  void RunSlowBackup(const MachineModel& slow) {
    const MachineModel& machine = case_.machine;
    loaded_.ConfigureNode(loaded_.GetBackup(), slow);
    simulation_.RunFor(kSlowBackupTime);
    const TimeWindow window = RunMeasurement("during");
    // The fast disks may then read each record twice, for the backup and for their own checkpoint.
    CheckTotalLoad("S4", window, kMinEfficiency / (machine.bottleneck == Resource::kDisk ? 2 : 1));
    CheckSteadyKeepsUp("S4", window, machine);
    CheckForegroundLatency("S4", window, GetLogReadDelayBound(machine));
    double backup_load = 0;
    for (const VolumeLoad& load : loaded_.GetLoads()) {
      const RequestShape request = load.GetSpec().request;
      const Duration time_per_kib = std::max(slow.link_time_per_kib, slow.disk_time_per_kib);
      if (request.is_read) continue;
      backup_load +=
          load.GetThroughput(window) * ToSeconds(ScalePerKib(time_per_kib, request.payload_bytes));
    }
    // Such a backup has fallen behind by more than kStallTimeout.
    if (backup_load > 2) CheckAtMost("S4", "healthy", loaded_.GetStatus().healthy() ? 1 : 0, 0);
    loaded_.ConfigureCluster(machine);
  }

  void RunSlowQuorum(const MachineModel& slow) {
    loaded_.ConfigureCluster(slow);
    simulation_.RunFor(GetWindowGrowthTimeBound(slow) + kAdaptationTime);
    const TimeWindow window = RunMeasurement("during");
    CheckTotalLoad("S5", window, kMinEfficiency);
    CheckSteadyKeepsUp("S5", window, slow);
    loaded_.ConfigureCluster(case_.machine);
  }

  void CheckRepair(Duration start_time) {
    phase_ = "repair";
    const Duration bound = GetRepairTimeBound(case_);
    const Duration timeout = std::max(start_time + bound - simulation_.GetTime(), kAdaptationTime);
    const Status status =
        simulation_.RunUntilDone(cluster_.GetAdministrator().WaitUntilHealthy(timeout));
    spdlog::info("healthy after {:.1f} s (at most {:.1f})",
                 ToSeconds(simulation_.GetTime() - start_time), ToSeconds(bound));
    if (!status.ok()) RecordCheck(/*has_passed=*/false, fmt::format("S6: {}", status));
  }

  double GetLoad(const VolumeLoad& load, TimeWindow window) const {
    return load.GetThroughput(window) * case_.machine.GetLoad(load.GetSpec().request);
  }

  // Only a backlog saturates the cluster.
  void CheckTotalLoad(std::string_view invariant, TimeWindow window, double min_load) {
    double total_load = 0;
    for (const VolumeLoad& load : loaded_.GetLoads()) {
      spdlog::info("{}: {:.0f} requests/s", load.GetSpec().name, load.GetThroughput(window));
      total_load += GetLoad(load, window);
    }
    if (case_.HasClosedLoop() || steady_.GetSpec().rate > case_.GetSteadyLoad().rate) {
      CheckAtLeast(invariant, "share of the capacity", total_load, min_load);
    }
  }

  // An open loop that does not keep up has no bound on its latency.
  void CheckSteadyKeepsUp(std::string_view invariant, TimeWindow window,
                          const MachineModel& machine) {
    CheckLatency(invariant, steady_, window, 99, GetBacklogLatencyBound(case_, machine));
  }

  void CheckForegroundLatency(std::string_view invariant, TimeWindow window, Duration extra_delay) {
    const Duration bound = GetForegroundLatencyBound(case_, case_.machine) + extra_delay;
    CheckLatency(invariant, light_, window, 99, bound);
    // A Poisson load exceeds its PriorityBudget now and then.
    CheckLatency(invariant, steady_, window, 50, bound);
  }

  // The queues in front of foreground work vary by the factor of two of their windows.
  void CheckLatencyAsBefore(TimeWindow before, TimeWindow after) {
    for (const VolumeLoad* load : {&light_, &steady_}) {
      const Duration bound = 2 * load->GetLatencyPercentile(before, 90) +
                             case_.machine.GetIdleLatency(load->GetSpec().request);
      CheckLatency("S3", *load, after, 50, bound);
    }
  }

  void CheckLatency(std::string_view invariant, const VolumeLoad& load, TimeWindow window,
                    int percentile, Duration bound) {
    CheckAtMost(invariant, fmt::format("{} p{} in ms", load.GetSpec().name, percentile),
                ToMilliseconds(load.GetLatencyPercentile(window, percentile)),
                ToMilliseconds(bound));
  }

  // No flood starves, and two volumes of readers share a shard equally, whatever their handles.
  void CheckShares(TimeWindow window) {
    std::vector<double> read_rates;
    for (const VolumeLoad& load : loaded_.GetLoads()) {
      if (load.GetSpec().IsOpenLoop()) continue;
      CheckAtLeast("S2", fmt::format("share of {}", load.GetSpec().name), GetLoad(load, window),
                   GetClassShare(WorkClass::kBacklog));
      if (load.GetSpec().request.is_read) read_rates.push_back(load.GetThroughput(window));
    }
    // TCP divides a link by connection, and one client's thread cannot load three primaries.
    if (read_rates.empty() || case_.machine.bottleneck == Resource::kLink ||
        case_.uses_all_primaries)
      return;
    CheckAtLeast("S2", "the slower volume's share of the reads",
                 std::ranges::min(read_rates) / (read_rates[0] + read_rates[1]),
                 kMinEfficiency / 2);
  }

  void CheckAtMost(std::string_view invariant, std::string_view name, double value, double bound) {
    RecordCheck(value <= bound, fmt::format("{}: {}, {} is {:.4g} (at most {:.4g})", invariant,
                                            phase_, name, value, bound));
  }

  void CheckAtLeast(std::string_view invariant, std::string_view name, double value, double bound) {
    RecordCheck(value >= bound, fmt::format("{}: {}, {} is {:.3g} (at least {:.3g})", invariant,
                                            phase_, name, value, bound));
  }

  void RecordCheck(bool has_passed, std::string description) {
    spdlog::info("{}{}", has_passed ? "" : "FAILED ", description);
    if (!has_passed) findings_.push_back(std::move(description));
  }

  const SweepCase case_;
  LoadedCluster loaded_;
  Simulation& simulation_ = loaded_.GetSimulation();
  Cluster& cluster_ = loaded_.GetCluster();
  VolumeLoad& light_ = loaded_.GetLoads()[0];
  VolumeLoad& steady_ = loaded_.GetLoads()[1];
  std::string_view phase_;
  std::vector<std::string> findings_;
};

}  // namespace

SeedResult RunSweepSeed(uint64_t seed) {
  GetTestHooks().coverage_counts.clear();
  return SweepRun(seed).Run();
}

}  // namespace cleat
