#pragma once

#include <absl/container/inlined_vector.h>

#include "rpc/client_messages.h"

namespace cleat {

using DependencyList = absl::InlinedVector<RequestId, 3>;

// Sets `has_snapshot_id` of `request`. `payload` is empty for a discard.
inline Packet<WriteRequest> MakeWritePacket(WriteRequest request, Buffer payload,
                                            SnapshotId snapshot_id, DependencyList depends_on) {
  request.has_snapshot_id = snapshot_id != 0;
  if (snapshot_id != 0) depends_on.insert(depends_on.begin(), snapshot_id);
  return {.body = request,
          .payload = std::move(payload),
          .trailer = Buffer::CopyFrom(ViewArrayBytes<uint64_t>(depends_on))};
}

}  // namespace cleat
