#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <string>
#include <vector>
namespace cleat::trace {
inline uint64_t Ns() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000ull + t.tv_nsec; }
inline uint32_t Us() { return Ns() / 1000; }
inline const std::vector<int>& Variants() {
  static const auto* v = [] { auto* v = new std::vector<int>; char* s = getenv("NET_VARIANTS");
    while (s && *s) { v->push_back(strtol(s, &s, 0)); if (*s) ++s; } if (v->empty()) v->push_back(0); return v; }();
  return *v;
}
inline size_t Turn(uint32_t t, uint32_t n) { uint32_t r = t / n; return ((r & 1 ? n - 1 - t % n : t % n) + r / 2 * 3) % n; }
inline void Prefetch(const char* p, size_t n) { for (size_t i = 0; i < n; i += 64) __builtin_prefetch(p + i, 0, 3); }
inline void PrefetchW(const char* p, size_t n) { for (size_t i = 0; i < n; i += 64) asm volatile("prefetchw %0" :: "m"(p[i])); }
inline thread_local uint32_t kind = 0, current = 0;
inline thread_local bool wide = false;
inline bool Exp(int bit) { return current & bit; }
inline void Update() { timespec t; clock_gettime(CLOCK_MONOTONIC_COARSE, &t);
  current = Variants()[Turn(t.tv_sec * 2 + t.tv_nsec / 500000000, Variants().size())]; wide = Exp(256); }
struct Rec { uint32_t v[16]; };
inline void Log(Rec r) {
  constexpr size_t kCount = 1 << 21;
  static Rec* const base = []() -> Rec* { const char* d = getenv("NET_TRACE"); if (!d) return nullptr;
    int fd = open((std::string(d) + "/" + std::to_string(getpid()) + "-" + std::to_string(Ns())).c_str(), O_RDWR | O_CREAT, 0644);
    if (ftruncate(fd, kCount * 64)) abort();
    return (Rec*)mmap(nullptr, kCount * 64, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, fd, 0); }();
  static std::atomic<size_t> next;
  if (base && r.v[0] != 6) base[next++ % kCount] = r;
}
struct Times { uint32_t enq = 0, send = 0, first = 0, parsed = 0; };
}
