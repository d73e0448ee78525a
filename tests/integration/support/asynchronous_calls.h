#pragma once

#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <string>

// These return the number of bytes, or a negated errno.
int64_t RunWithIoUring(const auto& prepare_request) {
  io_uring ring = {};
  if (const int result = io_uring_queue_init(1, &ring, 0); result < 0) return result;
  prepare_request(io_uring_get_sqe(&ring));
  io_uring_submit(&ring);
  io_uring_cqe* completion = nullptr;
  const int result = io_uring_wait_cqe(&ring, &completion);
  return result < 0 ? result : completion->res;
}

inline int64_t ReadWithIoUring(int descriptor, int64_t offset, std::string& buffer,
                               unsigned flags) {
  return RunWithIoUring([&](io_uring_sqe* request) {
    io_uring_prep_read(request, descriptor, buffer.data(), buffer.size(), offset);
    io_uring_sqe_set_flags(request, flags);
  });
}

inline int64_t ReadWithAio(int descriptor, int64_t offset, std::string& buffer) {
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
