// Runs a series of reads or writes of LENGTH bytes on one descriptor. Prints a line for each: the
// byte count or a negated errno, and the buffer's first byte. Write N fills its range with N.
// Usage: transfer_at_position PATH OPEN_FLAGS read|write LENGTH METHOD..., where METHOD is:
//   position, vectored, worker, registered: io_uring with the offset -1; also with an iovec,
//     IOSQE_ASYNC, or IOSQE_FIXED_FILE
//   after-pipe: as position, linked to a poll that a write(2) to a pipe completes
//   after-write: the same, but that write(2) is to the file itself; its EINVAL ends the series
//   short: as position, with 4 KiB
//   explicit: io_uring with the offset that the position should have
//   rewind, aio, synchronous: io_uring, Linux AIO, or pread(2) or pwrite(2), with the offset 0
//   set-direct, close: no transfer; sets O_DIRECT, or closes all but the registered descriptor
// With WITHOUT_RING in the environment, the process creates no ring.
#include <fcntl.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct io_uring ring;
static int descriptor, is_write;
static const char* path;

static long run_aio_transfer(struct iovec buffer) {
  static aio_context_t context;
  struct iocb request = {.aio_lio_opcode = is_write ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD,
                         .aio_fildes = descriptor,
                         .aio_buf = (long)buffer.iov_base,
                         .aio_nbytes = buffer.iov_len};
  struct iocb* requests = &request;
  struct io_event event;
  if ((context == 0 && syscall(SYS_io_setup, 1, &context) != 0) ||
      syscall(SYS_io_submit, context, 1, &requests) != 1) {
    exit(2);
  }
  while (syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1) {
    if (errno != EINTR) exit(2);
  }
  return event.res;
}

static long run_transfer(const char* method, struct iovec buffer, long position) {
  if (strcmp(method, "set-direct") == 0) return fcntl(descriptor, F_SETFL, O_DIRECT);
  if (strcmp(method, "close") == 0) return close(descriptor);
  if (strcmp(method, "aio") == 0) return run_aio_transfer(buffer);
  if (strcmp(method, "short") == 0) buffer.iov_len = 4096;
  if (strcmp(method, "synchronous") == 0) {
    return is_write ? pwrite(descriptor, buffer.iov_base, buffer.iov_len, 0)
                    : pread(descriptor, buffer.iov_base, buffer.iov_len, 0);
  }
  long offset = strcmp(method, "explicit") == 0 ? position : -1;
  if (strcmp(method, "rewind") == 0) offset = 0;
  struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
  const int follows_poll = strncmp(method, "after-", 6) == 0;
  int pipe_ends[2] = {-1, descriptor};
  if (strcmp(method, "after-pipe") == 0 && pipe(pipe_ends) != 0) exit(2);
  if (strcmp(method, "after-write") == 0) {
    pipe_ends[0] = inotify_init();
    if (inotify_add_watch(pipe_ends[0], path, IN_MODIFY) < 0) exit(2);
  }
  if (follows_poll) {
    io_uring_prep_poll_add(entry, pipe_ends[0], POLLIN);
    entry->flags = IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS;
    entry = io_uring_get_sqe(&ring);
  }
  if (strcmp(method, "vectored") == 0) {
    io_uring_prep_rw(is_write ? IORING_OP_WRITEV : IORING_OP_READV, entry, descriptor, &buffer, 1,
                     offset);
  } else {
    io_uring_prep_rw(is_write ? IORING_OP_WRITE : IORING_OP_READ, entry, descriptor,
                     buffer.iov_base, buffer.iov_len, offset);
  }
  if (strcmp(method, "worker") == 0) entry->flags = IOSQE_ASYNC;
  if (strcmp(method, "registered") == 0) {
    entry->flags = IOSQE_FIXED_FILE;
    entry->fd = 0;
  }
  struct io_uring_cqe* completion;
  if (io_uring_submit(&ring) != 1 + follows_poll) exit(2);
  if (follows_poll && write(pipe_ends[1], buffer.iov_base, 4096) != 4096) {
    exit(errno == EINVAL ? 0 : 2);
  }
  if (io_uring_wait_cqe(&ring, &completion) != 0) exit(2);
  const long result = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return result;
}

int main(int argument_count, char** arguments) {
  if (argument_count < 6) return 2;
  path = arguments[1];
  descriptor = open(path, atoi(arguments[2]), 0644);
  is_write = strcmp(arguments[3], "write") == 0;
  const long length = atol(arguments[4]);
  if (descriptor < 0) return 2;
  if (getenv("WITHOUT_RING") == NULL && (io_uring_queue_init(8, &ring, 0) != 0 ||
                                         io_uring_register_files(&ring, &descriptor, 1) != 0)) {
    return 2;
  }
  char* data = aligned_alloc(4096, length);
  for (int index = 0; index < argument_count - 5; ++index) {
    memset(data, is_write ? index + 1 : 0, length);
    const long result =
        run_transfer(arguments[5 + index], (struct iovec){data, length}, index * length);
    printf("%ld %d\n", result, data[0]);
  }
  free(data);
}
