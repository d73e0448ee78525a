// Sends every kind of message to a running cluster with one credential, and prints the status code
// of each as JSON, for test_access_control.py.
//
// Usage: try_operations CONFIG VOLUME_NAME VOLUME_ID CONTROLLER_ADDRESS PRIMARY_ADDRESS

#include <nlohmann/json.hpp>

#include "base/crc32c.h"
#include "cli/admin_session.h"
#include "rpc/admin_methods.h"
#include "rpc/client_messages.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/routing_methods.h"

namespace cleat {
namespace {

constexpr Duration kTimeout = 30s;

struct Targets {
  std::string volume_name;
  ChunkId chunk;
  Endpoint controller;
  Endpoint control_thread;
  Endpoint shard;
};

// A refusal counts the same in the handshake and in the response.
std::string GetOutcomeName(const Status& status) {
  const bool is_rejected = status.code() == StatusCode::kPeerRejected;
  return std::string(
      GetStatusCodeName(is_rejected ? StatusCode::kPermissionDenied : status.code()));
}

template <typename Request, typename Response>
Task<std::string> TryCall(Rpc& rpc, std::shared_ptr<Channel> channel,
                          Method<Request, Response> method,
                          std::type_identity_t<Packet<Request>> request) {
  const auto response = co_await rpc.Call(channel, method, std::move(request), kTimeout);
  const Status& status = response.status();
  if (status.message().starts_with("unknown method")) co_return "unknown method";
  co_return GetOutcomeName(status);
}

// The body is too short for any struct and is no protocol buffer, so only a method without a body
// is executed. Notifications are sent as requests, because only requests are answered.
Task<nlohmann::json> TryEveryMethodId(Rpc& rpc, std::shared_ptr<Channel> channel) {
  nlohmann::json codes = nlohmann::json::object();
  for (int id = 0; id <= UINT8_MAX; ++id) {
    const Method<uint8_t, Empty> method{static_cast<uint8_t>(id), {}};
    const std::string code = co_await TryCall(rpc, channel, method, {UINT8_MAX});
    if (code != "unknown method") codes[std::to_string(id)] = code;
    if (code != "unknown method" && id == 0) break;  // No method has ID 0: the handshake failed.
  }
  co_return codes;
}

Task<nlohmann::json> TryOperations(AdminSession::Context& context, Targets targets) {
  Rpc& rpc = context.rpc;
  Network& network = context.runtime.network;
  const auto controller = network.Connect(targets.controller, Role::kController);
  const auto shard = network.Connect(targets.shard, Role::kChunkserver);
  nlohmann::json report;
  report["controller"] = co_await TryEveryMethodId(rpc, controller);
  report["shard"] = co_await TryEveryMethodId(rpc, shard);
  report["control_thread"] =
      co_await TryEveryMethodId(rpc, network.Connect(targets.control_thread, Role::kChunkserver));

  nlohmann::json& codes = report["volume"];
  proto::GetVolumeRequest info;
  info.set_name(targets.volume_name);
  codes["info"] = co_await TryCall(rpc, controller, kGetVolume, {info});
  proto::GetRoutesRequest routes;
  routes.set_volume_id(targets.chunk.volume.value);
  codes["get_routes"] = co_await TryCall(rpc, controller, kGetRoutes, {routes});
  proto::OpenVolumeRequest open;
  open.set_name(targets.volume_name);
  codes["open_as_reader"] = co_await TryCall(rpc, controller, kOpenVolume, {open});
  open.set_as_writer(true);
  const auto opened = co_await rpc.Call(controller, kOpenVolume, {open}, kTimeout);
  codes["open_as_writer"] = GetOutcomeName(opened.status());

  const WriterEpoch epoch = opened.ok() ? opened->body.writer_epoch() : 1;
  const Buffer payload = Buffer::CopyFrom("payload");
  const ByteRange range{0, payload.size()};
  codes["fence"] = co_await TryCall(rpc, shard, kFence, {{targets.chunk, epoch}});
  codes["discard"] = co_await TryCall(rpc, shard, kDiscard, {{targets.chunk, range, epoch, 1, 1}});
  codes["write"] = co_await TryCall(
      rpc, shard, kWrite,
      {{targets.chunk, range, epoch, 2, 2, ComputeCrc32c(payload.view())}, payload});
  codes["read"] = co_await TryCall(rpc, shard, kRead, {{targets.chunk, range}});
  codes["find_leading_run"] =
      co_await TryCall(rpc, shard, kFindLeadingRun, {{targets.chunk, range}});
  codes["charge"] = co_await TryCall(rpc, shard, kCharge, {{targets.chunk.volume}});
  codes["verify"] = co_await TryCall(rpc, shard, kVerify, {{targets.chunk}});
  co_return report;
}

void Run(const std::vector<std::string>& arguments) {
  const ChunkId chunk{{std::stoull(arguments.at(2))}};
  // As a route from a controller of release 0.1.0 may have it, after a merge of logs.
  const uint32_t shard_index = kMaxShardCount - 1;
  const Targets targets{arguments[1],
                        chunk,
                        {arguments[3]},
                        {arguments[4]},
                        {arguments[4], GetShardThreadIndex(shard_index)}};
  const std::unique_ptr<AdminSession> session = *AdminSession::Open(arguments[0]);
  puts(session->Run([&](auto& context) { return TryOperations(context, targets); }).dump().c_str());
}

}  // namespace
}  // namespace cleat

int main(int argument_count, char** arguments) {
  cleat::Run({arguments + 1, arguments + argument_count});
}
