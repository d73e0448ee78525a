#include "rpc/call_monitor.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace cleat {
namespace {

// A channel whose server never answers.
class SilentChannel final : public Channel {
 public:
  bool Send(Message /*message*/) override { return true; }
  uint64_t GetQueuedBytes() const override { return 0; }
  TransferCounters SampleTransfer() override { return counters; }
  const PeerIdentity& GetPeer() const override { return peer_; }
  void Disconnect() override {}

  TransferCounters counters;

 private:
  PeerIdentity peer_;
};

// K570.
TEST(CallMonitorTest, WaitForOwnHandshakesCountsAsProgress) {
  Simulation simulation;
  Runtime& runtime = simulation.AddMachine("client").StartProcess({}).GetRuntime();
  Rpc rpc(runtime);
  const auto channel = std::make_shared<SilentChannel>();
  CallMonitor monitor(rpc, runtime.clock, channel);
  channel->counters.is_connect_queued = true;
  const Instant queue_time = runtime.clock.Now();
  monitor.Poll(queue_time);
  simulation.RunFor(1s);
  channel->counters.is_connect_queued = false;
  monitor.Poll(runtime.clock.Now());
  EXPECT_EQ(monitor.GetProgressTime(), queue_time);
  EXPECT_EQ(monitor.GetSendProgressTime(), queue_time);
}

// K1034.
TEST(CallMonitorTest, TransferWithTimeoutsIsNoSendProgress) {
  Simulation simulation;
  Runtime& runtime = simulation.AddMachine("client").StartProcess({}).GetRuntime();
  Rpc rpc(runtime);
  const auto channel = std::make_shared<SilentChannel>();
  CallMonitor monitor(rpc, runtime.clock, channel);
  channel->counters.unacknowledged_bytes = 8 * kMiB;
  for (const bool is_retransmitting : {false, true, true, false}) {
    monitor.Poll(runtime.clock.Now());
    simulation.RunFor(kSlowTransferTimeout / 2);
    channel->counters.is_retransmitting = is_retransmitting;
    channel->counters.acknowledged_bytes += kSlowTransferBytes;
    monitor.Poll(runtime.clock.Now());
    EXPECT_EQ(monitor.GetSendProgressTime() == runtime.clock.Now(), !is_retransmitting);
    EXPECT_EQ(monitor.IsLossy(), is_retransmitting);
  }
}

}  // namespace
}  // namespace cleat
