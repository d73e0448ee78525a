// Calls read(2) or write(2) with 4 KiB twice. When each returns, io_uring starts a linked transfer
// of the same kind at the file position, from a ring that /proc/PID/maps does not list. Prints the
// sum of all confirmed byte counts, and the file position.
// Usage: transfer_with_hidden_ring PATH OPEN_FLAGS FCNTL_FLAGS read|write unmapped|no-mmap
#include <errno.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kPageBytes = 4096, kNoMmapSetupFlag = 1 << 14 };  // IORING_SETUP_NO_MMAP, from Linux 6.5.

static struct io_uring_params parameters;
static int ring_descriptor;
static _Alignas(kPageBytes) char buffer[kPageBytes];
static char* queues;
static struct io_uring_sqe* entries;

static void create_ring(int uses_own_memory) {
  if (uses_own_memory) {
    queues = aligned_alloc(kPageBytes, kPageBytes);
    entries = aligned_alloc(kPageBytes, kPageBytes);
    memset(queues, 0, kPageBytes);
    // The last 8 bytes of each structure are `user_addr`, which the headers of Linux 6.1 lack.
    const __u64 entries_address = (__u64)entries, queues_address = (__u64)queues;
    memcpy((char*)(&parameters.sq_off + 1) - 8, &entries_address, 8);
    memcpy((char*)(&parameters.cq_off + 1) - 8, &queues_address, 8);
    parameters.flags = kNoMmapSetupFlag;
  }
  ring_descriptor = (int)syscall(SYS_io_uring_setup, 4, &parameters);
  if (ring_descriptor < 0) exit(2);
}

static void* map_page(long offset) {
  void* page = mmap(NULL, kPageBytes, PROT_READ | PROT_WRITE, MAP_SHARED, ring_descriptor, offset);
  if (page == MAP_FAILED) exit(2);
  return page;
}

static void set_ring_mapped(int is_mapped) {
  if (parameters.flags & kNoMmapSetupFlag) return;
  if (is_mapped) {
    queues = map_page(IORING_OFF_SQ_RING);
    entries = map_page(IORING_OFF_SQES);
  } else if (munmap(queues, kPageBytes) != 0 || munmap(entries, kPageBytes) != 0) {
    exit(2);
  }
}

static void queue_entry(struct io_uring_sqe entry) {
  unsigned* tail = (unsigned*)(queues + parameters.sq_off.tail);
  entries[*tail] = entry;
  ((unsigned*)(queues + parameters.sq_off.array))[*tail] = *tail;
  ++*tail;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 6) return 2;
  const int descriptor = open(arguments[1], atoi(arguments[2]), 0644);
  if (descriptor < 0 || fcntl(descriptor, F_SETFL, atoi(arguments[3])) != 0) return 2;
  const int is_write = strcmp(arguments[4], "write") == 0;
  create_ring(strcmp(arguments[5], "no-mmap") == 0);
  set_ring_mapped(1);
  long confirmed_bytes = 0;
  for (int round = 0; round < 2; ++round) {
    const int watch = inotify_init();
    if (inotify_add_watch(watch, arguments[1], is_write ? IN_MODIFY : IN_ACCESS) < 0) return 2;
    queue_entry((struct io_uring_sqe){.opcode = IORING_OP_POLL_ADD,
                                      .flags = IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS,
                                      .fd = watch,
                                      .poll32_events = POLLIN});
    queue_entry((struct io_uring_sqe){.opcode = is_write ? IORING_OP_WRITE : IORING_OP_READ,
                                      .fd = descriptor,
                                      .off = -1,
                                      .addr = (__u64)buffer,
                                      .len = kPageBytes});
    if (syscall(SYS_io_uring_enter, ring_descriptor, 2, 0, 0, NULL, 0) != 2) return 2;
    set_ring_mapped(0);
    const long length =
        is_write ? write(descriptor, buffer, kPageBytes) : read(descriptor, buffer, kPageBytes);
    if (length < 0 && errno == EINVAL) break;
    if (length != kPageBytes || syscall(SYS_io_uring_enter, ring_descriptor, 0, round + 1,
                                        IORING_ENTER_GETEVENTS, NULL, 0) != 0) {
      return 2;
    }
    set_ring_mapped(1);
    const int result = ((struct io_uring_cqe*)(queues + parameters.cq_off.cqes))[round].res;
    confirmed_bytes += length + (result > 0 ? result : 0);
  }
  printf("%ld %ld\n", confirmed_bytes, lseek(descriptor, 0, SEEK_CUR));
}
