// An LD_PRELOAD library that lets tests/fault/clocks.py change the clocks of a running process.
//
// CLOCK_BOOTTIME changes rate and steps forward, and at a slow rate goes back by under 1 us. The
// wall clock also steps back. Kernel timeouts keep the real rate, so a deadline can be noticed
// late.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// From `start_ns` on CLOCK_BOOTTIME, the error is `offset_ns` plus `drift_ppm` of the time since.
struct Segment {
  int64_t start_ns;
  int64_t offset_ns;
  int64_t drift_ppm;
  int64_t wall_offset_ns;
};

// The file that CLEAT_CLOCK_FILE names. A segment is published before it starts, and never changes.
struct SharedClock {
  std::atomic<int64_t> segment_count;
  std::atomic<int64_t> last_boot_time_ns;  // What the process last saw, as proof of the effect.
  std::array<Segment, 4096> segments;
};

SharedClock* MapSharedClock() {
  const char* path = std::getenv("CLEAT_CLOCK_FILE");
  const int descriptor = path == nullptr ? -1 : open(path, O_RDWR | O_CLOEXEC);
  void* address =
      mmap(nullptr, sizeof(SharedClock), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  return static_cast<SharedClock*>(address);
}

int64_t ConvertToNanoseconds(const timespec& time) {
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

}  // namespace

// CLOCK_MONOTONIC is left alone: libc passes deadlines on it to the kernel, and Cleat's event loop
// and leases use CLOCK_BOOTTIME.
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* time) {
  static const auto get_real_time =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static SharedClock& shared = *MapSharedClock();
  const int result = get_real_time(clock, time);
  if (result != 0 || (clock != CLOCK_BOOTTIME && clock != CLOCK_REALTIME)) return result;

  timespec boot_time = *time;
  if (clock != CLOCK_BOOTTIME) get_real_time(CLOCK_BOOTTIME, &boot_time);
  const int64_t now_ns = ConvertToNanoseconds(boot_time);
  const Segment* segment = &shared.segments[shared.segment_count - 1];
  while (segment->start_ns > now_ns) --segment;
  const int64_t false_ns = ConvertToNanoseconds(*time) + segment->offset_ns +
                           (now_ns - segment->start_ns) / 1000 * segment->drift_ppm / 1000 +
                           (clock == CLOCK_REALTIME ? segment->wall_offset_ns : 0);
  if (clock == CLOCK_BOOTTIME) shared.last_boot_time_ns.store(false_ns, std::memory_order_relaxed);
  *time = {false_ns / kNanosecondsPerSecond, false_ns % kNanosecondsPerSecond};
  return 0;
}
