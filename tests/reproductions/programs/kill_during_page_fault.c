// Kills children that write one page, whose buffer's second half needs a major page fault. Prints
// the numbers of torn pages and of kills.
// Usage: kill_during_page_fault PATH DURATION_S TOUCHES_BUFFER DISK_DIRECTORY METHOD, where METHOD
// is pwrite, aio or io_uring. With the suffix -thread, a second thread writes. With -thread-exit or
// -thread-exec, the child's main thread kills it by that call.
#include <fcntl.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kPageBytes = 8192, kBufferCount = 512, kPoolBytes = kPageBytes * kBufferCount };

static int descriptor, source, touches_buffer;
static volatile int* has_started;
static const char* method;

static long write_page(char* buffer) {
  if (strcmp(method, "pwrite") == 0) return pwrite(descriptor, buffer, kPageBytes, 0);
  if (strstr(method, "io_uring") != NULL) {
    static struct io_uring ring;
    if (ring.ring_fd == 0 && io_uring_queue_init(1, &ring, 0) != 0) return -1;
    io_uring_prep_write(io_uring_get_sqe(&ring), descriptor, buffer, kPageBytes, 0);
    struct io_uring_cqe* completion;
    if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0) return -1;
    long result = completion->res;
    io_uring_cqe_seen(&ring, completion);
    return result;
  }
  static aio_context_t context;
  if (context == 0 && syscall(SYS_io_setup, 1, &context) != 0) return -1;
  struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE,
                         .aio_fildes = descriptor,
                         .aio_buf = (long)buffer,
                         .aio_nbytes = kPageBytes};
  struct iocb* requests = &request;
  struct io_event event;
  if (syscall(SYS_io_submit, context, 1, &requests) != 1) return -1;
  return syscall(SYS_io_getevents, context, 1, 1, &event, NULL) == 1 ? event.res : -1;
}

static void* write_pages(void* unused) {
  (void)unused;
  // SIGUSR1 is for the main thread, and would interrupt this one's wait.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  char* pool = mmap(NULL, kPoolBytes, PROT_READ, MAP_SHARED, source, 0);
  madvise(pool, kPoolBytes, MADV_RANDOM);
  for (long count = 0;; ++count) {
    char* buffer = pool + count * 61 % kBufferCount * kPageBytes;
    if (count % kBufferCount == 0) madvise(pool, kPoolBytes, MADV_DONTNEED);
    posix_fadvise(source, buffer - pool, kPageBytes, POSIX_FADV_DONTNEED);
    (void)*(volatile char*)buffer;
    if (touches_buffer) (void)*(volatile char*)(buffer + kPageBytes - 1);
    *has_started = 1;
    const long result = write_page(buffer);
    if (result == kPageBytes) continue;
    fprintf(stderr, "expected %d written bytes, got %ld\n", kPageBytes, result);
    _exit(2);
  }
}

static void end_threads(int signal_number) {
  (void)signal_number;
  if (strstr(method, "-exec") != NULL) execl("/bin/sleep", "sleep", "0.01", NULL);
  _exit(0);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 6) return 2;
  int kill_count = 0, torn_count = 0;
  touches_buffer = atoi(arguments[3]);
  method = arguments[5];
  const int signal_number = strstr(method, "-thread-") != NULL ? SIGUSR1 : SIGKILL;
  signal(SIGUSR1, end_threads);
  descriptor =
      open(arguments[1], O_RDWR | O_CREAT | (strcmp(method, "pwrite") ? O_DIRECT : 0), 0644);
  source = open(arguments[4], O_RDWR | O_TMPFILE, 0600);
  has_started = mmap(NULL, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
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
    if (child == 0 && strstr(method, "-thread") != NULL) {
      pthread_t thread;
      if (pthread_create(&thread, NULL, write_pages, NULL) != 0) _exit(2);
      pthread_join(thread, NULL);
    }
    if (child == 0) write_pages(NULL);
    while (!*has_started) usleep(20);
    usleep(rand() % 300);
    kill(child, signal_number);
    int wait_status = 0;
    if (waitpid(child, &wait_status, 0) != child) return 2;
    if (!WIFSIGNALED(wait_status) && WEXITSTATUS(wait_status) != 0) return 2;
    if (fsync(descriptor) || pread(descriptor, page, kPageBytes, 0) != kPageBytes) return 2;
    torn_count += page[0] != page[kPageBytes - 1];
  }
  printf("%d %d\n", torn_count, kill_count);
}
