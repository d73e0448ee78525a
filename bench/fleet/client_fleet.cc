// Many independent clients in one process, each with its own connections, under verified load.
// bench/fleet/clients.py drives it. Each line of stdin is a JSON object with a `command`. It is
// answered with one line: the statistics since the previous answer, and the command's own results.

#include <iostream>
#include <nlohmann/json.hpp>

#include "client/client_config.h"
#include "common/program.h"
#include "io/run_task.h"
#include "rpc/admin_methods.h"
#include "rpc/controller_client.h"
#include "virtual_host.h"
#include "volume_load.h"

namespace cleat {
namespace {

using Json = nlohmann::json;

constexpr Duration kAdminTimeout = 60s;

double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

class ClientFleet {
 public:
  ClientFleet(Runtime& runtime, std::vector<std::string> controller_addresses)
      : controller_addresses_(std::move(controller_addresses)),
        dispatcher_(runtime),
        admin_host_(dispatcher_),
        admin_rpc_(admin_host_.GetRuntime()),
        controllers_(admin_host_.GetRuntime(), admin_rpc_, controller_addresses_) {}

  Task<Result<Json>> Execute(Json request) {
    const std::string command = request.at("command");
    Json response = Json::object();
    if (command == "create") {
      CLEAT_CO_RETURN_IF_ERROR(co_await CreateVolumes(request.at("volumes")));
    } else if (command == "open") {
      co_await ReopenVolumes(request.at("handles_per_volume"), request.at("handles_per_client"));
    } else if (command == "inspect") {
      CLEAT_CO_ASSIGN_OR_RETURN(response["epoch_sum"], co_await InspectChunks(request.at("nodes")));
      response["selected_chunk_count"] = selected_chunks_.size();
    } else if (command == "write-selected") {
      co_await WriteSelectedChunks();
    } else if (command == "verify") {
      co_await RunOnAllVolumes(&VolumeLoad::ReadWrittenChunks);
    } else if (command == "report") {
      co_await RunOnAllVolumes(&VolumeLoad::WaitForRequests);
    } else {
      co_return Status(StatusCode::kInvalidArgument, "unknown command \"{}\"", command);
    }
    const LoadStatistics statistics = std::exchange(statistics_, {});
    response.update(
        {{"write_count", statistics.write_count},
         {"read_count", statistics.read_count},
         {"error_count", statistics.error_count},
         {"first_error", statistics.first_error},
         {"wrong_read_count", statistics.wrong_read_count},
         {"first_wrong_read", statistics.first_wrong_read},
         {"longest_latency_s", ConvertToSeconds(statistics.longest_latency)},
         {"last_write_stall_end_s",
          ConvertToSeconds(statistics.last_write_stall_end.time_since_epoch())},
         {"last_stall_end_s", ConvertToSeconds(statistics.last_stall_end.time_since_epoch())}});
    co_return response;
  }

 private:
  struct ClientHost {
    ClientHost(ChannelDispatcher& dispatcher, const std::vector<std::string>& controller_addresses)
        : host(dispatcher), client(host.GetRuntime(), controller_addresses) {}

    VirtualHost host;
    Client client;
  };

  Task<Status> CreateVolumes(const Json& specifications) {
    for (const Json& specification : specifications) {
      const VolumeLoad& volume =
          volumes_.emplace_back(dispatcher_.GetRuntime(), statistics_, specification.at("name"),
                                specification.at("chunk_count"), specification.at("write_rate"));
      proto::CreateVolumeRequest request;
      request.set_name(volume.GetName());
      request.set_size_bytes(volume.GetChunkCount() * kChunkBytes);
      request.set_request_token(dispatcher_.GetRuntime().random() | 1);
      CLEAT_CO_RETURN_IF_ERROR(
          co_await controllers_.Call(kCreateVolume, request, kAdminTimeout, kAdminTimeout));
    }
    co_return Status();
  }

  // Replaces every client, as if all had crashed and restarted.
  Task<> ReopenVolumes(size_t handles_per_volume, size_t handles_per_client) {
    for (VolumeLoad& volume : volumes_) volume.Close();
    hosts_.clear();
    std::vector<Task<>> openings;
    size_t handle_count = 0;
    for (VolumeLoad& volume : volumes_) {
      std::vector<Client*> clients;
      while (clients.size() < handles_per_volume) {
        if (handle_count++ % handles_per_client == 0) {
          hosts_.emplace_back(dispatcher_, controller_addresses_);
        }
        clients.push_back(&hosts_.back().client);
      }
      openings.push_back(volume.Open(std::move(clients)));
    }
    for (const Task<>& opening : openings) co_await opening;
  }

  // Selects the chunks that have a replica on one of `node_names`. Returns the sum of all epochs.
  Task<Result<uint64_t>> InspectChunks(std::set<std::string> node_names) {
    selected_chunks_.clear();
    uint64_t epoch_sum = 0;
    for (VolumeLoad& volume : volumes_) {
      proto::GetVolumeRequest request;
      request.set_name(volume.GetName());
      CLEAT_CO_ASSIGN_OR_RETURN(const proto::VolumeInfo info,
                                co_await controllers_.Call(kGetVolume, request, kAdminTimeout));
      for (const proto::ChunkInfo& chunk : info.chunks()) {
        epoch_sum += chunk.epoch();
        if (std::ranges::any_of(chunk.replicas(),
                                [&](const auto& name) { return node_names.contains(name); })) {
          selected_chunks_.emplace_back(&volume, chunk.index());
        }
      }
    }
    co_return epoch_sum;
  }

  Task<> WriteSelectedChunks() {
    std::vector<Task<>> writes;
    writes.reserve(selected_chunks_.size());
    for (const auto& [volume, index] : selected_chunks_)
      writes.push_back(volume->WriteChunk(index));
    for (const Task<>& write : writes) co_await write;
  }

  Task<> RunOnAllVolumes(Task<> (VolumeLoad::*method)()) {
    std::vector<Task<>> tasks;
    tasks.reserve(volumes_.size());
    for (VolumeLoad& volume : volumes_) tasks.push_back((volume.*method)());
    for (const Task<>& task : tasks) co_await task;
  }

  const std::vector<std::string> controller_addresses_;
  ChannelDispatcher dispatcher_;
  VirtualHost admin_host_;
  Rpc admin_rpc_;
  ControllerClient controllers_;
  LoadStatistics statistics_;
  std::deque<ClientHost> hosts_;
  std::deque<VolumeLoad> volumes_;
  std::vector<std::pair<VolumeLoad*, uint64_t>> selected_chunks_;
};

Status RunFleet() {
  CLEAT_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig({}));
  config.io.polling = false;
  CLEAT_ASSIGN_OR_RETURN(const auto thread, IoThread::Start("fleet", config.io));
  std::optional<ClientFleet> fleet;
  thread->RunAndWait([&] { fleet.emplace(thread->GetRuntime(), config.controllers); });
  Status status;
  for (std::string line; status.ok() && std::getline(std::cin, line);) {
    const Json request = Json::parse(line);
    const Result<Json> response = RunTaskAndWait(*thread, [&] { return fleet->Execute(request); });
    status = response.status();
    if (status.ok()) std::cout << *response << '\n' << std::flush;
  }
  thread->RunAndWait([&] { fleet.reset(); });
  return status;
}

}  // namespace

Status RunProgram(CLI::App& app, int argc, char** argv) {
  app.description("Clients of the cluster of $CLEAT_CONFIG, driven by JSON lines on stdin");
  app.parse(argc, argv);
  return RunFleet();
}

}  // namespace cleat
