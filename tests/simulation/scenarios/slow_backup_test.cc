// A backup that cannot keep up with all its chunks, while the quorum of one of them needs it.

#include "chunkserver/peer_messages.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

using SlowBackupTest = ScenarioTest;

// K490
TEST_F(SlowBackupTest, CatchUpOfOtherChunksDoesNotDelayAnAwaitedRecord) {
  constexpr size_t kChunkCount = 12;
  constexpr size_t kCellsPerChunk = 48;
  StartCluster({.store = {.log_bytes = 256 * kMiB}}, 1, kBlockBytes, kChunkCount * kChunkBytes);
  Node& slow_backup = *FindBackups()[0];
  const Node& absent_backup = *FindBackups()[1];
  const proto::VolumeInfo info = GetVolumeInfo();
  CellLayout layout;
  size_t cell_count = layout.AddRegion(0, {kBlockBytes}).end;
  for (int index = 1; index < info.chunks_size(); ++index) {
    if (info.chunks(index).primary() == slow_backup.GetName()) continue;
    cell_count = layout.AddRegion(index * kChunkBytes, std::vector(kCellsPerChunk, 64 * kKiB)).end;
  }
  volume.emplace(cluster->GetVerdict(), std::string(volume->name), VolumeId(volume->id), layout);
  RecordedClient& writer = OpenClient(AccessMode::kWriter);

  cluster->SetMessageFilter([&](const NetworkPort& from, const NetworkPort& to,
                                const Message& message) {
    const bool is_lost = (to.machine == slow_backup.GetName() && MatchMessage(message, kAppend)) ||
                         (from.machine == slow_backup.GetName() && MatchMessage(message, kFetch));
    return is_lost ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  for (size_t cell = 1; cell < cell_count; ++cell) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({cell, cell + 1}))));
  }

  // The missing records take over 2 s at this rate.
  DriveOptions& drive = slow_backup.machine.GetDrive().GetOptions();
  drive.service_time_per_kib = 100us;
  cluster->SetMessageFilter([&](const NetworkPort& from, const NetworkPort& to,
                                const Message& message) {
    const auto append = MatchMessage(message, kAppend);
    const auto fetch = MatchMessage(message, kFetch);
    const bool is_lost =
        (append && to.machine == absent_backup.GetName() && append->body.record.chunk.index == 0) ||
        (fetch && from.machine == absent_backup.GetName() && fetch->body.chunk.index == 0);
    return is_lost ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  Duration max_latency{};
  for (const Duration end_time = simulation.GetTime() + 8s; simulation.GetTime() < end_time;) {
    const Duration start_time = simulation.GetTime();
    ASSERT_TRUE(IsOk(cluster->RunTask(writer.Write({0, 1}))));
    max_latency = std::max(max_latency, simulation.GetTime() - start_time);
    simulation.RunFor(20ms);
  }
  EXPECT_LT(max_latency / 1ms, 100);

  cluster->SetMessageFilter(nullptr);
  drive.service_time_per_kib = {};
  CheckContents();
}

}  // namespace
}  // namespace cleat
