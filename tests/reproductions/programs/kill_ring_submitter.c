// Once START_PATH exists, a child submits an O_DSYNC write to an io_uring, and its parent prints
// the result. Usage: kill_ring_submitter FILE_PATH START_PATH KILLS_SUBMITTER
#include <liburing.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  static char page[16384];
  struct io_uring ring;
  struct io_uring_cqe* completion;
  if (argument_count != 4 || io_uring_queue_init(4, &ring, 0) != 0) return 2;
  const int descriptor = open(arguments[1], O_WRONLY | O_DSYNC);
  fputs("started\n", stderr);
  while (access(arguments[2], F_OK) != 0) usleep(1000);
  const pid_t submitter = fork();
  if (submitter < 0) return 2;
  if (submitter == 0) {
    memset(page, 'n', sizeof(page));
    io_uring_prep_write(io_uring_get_sqe(&ring), descriptor, page, sizeof(page), 0);
    io_uring_submit(&ring);
    while (1) pause();
  }
  sleep(1);
  if (atoi(arguments[3])) kill(submitter, SIGKILL);
  if (io_uring_wait_cqe(&ring, &completion) != 0) return 2;
  fprintf(stderr, "result %d\n", completion->res);
  return 0;
}
