#include <cleat/cleat.h>
#include <openssl/crypto.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <cerrno>
#include <ctime>
#include <deque>

#include "base/allocation_failure.h"
#include "base/cancellation_guard.h"
#include "base/check.h"
#include "base/fork_guard.h"
#include "base/memory_reserve.h"
#include "base/product_limits.h"
#include "client/api/c_api_support.h"
#include "client/api/shared_volume.h"
#include "client/api/status_codes.h"
#include "client/snapshot_requests.h"
#include "io/loop/spin_wait.h"
#include "io/run_task.h"

struct cleat_client {
  std::shared_ptr<cleat::ClientThread> thread;
};

struct cleat_volume {
  cleat::SharedVolume shared;
};

struct cleat_queue {
  std::shared_ptr<cleat::CompletionQueue> shared;
};

namespace cleat {
namespace {

static_assert(CLEAT_CHUNK_BYTES == kChunkBytes && CLEAT_MAX_REQUEST_BYTES == kMaxRequestBytes);
static_assert(std::chrono::microseconds(CLEAT_DEFAULT_TIMEOUT_US) == kDefaultRequestTimeout);
static_assert(CLEAT_MAX_SNAPSHOTS == kMaxSnapshotsPerVolume);

// Spans one call of the API.
struct CallScope {
  CancellationGuard cancellation_guard;
  MemoryReserve::Scope reserve;
};

struct ThreadState {
  std::string error_message;
  std::vector<Completion> completions;
  std::deque<std::string> completion_messages;  // A deque does not move its elements.
  cleat_queue blocking_queue{std::make_shared<CompletionQueue>(1, UniqueFd())};
};

// Not `thread_local`: those objects are destroyed before atexit handlers, static destructors and
// thread-specific data destructors run, and any of these may call the library.
ThreadState& GetThreadState() {
  static const pthread_key_t kKey = [] {
    pthread_key_t key{};
    const int error =
        pthread_key_create(&key, [](void* state) { delete static_cast<ThreadState*>(state); });
    CLEAT_CHECK(error == 0);
    return key;
  }();
  auto* state = static_cast<ThreadState*>(pthread_getspecific(kKey));
  if (state == nullptr) {
    state = new ThreadState;
    const int error = pthread_setspecific(kKey, state);
    CLEAT_CHECK(error == 0);
  }
  return *state;
}

cleat_status ReportStatus(const Status& status) {
  if (!status.ok()) SetErrorMessage(status.message());
  return ToPublicStatus(status.code());
}

template <typename T>
Status CheckNotNull(T* pointer, std::string_view parameter) {
  if (pointer != nullptr) return {};
  return {StatusCode::kInvalidArgument, "parameter `{}` is NULL", parameter};
}

// The library may be using OpenSSL when the application exits. Only the first initialization in a
// process takes this option, so it precedes `main`. After `dlopen` it may be too late, and
// handshakes then stop just before the cleanup.
[[gnu::constructor]] void DisableOpenSslCleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(ForkGuard::BlockUntilExit);
}

// The last handle of a client would wait for its handshake thread.
template <typename Handle>
void DeleteHandle(Handle* handle) {
  if (!ForkGuard::IsBlockedUntilExit()) delete handle;
}

Status Connect(const char* config_path, cleat_client** client) {
  CLEAT_RETURN_IF_ERROR(CheckNotNull(client, "client"));
  *client = nullptr;
  if (ForkGuard::IsBlockedUntilExit()) {
    return {StatusCode::kUnavailable, "the process has shut OpenSSL down"};
  }
  ForkGuard::WaitForPendingFork();
  const ForkGuard fork_guard;
  MemoryReserve::Enable();
  CLEAT_RETURN_IF_ERROR(MemoryReserve::Refill());
  CLEAT_ASSIGN_OR_RETURN(const ClientConfig config,
                         LoadClientConfig(config_path == nullptr ? "" : config_path));
  CLEAT_ASSIGN_OR_RETURN(auto thread, ClientThread::Start(config));
  *client = new cleat_client{std::move(thread)};
  return {};
}

Status Open(cleat_client* client, const char* name, cleat_open_mode mode, Duration timeout,
            cleat_volume** volume) {
  CLEAT_RETURN_IF_ERROR(CheckNotNull(volume, "volume"));
  *volume = nullptr;
  CLEAT_RETURN_IF_ERROR(CheckNotNull(client, "client"));
  CLEAT_RETURN_IF_ERROR(CheckNotNull(name, "name"));
  const AccessMode open_mode =
      mode == CLEAT_OPEN_WRITER ? AccessMode::kWriter : AccessMode::kReader;
  CLEAT_ASSIGN_OR_RETURN(auto opened, client->thread->OpenVolume(name, open_mode, timeout));
  *volume = MakeVolumeHandle(*client, std::move(opened), timeout);
  return {};
}

Status GetSize(cleat_volume* volume, uint64_t* size_bytes) {
  CLEAT_RETURN_IF_ERROR(CheckNotNull(volume, "volume"));
  CLEAT_RETURN_IF_ERROR(CheckNotNull(size_bytes, "size_bytes"));
  CLEAT_ASSIGN_OR_RETURN(*size_bytes, volume->shared.FetchSizeBytes());
  return {};
}

// `start` has the signature Task<T>(ControllerClient&), and runs on the I/O thread.
template <typename T, typename Start>
T CallAboutVolume(cleat_client* client, const char* volume_name, Start start) {
  CLEAT_RETURN_IF_ERROR(CheckNotNull(client, "client"));
  CLEAT_RETURN_IF_ERROR(CheckNotNull(volume_name, "volume_name"));
  ClientThread& thread = *client->thread;
  return RunTaskAndWait(thread.GetIoThread(),
                        [&] { return start(thread.GetClient().GetControllers()); });
}

Status CopySnapshotList(cleat_client* client, const char* volume_name, Duration timeout,
                        cleat_snapshot_info* snapshots, size_t capacity, size_t* count) {
  CLEAT_RETURN_IF_ERROR(CheckNotNull(count, "count"));
  *count = 0;
  if (capacity > 0) CLEAT_RETURN_IF_ERROR(CheckNotNull(snapshots, "snapshots"));
  const auto list = CallAboutVolume<Result<proto::SnapshotList>>(
      client, volume_name, [&](ControllerClient& controllers) {
        return ListSnapshots(controllers, volume_name, timeout);
      });
  CLEAT_RETURN_IF_ERROR(list.status());
  CLEAT_RETURN_IF_ERROR(CheckListIsComplete(*list, volume_name));
  for (const proto::Snapshot& snapshot : list->snapshots()) {
    if (const size_t index = (*count)++; index < capacity) {
      cleat_snapshot_info& info = snapshots[index];
      info = {{}, snapshot.size_bytes(), snapshot.creation_time_seconds()};
      snapshot.name().copy(&info.name[0], sizeof(info.name) - 1);
    }
  }
  return {};
}

Status CreateQueue(size_t depth, cleat_queue** queue) {
  CLEAT_RETURN_IF_ERROR(CheckNotNull(queue, "queue"));
  *queue = nullptr;
  if (depth == 0) return {StatusCode::kInvalidArgument, "parameter `depth` is 0"};
  UniqueFd event_fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event_fd) return Status::FromErrno(errno, "eventfd");
  *queue = new cleat_queue{std::make_shared<CompletionQueue>(depth, std::move(event_fd))};
  return {};
}

