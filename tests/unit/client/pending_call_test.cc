#include <gmock/gmock.h>

#include "rpc/rpc.h"
#include "support/simulation.h"

namespace cleat {
namespace {

constexpr Method<Empty, Empty> kEchoMethod{1, kChunkservers};

class RecordingCall final : public Rpc::PendingCall {
 public:
  std::vector<StatusCode> codes;
  Callback<> on_next_result;

 private:
  void HandleResult(Result<Message> result) override {
    codes.push_back(Rpc::DecodeResponse(kEchoMethod, std::move(result)).status().code());
    if (on_next_result) std::exchange(on_next_result, nullptr)();
  }
};

TEST(PendingCallTest, HandlerOfADisconnectMayRestartAndDestroyCalls) {
  Simulation simulation;
  SimulatedProcess& server = simulation.AddMachine("server").StartProcess({.address = "server:1"});
  SimulatedProcess& client = simulation.AddMachine("client").StartProcess({});
  server.Emplace<Rpc>(server.GetRuntime())
      .Serve(kEchoMethod,
             [](const Packet<Empty>&, const Responder& responder) { responder.SendStatus({}); });
  Rpc rpc(client.GetRuntime());
  const auto channel = client.GetRuntime().network.Connect({"server:1"}, Role::kChunkserver);

  RecordingCall restarted;
  auto destroyed = std::make_unique<RecordingCall>();
  RecordingCall failed;
  for (RecordingCall* call : {&restarted, destroyed.get(), &failed}) {
    ASSERT_TRUE(call->Start(rpc, channel, kEchoMethod, {}).ok());
  }
  restarted.on_next_result = [&] {
    destroyed.reset();
    EXPECT_TRUE(restarted.Start(rpc, channel, kEchoMethod, {}).ok());
  };
  rpc.HandleDisconnect(*channel, {StatusCode::kUnavailable, "connection reset"});
  EXPECT_TRUE(restarted.IsPending());
  simulation.RunFor(1s);

  EXPECT_THAT(restarted.codes, testing::ElementsAre(StatusCode::kUnavailable, StatusCode::kOk));
  EXPECT_THAT(failed.codes, testing::ElementsAre(StatusCode::kUnavailable));
}

TEST(EnvelopeTest, UrgencyIsSentWithARequestAndNeverBecomesAStatusCode) {
  for (const MessageKind kind :
       {MessageKind::kNotification, MessageKind::kRequest, MessageKind::kResponse}) {
    const bool is_flag_expected = kind != MessageKind::kResponse;
    const Message message = EncodeMessage({.kind = kind}, Packet<Empty>{.is_urgent = true});
    std::string_view header = message.header.view();
    EXPECT_EQ(ConsumeStruct<Envelope>(header).value().status_code != 0, is_flag_expected);
    EXPECT_EQ(DecodeMessage<Empty>(message).value().is_urgent, is_flag_expected);
  }
  const Envelope error{.kind = MessageKind::kResponse, .status_code = Envelope::kUrgentFlag};
  EXPECT_FALSE(error.IsUrgent());
}

}  // namespace
}  // namespace cleat
