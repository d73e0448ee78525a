#pragma once

// The polling of an application's thread before it sleeps for a completion. Thread-safe.

#include <absl/functional/function_ref.h>

#include "base/units.h"

namespace cleat {

// See cleat_set_spin_limit.
void SetSpinLimit(Duration limit);
int GetMaxSpinningThreadCount();
// Returns when `is_ready` holds, or after `timeout`, or earlier if polling is not worthwhile.
void SpinUntil(absl::FunctionRef<bool()> is_ready, Duration timeout);
// Records the whole time of this thread's last wait, which predicts that of the next.
void RecordWaitTime(Duration wait_time);

}  // namespace cleat
