#include "simulation/sweep/loaded_cluster.h"

#include "rpc/client_messages.h"
#include "simulation/harness/message_decoding.h"

namespace cleat {
namespace {

// A quarter of the default, as the model's machines are slower.
constexpr StoreOptions kSweepStoreOptions = {.log_bytes = 256 * kMiB, .cache_bytes = 32 * kMiB};

}  // namespace

LoadedCluster::LoadedCluster(uint64_t seed, const SweepCase& sweep_case) : simulation_(seed) {
  const MachineModel& machine = sweep_case.machine;
  simulation_.LimitCapacity(machine.cpu, machine.link_time_per_kib);
  simulation_.GetNetwork().GetOptions().socket_buffer_bytes = 4 * kMiB;  // As tcp_wmem.
  // A handover for balance would be a second disturbance.
  cluster_.emplace(simulation_, ClusterOptions{.controller = {.balance_interval = 1h},
                                               .store = kSweepStoreOptions});
  ConfigureCluster(machine);
  for (const LoadSpec& spec : sweep_case.loads) AddLoad(spec, sweep_case.uses_all_primaries);
  cluster_->SetMessageFilter(
      [this](const NetworkPort& from, const NetworkPort& to, const Message& message) {
        CountAdmittedBytes(from, to, message);
        return FilterAction::kDeliver;
      });
  for (VolumeLoad& load : loads_) load.Start();
}

void LoadedCluster::ConfigureNode(Node& node, const MachineModel& machine) {
  node.machine.GetDrive().GetOptions() = {
      .latency = {.usual = {machine.disk_latency * 9 / 10, machine.disk_latency}},
      .transfer_time_per_kib = {},
      .service_time_per_operation = machine.disk_time_per_operation,
      .service_time_per_kib = machine.disk_time_per_kib};
  SimulatedNetwork::MachineLinks& links = simulation_.GetNetwork().GetLinks(node.GetName());
  links.egress.SetTimePerKib(machine.link_time_per_kib);
  links.ingress.SetTimePerKib(machine.link_time_per_kib);
}

void LoadedCluster::ConfigureCluster(const MachineModel& machine) {
  simulation_.GetNetwork().GetOptions().latency.usual = {machine.network_latency * 9 / 10,
                                                         machine.network_latency};
  for (Node* node : cluster_->ListNodes(NodeKind::kChunkserver)) ConfigureNode(*node, machine);
}

proto::ClusterStatus LoadedCluster::GetStatus() {
  return *simulation_.RunUntilDone(cluster_->GetAdministrator().Call(kGetClusterStatus, {}));
}

Volume& LoadedCluster::OpenHandle(const std::string& volume_name, AccessMode mode) {
  const Role role = mode == AccessMode::kWriter ? Role::kWriter : Role::kReader;
  SimulatedProcess& process = cluster_->AddClientNode().machine.StartProcess(
      {.identity = {.role = role, .volume = volume_ids_.at(volume_name)}});
  auto& client = process.Emplace<Client>(process.GetRuntime(), cluster_->GetControllerAddresses());
  return *process.Emplace<std::unique_ptr<Volume>>(
      *simulation_.RunUntilDone(client.OpenVolume(volume_name, mode)));
}

void LoadedCluster::AddLoad(const LoadSpec& spec, bool uses_all_primaries) {
  Administrator& administrator = cluster_->GetAdministrator();
  const std::string& name = spec.volume_name;
  if (!volume_ids_.contains(name)) {
    volume_ids_[name] =
        *simulation_.RunUntilDone(administrator.CreateVolume(name, kReplicaCount * kChunkBytes));
    CLEAT_CHECK(simulation_.RunUntilDone(administrator.WaitUntilHealthy(60s)).ok());
    writers_[name] = &OpenHandle(name, AccessMode::kWriter);
  }
  const proto::VolumeInfo info = *simulation_.RunUntilDone(administrator.GetVolume(name));
  std::vector<uint64_t> chunk_indices;
  for (const proto::ChunkInfo& chunk : info.chunks()) {
    if (uses_all_primaries || chunk.primary() == GetPrimary().GetName()) {
      chunk_indices.push_back(chunk.index());
    }
  }
  CLEAT_CHECK(chunk_indices.size() == (uses_all_primaries ? kReplicaCount : 1));
  std::vector<Volume*> handles(spec.handle_count, writers_[name]);
  if (spec.request.is_read) {
    for (Volume*& handle : handles) handle = &OpenHandle(name, AccessMode::kReader);
  }
  VolumeLoad& load = loads_.emplace_back(*cluster_, spec, handles, chunk_indices);
  if (spec.request.is_read) {
    CLEAT_CHECK(simulation_.RunUntilDone(load.Prefill(*writers_[name])).ok());
  }
}

void LoadedCluster::CountAdmittedBytes(const NetworkPort& from, const NetworkPort& to,
                                       const Message& message) {
  const Envelope envelope = GetEnvelope(message);
  if (envelope.kind == MessageKind::kResponse) {
    if (const auto call = admitted_calls_.extract({to.machine, envelope.call_id})) {
      admitted_bytes_ -= call.mapped();
    }
  } else if (const auto read = MatchMessage(message, kRead);
             read || MatchMessage(message, kWrite)) {
    const uint64_t payload_bytes = read ? read->body.range.length : message.payload.size();
    admitted_calls_[{from.machine, envelope.call_id}] = payload_bytes;
    admitted_bytes_ += payload_bytes;
  }
}

}  // namespace cleat
