#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/buffer.h"
#include "cli/bench/backend.h"

namespace cleat::bench {

// A database issues each of these from a thread of its own.
enum class RequestClass : uint8_t { kLog, kPage, kBulk };
inline constexpr size_t kRequestClassCount = 3;

struct FrontEndRequest {
  Operation operation = Operation::kWrite;
  ByteRange range;
  RequestClass request_class = RequestClass::kPage;
  Buffer payload;
  char* read_output = nullptr;
  void* user_data = nullptr;
};

// One volume behind a gateway. It need not order overlapping writes.
class FrontEnd {
 public:
  // Thread-safe. The request is invalid afterwards.
  using CompletionHandler = std::function<void(const FrontEndRequest&, Status)>;

  virtual ~FrontEnd() = default;
  virtual uint64_t GetSizeBytes() const = 0;
  // Called on the thread of the request's class, and may block it.
  virtual void StartRequest(const FrontEndRequest& request) = 0;
  // Called on the generator's thread. Returns the part of `timeout` for which that should still
  // wait for completions from the other threads.
  virtual Duration ReceiveReplies(Duration timeout) { return timeout; }
};

using FrontEndFactory =
    std::function<Result<std::unique_ptr<FrontEnd>>(FrontEnd::CompletionHandler)>;

// Opens one connection, or one for each RequestClass.
Result<std::unique_ptr<FrontEnd>> ConnectToNbd(const std::filesystem::path& socket_path,
                                               bool shares_connection,
                                               const FrontEnd::CompletionHandler& complete);

// Keeps the log in one file, which is synced after each write, and the data of each of
// `chunk_count` chunks in another, which is not.
Result<std::unique_ptr<FrontEnd>> OpenFiles(const std::filesystem::path& directory,
                                            uint64_t chunk_count,
                                            FrontEnd::CompletionHandler complete);

// The same files through the file library, where every write is durable. Those of the log block.
Result<std::unique_ptr<FrontEnd>> AttachToFileDaemon(const std::filesystem::path& socket_path,
                                                     uint64_t chunk_count,
                                                     FrontEnd::CompletionHandler complete);

// Requests that end at or below `log_end_offset` are those of the log. All handles are the same
// volume.
Result<std::unique_ptr<Backend>> CreateFrontEndBackend(const FrontEndFactory& open_front_end,
                                                       uint64_t log_end_offset);

}  // namespace cleat::bench