Status Submit(cleat_volume* volume, cleat_queue* queue, const Operation& operation,
              uint64_t* request_id) {
  if (request_id != nullptr) *request_id = 0;
  CLEAT_RETURN_IF_ERROR(CheckNotNull(volume, "volume"));
  CLEAT_RETURN_IF_ERROR(CheckNotNull(queue, "queue"));
  if (operation.GetPayloadBytes() != 0 && operation.write_source == nullptr) {
    CLEAT_RETURN_IF_ERROR(CheckNotNull(operation.read_destination, "data"));
  }
  const auto submit = [&] { return volume->shared.Submit(operation, queue->shared); };
  CLEAT_ASSIGN_OR_RETURN(const RequestId id, CatchAllocationFailure(submit));
  if (request_id != nullptr) *request_id = id;
  return {};
}

// Valid until this thread's next call.
const std::vector<Completion>& TakeCompletions(cleat_queue& queue, size_t max_count,
                                               Duration timeout) {
  std::vector<Completion>& completions = GetThreadState().completions;
  completions.clear();
  queue.shared->Pop(max_count, timeout, completions);
  return completions;
}

Status ExecuteAndWait(cleat_volume* volume, const Operation& operation, uint64_t* request_id) {
  cleat_queue& queue = GetThreadState().blocking_queue;
  CLEAT_RETURN_IF_ERROR(Submit(volume, &queue, operation, request_id));
  return TakeCompletions(queue, 1, kNoTimeout).at(0).status;
}

