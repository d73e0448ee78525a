// Run by test_c_api.py. libcleat stops sending after the first refusal, so this test sends the old
// writer's requests itself, to get the answer of every chunk's primary.

#include <gtest/gtest.h>

#include <cstdlib>

#include "client/client_thread.h"
#include "client/cluster_connections.h"
#include "io/run_task.h"
#include "rpc/client_messages.h"

namespace cleat {
namespace {

constexpr Duration kTimeout = 240s;
constexpr size_t kBatchSize = 256;

// Does not use a Router, which would fail the other chunks locally after the first kFenced.
Task<bool> IsDiscardFenced(ClusterConnections& cluster,
                           std::vector<std::shared_ptr<ShardConnection>>& shards,
                           WriteRequest request) {
  proto::GetRoutesRequest query;
  query.set_volume_id(request.chunk.volume.value);
  query.add_chunk_indexes(request.chunk.index);
  for (;; co_await Sleep(cluster.GetClock(), kSharedRetryDelay)) {
    const proto::VolumeRoutes routes =
        *co_await cluster.GetRouteSource().GetRoutes(query, kTimeout);
    if (!routes.chunks(0).has_server_index()) continue;
    const auto& server = routes.servers(static_cast<int>(routes.chunks(0).server_index()));
    const auto shard = shards.emplace_back(cluster.GetShard(
        {server.address(), GetShardThreadIndex(0), routes.cluster_id()}, /*is_relay=*/false));
    const auto& channel = shard->GetMonitor(Lane::kForeground, /*is_read=*/false).GetChannel();
    const Status status =
        (co_await cluster.GetRpc().Call(channel, kDiscard, {request}, kTimeout)).status();
    if (status.ok() || status.code() == StatusCode::kFenced) co_return !status.ok();
  }
}

Task<uint64_t> CountFencedChunks(Runtime& runtime, ClientConfig config, std::string name,
                                 WriterEpoch writer_epoch) {
  ClusterConnections cluster(runtime, config.controllers);
  proto::OpenVolumeRequest open;
  open.set_name(name);
  const proto::VolumeRoutes routes = *co_await cluster.GetRouteSource().OpenVolume(open, kTimeout);
  std::vector<std::shared_ptr<ShardConnection>> shards;  // Keeps the connections open.
  uint64_t fenced_count = 0;
  for (uint64_t index = 0; index * kChunkBytes < routes.size_bytes();) {
    std::vector<Task<bool>> discards;
    for (; discards.size() < kBatchSize && index * kChunkBytes < routes.size_bytes(); ++index) {
      const WriteRequest request{{{routes.volume_id()}, index}, {0, 1}, writer_epoch, 1, 1};
      discards.push_back(IsDiscardFenced(cluster, shards, request));
    }
    for (const Task<bool>& discard : discards) fenced_count += co_await discard ? 1 : 0;
  }
  co_return fenced_count;
}

TEST(FencedWriterTest, IsRefusedOnEveryChunk) {
  const char* name = std::getenv("CLEAT_TEST_VOLUME");
  ASSERT_NE(name, nullptr);
  const ClientConfig config = *LoadClientConfig("");
  const auto client = *ClientThread::Start(config);
  const auto open_writer = [&] {
    auto volume = *client->OpenVolume(name, AccessMode::kWriter, kTimeout);
    const WriterEpoch writer_epoch = volume->GetWriterEpoch();
    client->GetIoThread().RunAndWait([&] { volume.reset(); });
    return writer_epoch;
  };
  const auto thread = *IoThread::Start("old-writer", config.io);
  const auto count_fenced_chunks = [&](WriterEpoch writer_epoch) {
    return RunTaskAndWait(*thread, [&] {
      return CountFencedChunks(thread->GetRuntime(), config, name, writer_epoch);
    });
  };
  const WriterEpoch old_epoch = open_writer();
  EXPECT_EQ(count_fenced_chunks(old_epoch), 0);
  open_writer();
  EXPECT_EQ(count_fenced_chunks(old_epoch), kMaxVolumeBytes / kChunkBytes);
}

}  // namespace
}  // namespace cleat
