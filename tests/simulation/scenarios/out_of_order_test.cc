#include "simulation/checks/drive_audit.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

constexpr uint64_t kBulkBytes = 512 * kKiB;
constexpr size_t kBulkCellCount = kBulkBytes / (4 * kKiB);
constexpr size_t kSmallWriteCount = 40;

class OutOfOrderTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({}, kBulkCellCount + kSmallWriteCount);
    writer = &OpenClient(AccessMode::kWriter);
  }

  // The bulk write is held until `release` runs.
  void CheckSmallWritesPassBulkWrite(absl::FunctionRef<void()> release) {
    Task<Status> bulk = writer->Write({0, kBulkCellCount});
    simulation.RunFor(2ms);
    Task<Status> overlapping = writer->Write({5, 6});
    std::vector<Task<Status>> small;
    for (size_t cell = kBulkCellCount; small.size() < kSmallWriteCount; ++cell) {
      small.push_back(writer->Write({cell, cell + 1}));
    }
    simulation.RunFor(18ms);
    ASSERT_EQ(CountDone(small), kSmallWriteCount);
    for (Task<Status>& write : small) EXPECT_TRUE(IsOk(write.TakeResult()));
    AuditDurability(*cluster, *volume, /*damaged_node=*/nullptr);
    EXPECT_TRUE(IsOk(cluster->RunTask(writer->Read({kBulkCellCount - 1, kBulkCellCount + 9}))));
    EXPECT_FALSE(bulk.IsDone());
    EXPECT_FALSE(overlapping.IsDone());

    release();
    EXPECT_TRUE(IsOk(cluster->RunTask(std::move(overlapping))));
    EXPECT_TRUE(IsOk(cluster->RunTask(std::move(bulk))));
    CheckContents();
  }

  RecordedClient* writer = nullptr;
};

TEST_F(OutOfOrderTest, SmallWritesPassBulkWriteHeldAtEveryDrive) {
  const std::vector<Node*> nodes = FindMembers();
  for (Node* node : nodes) {
    node->machine.GetDrive().SetFilter(
        [is_holding = false](const DiskOperation& operation) mutable {
          // The first of the bulk record's log writes.
          return operation.type == DiskOperationType::kWrite &&
                 operation.range.length > kMaxSmallPayloadBytes && !std::exchange(is_holding, true);
        });
  }
  CheckSmallWritesPassBulkWrite([&] {
    for (Node* node : nodes) {
      EXPECT_EQ(node->machine.GetDrive().GetHeldOperationCount(), 1);
      node->machine.GetDrive().SetFilter(nullptr);
      node->machine.GetDrive().ReleaseHeldOperations();
    }
  });
}

TEST_F(OutOfOrderTest, SmallWritesPassBulkWriteHeldOnItsWayToTheBackups) {
  cluster->SetMessageFilter(
      [](const NetworkPort& from, const NetworkPort&, const Message& message) {
        const bool is_held =
            from.identity.role == Role::kChunkserver && message.payload.size() >= kBulkBytes;
        return is_held ? FilterAction::kHold : FilterAction::kDeliver;
      });
  CheckSmallWritesPassBulkWrite([&] {
    EXPECT_GE(simulation.GetNetwork().GetHeldMessageCount(), 2);
    cluster->SetMessageFilter(nullptr);
    simulation.GetNetwork().ReleaseHeldMessages();
  });
}

}  // namespace
}  // namespace cleat