size_t Poll(cleat_queue& queue, std::span<cleat_completion> output, Duration timeout) {
  std::deque<std::string>& messages = GetThreadState().completion_messages;
  messages.clear();
  size_t count = 0;
  for (const Completion& completion : TakeCompletions(queue, output.size(), timeout)) {
    const Status& status = completion.status;
    output[count++] = {
        .user_data = completion.user_data,
        .request_id = completion.request_id,
        .status = ToPublicStatus(status.code()),
        .message = status.ok() ? "" : messages.emplace_back(status.message()).c_str()};
  }
  return count;
}

Operation MakeRead(uint64_t offset, void* data, size_t length, void* user_data = nullptr) {
  return {Operation::Type::kRead, {offset, length}, nullptr, data, 0, user_data};
}
Operation MakeWrite(uint64_t offset, const void* data, size_t length, void* user_data = nullptr) {
  return {Operation::Type::kWrite, {offset, length}, data, nullptr, 0, user_data};
}
Operation MakeDiscard(uint64_t offset, uint64_t length, void* user_data = nullptr) {
  return {.type = Operation::Type::kDiscard, .range = {offset, length}, .user_data = user_data};
}
Operation MakeRetry(RequestId request_id, void* user_data = nullptr) {
  return {.type = Operation::Type::kRetry, .retried_id = request_id, .user_data = user_data};
}

}  // namespace

void SetErrorMessage(std::string_view message) { GetThreadState().error_message = message; }

ClientThread& GetClientThread(cleat_client& client) { return *client.thread; }

cleat_volume* MakeVolumeHandle(cleat_client& client, std::unique_ptr<Volume> volume,
                               Duration timeout) {
  return new cleat_volume{{client.thread, std::move(volume), timeout}};
}

}  // namespace cleat

using namespace cleat;

const char* cleat_get_error_message() {
  const CallScope scope;
  return GetThreadState().error_message.c_str();
}

void cleat_set_spin_limit(uint32_t limit_us) { SetSpinLimit(std::chrono::microseconds(limit_us)); }

cleat_status cleat_connect(const char* config_path, cleat_client** client) {
  const CancellationGuard cancellation_guard;
  return ReportStatus(CatchAllocationFailure([&] { return Connect(config_path, client); }));
}

void cleat_disconnect(cleat_client* client) {
  const CallScope scope;
  DeleteHandle(client);
}

cleat_status cleat_open(cleat_client* client, const char* name, cleat_open_mode mode,
                        int64_t timeout_us, cleat_volume** volume) {
  const CallScope scope;
  return ReportStatus(Open(client, name, mode, ToDuration(timeout_us), volume));
}

void cleat_close(cleat_volume* volume) {
  const CallScope scope;
  if (volume != nullptr && ForkGuard::IsBlockedUntilExit()) volume->shared.CloseVolume();
  DeleteHandle(volume);
}

void cleat_set_timeout(cleat_volume* volume, int64_t timeout_us) {
  if (volume != nullptr) volume->shared.SetTimeout(ToDuration(timeout_us));
}

cleat_status cleat_get_size(cleat_volume* volume, uint64_t* size_bytes) {
  const CallScope scope;
  return ReportStatus(GetSize(volume, size_bytes));
}

cleat_status cleat_create_snapshot(cleat_client* client, const char* volume_name, const char* name,
                                   int64_t timeout_us) {
  const CallScope scope;
  if (name == nullptr) return ReportStatus(CheckNotNull(name, "name"));
  const auto create = [&](ControllerClient& controllers) {
    const uint64_t identity = client->thread->GetIoThread().GetRuntime().random() | 1;
    return CreateSnapshot(controllers, volume_name, name, identity, std::time(nullptr),
                          ToDuration(timeout_us));
  };
  return ReportStatus(
      CallAboutVolume<Result<proto::Snapshot>>(client, volume_name, create).status());
}

cleat_status cleat_list_snapshots(cleat_client* client, const char* volume_name, int64_t timeout_us,
                                  cleat_snapshot_info* snapshots, size_t capacity, size_t* count) {
  const CallScope scope;
  return ReportStatus(
      CopySnapshotList(client, volume_name, ToDuration(timeout_us), snapshots, capacity, count));
}

