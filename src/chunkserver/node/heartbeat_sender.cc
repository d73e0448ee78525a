#include "chunkserver/node/heartbeat_sender.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr Duration kRelayProbeInterval = 3 * kPingInterval;

}  // namespace

Task<Result<proto::HeartbeatResponse>> HeartbeatSender::SendHeartbeat(
    proto::HeartbeatRequest request, Duration timeout) {
  if (IsRelayed()) {
    auto response = co_await context_.rpc.Call(relay_, kHeartbeat, {std::move(request)}, timeout);
    if (response.ok()) co_return std::move(response->body);
    CloseRelay();
    co_return response.status();
  }
  const bool has_relay_path = relay_ && !relay_probe_.IsRunning();
  auto response = co_await context_.controllers.CallOnce(kHeartbeat, std::move(request), timeout);
  reaches_standby_ |= response.status().code() == StatusCode::kNotLeader;
  if (has_relay_path) ++direct_attempt_count_;
  // Until its first assignment, a node has the peers as the fallback of its ControllerClient.
  if (response.ok() || context_.applied_version == 0) {
    CloseRelay();
  } else if (!relay_) {
    relay_ = std::make_shared<StartupRelayChannel>(context_);
    relay_probe_ = WaitForRelayPath();
  } else if (!relay_probe_.IsRunning() && !MayFindLeader()) {
    CLEAT_COVER("heartbeats_relayed_by_peer");
    spdlog::warn("heartbeats are failing, and now go through a peer: {}", response.status());
    direct_probe_ = WaitForDirectPath();
  }
  co_return response;
}

void HeartbeatSender::AddPeer(const std::shared_ptr<Channel>& peer) {
  if (relay_) relay_->AddPeer(peer);
}

// After an election, a peer may find the new leader first.
bool HeartbeatSender::MayFindLeader() const {
  return reaches_standby_ && direct_attempt_count_ < context_.controllers.GetControllerCount();
}

// No process has its boot count, so the leader answers kNotFound. A standby counts it as a refused
// heartbeat, and so still preempts a leader that most nodes cannot reach.
proto::HeartbeatRequest HeartbeatSender::BuildProbe() const {
  proto::HeartbeatRequest probe;
  probe.set_cluster_id(context_.identity.cluster_id());
  probe.set_node_id(context_.id.value);
  probe.set_boot_count(UINT64_MAX);
  return probe;
}

Task<> HeartbeatSender::WaitForRelayPath() {
  for (;;) {
    co_await Sleep(context_.runtime.clock, kRelayProbeInterval);
    const auto response =
        co_await context_.rpc.Call(relay_, kHeartbeat, {BuildProbe()}, kHeartbeatTimeout);
    if (response.status().code() == StatusCode::kNotFound) co_return;
  }
}

Task<> HeartbeatSender::WaitForDirectPath() {
  ControllerClient& controllers = context_.controllers;
  for (size_t attempt = 1;; ++attempt) {
    const auto response =
        co_await controllers.CallOnce(kHeartbeat, BuildProbe(), kHeartbeatTimeout);
    if (response.status().code() == StatusCode::kNotFound) co_return;
    if (attempt % controllers.GetControllerCount() == 0) {
      co_await Sleep(context_.runtime.clock, kSharedRetryDelay);
    }
  }
}

void HeartbeatSender::CloseRelay() {
  direct_probe_ = {};
  relay_probe_ = {};
  relay_ = nullptr;
  reaches_standby_ = false;
  direct_attempt_count_ = 0;
}

}  // namespace cleat
