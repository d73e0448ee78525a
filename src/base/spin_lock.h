#pragma once

#include <immintrin.h>

#include <mutex>

namespace cleat {

// Locks a mutex that is held only for a few instructions. Sleeping on it costs both threads a
// system call, and the waiter a wake-up of tens of microseconds.
inline std::unique_lock<std::mutex> LockWithSpinning(std::mutex& mutex) {
  constexpr int kMaxAttempts = 100;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    if (mutex.try_lock()) return {mutex, std::adopt_lock};
    _mm_pause();
  }
  return std::unique_lock(mutex);
}

}  // namespace cleat
