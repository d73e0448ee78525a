#include <cleat/cleat_file_cpp.h>

#include <atomic>
#include <thread>

#include "base/product_limits.h"
#include "load/front_end.h"

// The libcleat.so of 0.2.0 has no file API. Calls are bound lazily, but the addresses of these
// deleters are resolved at startup.
#pragma weak cleat_close_file
#pragma weak cleat_destroy_file_queue
#pragma weak cleat_detach_filesystem

namespace cleat::bench {
namespace {

// The generator cannot sleep on the queues and on the log's thread together.
constexpr Duration kQueuePollInterval = 100us;

Status ConvertFileStatus(cleat_status status) {
  if (status == CLEAT_OK) return {};
  return {StatusCode::kIoError, "the file library reports: {}", cleat_get_status_name(status)};
}

class LibraryFrontEnd final : public FrontEnd {
 public:
  LibraryFrontEnd(const std::string& socket_path, uint64_t chunk_count, CompletionHandler complete)
      : filesystem_(socket_path, CLEAT_OPEN_WRITER), complete_(std::move(complete)) {
    for (uint64_t index = 0; index < chunk_count; ++index) {
      data_files_.emplace_back(filesystem_, fmt::format("data-{}", index), O_RDWR | O_CREAT);
    }
  }

  uint64_t GetSizeBytes() const override { return data_files_.size() * kChunkBytes; }

  void StartRequest(const FrontEndRequest& request) override {
    if (request.request_class == RequestClass::kLog && request.operation == Operation::kWrite) {
      const cleat_status status = log_file_.Write(request.range.offset, request.payload.view());
      return complete_(request, ConvertFileStatus(status));
    }
    cleat_status status = SubmitRequest(request);
    for (; status == CLEAT_BUSY; status = SubmitRequest(request)) {
      std::this_thread::sleep_for(kQueuePollInterval);
    }
    if (status != CLEAT_OK) complete_(request, ConvertFileStatus(status));
  }

  Duration ReceiveReplies(Duration timeout) override {
    for (auto& [queue, request_count] : queues_) {
      if (request_count <= 0) continue;
      timeout = std::min(timeout, kQueuePollInterval);
      std::array<cleat_file_completion, 64> completions{};
      for (const cleat_file_completion& completion : queue.Poll(completions, /*timeout_us=*/0)) {
        --request_count;
        const auto& request = *static_cast<const FrontEndRequest*>(completion.user_data);
        Status status = ConvertFileStatus(completion.status);
        if (status.ok() && completion.length != request.range.length) {
          status = {StatusCode::kIoError, "transferred only {} bytes", completion.length};
        }
        complete_(request, status);
      }
    }
    return timeout;
  }

 private:
  struct CountedQueue {
    api::FileQueue queue;
    std::atomic<int64_t> request_count = 0;
  };

  cleat_status SubmitRequest(const FrontEndRequest& request) {
    const auto [volume_offset, length] = request.range;
    const api::File& file = request.request_class == RequestClass::kLog
                                ? log_file_
                                : data_files_[volume_offset / kChunkBytes];
    auto& [queue, request_count] = queues_[request.request_class == RequestClass::kBulk ? 1 : 0];
    const uint64_t offset = volume_offset % kChunkBytes;
    void* user_data = const_cast<FrontEndRequest*>(&request);
    const cleat_status status =
        request.operation == Operation::kWrite
            ? file.SubmitWrite(queue, offset, request.payload.view(), user_data)
            : file.SubmitRead(queue, offset, {request.read_output, length}, user_data);
    if (status == CLEAT_OK) ++request_count;
    return status;
  }

  api::FileSystem filesystem_;
  api::File log_file_{filesystem_, "log", O_RDWR | O_CREAT};
  std::vector<api::File> data_files_;
  std::array<CountedQueue, 2> queues_{
      {{{filesystem_, CLEAT_MAX_FILE_QUEUE_DEPTH}}, {{filesystem_, CLEAT_MAX_FILE_QUEUE_DEPTH}}}};
  CompletionHandler complete_;
};

}  // namespace

Result<std::unique_ptr<FrontEnd>> AttachToFileDaemon(const std::filesystem::path& socket_path,
                                                     uint64_t chunk_count,
                                                     FrontEnd::CompletionHandler complete) {
  try {
    return std::make_unique<LibraryFrontEnd>(socket_path, chunk_count, std::move(complete));
  } catch (const api::Error& error) {
    return Status(StatusCode::kIoError, "{}", error.what());
  }
}

}  // namespace cleat::bench
