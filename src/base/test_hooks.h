#pragma once

// Hooks for the simulator. Without CLEAT_TEST_HOOKS they compile to nothing.
//
// CLEAT_MUTATION("name") is true while the simulator has selected that deliberate protocol bug, to
// show that its checks catch it. CLEAT_COVER("name") counts a rare path that was reached.

#ifdef CLEAT_TEST_HOOKS

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace cleat {

struct TestHooks {
  std::string mutation;
  std::map<std::string_view, uint64_t> coverage_counts;
};

// Each thread has its own.
inline TestHooks& GetTestHooks() {
  thread_local TestHooks hooks;
  return hooks;
}

}  // namespace cleat

#define CLEAT_MUTATION(name) (::cleat::GetTestHooks().mutation == std::string_view(name))
#define CLEAT_COVER(name) static_cast<void>(++::cleat::GetTestHooks().coverage_counts[name])

#else

#define CLEAT_MUTATION(name) false
#define CLEAT_COVER(name) static_cast<void>(0)

#endif
