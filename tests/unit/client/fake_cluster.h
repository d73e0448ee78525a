#pragma once

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "client/client.h"
#include "rpc/client_messages.h"
#include "rpc/routing.pb.h"
#include "rpc/rpc.h"
#include "support/simulation.h"

namespace cleat {

// One copy of a write or discard, as a chunkserver received it.
inline void AnswerWrite(const Responder& responder, const Status& status) {
  if (!status.ok()) return responder.SendStatus(status);
  responder.SendResponse(Packet<WriteResponse>{{.epoch = 1}});
}

struct ReceivedWrite {
  void Answer(const Status& status) const { AnswerWrite(responder, status); }

  size_t server_index = 0;
  WriteRequest request;
  std::vector<RequestId> depends_on;
  Buffer payload;
  Responder responder;
};

// A Client with three scripted controllers and two scripted chunkservers on a simulated network.
class FakeClusterTest : public testing::Test {
 protected:
  static constexpr uint64_t kClusterId = 5;
  static constexpr uint64_t kVolumeId = 7;
  static constexpr uint64_t kFirstControllerCredentialId = 10;
  static constexpr uint64_t kFirstServerCredentialId = 20;

  explicit FakeClusterTest(uint64_t seed = 1);

  // Replaces `volume`.
  void OpenVolume(AccessMode mode = AccessMode::kWriter);
  // Runs the simulation long enough for messages to arrive, and too briefly for any retry.
  void DeliverMessages() { simulation.RunFor(1ms); }
  Task<Status> Write(ByteRange range, Duration timeout = kNoTimeout);
  // Answers the latest copy of a request.
  void Answer(RequestId request_id, const Status& status = {});
  // The servers forget the copies that they hold, which the client then repeats.
  void LoseWrites() {
    for (ReceivedWrite& write : writes) write.responder = {};
  }
  const ReceivedWrite& GetLatestCopy(RequestId request_id) const;
  // Returns the IDs of the copies that arrived since the previous call.
  std::vector<RequestId> TakeReceivedIds();
  void ChangePrimary(size_t server_index);

  Simulation simulation;
  std::array<SimulatedProcess*, 3> controllers{};
  std::array<Rpc*, 3> controller_rpcs{};
  std::array<SimulatedProcess*, 2> servers{};
  std::array<Rpc*, 2> server_rpcs{};

  // What the controllers report.
  size_t leader_index = 0;
  uint64_t size_bytes = 2 * kChunkBytes;
  Epoch epoch = 1;
  size_t primary_index = 0;
  bool is_deleted = false;
  bool has_reserve = false;                             // Whether kWriteFromReserve succeeds.
  std::vector<proto::GetRoutesRequest> route_requests;  // Those that the leader received.

  std::deque<ReceivedWrite> writes;
  std::function<void(const ReceivedWrite&)> on_write;  // By default writes get no answer.
  std::function<void(const ReadRequest&, const Responder&)> on_read;
  std::function<Status(const FenceRequest&)> on_fence = [](const FenceRequest&) {
    return Status();
  };

  std::unique_ptr<Client> client;
  std::unique_ptr<Volume> volume;

 private:
  void StartController(size_t index);
  void StartServer(size_t index);
  void SendRoutes(const Responder& responder, const proto::GetRoutesRequest& request) const;

  WriterEpoch writer_epoch_ = 0;
  size_t taken_write_count_ = 0;
};

}  // namespace cleat
