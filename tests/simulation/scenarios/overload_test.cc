// Transfers that outlast the default timeouts, and floods of requests.

#include "chunkserver/peer_messages.h"
#include "rpc/client_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class OverloadTest : public ScenarioTest {
 protected:
  // Commits a record without the backup at `lagging_index`, kills the primary, and makes the
  // transfer of the record take 4 s.
  void CheckRecoveryWithSlowFetch(size_t lagging_index) {
    StartCluster({}, 1, 512 * kKiB);
    RecordedClient& writer = OpenClient(AccessMode::kWriter);
    Node& primary = FindPrimary();
    const Node& lagging = *FindBackups()[lagging_index];
    cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort& to,
                                  const Message& message) {
      const bool is_withheld = to.machine == lagging.GetName() && MatchMessage(message, kAppend);
      return is_withheld ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    primary.machine.CrashProcesses();
    cluster->SetMessageFilter(nullptr);
    simulation.GetNetwork().GetOptions().transfer_time_per_kib = 8ms;
    EXPECT_TRUE(IsOk(cluster->RunTask(writer.Discard({0, 1}, 60s))));
  }
};

TEST_F(OverloadTest, NewPrimaryRecoversWithSlowFetch) { CheckRecoveryWithSlowFetch(0); }

TEST_F(OverloadTest, BackupRecoversWithSlowFetch) { CheckRecoveryWithSlowFetch(1); }

TEST_F(OverloadTest, FloodOfVerifyRequestsIsRefused) {
  constexpr size_t kRequestCount = 1500;
  StartCluster({}, 1);
  size_t refusal_count = 0;
  cluster->SetMessageFilter([&](const NetworkPort&, const NetworkPort&, const Message& message) {
    const Envelope envelope = GetEnvelope(message);
    refusal_count += envelope.method_id == kVerify.id && envelope.status_code != 0 ? 1 : 0;
    return MatchMessage(message, kDigest) ? FilterAction::kHold : FilterAction::kDeliver;
  });
  const ChunkId chunk{volume->id, 0};
  std::vector<Task<Result<Packet<VerifyResponse>>>> calls;
  calls.reserve(kRequestCount);
  while (calls.size() < kRequestCount) {
    calls.push_back(GetAdministrator().CallPrimary(chunk, kVerify, {{chunk, 0}}));
  }
  simulation.RunFor(1s);
  EXPECT_GE(refusal_count, kRequestCount - 1024);

  cluster->SetMessageFilter(nullptr);
  simulation.GetNetwork().ReleaseHeldMessages();
  CheckContents();
}

}  // namespace
}  // namespace cleat
