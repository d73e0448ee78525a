#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <deque>
#include <map>
#include <mutex>

#include "base/spin_lock.h"
#include "io/unique_fd.h"
#include "load/front_end.h"
#include "nbd/protocol.h"

namespace cleat::bench {
namespace {

constexpr size_t kGreetingBytes = 18;
constexpr size_t kExportInfoBytes = 10;
constexpr size_t kSimpleReplyBytes = 16;

// A blocking socket.
class NbdConnection {
 public:
  explicit NbdConnection(FrontEnd::CompletionHandler complete) : complete_(std::move(complete)) {}

  int GetFd() const { return fd_.get(); }

  // Returns the size of the export.
  Result<uint64_t> Connect(const std::string& path) {
    sockaddr_un address{.sun_family = AF_UNIX};
    path.copy(&address.sun_path[0], sizeof(address.sun_path) - 1);
    if (connect(fd_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
      return Status::FromErrno(errno, "cannot connect to " + path);
    }
    std::string input(kGreetingBytes, '\0');
    CLEAT_RETURN_IF_ERROR(ReceiveBytes(input));
    CLEAT_RETURN_IF_ERROR(
        SendParts(nbd::EncodeFields(uint32_t{nbd::kFlagFixedNewstyle | nbd::kFlagNoZeroes},
                                    nbd::kOptionMagic, nbd::OptionType::kExportName, uint32_t{0})));
    input.resize(kExportInfoBytes);
    CLEAT_RETURN_IF_ERROR(ReceiveBytes(input));
    std::string_view fields = input;
    return nbd::ConsumeField<uint64_t>(fields);
  }

  // Thread-safe.
  void SendRequest(const FrontEndRequest& request) {
    const std::lock_guard send_lock(send_mutex_);
    {
      const auto lock = LockWithSpinning(requests_mutex_);
      if (!failure_.ok()) return complete_(request, failure_);
      requests_[++last_cookie_] = &request;
    }
    const Buffer payload = request.payload;  // A failure can end the request at any time.
    const auto type = payload.empty() ? nbd::CommandType::kRead : nbd::CommandType::kWrite;
    const uint16_t flags =
        request.request_class == RequestClass::kLog && !payload.empty() ? nbd::kCommandFlagFua : 0;
    const std::string header =
        nbd::EncodeFields(nbd::kRequestMagic, flags, type, last_cookie_, request.range.offset,
                          static_cast<uint32_t>(request.range.length));
    if (!SendParts(header, payload.view()).ok()) shutdown(fd_.get(), SHUT_RDWR);
  }

  void ReceiveReply() {
    if (const Status status = CompleteNextRequest(); !status.ok()) FailRequests(status);
  }

 private:
  Status SendParts(std::string_view header, std::string_view payload = {}) {
    std::array<iovec, 2> parts{{{const_cast<char*>(header.data()), header.size()},
                                {const_cast<char*>(payload.data()), payload.size()}}};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t size = sendmsg(fd_.get(), &message, MSG_NOSIGNAL);
    return CheckTransfer(size, header.size() + payload.size());
  }

  Status ReceiveBytes(std::span<char> output) {
    return CheckTransfer(recv(fd_.get(), output.data(), output.size(), MSG_WAITALL), output.size());
  }

  static Status CheckTransfer(ssize_t size, size_t expected_size) {
    if (size < 0) return Status::FromErrno(errno, "the NBD connection failed");
    if (std::cmp_equal(size, expected_size)) return {};
    return {StatusCode::kUnavailable, "the NBD server closed the connection"};
  }

  Status CompleteNextRequest() {
    std::array<char, kSimpleReplyBytes> reply;
    CLEAT_RETURN_IF_ERROR(ReceiveBytes(reply));
    std::string_view fields(reply.data(), reply.size());
    const auto magic = nbd::ConsumeField<uint32_t>(fields);
    const auto error = nbd::ConsumeField<uint32_t>(fields);
    std::unique_lock lock = LockWithSpinning(requests_mutex_);
    const auto entry = requests_.extract(nbd::ConsumeField<uint64_t>(fields));
    lock.unlock();
    CLEAT_CHECK(magic == nbd::kSimpleReplyMagic && entry);
    const FrontEndRequest& request = *entry.mapped();
    Status status = error == 0 ? Status() : Status(StatusCode::kIoError, "NBD error {}", error);
    if (status.ok() && request.operation == Operation::kRead) {
      status = ReceiveBytes({request.read_output, request.range.length});
    }
    complete_(request, status);
    return {};
  }

  void FailRequests(const Status& status) {
    const std::lock_guard lock(requests_mutex_);
    failure_ = status;
    for (const auto& [cookie, request] : std::exchange(requests_, {})) complete_(*request, status);
  }

  FrontEnd::CompletionHandler complete_;
  UniqueFd fd_{socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::mutex send_mutex_;
  uint64_t last_cookie_ = 0;
  std::mutex requests_mutex_;
  std::map<uint64_t, const FrontEndRequest*> requests_;  // By cookie.
  Status failure_;
};

struct NbdFrontEnd final : FrontEnd {
  uint64_t GetSizeBytes() const override { return size_bytes; }
  void StartRequest(const FrontEndRequest& request) override {
    const size_t index = static_cast<size_t>(request.request_class) % connections.size();
    connections[index].SendRequest(request);
  }
  Duration ReceiveReplies(Duration timeout) override {
    std::array<pollfd, kRequestClassCount> entries{};
    for (size_t index = 0; index < connections.size(); ++index) {
      entries[index] = {.fd = connections[index].GetFd(), .events = POLLIN};
    }
    const timespec time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    ppoll(entries.data(), connections.size(), &time, nullptr);
    for (size_t index = 0; index < connections.size(); ++index) {
      if (entries[index].revents != 0) connections[index].ReceiveReply();
    }
    return 0ns;
  }

  uint64_t size_bytes = 0;
  std::deque<NbdConnection> connections;
};

}  // namespace

Result<std::unique_ptr<FrontEnd>> ConnectToNbd(const std::filesystem::path& socket_path,
                                               bool shares_connection,
                                               const FrontEnd::CompletionHandler& complete) {
  auto front_end = std::make_unique<NbdFrontEnd>();
  while (front_end->connections.size() < (shares_connection ? 1 : kRequestClassCount)) {
    CLEAT_ASSIGN_OR_RETURN(front_end->size_bytes,
                           front_end->connections.emplace_back(complete).Connect(socket_path));
  }
  return front_end;
}

}  // namespace cleat::bench
