#include "chunkserver/node/exit_report.h"

#include "replication/peer_support.h"
#include "rpc/chunk_record.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/rpc.h"

namespace cleat {

Task<> ReportExit(Runtime& runtime, ExitedProcess process) {
  proto::ExitReport report;
  report.set_exit_token(process.exit_token);
  Rpc rpc(runtime);
  // In parallel, because a search for the leader could take longer than the support.
  std::vector<Task<Result<Packet<Empty>>>> calls;
  for (const std::string& address : process.controller_addresses) {
    const std::shared_ptr<Channel> channel = runtime.network.Connect({address}, Role::kController);
    for (const std::string& name : process.node_names) {
      report.set_node_id(ComputeNodeId(name).value);
      calls.push_back(rpc.Call(channel, kReportExit, {report}, kSupportDuration));
    }
  }
  for (const auto& call : calls) co_await call.WaitUntilDone();
}

}  // namespace cleat
