#pragma once

#include "client/volume.h"
#include "io/clock.h"

namespace cleat {

// Whether any part of `volume` is not a hole. A clone has such parts before its first writer.
inline Task<Result<bool>> HasAllocatedBlocks(Clock& clock, Volume& volume) {
  for (uint64_t offset = 0; offset < volume.GetSizeBytes();) {
    const auto range = ByteRange::FromBounds(offset, volume.GetSizeBytes());
    CLEAT_CO_ASSIGN_OR_RETURN(
        const LeadingRun run,
        co_await CancelAfterTimeout(clock, volume.FindLeadingRun(range), kDefaultRequestTimeout,
                                    "the search for data"));
    if (!run.is_hole) co_return true;
    offset += run.length;
  }
  co_return false;
}

}  // namespace cleat
