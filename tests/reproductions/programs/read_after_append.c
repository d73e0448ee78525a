// Appends and syncs 100 pages, reads each asynchronously, and prints the number of short reads.
// Usage: read_after_append WRITER_PATH READER_PATH MODE, where MODE is uring, uring_nonblock,
// aio_open_direct or aio_fcntl_direct.
#include <fcntl.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  const char* mode = arguments[3];
  char* page = aligned_alloc(4096, 4096);
  int writer = open(arguments[1], O_WRONLY | O_CREAT | O_TRUNC, 0644), short_count = 0;
  fsync(writer);
  int reader = open(arguments[2], O_RDONLY | (strstr(mode, "nonblock") ? O_NONBLOCK : 0) |
                                      (strstr(mode, "open_direct") ? O_DIRECT : 0));
  if (reader < 0 || (strstr(mode, "fcntl_direct") && fcntl(reader, F_SETFL, O_DIRECT) != 0))
    return 2;
  struct io_uring ring;
  aio_context_t context = 0;
  if (io_uring_queue_init(4, &ring, 0) != 0 || syscall(SYS_io_setup, 4, &context) != 0) return 2;
  for (long index = 0; index < 100; ++index) {
    long result;
    memset(page, 'x', 4096);
    if (pwrite(writer, page, 4096, index * 4096) != 4096 || fsync(writer) != 0) return 2;
    if (strstr(mode, "uring")) {
      struct io_uring_sqe* request = io_uring_get_sqe(&ring);
      struct io_uring_cqe* completion;
      io_uring_prep_read(request, reader, page, 4096, index * 4096);
      if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0) return 2;
      result = completion->res;
      io_uring_cqe_seen(&ring, completion);
    } else {
      struct iocb request = {.aio_fildes = reader,
                             .aio_buf = (long)page,
                             .aio_nbytes = 4096,
                             .aio_offset = index * 4096};
      struct iocb* requests = &request;
      struct io_event event;
      if (syscall(SYS_io_submit, context, 1, &requests) != 1 ||
          syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1)
        return 2;
      result = event.res;
    }
    short_count += result >= 0 && result < 4096;
  }
  printf("%d\n", short_count);
}
