// Usage: read_asynchronously io_uring|io_uring_worker|aio DESCRIPTOR OFFSET LENGTH
// Reads once from an inherited descriptor, and prints the bytes. Exits with errno on a failure.

#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string>

namespace {

// These return the number of bytes, or a negated errno.
int64_t ReadWithIoUring(int descriptor, int64_t offset, std::string& buffer, unsigned flags) {
  io_uring ring = {};
  if (const int result = io_uring_queue_init(1, &ring, 0); result < 0) return result;
  io_uring_sqe* request = io_uring_get_sqe(&ring);
  io_uring_prep_read(request, descriptor, buffer.data(), buffer.size(), offset);
  io_uring_sqe_set_flags(request, flags);
  io_uring_submit(&ring);
  io_uring_cqe* completion = nullptr;
  const int result = io_uring_wait_cqe(&ring, &completion);
  return result < 0 ? result : completion->res;
}

int64_t ReadWithAio(int descriptor, int64_t offset, std::string& buffer) {
  aio_context_t context = 0;
  iocb request = {.aio_lio_opcode = IOCB_CMD_PREAD,
                  .aio_fildes = static_cast<uint32_t>(descriptor),
                  .aio_buf = reinterpret_cast<uint64_t>(buffer.data()),
                  .aio_nbytes = buffer.size(),
                  .aio_offset = offset};
  iocb* requests = &request;
  io_event event = {};
  const bool is_complete = syscall(SYS_io_setup, 1, &context) == 0 &&
                           syscall(SYS_io_submit, context, 1, &requests) == 1 &&
                           syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) == 1;
  return is_complete ? event.res : -errno;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return EINVAL;
  const std::string method = arguments[1];
  const int descriptor = std::stoi(arguments[2]);
  const int64_t offset = std::stoll(arguments[3]);
  std::string buffer(std::stoul(arguments[4]), '\0');
  const int64_t result = method == "aio" ? ReadWithAio(descriptor, offset, buffer)
                                         : ReadWithIoUring(descriptor, offset, buffer,
                                                           method == "io_uring" ? 0 : IOSQE_ASYNC);
  if (result < 0) return static_cast<int>(-result);
  std::fwrite(buffer.data(), 1, result, stdout);
  return 0;
}
