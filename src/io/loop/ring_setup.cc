#include "io/loop/ring_setup.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <numeric>

namespace cleat {
namespace {

constexpr unsigned kSetupNoMmap = 1U << 14;  // IORING_SETUP_NO_MMAP, which liburing 2.3 lacks.

// Earlier kernels with that flag need a huge page, and not all of them check for one.
bool SupportsUserMemory() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(&system.release[0], "6.10") >= 0;
}

// The last member of `offsets` is `user_addr`, which earlier headers call `resv2`.
template <typename Offsets>
void SetUserAddress(Offsets& offsets, const char* memory) {
  const uint64_t address = reinterpret_cast<uintptr_t>(memory);
  std::memcpy(reinterpret_cast<char*>(&offsets + 1) - sizeof(address), &address, sizeof(address));
}

// On success, io_uring_queue_exit(3) unmaps the memory.
bool InitializeInUserMemory(unsigned entry_count, io_uring& ring, io_uring_params parameters) {
  const size_t page_bytes = getpagesize();
  const size_t entry_bytes =
      std::max(page_bytes, std::bit_ceil(entry_count) * sizeof(io_uring_sqe));
  const size_t queue_bytes =
      page_bytes + std::bit_ceil(entry_count) * sizeof(unsigned) +
      std::bit_ceil(std::max(parameters.cq_entries, 2 * entry_count)) * sizeof(io_uring_cqe);
  void* memory = mmap(nullptr, entry_bytes + queue_bytes, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return false;
  char* queues = static_cast<char*>(memory) + entry_bytes;
  parameters.flags |= kSetupNoMmap;
  SetUserAddress(parameters.sq_off, static_cast<char*>(memory));
  SetUserAddress(parameters.cq_off, queues);
  const auto fd = static_cast<int>(syscall(SYS_io_uring_setup, entry_count, &parameters));
  if (fd < 0) {
    munmap(memory, entry_bytes + queue_bytes);
    return false;
  }
  const auto get_field = [&](size_t offset) {
    return reinterpret_cast<unsigned*>(queues + offset);
  };
  ring = {};
  ring.flags = parameters.flags;
  ring.features = parameters.features;
  ring.ring_fd = ring.enter_ring_fd = fd;
  const auto attach = [&](auto& queue, const auto& offsets) {
    queue.ring_ptr = queues;
    queue.ring_sz = queue_bytes;
    queue.khead = get_field(offsets.head);
    queue.ktail = get_field(offsets.tail);
    queue.kflags = get_field(offsets.flags);
    queue.kring_mask = get_field(offsets.ring_mask);
    queue.kring_entries = get_field(offsets.ring_entries);
    queue.ring_mask = *queue.kring_mask;
    queue.ring_entries = *queue.kring_entries;
  };
  attach(ring.sq, parameters.sq_off);
  ring.sq.kdropped = get_field(parameters.sq_off.dropped);
  ring.sq.sqes = static_cast<io_uring_sqe*>(memory);
  ring.sq.array = get_field(parameters.sq_off.array);
  std::iota(ring.sq.array, ring.sq.array + ring.sq.ring_entries, 0);
  attach(ring.cq, parameters.cq_off);
  ring.cq.koverflow = get_field(parameters.cq_off.overflow);
  ring.cq.cqes = reinterpret_cast<io_uring_cqe*>(queues + parameters.cq_off.cqes);
  return true;
}

}  // namespace

int InitializeRing(unsigned entry_count, io_uring& ring, io_uring_params parameters) {
  if (SupportsUserMemory() && InitializeInUserMemory(entry_count, ring, parameters)) return 0;
  const int result = io_uring_queue_init_params(entry_count, &ring, &parameters);
  // A child's mapping would keep the ring, and the files of its requests, after this process ends.
  if (result == 0) io_uring_ring_dontfork(&ring);
  return result;
}

}  // namespace cleat
