#include "cli/monitoring/load_sampler.h"

#include "rpc/admin_methods.h"
#include "rpc/load_methods.h"

namespace cleat {

LoadSampler::~LoadSampler() {
  session_.Run([this](AdminSession::Context&) { return CloseChannels(); });
}

Status LoadSampler::RefreshListing(Duration timeout) {
  Status status = FetchListing(timeout);
  if (!status.ok()) listing_.status = status;
  return status;
}

LoadSample LoadSampler::TakeSample(Duration timeout) {
  return session_.Run([&](AdminSession::Context& context) { return CallNodes(context, timeout); });
}

Status LoadSampler::FetchListing(Duration timeout) {
  CLEAT_ASSIGN_OR_RETURN(listing_.nodes, session_.Call(kListNodes, {}, timeout));
  CLEAT_ASSIGN_OR_RETURN(listing_.volumes, session_.Call(kListVolumes, {}, timeout));
  CLEAT_ASSIGN_OR_RETURN(listing_.status, session_.Call(kGetClusterStatus, {}, timeout));
  return {};
}

Task<LoadSample> LoadSampler::CallNodes(AdminSession::Context& context, Duration timeout) {
  auto open_channels = std::exchange(channels_, {});
  std::map<std::string, Task<Result<Packet<proto::NodeLoad>>>> calls;
  for (const proto::NodeInfo& node : listing_.nodes.nodes()) {
    if (node.state() == "down") continue;
    std::shared_ptr<Channel> channel = open_channels[node.address()];
    if (!channel) channel = context.runtime.network.Connect({node.address()}, Role::kChunkserver);
    channels_[node.address()] = channel;
    calls[node.name()] = context.rpc.Call(channel, kGetNodeLoad, {}, timeout);
  }
  LoadSample sample;
  for (const auto& [name, call] : calls) {
    if (auto response = co_await call; response.ok()) sample[name] = std::move(response->body);
  }
  co_return sample;
}

Task<> LoadSampler::CloseChannels() {
  channels_.clear();
  co_return;
}

}  // namespace cleat
