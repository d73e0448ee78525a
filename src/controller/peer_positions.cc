#include "controller/peer_positions.h"

#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr Duration kQueryTimeout = 300ms;

Task<Result<Packet<proto::PeerPositions>>> QueryPositions(LeaderContext& context,
                                                          const NodeState& witness,
                                                          const NodeState& subject) {
  proto::PeerPositionsRequest request;
  request.set_node_id(subject.id.value);
  request.set_disk_id(subject.record.disk_id());
  return context.rpc.Call(witness.session.channel, kGetPeerPositions, {request}, kQueryTimeout);
}

}  // namespace

void RaisePositions(NodeState& node, const google::protobuf::RepeatedField<uint64_t>& positions) {
  if (static_cast<size_t>(positions.size()) != node.positions.size()) return;
  for (int index = 0; index < positions.size(); ++index) {
    node.positions[index] = std::max(node.positions[index], positions[index]);
  }
}

Task<> CollectPeerPositions(LeaderContext& context, NodeState& node) {
  const DiskId disk = node.GetDisk();
  std::vector<Task<Result<Packet<proto::PeerPositions>>>> queries;
  for (const auto& [id, set_count] : node.peers) {
    const NodeState& peer = *context.state.FindNode(id);
    if (peer.is_up) queries.push_back(QueryPositions(context, peer, node));
  }
  for (const auto& query : queries) {
    const auto response = co_await query;
    if (response.ok() && node.GetDisk() == disk) RaisePositions(node, response->body.positions());
  }
}

Task<bool> IsProcessAnswering(LeaderContext& context, NodeState& node) {
  if (!node.is_up) co_return false;
  const auto response = co_await QueryPositions(context, node, node);
  co_return response.ok() && response->body.process_token() == node.record.process_token();
}

}  // namespace cleat
