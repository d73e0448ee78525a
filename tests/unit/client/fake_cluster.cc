#include "unit/client/fake_cluster.h"

#include <algorithm>

#include "rpc/revocation_exchange.h"
#include "rpc/routing_methods.h"

namespace cleat {

FakeClusterTest::FakeClusterTest(uint64_t seed) : simulation(seed) {
  for (size_t index = 0; index < controllers.size(); ++index) StartController(index);
  for (size_t index = 0; index < servers.size(); ++index) StartServer(index);
  client = std::make_unique<Client>(
      simulation.AddMachine("client").StartProcess().GetRuntime(),
      std::vector<std::string>{"controller0:1", "controller1:1", "controller2:1"});
}

void FakeClusterTest::OpenVolume(AccessMode mode) {
  auto opened = simulation.RunUntilDone(client->OpenVolume("volume", mode));
  ASSERT_TRUE(opened.ok()) << opened.status().message();
  volume = *std::move(opened);
}

Task<Status> FakeClusterTest::Write(ByteRange range, Duration timeout) {
  const std::string data(range.length, static_cast<char>(volume->GetNextRequestId()));
  return volume->Write(range.offset, Buffer::CopyFrom(data), timeout);
}

void FakeClusterTest::Answer(RequestId request_id, const Status& status) {
  GetLatestCopy(request_id).Answer(status);
  DeliverMessages();
}

const ReceivedWrite& FakeClusterTest::GetLatestCopy(RequestId request_id) const {
  const auto copy = std::find_if(writes.rbegin(), writes.rend(), [=](const ReceivedWrite& write) {
    return write.request.request_id == request_id;
  });
  CLEAT_CHECK(copy != writes.rend());
  return *copy;
}

std::vector<RequestId> FakeClusterTest::TakeReceivedIds() {
  DeliverMessages();
  std::vector<RequestId> ids;
  while (taken_write_count_ < writes.size()) {
    ids.push_back(writes[taken_write_count_++].request.request_id);
  }
  return ids;
}

void FakeClusterTest::ChangePrimary(size_t server_index) {
  ++epoch;
  primary_index = server_index;
}

void FakeClusterTest::StartController(size_t index) {
  const std::string name = fmt::format("controller{}", index);
  controllers[index] = &simulation.AddMachine(name).StartProcess(
      {.address = name + ":1",
       .identity = {.role = Role::kUnrestricted,
                    .credential_id = kFirstControllerCredentialId + index}});
  Rpc& rpc = controllers[index]->Emplace<Rpc>(controllers[index]->GetRuntime());
  controller_rpcs[index] = &rpc;
  ServeRevocations(rpc, kGetRevocations, [] {
    proto::ServedCluster cluster;
    cluster.set_cluster_id(kClusterId);
    cluster.set_has_had_volumes(true);
    return cluster;
  });
  rpc.Serve(kOpenVolume, [=, this](const auto& packet, const Responder& responder) {
    if (index != leader_index) return responder.SendStatus(Status(StatusCode::kNotLeader));
    if (packet.body.as_writer()) ++writer_epoch_;
    SendRoutes(responder, {});
  });
  rpc.Serve(kGetRoutes, [=, this](const auto& packet, const Responder& responder) {
    if (index != leader_index) return responder.SendStatus(Status(StatusCode::kNotLeader));
    route_requests.push_back(packet.body);
    SendRoutes(responder, packet.body);
  });
}

void FakeClusterTest::StartServer(size_t index) {
  const std::string name = fmt::format("server{}", index);
  servers[index] = &simulation.AddMachine(name).StartProcess(
      {.address = name + ":1",
       .thread_count = 2,
       .identity = {.role = Role::kUnrestricted,
                    .credential_id = kFirstServerCredentialId + index}});
  Rpc& rpc = servers[index]->Emplace<Rpc>(servers[index]->GetRuntime(GetShardThreadIndex(0)));
  server_rpcs[index] = &rpc;
  const auto record_write = [=, this](const Packet<WriteRequest>& packet,
                                      const Responder& responder) {
    ReceivedWrite write{index, packet.body, {}, packet.payload, responder};
    std::string_view trailer = packet.trailer.view();
    while (const auto id = ConsumeStruct<RequestId>(trailer)) write.depends_on.push_back(*id);
    writes.push_back(std::move(write));
    if (on_write) on_write(writes.back());
  };
  rpc.Serve(kWrite, record_write);
  rpc.Serve(kWriteFromReserve, [this](const Packet<WriteRequest>&, const Responder& responder) {
    AnswerWrite(responder, has_reserve ? Status() : Status(StatusCode::kNoSpace));
  });
  rpc.Serve(kDiscard, record_write);
  rpc.Serve(kFence, [this](const Packet<FenceRequest>& packet, const Responder& responder) {
    AnswerWrite(responder, on_fence(packet.body));
  });
  rpc.Serve(kRead, [this](const Packet<ReadRequest>& packet, const Responder& responder) {
    if (on_read) on_read(packet.body, responder);
  });
}

void FakeClusterTest::SendRoutes(const Responder& responder,
                                 const proto::GetRoutesRequest& request) const {
  if (is_deleted) return responder.SendStatus(Status(StatusCode::kNotFound));
  proto::VolumeRoutes routes;
  routes.set_cluster_id(kClusterId);
  routes.set_volume_id(kVolumeId);
  routes.set_size_bytes(size_bytes);
  routes.set_writer_epoch(writer_epoch_);
  proto::ServerRoute& server = *routes.add_servers();
  server.set_address(fmt::format("server{}:1", primary_index));
  server.set_shard_count(1);
  for (uint64_t index = 0; index * kChunkBytes < size_bytes; ++index) {
    const auto& requested = request.chunk_indexes();
    if (!requested.empty() && std::ranges::find(requested, index) == requested.end()) continue;
    proto::ChunkRoute& chunk = *routes.add_chunks();
    chunk.set_index(index);
    chunk.set_epoch(epoch);
    chunk.set_server_index(0);
  }
  responder.SendResponse(Packet<proto::VolumeRoutes>{std::move(routes)});
}

}  // namespace cleat
