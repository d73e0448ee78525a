#include "file_service/channel_setup.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include <cstring>
#include <system_error>

#include "base/check.h"

namespace cleat::file_service {
namespace {

// An AttachReply with space for one descriptor.
struct AttachMessage {
  explicit AttachMessage(AttachReply& reply) : payload{&reply, sizeof(reply)} {}

  iovec payload;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &payload,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

std::string GetDefaultSocketPath(std::string_view volume_name) {
  const char* directory = secure_getenv("CLEAT_SOCKET_DIRECTORY");
  if (directory == nullptr || *directory == '\0') directory = "/run/cleat";
  return std::string(directory).append("/").append(volume_name).append(".sock");
}

RandomId GenerateRandomId() {
  RandomId id{};
  CLEAT_CHECK(getentropy(id.data(), sizeof(id)) == 0);
  return id;
}

std::string DescribeErrno(Errno error) {
  switch (error) {
    case kFencedError:
      return "a newer writer has fenced the file daemon; restart the daemon";
    case kDisconnectedError:
      return "the file daemon (`cleat files`) is not running, or has restarted";
    case EPROTONOSUPPORT:
      return "the socket is not that of a compatible file daemon";
    case EIO:
      return "input/output error; see the file daemon's log";
    case ESTALE:
      return "the file has been deleted";
    case EMSGSIZE:
      return "`length` exceeds CLEAT_MAX_REQUEST_BYTES";
    case EAGAIN:
      return "the queue is at its depth, or its buffer is full";
    case EBADF:
      return "the file is not open for this access, or the queue is that of another file system "
             "handle or process";
    case EXDEV:
      return "the path leads out of the volume";
    default:
      return std::generic_category().message(error);
  }
}

std::shared_ptr<ChannelMemory> MapChannelMemory(int memory_fd) {
  void* address =
      mmap(nullptr, sizeof(ChannelMemory), PROT_READ | PROT_WRITE, MAP_SHARED, memory_fd, 0);
  if (address == MAP_FAILED) return nullptr;
  // A child would keep the memory of its dead parent, and a core dump would allocate all of it.
  madvise(address, sizeof(ChannelMemory), MADV_DONTFORK);
  madvise(address, sizeof(ChannelMemory), MADV_DONTDUMP);
  return {static_cast<ChannelMemory*>(address), [owner_pid = getpid()](ChannelMemory* memory) {
            if (getpid() == owner_pid) munmap(memory, sizeof(ChannelMemory));
          }};
}

void SendAttachReply(int socket_fd, AttachReply reply, int memory_fd) {
  AttachMessage message(reply);
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  control->cmsg_len = CMSG_LEN(sizeof(int));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), &memory_fd, sizeof(int));
  if (memory_fd < 0) message.header.msg_controllen = 0;
  // After a failure, the peer's next event must be the end of the connection.
  if (sendmsg(socket_fd, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) {
    shutdown(socket_fd, SHUT_RDWR);
  }
}

void SendNotification(int socket_fd) {
  // After EPIPE, the peer closes the socket itself. A daemon that stops sends its replies first.
  if (send(socket_fd, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL) < 0 && errno != EPIPE) {
    shutdown(socket_fd, SHUT_RDWR);
  }
}

Errno ReceiveAttachReply(int socket_fd, AttachReply& reply, UniqueFd& memory_fd) {
  AttachMessage message(reply);
  const ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket_fd, &message.header, MSG_CMSG_CLOEXEC));
  if (size <= 0) return kDisconnectedError;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header)) {
    int fd = -1;
    std::memcpy(&fd, CMSG_DATA(control), sizeof(int));
    memory_fd = UniqueFd(fd);
  }
  if (size != sizeof(reply) || reply.version != kProtocolVersion) return EPROTONOSUPPORT;
  if (reply.error != 0) return reply.error;
  return memory_fd ? 0 : EMFILE;
}

}  // namespace cleat::file_service
