#include "fuse/io_uring_probe.h"

#include <fcntl.h>
#include <liburing.h>
#include <linux/fuse.h>
#include <poll.h>
#include <unistd.h>

#include "fs/records.h"
#include "fuse/child_process.h"
#include "fuse/kernel_version.h"

namespace cleat::cleatfs {
namespace {

// No stored file has this number, or a name of this length.
constexpr InodeNumber kProbeInode = uint64_t{1} << 63;
constexpr size_t kProbeNameBytes = kMaxNameBytes + 2;
// Bits of the child's exit status.
constexpr int kWithoutDirectFlagBit = 2;
constexpr int kWithDirectFlagBit = 4;
constexpr int kPollBit = 8;
constexpr int kReadBit = 16;

// Returns kReadBit after a read, with kPollBit if a poll has preceded it, and `advance_bit` if it
// has advanced the file position. Leaves its descriptors to the child's exit.
int ProbeRead(const char* path, int open_flags, int advance_bit) {
  const int descriptor = open(path, open_flags);
  io_uring ring = {};
  if (descriptor < 0 || io_uring_queue_init(1, &ring, 0) != 0) return 0;
  char has_polled = 0;
  io_uring_prep_read(io_uring_get_sqe(&ring), descriptor, &has_polled, 1, /*offset=*/UINT64_MAX);
  io_uring_cqe* completion = nullptr;
  if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0) return 0;
  return kReadBit | (has_polled != 0 ? kPollBit : 0) |
         (lseek(descriptor, 0, SEEK_CUR) == 1 ? advance_bit : 0);
}

}  // namespace

Task<IoUringSupport> ProbeIoUring(IoThread& thread, std::filesystem::path mount_point) {
  const std::filesystem::path path = mount_point / std::string(kProbeNameBytes, '_');
  const Result<ChildProcess> child = ForkChildProcess(thread, [&path] {
    return ProbeRead(path.c_str(), O_RDONLY, kWithoutDirectFlagBit) |
           ProbeRead(path.c_str(), O_RDONLY | O_DIRECT, kWithDirectFlagBit);
  });
  int exit_status = 0;
  if (child.ok()) exit_status = (co_await child->exit).value_or(0);
  if ((exit_status & kReadBit) == 0) co_return {.polls_before_transfer = IsKernelAtLeast("6.12")};
  co_return {(exit_status & kWithoutDirectFlagBit) != 0, (exit_status & kWithDirectFlagBit) != 0,
             (exit_status & kPollBit) != 0};
}

std::optional<std::string> ProbeFile::AnswerRequest(std::string_view request) {
  const auto header = ConsumeStruct<fuse_in_header>(request).value_or(fuse_in_header());
  const fuse_attr attributes = {.ino = kProbeInode, .size = 1, .mode = S_IFREG | 0444, .nlink = 1};
  const auto encode = [](const auto& reply) { return std::string(ViewBytes(reply)); };
  if (header.opcode == FUSE_LOOKUP && request.size() == kProbeNameBytes + 1 &&
      request.find_first_not_of('_') == kProbeNameBytes) {
    return encode(fuse_entry_out{.nodeid = kProbeInode, .attr = attributes});
  }
  if (header.nodeid != kProbeInode) return std::nullopt;
  switch (header.opcode) {
    case FUSE_GETATTR:
      return encode(fuse_attr_out{.attr = attributes});
    case FUSE_OPEN:
      return encode(fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
    case FUSE_POLL:
      has_polled_ = ConsumeStruct<fuse_poll_in>(request).value_or(fuse_poll_in()).events == POLLIN;
      return encode(fuse_poll_out{.revents = POLLIN});
    case FUSE_READ:
      return std::string(attributes.size, static_cast<char>(std::exchange(has_polled_, false)));
    case FUSE_FORGET:
      return std::nullopt;
    default:
      return "";
  }
}

}  // namespace cleat::cleatfs
