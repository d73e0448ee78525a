// For LD_PRELOAD: a getaddrinfo that never asks a DNS server. These names resolve to 127.0.0.1:
//   slow.test   after a time that exceeds the handshake timeout
//   onceN.test  in the first lookup for each digit N; later lookups never end
// A lookup of any other name never ends.

#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int getaddrinfo(const char* host, const char* service,
                                                          const addrinfo* hints,
                                                          addrinfo** result) {
  constexpr unsigned kSlowLookupSeconds = 6;
  static std::array<std::atomic<bool>, 10> was_resolved;
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  addrinfo numeric_hints = hints != nullptr ? *hints : addrinfo();
  const bool is_numeric_only = (numeric_hints.ai_flags & AI_NUMERICHOST) != 0;
  numeric_hints.ai_flags |= AI_NUMERICHOST;
  const int error = resolve(host, service, &numeric_hints, result);
  if (error == 0 || is_numeric_only || host == nullptr) return error;

  const std::string_view name = host;
  if (name == "slow.test") {
    sleep(kSlowLookupSeconds);
  } else if (!name.starts_with("once") || was_resolved.at(name.at(4) - '0').exchange(true)) {
    for (;;) pause();
  }
  return resolve("127.0.0.1", service, &numeric_hints, result);
}
