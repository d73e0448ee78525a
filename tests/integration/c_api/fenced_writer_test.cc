// Run by test_c_api.py. libcleat stops sending after the first refusal, so this test sends the old
// writer's requests itself, to get the answer of every chunk's primary.

#include <gtest/gtest.h>

#include <cstdlib>

#include "client/client_thread.h"
#include "client/router.h"
#include "io/run_task.h"
#include "rpc/client_messages.h"

namespace cleat {
namespace {

constexpr Duration kTimeout = 240s;

Task<Result<Duration>> SendDiscard(Rpc& rpc, const std::shared_ptr<Channel>& channel,
                                   WriteRequest request) {
  const Status status = (co_await rpc.Call(channel, kDiscard, {request}, kTimeout)).status();
  // Reported as success, because kFenced would make the router fail the other chunks locally.
  if (status.code() == StatusCode::kFenced) co_return Duration();
  co_return status.ok() ? Status(StatusCode::kInvalidArgument, "accepted") : status;
}

Task<uint64_t> CountFencedChunks(Runtime& runtime, ClientConfig config, std::string name,
                                 WriterEpoch writer_epoch) {
  ClusterConnections cluster(runtime, config.controllers);
  proto::OpenVolumeRequest open;
  open.set_name(name);
  Router router(cluster, *co_await cluster.GetRouteSource().OpenVolume(open, kTimeout),
                /*is_writer=*/false);
  std::vector<Task<Status>> discards;
  for (uint64_t index = 0; index * kChunkBytes < router.GetSizeBytes(); ++index) {
    const WriteRequest request{{router.GetVolumeId(), index}, {0, 1}, writer_epoch, 1, 1};
    discards.push_back(router.CallPrimary(index, {}, [&cluster, request](const auto& channel) {
      return SendDiscard(cluster.GetRpc(), channel, request);
    }));
  }
  uint64_t fenced_count = 0;
  for (const Task<Status>& discard : discards) fenced_count += (co_await discard).ok() ? 1 : 0;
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
