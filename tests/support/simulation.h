#pragma once

// Deterministic stand-ins for Runtime and Disk. A typical test:
//
//   Simulation simulation(/*seed=*/1);
//   SimulatedMachine& machine = simulation.AddMachine("node1");
//   SimulatedProcess& process = machine.StartProcess({.address = "node1:7000"});
//   Status status = simulation.RunUntilDone(Store::Format(process.GetDisk(), options));
//   auto& server = process.Emplace<Server>(process.GetRuntime());
//   machine.LosePower();  // Destroys `server`. Then call StartProcess again.

#include <cstdint>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "io/runtime.h"
#include "support/machine_clock.h"
#include "support/scheduler.h"
#include "support/simulated_drive.h"
#include "support/simulated_network.h"

namespace cleat {

class Simulation;
class SimulatedMachine;

struct ProcessOptions {
  std::string address;  // Thread i listens on Endpoint{address, i}. Empty for a client.
  uint32_t thread_count = 1;
  PeerIdentity identity = {.role = Role::kUnrestricted};
};

// One incarnation of a program. Its Runtimes and Disks stay valid, and inert, after a crash.
class SimulatedProcess {
 public:
  SimulatedProcess(Simulation& simulation, SimulatedMachine& machine,
                   const ProcessOptions& options);
  SimulatedProcess(const SimulatedProcess&) = delete;
  ~SimulatedProcess();

  Runtime& GetRuntime(uint32_t thread_index = 0);
  // Each thread sees the machine's one directory.
  Disk& GetDisk(uint32_t thread_index = 0);
  const std::shared_ptr<SimulatedLoop>& GetLoop(uint32_t thread_index = 0);

  // Creates an object that the crash destroys, in reverse order of creation.
  template <typename T, typename... Args>
  T& Emplace(Args&&... args) {
    auto object = std::make_shared<T>(std::forward<Args>(args)...);
    objects_.push_back(object);
    return *object;
  }

  // As SIGKILL: no callback runs afterwards, and peers get disconnect hints. Unsynced data stays
  // readable and is still not durable. Must not be called by the process's own code.
  void Crash() { Terminate(/*notify_peers=*/true); }
  bool IsRunning() const { return running_; }
  // As SIGSTOP and SIGCONT. The clock and disk operations in progress continue.
  void Pause();
  void Resume();
  bool IsPaused() const { return paused_; }
  // Pauses one thread only. Resume ends it.
  void PauseThread(uint32_t thread_index);

 private:
  friend class SimulatedMachine;
  struct Thread;

  void Terminate(bool notify_peers);

  Simulation& simulation_;
  SimulatedMachine& machine_;
  bool running_ = true;
  bool paused_ = false;
  std::vector<std::unique_ptr<Thread>> threads_;
  std::vector<std::shared_ptr<void>> objects_;
};

// A clock, a drive, and the unit of network partitions.
class SimulatedMachine {
 public:
  SimulatedMachine(Simulation& simulation, std::string name);

  const std::string& GetName() const { return name_; }
  MachineClock& GetClock() { return clock_; }
  SimulatedDrive& GetDrive() { return drive_; }

  // The result is valid for the lifetime of the simulation.
  SimulatedProcess& StartProcess(const ProcessOptions& options = {});
  void CrashProcesses();
  // Crashes every process without disconnect hints, and drops or tears what is not durable.
  void LosePower();

 private:
  Simulation& simulation_;
  std::string name_;
  MachineClock clock_;
  SimulatedDrive drive_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
};

// Declare it before every object that uses it. See Scheduler for RunFor, RunUntil and RunUntilDone.
class Simulation : public Scheduler {
 public:
  explicit Simulation(uint64_t seed = 1) : Scheduler(seed), network_(*this) {}
  ~Simulation();

  // Gives each thread a SimulatedCpu, and each machine two SimulatedLinks, which its connections
  // share. Call it before AddMachine. DriveOptions limits the capacity of a drive.
  void LimitCapacity(CpuModel cpu_model, Duration link_time_per_kib);
  const std::optional<CpuModel>& GetCpuModel() const { return cpu_model_; }

  SimulatedNetwork& GetNetwork() { return network_; }
  // The result is valid for the lifetime of the simulation.
  SimulatedMachine& AddMachine(std::string name);

 private:
  std::optional<CpuModel> cpu_model_;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<SimulatedMachine>> machines_;
};

}  // namespace cleat
