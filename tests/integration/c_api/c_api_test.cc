// Run by test_c_api.py, which sets CLEAT_CONFIG and the CLEAT_TEST_* variables.

#include <cleat/cleat_cpp.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <mutex>
#include <random>
#include <sstream>
#include <thread>
#include <vector>

namespace cleat::api {
namespace {

using testing::HasSubstr;

constexpr uint64_t kChunkBytes = CLEAT_CHUNK_BYTES;
constexpr int64_t kTimeoutUs = 120'000'000;

std::string GetVariable(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) throw std::runtime_error(std::string(name) + " is not set");
  return value;
}

void RunCleat(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), GetVariable("CLEAT_TEST_PROGRAM"));
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& word) { return word.data(); });
  pid_t pid = 0;
  ASSERT_EQ(posix_spawn(&pid, pointers[0], nullptr, nullptr, pointers.data(), environ), 0);
  int status = -1;
  waitpid(pid, &status, 0);
  ASSERT_EQ(status, 0);
}

void SignalChunkservers(int signal_number) {
  std::istringstream pids(GetVariable("CLEAT_TEST_CHUNKSERVER_PIDS"));
  for (pid_t pid = 0; pids >> pid;) ASSERT_EQ(kill(pid, signal_number), 0);
}

std::string MakeRandomBytes(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::string ReadBytes(const Volume& volume, uint64_t offset, size_t length) {
  std::string bytes(length, '?');
  EXPECT_EQ(volume.Read(offset, bytes), CLEAT_OK) << cleat_get_error_message();
  return bytes;
}

cleat_status WriteBytes(const Volume& volume, uint64_t offset, std::string_view bytes,
                        uint64_t* request_id = nullptr) {
  return volume.Write(offset, bytes, request_id);
}

cleat_completion WaitForCompletion(const Queue& queue) {
  cleat_completion completion{};
  EXPECT_EQ(queue.Poll({&completion, 1}, kTimeoutUs).size(), 1);
  return completion;
}

class CApiTest : public testing::Test {
 protected:
  Volume Open(cleat_open_mode mode) const { return {client, name, mode, kTimeoutUs}; }

  const std::string name = GetVariable("CLEAT_TEST_VOLUME");
  const Client client;
  const Volume writer = Open(CLEAT_OPEN_WRITER);
};

TEST_F(CApiTest, ReadersSeeWritesOfEverySize) {
  std::vector<Volume> readers;
  while (readers.size() < 5) readers.emplace_back(Client(), name, CLEAT_OPEN_READER, kTimeoutUs);
  EXPECT_EQ(ReadBytes(readers[0], 12345, 100), std::string(100, '\0'));
  for (const size_t size : {1, 511, 16384, 131073, 32 << 20}) {
    for (const uint64_t offset : {uint64_t{3}, kChunkBytes - size / 2}) {
      const std::string data = MakeRandomBytes(size, offset);
      ASSERT_EQ(WriteBytes(writer, offset, data), CLEAT_OK) << cleat_get_error_message();
      for (const Volume& reader : readers) EXPECT_TRUE(ReadBytes(reader, offset, size) == data);
    }
  }
  ASSERT_EQ(WriteBytes(writer, kChunkBytes - 3, "abcdef"), CLEAT_OK);
  ASSERT_EQ(writer.Discard(kChunkBytes - 2, 4), CLEAT_OK);
  EXPECT_EQ(ReadBytes(readers[0], kChunkBytes - 3, 6), std::string("a\0\0\0\0f", 6));
}

// An atexit handler is in the same state: the thread's `thread_local` objects have been destroyed.
TEST_F(CApiTest, CallsSucceedFromThreadExitDestructor) {
  static constexpr auto kUseVolume = [](void* argument) {
    const Volume& volume = *static_cast<const Volume*>(argument);
    EXPECT_EQ(WriteBytes(volume, 0, "abc"), CLEAT_OK);
    EXPECT_EQ(ReadBytes(volume, 0, 3), "abc");
    EXPECT_EQ(cleat_get_size(nullptr, nullptr), CLEAT_INVALID_ARGUMENT);
    EXPECT_STREQ(cleat_get_error_message(), "parameter `volume` is NULL");
  };
  pthread_key_t key{};
  ASSERT_EQ(pthread_key_create(&key, kUseVolume), 0);
  std::thread([&] {
    ASSERT_EQ(pthread_setspecific(key, &writer), 0);
    kUseVolume(pthread_getspecific(key));
  }).join();
  pthread_key_delete(key);
}

TEST_F(CApiTest, OverlappingWritesOfManyThreadsFollowRequestIds) {
  constexpr size_t kRegionBytes = 512 << 10;
  constexpr size_t kWritesPerThread = 300;
  std::mutex mutex;
  std::map<uint64_t, std::pair<uint64_t, std::string>> writes_by_id;
  const auto write_randomly = [&](uint64_t seed) {
    const Queue queue(kWritesPerThread);
    std::mt19937_64 random(seed);
    for (size_t count = 0; count < kWritesPerThread; ++count) {
      const size_t size = 1 + random() % (count % 20 == 0 ? 300'000 : 4000);
      const uint64_t offset = random() % (kRegionBytes - size);
      std::string data = MakeRandomBytes(size, random());
      uint64_t id = 0;
      ASSERT_EQ(writer.SubmitWrite(queue, offset, data, nullptr, &id), CLEAT_OK);
      const std::lock_guard lock(mutex);
      EXPECT_TRUE(writes_by_id.try_emplace(id, offset, std::move(data)).second);
    }
    for (size_t count = 0; count < kWritesPerThread; ++count) {
      EXPECT_EQ(WaitForCompletion(queue).status, CLEAT_OK);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < 4) threads.emplace_back(write_randomly, threads.size());
  threads.clear();

  std::string expected(kRegionBytes, '\0');
  for (const auto& [id, write] : writes_by_id) {
    expected.replace(write.first, write.second.size(), write.second);
  }
  EXPECT_TRUE(ReadBytes(writer, 0, kRegionBytes) == expected);
}

TEST_F(CApiTest, QueueReportsThroughItsDescriptor) {
  ASSERT_EQ(WriteBytes(writer, 0, "data"), CLEAT_OK);
  const Queue queue(1);
  pollfd entry{.fd = queue.GetDescriptor(), .events = POLLIN};
  std::string data(4, '?');
  ASSERT_EQ(writer.SubmitRead(queue, 0, data, &entry), CLEAT_OK);
  EXPECT_EQ(writer.SubmitDiscard(queue, 0, 4, nullptr), CLEAT_BUSY);
  ASSERT_EQ(poll(&entry, 1, kTimeoutUs / 1000), 1);
  std::array<cleat_completion, 2> completions{};
  ASSERT_EQ(queue.Poll(completions, 0).size(), 1);
  EXPECT_EQ(completions[0].user_data, &entry);
  EXPECT_EQ(data, "data");
  EXPECT_EQ(poll(&entry, 1, 0), 0);

  ASSERT_EQ(writer.SubmitDiscard(queue, 2 * kChunkBytes, 1, nullptr), CLEAT_OK);
  const cleat_completion failure = WaitForCompletion(queue);
  EXPECT_EQ(failure.status, CLEAT_OUT_OF_RANGE);
  EXPECT_THAT(failure.message, HasSubstr("offset 21474836480"));
}

TEST_F(CApiTest, ErrorsAreDistinct) {
  std::string oversized(CLEAT_MAX_REQUEST_BYTES + 1, 'x');
  EXPECT_EQ(WriteBytes(writer, 0, oversized), CLEAT_TOO_LARGE);
  EXPECT_EQ(writer.Read(0, oversized), CLEAT_TOO_LARGE);
  EXPECT_EQ(WriteBytes(writer, 2 * kChunkBytes - 1, "xy"), CLEAT_OUT_OF_RANGE);
  EXPECT_EQ(ReadBytes(writer, 2 * kChunkBytes - 1, 1), std::string(1, '\0'));
  EXPECT_EQ(WriteBytes(writer, UINT64_MAX, "xy"), CLEAT_OUT_OF_RANGE);
  EXPECT_EQ(WriteBytes(Open(CLEAT_OPEN_READER), 0, "x"), CLEAT_READ_ONLY);
  EXPECT_EQ(writer.Retry(1000), CLEAT_INVALID_ARGUMENT);
  EXPECT_EQ(cleat_write(writer.GetHandle(), 0, nullptr, 1, nullptr), CLEAT_INVALID_ARGUMENT);
  EXPECT_THAT(cleat_get_error_message(), HasSubstr("`data` is NULL"));
  EXPECT_EQ(cleat_discard(nullptr, 0, 1, nullptr), CLEAT_INVALID_ARGUMENT);

  const auto open = [this](const char* volume_name) {
    cleat_volume* volume = nullptr;
    return cleat_open(client.GetHandle(), volume_name, CLEAT_OPEN_READER, kTimeoutUs, &volume);
  };
  EXPECT_EQ(open("absent"), CLEAT_NOT_FOUND);
  EXPECT_THAT(cleat_get_error_message(), HasSubstr("absent"));
  EXPECT_EQ(open("\xff"), CLEAT_INVALID_ARGUMENT);
  EXPECT_THROW(Client("/absent/client.toml"), Error);
}

TEST_F(CApiTest, FollowsGrowthAndDeletion) {
  const Volume reader = Open(CLEAT_OPEN_READER);
  RunCleat({"volume", "resize", name, "--size", "30GiB"});
  ASSERT_EQ(WriteBytes(writer, 2 * kChunkBytes - 2, "grown"), CLEAT_OK);
  EXPECT_EQ(ReadBytes(reader, 2 * kChunkBytes - 2, 5), "grown");
  EXPECT_EQ(reader.GetSizeBytes(), 3 * kChunkBytes);

  RunCleat({"volume", "delete", name, "--force"});
  RunCleat({"volume", "create", name, "--size", "10GiB"});
  cleat_status status = CLEAT_OK;
  while (status == CLEAT_OK) status = WriteBytes(writer, 0, "x");  // Until its primary knows.
  EXPECT_EQ(status, CLEAT_NOT_FOUND);
  EXPECT_EQ(ReadBytes(Open(CLEAT_OPEN_READER), 0, 1), std::string(1, '\0'));
}

// A handle fails locally after its first refusal, so this shows only one chunk's answer.
// fenced_writer_test.cc shows that of every chunk.
TEST_F(CApiTest, NewWriterFencesOldWriter) {
  ASSERT_EQ(WriteBytes(writer, 0, "old"), CLEAT_OK);
  const Volume successor(Client(), name, CLEAT_OPEN_WRITER, kTimeoutUs);
  EXPECT_EQ(WriteBytes(writer, kChunkBytes, "bad"), CLEAT_FENCED);
  EXPECT_EQ(writer.Discard(0, 3), CLEAT_FENCED);
  EXPECT_EQ(ReadBytes(successor, 0, 3), "old");
  EXPECT_EQ(ReadBytes(successor, kChunkBytes, 3), std::string(3, '\0'));
}

TEST_F(CApiTest, ProcessMayExitWithOpenHandles) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto exit_during_writes = [this] {
    const Queue queue(1000);
    while (writer.SubmitWrite(queue, 0, std::string(16384, 'x'), nullptr) == CLEAT_OK) {
    }
    std::exit(7);
  };
  EXPECT_EXIT(exit_during_writes(), testing::ExitedWithCode(7), "");
}

// These pause the chunkservers, so they need a cluster of their own.
using CApiFaultTest = CApiTest;

TEST_F(CApiFaultTest, RetryAfterTimeoutIsAppliedOnceAndInOrder) {
  SignalChunkservers(SIGSTOP);
  std::this_thread::sleep_for(std::chrono::milliseconds(500));  // Signals are asynchronous.
  writer.SetTimeout(200'000);
  uint64_t first_id = 0;
  uint64_t second_id = 0;
  EXPECT_EQ(WriteBytes(writer, 0, "first", &first_id), CLEAT_TIMEOUT);
  EXPECT_THAT(cleat_get_error_message(), HasSubstr("chunk 0"));
  EXPECT_EQ(WriteBytes(writer, 2, "SECOND", &second_id), CLEAT_TIMEOUT);
  EXPECT_EQ(writer.Retry(first_id), CLEAT_TIMEOUT);
  SignalChunkservers(SIGCONT);

  writer.SetTimeout(kTimeoutUs);
  EXPECT_EQ(writer.Retry(second_id), CLEAT_OK);
  EXPECT_EQ(writer.Retry(first_id), CLEAT_OK);
  EXPECT_EQ(ReadBytes(writer, 0, 8), "fiSECOND");
}

TEST_F(CApiFaultTest, SubmissionsAreBoundedAndCloseCancelsThem) {
  const Queue queue(100);
  std::optional volume = Open(CLEAT_OPEN_WRITER);
  SignalChunkservers(SIGSTOP);
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  const std::string data(CLEAT_MAX_REQUEST_BYTES, 'x');
  constexpr int kAcceptedCount = 8;
  for (int count = 0; count < kAcceptedCount; ++count) {
    EXPECT_EQ(volume->SubmitWrite(queue, 0, data, nullptr), CLEAT_OK);
  }
  volume->SetTimeout(1000);
  uint64_t request_id = 1;
  EXPECT_EQ(volume->SubmitWrite(queue, 0, data, nullptr, &request_id), CLEAT_BUSY);
  EXPECT_EQ(request_id, 0);
  volume.reset();
  for (int count = 0; count < kAcceptedCount; ++count) {
    EXPECT_EQ(WaitForCompletion(queue).status, CLEAT_CANCELLED);
  }
  SignalChunkservers(SIGCONT);
}

TEST_F(CApiTest, SnapshotKeepsItsContentsUntilItIsDeleted) {
  cleat_client* const handle = client.GetHandle();
  const Volume writer = Open(CLEAT_OPEN_WRITER);
  ASSERT_EQ(WriteBytes(writer, 5, "before"), CLEAT_OK);
  ASSERT_EQ(cleat_create_snapshot(handle, name.c_str(), "first", kTimeoutUs), CLEAT_OK);
  ASSERT_EQ(WriteBytes(writer, 5, "after!"), CLEAT_OK);
  ASSERT_EQ(cleat_create_snapshot(handle, name.c_str(), "second", -1), CLEAT_OK);
  EXPECT_EQ(cleat_create_snapshot(handle, name.c_str(), "first", kTimeoutUs), CLEAT_ALREADY_EXISTS);
  EXPECT_EQ(cleat_create_snapshot(handle, name.c_str(), "\xff", kTimeoutUs),
            CLEAT_INVALID_ARGUMENT);
  EXPECT_EQ(cleat_create_snapshot(handle, nullptr, "third", kTimeoutUs), CLEAT_INVALID_ARGUMENT);

  cleat_snapshot_info info{};
  size_t count = 0;
  ASSERT_EQ(cleat_list_snapshots(handle, name.c_str(), kTimeoutUs, &info, 1, &count), CLEAT_OK);
  EXPECT_EQ(count, 2);
  EXPECT_STREQ(&info.name[0], "first");

  const Volume snapshot(client, name + "@first", CLEAT_OPEN_READER, kTimeoutUs);
  EXPECT_EQ(ReadBytes(snapshot, 5, 6), "before");
  EXPECT_EQ(WriteBytes(snapshot, 0, "x"), CLEAT_READ_ONLY);
  ASSERT_EQ(cleat_delete_snapshot(handle, name.c_str(), "first", kTimeoutUs), CLEAT_OK);
  EXPECT_EQ(cleat_delete_snapshot(handle, name.c_str(), "first", kTimeoutUs), CLEAT_NOT_FOUND);
}

TEST_F(CApiTest, CloneHasTheContentsOfItsSnapshot) {
  cleat_client* const handle = client.GetHandle();
  const Volume writer = Open(CLEAT_OPEN_WRITER);
  ASSERT_EQ(WriteBytes(writer, 5, "before"), CLEAT_OK);
  ASSERT_EQ(cleat_create_snapshot(handle, name.c_str(), "base", kTimeoutUs), CLEAT_OK);
  const std::string clone_name = name + "-clone";
  const auto clone_volume = [&](const char* snapshot_name) {
    return cleat_clone_volume(handle, name.c_str(), snapshot_name, clone_name.c_str(), kTimeoutUs);
  };
  EXPECT_EQ(clone_volume(nullptr), CLEAT_INVALID_ARGUMENT);
  EXPECT_EQ(clone_volume("absent"), CLEAT_NOT_FOUND);
  ASSERT_EQ(clone_volume("base"), CLEAT_OK);
  EXPECT_EQ(clone_volume("base"), CLEAT_ALREADY_EXISTS);

  const Volume clone(client, clone_name, CLEAT_OPEN_WRITER, kTimeoutUs);
  ASSERT_EQ(WriteBytes(clone, 5, "re"), CLEAT_OK);
  EXPECT_EQ(ReadBytes(clone, 5, 6), "refore");
  EXPECT_EQ(ReadBytes(writer, 5, 6), "before");
}

}  // namespace
}  // namespace cleat::api
