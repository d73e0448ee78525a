// Kills children that pwrite one page, whose buffer's second half needs a major page fault. Prints
// the numbers of torn pages and of kills.
// Usage: kill_during_page_fault PATH DURATION_S TOUCHES_BUFFER DISK_DIRECTORY
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kPageBytes = 8192, kBufferCount = 512, kPoolBytes = kPageBytes * kBufferCount };

static void write_pages(int descriptor, int source, volatile int* has_started, int touches_buffer) {
  char* pool = mmap(NULL, kPoolBytes, PROT_READ, MAP_SHARED, source, 0);
  madvise(pool, kPoolBytes, MADV_RANDOM);
  for (long count = 0;; ++count) {
    char* buffer = pool + count * 61 % kBufferCount * kPageBytes;
    if (count % kBufferCount == 0) madvise(pool, kPoolBytes, MADV_DONTNEED);
    posix_fadvise(source, buffer - pool, kPageBytes, POSIX_FADV_DONTNEED);
    (void)*(volatile char*)buffer;
    if (touches_buffer) (void)*(volatile char*)(buffer + kPageBytes - 1);
    *has_started = 1;
    if (pwrite(descriptor, buffer, kPageBytes, 0) != kPageBytes) _exit(2);
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return 2;
  int descriptor = open(arguments[1], O_RDWR | O_CREAT, 0644), kill_count = 0, torn_count = 0;
  int source = open(arguments[4], O_RDWR | O_TMPFILE, 0600);
  volatile int* has_started =
      mmap(NULL, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  static char page[kPageBytes];
  for (int index = 0; index < kBufferCount; ++index) {
    memset(page, 1 + index % 251, kPageBytes);
    if (write(source, page, kPageBytes) != kPageBytes) return 2;
  }
  if (fsync(source) != 0 || posix_fadvise(source, 0, 0, POSIX_FADV_DONTNEED) != 0) return 2;
  for (time_t end_time = time(NULL) + atoi(arguments[2]); time(NULL) < end_time && torn_count < 5;
       ++kill_count) {
    memset(page, 1, kPageBytes);
    if (pwrite(descriptor, page, kPageBytes, 0) != kPageBytes) return 2;
    *has_started = 0;
    pid_t child = fork();
    if (child < 0) return 2;
    if (child == 0) write_pages(descriptor, source, has_started, atoi(arguments[3]));
    while (!*has_started) usleep(20);
    usleep(rand() % 300);
    kill(child, SIGKILL);
    int wait_status = 0;
    if (waitpid(child, &wait_status, 0) != child || !WIFSIGNALED(wait_status)) return 2;
    if (fsync(descriptor) || pread(descriptor, page, kPageBytes, 0) != kPageBytes) return 2;
    torn_count += page[0] != page[kPageBytes - 1];
  }
  printf("%d %d\n", torn_count, kill_count);
}
