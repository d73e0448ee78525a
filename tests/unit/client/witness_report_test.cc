// K1043: a writer's witness report lists each write that has an attempt without an answer (M5).

#include <gmock/gmock.h>

#include "replication/snapshot_table.h"
#include "replication/witness.h"
#include "rpc/routing_methods.h"
#include "unit/client/fake_cluster.h"

namespace cleat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WitnessReportTest : public FakeClusterTest {
 protected:
  void SetUp() override {
    controller_rpcs[0]->Serve(kReportUse, [this](const auto& packet, const Responder& responder) {
      if (packet.body.is_closed()) {
        unanswered_chunk_count = packet.body.unanswered_chunk_indexes_size();
      }
      for (const proto::WitnessReport& report : packet.body.witness_reports()) {
        std::string_view bytes = report.unanswered_writes();
        listed_ids.emplace();
        while (const auto write = ConsumeStruct<UnansweredRequest>(bytes)) {
          listed_ids->push_back(write->request_id);
        }
      }
      proto::ReportUseResponse response;
      if (std::exchange(is_report_requested, false)) {
        response.add_witness_requests()->set_epoch(epoch);
      }
      responder.SendResponse(Packet<proto::ReportUseResponse>{std::move(response)});
    });
    // As in a merge, this gets no answer, so a write that lacks space is not retried.
    server_rpcs[0]->Serve(kCheckSpace, [this](const auto&, const Responder& responder) {
      space_checks.push_back(responder);
    });
    OpenVolume();
  }

  // Returns the request IDs in the report for chunk 0. No write is answered meanwhile.
  std::vector<RequestId> RequestReport() {
    on_write = nullptr;
    is_report_requested = true;
    for (int count = 0; count < 6000 && !listed_ids; ++count) simulation.RunFor(10ms);
    CLEAT_CHECK(listed_ids.has_value());
    simulation.RunFor(100ms);
    return *listed_ids;
  }

  // The first attempt of write 1 has no answer, and the second lacks space. Write 2 depends on it.
  void RefuseSecondAttempt() {
    std::ignore = Write({0, 10});
    std::ignore = Write({0, 10});
    DeliverMessages();
    Answer(1, Status(StatusCode::kUnavailable));
    simulation.RunFor(200ms);
    ASSERT_THAT(TakeReceivedIds(), ElementsAre(1, 2, 1));
    Answer(1, Status(StatusCode::kNoSpace));
  }

  bool is_report_requested = false;
  std::optional<std::vector<RequestId>> listed_ids;
  std::optional<int> unanswered_chunk_count;  // In the close.
  std::vector<Responder> space_checks;
};

TEST_F(WitnessReportTest, ListsWritesWhoseOmittedPayloadWasMissing) {
  constexpr uint64_t kWriteBytes = 256 * 1024;
  constexpr uint64_t kWriteCount = 24;
  std::set<RequestId> omitted_ids;
  on_write = [&](const ReceivedWrite& write) {
    const RequestId id = write.request.request_id;
    if (write.payload.empty()) {
      omitted_ids.insert(id);
    } else {
      write.Answer(MakeStaleSnapshotError(1));
    }
  };
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    std::ignore = Write({index * kWriteBytes, kWriteBytes});
  }
  simulation.RunFor(200ms);
  ASSERT_EQ(omitted_ids.size(), kWriteCount);
  // These attempts may have been committed. The next primary lacks their payloads.
  on_write = [](const ReceivedWrite& write) {
    if (write.payload.empty()) write.Answer(Status(StatusCode::kInvalidArgument));
  };
  ChangePrimary(1);
  LoseWrites();
  simulation.RunFor(1s);
  EXPECT_THAT(RequestReport(), testing::ElementsAreArray(omitted_ids));
  for (const RequestId id : omitted_ids) EXPECT_EQ(GetLatestCopy(id).payload.size(), kWriteBytes);
}

TEST_F(WitnessReportTest, ListsAndSendsAWriteThatLacksSpaceAndItsDependent) {
  RefuseSecondAttempt();
  EXPECT_THAT(RequestReport(), ElementsAre(1, 2));
  EXPECT_THAT(TakeReceivedIds(), ElementsAre(1, 2));
  EXPECT_THAT(GetLatestCopy(2).depends_on, ElementsAre(1));
}

TEST_F(WitnessReportTest, FencedWriterListsAWriteThatLacksSpaceAndItsDependent) {
  RefuseSecondAttempt();
  std::ignore = Write({kChunkBytes, 10});
  DeliverMessages();
  Answer(3, Status(StatusCode::kFenced));
  EXPECT_THAT(RequestReport(), ElementsAre(1, 2));
}

// K1005. The first attempt may still commit.
TEST_F(WitnessReportTest, FailedWriteWithholdsTheReportUntilALaterWriteIsAcknowledged) {
  std::ignore = Write({0, 10});
  std::ignore = Write({10, 10});
  DeliverMessages();
  Answer(1, Status(StatusCode::kUnavailable));
  simulation.RunFor(200ms);
  Answer(1, Status(StatusCode::kTooLarge));
  Answer(2, Status());  // Its record does not exclude write 1.
  is_report_requested = true;
  simulation.RunFor(10s);
  EXPECT_FALSE(is_report_requested);
  EXPECT_EQ(listed_ids, std::nullopt);
  std::ignore = Write({0, 10});
  DeliverMessages();
  Answer(3, Status());
  EXPECT_THAT(RequestReport(), IsEmpty());
}

// K1092. The first attempts of writes 2 and 3 have the `completed_below` of write 1.
TEST_F(WitnessReportTest, AcknowledgedDependentOfFailedWritesRestoresTheReport) {
  for (int count = 0; count < 3; ++count) std::ignore = Write({0, 10});
  DeliverMessages();
  for (const RequestId id : {1, 2}) {
    Answer(id, Status(StatusCode::kTooLarge));
    simulation.RunFor(200ms);
  }
  Answer(3, Status());
  EXPECT_THAT(RequestReport(), IsEmpty());
}

// K1064
TEST_F(WitnessReportTest, CloseOmitsAChunkWhoseOnlyAttemptWasRefused) {
  std::ignore = Write({0, 10});
  DeliverMessages();
  Answer(1, Status(StatusCode::kNoSpace));
  volume.reset();
  simulation.RunFor(1s);
  EXPECT_EQ(unanswered_chunk_count, 0);
}

TEST_F(WitnessReportTest, CloseListsAChunkWithAnEarlierUnansweredAttempt) {
  RefuseSecondAttempt();
  volume.reset();
  simulation.RunFor(1s);
  EXPECT_EQ(unanswered_chunk_count, 1);
}

TEST_F(WitnessReportTest, OmitsAWriteWhoseOnlyAttemptWasRefused) {
  std::ignore = Write({0, 10});
  DeliverMessages();
  Answer(1, Status(StatusCode::kNoSpace));
  EXPECT_THAT(RequestReport(), IsEmpty());
}

}  // namespace
}  // namespace cleat
