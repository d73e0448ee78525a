// For LD_PRELOAD: pthread_create fails once it has started THREAD_LIMIT threads, as it does at
// RLIMIT_NPROC, which does not apply to root.

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <string>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int pthread_create(pthread_t* thread,
                                                             const pthread_attr_t* attributes,
                                                             void* (*body)(void*), void* argument) {
  static std::atomic<int> remaining_count = std::stoi(std::getenv("THREAD_LIMIT"));
  if (remaining_count-- <= 0) return EAGAIN;
  const auto create =
      reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  return create(thread, attributes, body, argument);
}
