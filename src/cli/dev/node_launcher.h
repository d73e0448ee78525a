#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/dev/node_process.h"

namespace cleat {

// Starts nodes, and follows them until they report that they are ready. A controller is ready when
// it listens, an etcd member when it has a quorum, and a chunkserver when it has registered.
class NodeLauncher {
 public:
  // `cluster` must outlive the launcher.
  static Result<NodeLauncher> Create(const DevCluster& cluster);

  Status StartNode(const DevNode& node);
  // Fails with kTimeout if no further node becomes ready within `timeout`. Does not wait for a node
  // that waits for an operator, but prints its reason.
  Status WaitUntilReady(Duration timeout);
  bool AreAllReady() const;
  // Fails, quoting its log, if a started node has exited.
  Status CheckProcesses() const;

 private:
  struct StartedNode {
    DevNode node;
    NodeProcess process;
    uint64_t log_offset = 0;  // Where the output of this process begins.
    bool is_ready = false;
    bool needs_operator = false;
  };

  explicit NodeLauncher(const DevCluster& cluster) : cluster_(&cluster) {}

  // Returns whether a node became ready.
  bool ReceiveNotifications(Duration timeout);
  std::string QuoteLog(const StartedNode& started) const;

  const DevCluster* cluster_;
  UniqueFd socket_;
  std::string socket_name_;
  std::map<pid_t, StartedNode> started_;
};

// Stops the processes of `nodes`, with SIGKILL for any that SIGTERM does not stop in time.
Status StopNodes(const DevCluster& cluster, const std::vector<DevNode>& nodes);

}  // namespace cleat
