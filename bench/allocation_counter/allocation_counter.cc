// An LD_PRELOAD library that counts a process's calls of `operator new`. The count is the eight
// bytes of the file $CLEAT_ALLOCATION_DIRECTORY/PID. A forked child adds to its parent's count.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <new>

namespace {

using Counter = std::atomic<uint64_t>;

Counter& MapCounter() {
  std::array<char, PATH_MAX> path{};
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the first allocation precedes any second thread.
  const char* directory = std::getenv("CLEAT_ALLOCATION_DIRECTORY");
  if (directory == nullptr) std::abort();
  (void)std::snprintf(path.data(), path.size(), "%s/%d", directory, getpid());
  const int descriptor = open(path.data(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (ftruncate(descriptor, sizeof(Counter)) != 0) std::abort();
  void* address = mmap(nullptr, sizeof(Counter), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
  return *static_cast<Counter*>(address);
}

void CountAllocation() {
  static Counter& counter = MapCounter();
  counter.fetch_add(1, std::memory_order_relaxed);
}

template <typename... Arguments>
void* CallNextAllocator(const char* symbol, Arguments... arguments) {
  static auto* const allocate = reinterpret_cast<void* (*)(Arguments...)>(dlsym(RTLD_NEXT, symbol));
  CountAllocation();
  return allocate(arguments...);
}

}  // namespace

// NOLINTBEGIN(misc-new-delete-overloads,cert-dcl54-cpp): the next allocator's `delete` applies.
void* operator new(size_t size) { return CallNextAllocator("_Znwm", size); }

void* operator new(size_t size, std::align_val_t alignment) {
  return CallNextAllocator("_ZnwmSt11align_val_t", size, alignment);
}
// NOLINTEND(misc-new-delete-overloads,cert-dcl54-cpp)
