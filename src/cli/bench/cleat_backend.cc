#include <cleat/cleat.h>

#include <array>
#include <map>

#include "cli/bench/backend.h"

namespace cleat::bench {
namespace {

template <typename T, auto Destroy>
using Owner = std::unique_ptr<T, std::integral_constant<decltype(Destroy), Destroy>>;

// The benchmark treats all failures alike, so only the message is retained.
Status ConvertStatus(cleat_status status, const char* message) {
  if (status == CLEAT_OK) return {};
  return Status(StatusCode::kIoError, "{}", message);
}

Status ConvertStatus(cleat_status status) {
  return status == CLEAT_OK ? Status() : ConvertStatus(status, cleat_get_error_message());
}

int64_t ToMicroseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

class CleatBackend final : public Backend {
 public:
  CleatBackend(std::filesystem::path config_path, Duration timeout, InternalCalls calls,
               cleat_queue* queue)
      : config_path_(std::move(config_path)), timeout_(timeout), calls_(calls), queue_(queue) {}

  Result<OpenedVolume> Open(const std::string& name, size_t client_index, bool is_writer) override {
    CLEAT_ASSIGN_OR_RETURN(cleat_client * client, GetClient(client_index));
    cleat_volume* volume = nullptr;
    CLEAT_RETURN_IF_ERROR(ConvertStatus(
        cleat_open(client, name.c_str(), is_writer ? CLEAT_OPEN_WRITER : CLEAT_OPEN_READER,
                   ToMicroseconds(timeout_), &volume)));
    return AddVolume(volume);
  }

  Result<OpenedVolume> OpenWriter(const std::string& name, OpenCondition condition) override {
    if (calls_.open_writer == nullptr) return Backend::OpenWriter(name, condition);
    CLEAT_ASSIGN_OR_RETURN(cleat_client * client, GetClient(0));
    CLEAT_ASSIGN_OR_RETURN(cleat_volume * volume,
                           calls_.open_writer(*client, name, timeout_, condition));
    CLEAT_ASSIGN_OR_RETURN(OpenedVolume opened, AddVolume(volume));
    opened.next_condition = condition;
    return opened;
  }

  Result<bool> HasAllocatedBlocks(const std::string& name) override {
    if (calls_.has_allocated_blocks == nullptr) return false;
    CLEAT_ASSIGN_OR_RETURN(cleat_client * client, GetClient(0));
    return calls_.has_allocated_blocks(*client, name, timeout_);
  }

  void Close(Handle handle) override { volumes_[handle].reset(); }

  Status Submit(Handle handle, Operation operation, ByteRange range, char* data,
                void* user_data) override {
    cleat_volume* volume = volumes_[handle].get();
    if (operation == Operation::kRead) {
      return ConvertStatus(
          cleat_submit_read(volume, queue_.get(), range.offset, data, range.length, user_data));
    }
    if (operation == Operation::kWrite) {
      return ConvertStatus(cleat_submit_write(volume, queue_.get(), range.offset, data,
                                              range.length, user_data, nullptr));
    }
    return ConvertStatus(
        cleat_submit_discard(volume, queue_.get(), range.offset, range.length, user_data, nullptr));
  }

  void Poll(Duration timeout, std::vector<Completion>& completions) override {
    // Small, because verifying a batch of reads delays the next due request.
    std::array<cleat_completion, 16> batch;
    const size_t count =
        cleat_poll(queue_.get(), batch.data(), batch.size(), ToMicroseconds(timeout));
    for (size_t index = 0; index < count; ++index) {
      const cleat_completion& completion = batch[index];
      completions.push_back(
          {completion.user_data, ConvertStatus(completion.status, completion.message)});
    }
  }

 private:
  Result<OpenedVolume> AddVolume(cleat_volume* volume) {
    OpenedVolume opened{.handle = volumes_.size()};
    volumes_.emplace_back(volume);
    CLEAT_RETURN_IF_ERROR(ConvertStatus(cleat_get_size(volume, &opened.size_bytes)));
    return opened;
  }

  Result<cleat_client*> GetClient(size_t index) {
    auto& owner = clients_[index];
    if (owner == nullptr) {
      cleat_client* client = nullptr;
      CLEAT_RETURN_IF_ERROR(ConvertStatus(
          cleat_connect(config_path_.empty() ? nullptr : config_path_.c_str(), &client)));
      owner.reset(client);
    }
    return owner.get();
  }

  std::filesystem::path config_path_;
  Duration timeout_;
  InternalCalls calls_;
  Owner<cleat_queue, &cleat_destroy_queue> queue_;
  std::map<size_t, Owner<cleat_client, &cleat_disconnect>> clients_;
  std::vector<Owner<cleat_volume, &cleat_close>> volumes_;
};

}  // namespace

Result<std::unique_ptr<Backend>> CreateCleatBackend(const std::filesystem::path& config_path,
                                                    Duration timeout, InternalCalls calls) {
  cleat_queue* queue = nullptr;
  CLEAT_RETURN_IF_ERROR(ConvertStatus(cleat_create_queue(kMaxOutstandingRequests, &queue)));
  return std::make_unique<CleatBackend>(config_path, timeout, calls, queue);
}

}  // namespace cleat::bench
