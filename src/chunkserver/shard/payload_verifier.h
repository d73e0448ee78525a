#pragma once

#include "base/byte_budget.h"
#include "base/crc32c.h"
#include "base/product_limits.h"
#include "base/synchronization.h"
#include "base/task_group.h"
#include "base/tuning.h"
#include "io/executor.h"
#include "replication/record.h"

namespace cleat {

// As ComputeCrc32c, or with `block_crcs` as ComputeBlockCrcs. The event loop handles other requests
// between the slices.
inline Task<uint32_t> ComputeCrc32cInSlices(Executor& executor, Buffer bytes,
                                            BlockCrcs* block_crcs = nullptr) {
  uint32_t crc = 0;
  for (size_t offset = 0; offset < bytes.size(); offset += kBytesPerSlice) {
    if (offset > 0) co_await executor.WaitForSlice(WorkClass::kReplication);
    const std::string_view slice = bytes.view().substr(offset, kBytesPerSlice);
    crc = block_crcs != nullptr ? ComputeBlockCrcs(slice, *block_crcs, crc)
                                : ComputeCrc32c(slice, crc);
  }
  co_return crc;
}

// Verifies the checksums of received payloads, so that a large one delays no small request.
class PayloadVerifier {
 public:
  explicit PayloadVerifier(Executor& executor) : executor_(executor) {}

  // Calls `handler(const Status&, BlockCrcs)`: inline for a small payload, and in order for large
  // ones. When too many wait, it verifies a large one inline too, which slows down the senders.
  // If the transport has computed the `checksums`, it only compares them, inline.
  template <typename Handler>
  void Verify(const Buffer& payload, PayloadChecksums checksums, uint32_t expected_crc,
              Handler handler) {
    if (!checksums.block_crcs.empty()) {
      return handler(CheckPayloadCrc(checksums.crc, expected_crc), std::move(checksums.block_crcs));
    }
    auto memory = payload.size() > kBytesPerSlice ? budget_.TryReserve(payload.size()) : nullptr;
    if (memory) {
      tasks_.Add(VerifyInSlices(payload, expected_crc, std::move(handler), std::move(memory)));
    } else {
      BlockCrcs block_crcs;
      const uint32_t crc = ComputeBlockCrcs(payload.view(), block_crcs);
      handler(CheckPayloadCrc(crc, expected_crc), std::move(block_crcs));
    }
  }

 private:
  template <typename Handler>
  Task<> VerifyInSlices(Buffer payload, uint32_t expected_crc, Handler handler,
                        ByteBudget::Reservation /*memory*/) {
    const Semaphore::Permit lock = co_await lock_.Acquire();
    BlockCrcs block_crcs;
    const uint32_t crc = co_await ComputeCrc32cInSlices(executor_, std::move(payload), &block_crcs);
    handler(CheckPayloadCrc(crc, expected_crc), std::move(block_crcs));
  }

  Executor& executor_;
  ByteBudget budget_{kMaxUnverifiedBytes};
  Semaphore lock_{1};
  TaskGroup tasks_;
};

}  // namespace cleat
