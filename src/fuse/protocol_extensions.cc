#include "fuse/protocol_extensions.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>
#include <functional>

namespace cleat::cleatfs {
namespace {

// From versions 7.38 and 7.40 of the protocol, which the headers of Linux 6.1 lack.
constexpr uint32_t kParallelWritesOpenFlag = 1U << 6;
constexpr uint32_t kPassthroughOpenFlag = 1U << 7;
constexpr uint32_t kPassthroughInitFlag = 1U << 5;  // In fuse_init_out::flags2.
constexpr uint32_t kNoExportInitFlag = 1U << 6;     // Likewise.
constexpr size_t kMaxStackDepthOffset = offsetof(fuse_init_out, flags2) + sizeof(uint32_t);
struct OpenReply {
  uint64_t handle = 0;
  uint32_t flags = 0;
  int32_t backing_id = 0;
};

constexpr uint32_t kMaxStackDepth = 1;
// Holds 1 MiB from any list of buffers. The kernel lowers it to fs.fuse.max_pages_limit.
constexpr uint16_t kMaxRequestPageCount = 256 + 2 * UIO_MAXIOV;

using ReplyEditor = std::function<void(iovec body)>;
thread_local const ReplyEditor* reply_editor = nullptr;

ssize_t ReadRequest(int device_fd, void* buffer, size_t size_bytes, void* /*user_data*/) {
  return read(device_fd, buffer, size_bytes);
}

ssize_t WriteReply(int device_fd, iovec* parts, int part_count, void* /*user_data*/) {
  if (reply_editor != nullptr && part_count == 2) (*reply_editor)(parts[1]);
  return writev(device_fd, parts, part_count);
}

// Calls `edit` on the `Reply` with which the reply of `send` ends.
template <typename Reply>
auto SendEditedReply(const auto& send, const auto& edit) {
  const ReplyEditor editor = [&edit](iovec body) {
    if (body.iov_len < sizeof(Reply)) return;
    char* end = static_cast<char*>(body.iov_base) + body.iov_len;
    edit(*reinterpret_cast<Reply*>(end - sizeof(Reply)));
  };
  reply_editor = &editor;
  const absl::Cleanup reset = [] { reply_editor = nullptr; };
  return send();
}

}  // namespace

Status ProcessInitRequest(fuse_session* session, bool enables_passthrough) {
  const fuse_custom_io io = {.writev = WriteReply, .read = ReadRequest};
  CLEAT_CHECK(fuse_session_custom_io(session, &io, fuse_session_fd(session)) == 0);
  const auto edit = [enables_passthrough](fuse_init_out& reply) {
    reply.max_pages = kMaxRequestPageCount;
    reply.flags |= FUSE_INIT_EXT;
    // No write on another mount would break a delegation of the NFS server. A kernel that ignores
    // this flag lets the guard refuse those.
    reply.flags2 |= kNoExportInitFlag;
    if (!enables_passthrough) return;
    reply.flags2 |= kPassthroughInitFlag;
    std::memcpy(reinterpret_cast<char*>(&reply) + kMaxStackDepthOffset, &kMaxStackDepth,
                sizeof(kMaxStackDepth));
  };
  fuse_buf request{};
  const int result = fuse_session_receive_buf(session, &request);
  if (result > 0) {
    SendEditedReply<fuse_init_out>([&] { fuse_session_process_buf(session, &request); }, edit);
  }
  std::free(request.mem);
  return result > 0 ? Status() : Status(StatusCode::kIoError, "cannot receive FUSE_INIT");
}

int SendOpenReply(fuse_req_t request, const fuse_entry_param* entry, const fuse_file_info& file,
                  OpenExtensions extensions) {
  const auto send = [&] {
    return entry != nullptr ? fuse_reply_create(request, entry, &file)
                            : fuse_reply_open(request, &file);
  };
  return SendEditedReply<OpenReply>(send, [extensions](OpenReply& reply) {
    if (extensions.has_parallel_writes) reply.flags |= kParallelWritesOpenFlag;
    if (extensions.backing_id != 0) reply.flags |= kPassthroughOpenFlag;
    reply.backing_id = extensions.backing_id;
  });
}

}  // namespace cleat::cleatfs