cleat_status cleat_delete_snapshot(cleat_client* client, const char* volume_name, const char* name,
                                   int64_t timeout_us) {
  const CallScope scope;
  if (name == nullptr) return ReportStatus(CheckNotNull(name, "name"));
  return ReportStatus(
      CallAboutVolume<Status>(client, volume_name, [&](ControllerClient& controllers) {
        return DeleteSnapshot(controllers, volume_name, name, ToDuration(timeout_us));
      }));
}

cleat_status cleat_clone_volume(cleat_client* client, const char* volume_name,
                                const char* snapshot_name, const char* clone_name,
                                int64_t timeout_us) {
  const CallScope scope;
  if (snapshot_name == nullptr) return ReportStatus(CheckNotNull(snapshot_name, "snapshot_name"));
  if (clone_name == nullptr) return ReportStatus(CheckNotNull(clone_name, "clone_name"));
  const auto clone = [&](ControllerClient& controllers) {
    const uint64_t request_token = client->thread->GetIoThread().GetRuntime().random() | 1;
    return CloneVolume(controllers, volume_name, snapshot_name, clone_name, {}, request_token,
                       ToDuration(timeout_us));
  };
  return ReportStatus(
      CallAboutVolume<Result<proto::VolumeSummary>>(client, volume_name, clone).status());
}

cleat_status cleat_read(cleat_volume* volume, uint64_t offset, void* data, size_t length) {
  const CallScope scope;
  return ReportStatus(ExecuteAndWait(volume, MakeRead(offset, data, length), nullptr));
}

cleat_status cleat_write(cleat_volume* volume, uint64_t offset, const void* data, size_t length,
                         uint64_t* request_id) {
  const CallScope scope;
  return ReportStatus(ExecuteAndWait(volume, MakeWrite(offset, data, length), request_id));
}

cleat_status cleat_discard(cleat_volume* volume, uint64_t offset, uint64_t length,
                           uint64_t* request_id) {
  const CallScope scope;
  return ReportStatus(ExecuteAndWait(volume, MakeDiscard(offset, length), request_id));
}

cleat_status cleat_retry(cleat_volume* volume, uint64_t request_id) {
  const CallScope scope;
  return ReportStatus(ExecuteAndWait(volume, MakeRetry(request_id), nullptr));
}

cleat_status cleat_create_queue(size_t depth, cleat_queue** queue) {
  const CallScope scope;
  return ReportStatus(CreateQueue(depth, queue));
}

void cleat_destroy_queue(cleat_queue* queue) {
  const CallScope scope;
  delete queue;
}

int cleat_get_queue_fd(cleat_queue* queue) {
  const CancellationGuard cancellation_guard;
  return queue == nullptr ? -1 : queue->shared->GetDescriptor();
}

size_t cleat_poll(cleat_queue* queue, cleat_completion* completions, size_t capacity,
                  int64_t timeout_us) {
  const CallScope scope;
  if (queue == nullptr || completions == nullptr || capacity == 0) return 0;
  return Poll(*queue, {completions, capacity}, ToDuration(timeout_us));
}

cleat_status cleat_submit_read(cleat_volume* volume, cleat_queue* queue, uint64_t offset,
                               void* data, size_t length, void* user_data) {
  const CallScope scope;
  return ReportStatus(Submit(volume, queue, MakeRead(offset, data, length, user_data), nullptr));
}

cleat_status cleat_submit_write(cleat_volume* volume, cleat_queue* queue, uint64_t offset,
                                const void* data, size_t length, void* user_data,
                                uint64_t* request_id) {
  const CallScope scope;
  return ReportStatus(
      Submit(volume, queue, MakeWrite(offset, data, length, user_data), request_id));
}

cleat_status cleat_submit_discard(cleat_volume* volume, cleat_queue* queue, uint64_t offset,
                                  uint64_t length, void* user_data, uint64_t* request_id) {
  const CallScope scope;
  return ReportStatus(Submit(volume, queue, MakeDiscard(offset, length, user_data), request_id));
}

cleat_status cleat_submit_retry(cleat_volume* volume, cleat_queue* queue, uint64_t request_id,
                                void* user_data) {
  const CallScope scope;
  return ReportStatus(Submit(volume, queue, MakeRetry(request_id, user_data), nullptr));
}
