// The guards of the rules D1 and D2 in a shard, for reads and for block status.

#include "simulation/scenarios/scripted_shard_test.h"

namespace cleat {
namespace {

// The parameter is whether the request is for block status.
class ReadRulesTest : public ScriptedShardTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns once the shard has had time to ask for a confirmation.
  Task<Result<Empty>> StartRead() {
    Task<Result<Empty>> read = GetParam() ? CallPrimary(kFindLeadingRun) : CallPrimary(kRead);
    RunUntilQuiet();
    return read;
  }

  ConfirmMessage GetLastRequest() const {
    CLEAT_CHECK(!first_peer.confirmation_requests.empty());
    return first_peer.confirmation_requests.back();
  }

  // `read` succeeds after the answer to the last request, and not after `message`.
  void ExpectNoConfirmation(const ConfirmMessage& message, Task<Result<Empty>>& read) {
    first_peer.Send(kConfirmed, {message});
    ASSERT_EQ(PollCode(read), StatusCode::kTimeout);
    first_peer.Send(kConfirmed, {GetLastRequest()});
    EXPECT_EQ(PollCode(read), StatusCode::kOk);
  }

 private:
  template <typename Response>
  Task<Result<Empty>> CallPrimary(Method<ReadRequest, Response> method) {
    CLEAT_CO_RETURN_IF_ERROR(co_await client.Call(method, {{.chunk = kChunkId, .range = {0, 1}}}));
    co_return Empty();
  }
};

INSTANTIATE_TEST_SUITE_P(, ReadRulesTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "BlockStatus" : "Read"; });

TEST_P(ReadRulesTest, AnswerWaitsForConfirmation) {
  StartPrimary();
  auto read = StartRead();
  ASSERT_EQ(PollCode(read), StatusCode::kTimeout);
  first_peer.Send(kConfirmed, {GetLastRequest()});
  EXPECT_EQ(PollCode(read), StatusCode::kOk);
}

TEST_P(ReadRulesTest, ConfirmationOfEarlierRoundConfirmsNoLaterRead) {
  StartPrimary();
  auto first_read = StartRead();
  const ConfirmMessage first_request = GetLastRequest();
  auto second_read = StartRead();
  ExpectNoConfirmation(first_request, second_read);
  EXPECT_EQ(PollCode(first_read), StatusCode::kOk);
}

TEST_P(ReadRulesTest, ConfirmationOfEarlierEpochConfirmsNoRead) {
  StartPrimary(1);
  const auto first_read = StartRead();
  const ConfirmMessage first_request = GetLastRequest();
  StartPrimary(2);
  auto second_read = StartRead();
  ExpectNoConfirmation(first_request, second_read);
}

TEST_P(ReadRulesTest, ConfirmationOfUnsentRoundConfirmsNoRead) {
  StartPrimary();
  auto read = StartRead();
  ConfirmMessage message = GetLastRequest();
  ++message.round;
  ExpectNoConfirmation(message, read);
}

TEST_P(ReadRulesTest, LearnerConfirmsNoRead) {
  StartPrimary();
  auto read = StartRead();
  ConfirmMessage message = GetLastRequest();
  message.address.replica_id = learner.GetId();
  ExpectNoConfirmation(message, read);
}

TEST_P(ReadRulesTest, PrimaryWithoutUsableLeaseRefusesRead) {
  StartPrimary();
  first_peer.WithdrawSupport();
  second_peer.WithdrawSupport();
  EXPECT_EQ(PollCode(StartRead()), StatusCode::kUnavailable);
}

using ConfirmationTest = ScriptedShardTest;

TEST_F(ConfirmationTest, BackupConfirmsExactlyItsSealedEpoch) {
  StartBackup();
  ASSERT_EQ(Seal(2), StatusCode::kOk);
  EXPECT_FALSE(IsConfirmed(MakeAddress(1)));
  EXPECT_FALSE(IsConfirmed(MakeAddress(3)));
  EXPECT_TRUE(IsConfirmed(MakeAddress(2)));
}

TEST_F(ConfirmationTest, PrimaryConfirmsNoReadOfItsOwnEpoch) {
  StartPrimary(1);
  EXPECT_FALSE(IsConfirmed(MakeAddress(1)));
}

}  // namespace
}  // namespace cleat
