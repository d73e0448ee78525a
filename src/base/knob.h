#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdint>
namespace cleat {
inline int64_t Knob(int index, int64_t fallback = 0) {
  static volatile int64_t* const values = [] {
    const int fd = open("/dev/shm/cleat-knobs", O_RDONLY);
    return static_cast<int64_t*>(fd < 0 ? mmap(nullptr, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) : mmap(nullptr, 4096, PROT_READ, MAP_SHARED, fd, 0));
  }();
  const int64_t value = values[index];
  return value != 0 ? value : fallback;
}
}
