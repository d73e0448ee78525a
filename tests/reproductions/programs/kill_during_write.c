// Kills children that write one page with direct AIO from unmapped shared memory. Prints the
// numbers of torn pages and of kills. Usage: kill_during_write PATH DURATION_S TOUCHES_BUFFER
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kPageBytes = 8192, kBufferCount = 512 };

static void write_pages(int descriptor, char* pool, volatile int* has_started, int touches_buffer) {
  aio_context_t context = 0;
  if (syscall(SYS_io_setup, 1, &context) != 0) _exit(2);
  for (int count = 0;; ++count) {
    int index = count % kBufferCount * 61 % kBufferCount;
    char* buffer = pool + index * kPageBytes;
    if (count % kBufferCount == 0) madvise(pool, kBufferCount * kPageBytes, MADV_DONTNEED);
    for (int offset = 0; touches_buffer && offset < kPageBytes; offset += 4096) {
      (void)*(volatile char*)(buffer + offset);
    }
    *has_started = 1;
    struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE,
                           .aio_fildes = descriptor,
                           .aio_buf = (long)buffer,
                           .aio_nbytes = kPageBytes};
    struct iocb* requests = &request;
    struct io_event event;
    if (syscall(SYS_io_submit, context, 1, &requests) != 1 ||
        syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1) {
      _exit(2);
    }
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  int descriptor = open(arguments[1], O_RDWR | O_CREAT | O_DIRECT, 0644), kill_count = 0,
      torn_count = 0;
  char* pool = (char*)mmap(NULL, (kBufferCount + 1) * kPageBytes, PROT_READ | PROT_WRITE,
                           MAP_SHARED | MAP_ANONYMOUS, -1, 0) +
               4096;
  volatile int* has_started = (int*)(pool - 4096);
  for (int index = 0; index < kBufferCount; ++index)
    memset(pool + index * kPageBytes, 1 + index % 251, kPageBytes);
  static char page[kPageBytes];
  for (time_t end_time = time(NULL) + atoi(arguments[2]); time(NULL) < end_time && torn_count < 5;
       ++kill_count) {
    if (pwrite(descriptor, pool, kPageBytes, 0) != kPageBytes) return 2;
    *has_started = 0;
    pid_t child = fork();
    if (child == 0) write_pages(descriptor, pool, has_started, atoi(arguments[3]));
    while (!*has_started) usleep(20);
    usleep(rand() % 300);
    kill(child, SIGKILL);
    waitpid(child, NULL, 0);
    if (fsync(descriptor) || pread(descriptor, page, kPageBytes, 0) != kPageBytes) return 2;
    torn_count += page[0] != page[kPageBytes - 1];
  }
  printf("%d %d\n", torn_count, kill_count);
}
