#include "controller/nodes/peer_positions.h"

#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr Duration kQueryTimeout = 300ms;

Task<Result<Packet<proto::PeerPositions>>> QueryPositions(LeaderContext& context,
                                                          const NodeState& witness,
                                                          const NodeState& subject, DiskId disk) {
  proto::PeerPositionsRequest request;
  request.set_node_id(subject.id.value);
  request.set_disk_id(disk.value);
  return context.rpc.Call(witness.session.channel, kGetPeerPositions, {request}, kQueryTimeout);
}

}  // namespace

void RaisePositions(std::vector<uint64_t>& positions,
                    const google::protobuf::RepeatedField<uint64_t>& seen_positions) {
  if (static_cast<size_t>(seen_positions.size()) != positions.size()) return;
  for (int index = 0; index < seen_positions.size(); ++index) {
    positions[index] = std::max(positions[index], seen_positions[index]);
  }
}

Task<std::vector<uint64_t>> QueryPeerPositions(LeaderContext& context, const NodeState& node,
                                               DiskId disk) {
  std::vector<std::pair<NodeState*, Task<Result<Packet<proto::PeerPositions>>>>> queries;
  for (const auto& [id, set_count] : node.peers) {
    NodeState& peer = *context.state.FindNode(id);
    if (peer.is_up) queries.emplace_back(&peer, QueryPositions(context, peer, node, disk));
  }
  std::vector<uint64_t> positions;
  for (const auto& [peer, query] : queries) {
    const auto response = co_await query;
    if (!response.ok()) continue;
    peer->session.answered_at = context.Now();
    // The disk's last registration has superseded the positions of its earlier processes.
    const uint64_t boot_count = response->body.boot_count();
    if (disk == node.GetDisk() && boot_count != 0 && boot_count < node.record.boot_count())
      continue;
    if (positions.empty()) positions.resize(response->body.positions_size());
    RaisePositions(positions, response->body.positions());
  }
  co_return positions;
}

Task<> CollectPeerPositions(LeaderContext& context, NodeState& node) {
  const DiskId disk = node.GetDisk();
  const std::vector<uint64_t> positions = co_await QueryPeerPositions(context, node, disk);
  if (node.GetDisk() == disk) RaisePositions(node.positions, {positions.begin(), positions.end()});
}

Task<bool> IsProcessAnswering(LeaderContext& context, NodeState& node) {
  if (!node.is_up) co_return false;
  const auto response = co_await QueryPositions(context, node, node, node.GetDisk());
  co_return response.ok() && response->body.process_token() == node.record.process_token();
}

}  // namespace cleat
