#include "support/simulation.h"

#include "base/crc32c.h"

namespace cleat {

struct SimulatedProcess::Thread {
  Thread(Simulation& simulation, SimulatedMachine& machine, const ProcessOptions& options,
         uint32_t index)
      : loop(std::make_shared<SimulatedLoop>(simulation, machine.GetClock(),
                                             fmt::format("{}/{}", machine.GetName(), index),
                                             simulation.GetCpuModel())),
        port(std::make_shared<NetworkPort>(
            NetworkPort{machine.GetName(), {options.address, index}, options.identity, loop})),
        network(simulation.GetNetwork().AttachPort(port)),
        disk(machine.GetDrive().OpenDisk(loop)),
        random(simulation.GetRandom().DrawBits()),
        runtime{*loop, *loop, *network, random} {
    machine.GetClock().AttachLoop(loop);
  }

  std::shared_ptr<SimulatedLoop> loop;
  std::shared_ptr<NetworkPort> port;
  std::unique_ptr<Network> network;
  std::unique_ptr<Disk> disk;
  std::mt19937_64 random;
  Runtime runtime;
};

SimulatedProcess::SimulatedProcess(Simulation& simulation, SimulatedMachine& machine,
                                   const ProcessOptions& options)
    : simulation_(simulation), machine_(machine) {
  for (uint32_t index = 0; index < options.thread_count; ++index) {
    threads_.push_back(std::make_unique<Thread>(simulation, machine, options, index));
  }
}

SimulatedProcess::~SimulatedProcess() = default;

Runtime& SimulatedProcess::GetRuntime(uint32_t thread_index) {
  return threads_.at(thread_index)->runtime;
}

Disk& SimulatedProcess::GetDisk(uint32_t thread_index) { return *threads_.at(thread_index)->disk; }

const std::shared_ptr<SimulatedLoop>& SimulatedProcess::GetLoop(uint32_t thread_index) {
  return threads_.at(thread_index)->loop;
}

void SimulatedProcess::Pause() {
  for (uint32_t index = 0; index < threads_.size(); ++index) PauseThread(index);
}

void SimulatedProcess::PauseThread(uint32_t thread_index) {
  paused_ = true;
  threads_.at(thread_index)->loop->Pause();
}

void SimulatedProcess::Resume() {
  paused_ = false;
  for (const auto& thread : threads_) thread->loop->Resume();
}

void SimulatedProcess::Terminate(bool notify_peers) {
  if (!std::exchange(running_, false)) return;
  for (const auto& thread : threads_) thread->loop->Stop();
  for (const auto& thread : threads_) {
    simulation_.GetNetwork().DetachPort(*thread->port, notify_peers);
  }
  while (!objects_.empty()) objects_.pop_back();
  machine_.GetDrive().AbortOperations();
}

SimulatedMachine::SimulatedMachine(Simulation& simulation, std::string name)
    : simulation_(simulation),
      name_(std::move(name)),
      clock_(simulation),
      drive_(simulation, uint64_t{ComputeCrc32c(name_)} << 32) {}

SimulatedProcess& SimulatedMachine::StartProcess(const ProcessOptions& options) {
  return *processes_.emplace_back(std::make_unique<SimulatedProcess>(simulation_, *this, options));
}

void SimulatedMachine::CrashProcesses() {
  for (const auto& process : processes_) process->Crash();
}

void SimulatedMachine::LosePower() {
  for (const auto& process : processes_) process->Terminate(/*notify_peers=*/false);
  drive_.LosePower();
}

// NOLINTNEXTLINE(bugprone-exception-escape): an exception here should end the test.
Simulation::~Simulation() {
  for (const auto& machine : machines_) machine->CrashProcesses();
}

void Simulation::LimitCapacity(CpuModel cpu_model, Duration link_time_per_kib) {
  CLEAT_CHECK(machines_.empty());
  cpu_model_ = cpu_model;
  network_.GetOptions().transfer_time_per_kib = link_time_per_kib;
}

SimulatedMachine& Simulation::AddMachine(std::string name) {
  return *machines_.emplace_back(std::make_unique<SimulatedMachine>(*this, std::move(name)));
}

}  // namespace cleat
