#include <mimalloc.h>

#include "cli/command.h"

int main(int argument_count, char** arguments) {
#ifdef CLEAT_USES_MIMALLOC
  // By default mimalloc returns free pages after 25 ms, so that every write faults in its payload
  // again (journal/roofline.md). The MIMALLOC_* environment variables still take precedence.
  constexpr long kDecommitDelayMs = 10000;
  mi_option_set_default(mi_option_decommit_delay, kDecommitDelayMs);
  mi_option_set_default(mi_option_segment_decommit_delay, kDecommitDelayMs);
  mi_option_set_enabled_default(mi_option_large_os_pages, true);
  mi_option_set_default(mi_option_eager_commit_delay, 0);  // Also for a thread's first 32 MiB.
#endif
  return cleat::RunCommandLine(argument_count, arguments);
}
