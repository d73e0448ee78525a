#include "scheduling/send_window.h"

#include <algorithm>

namespace cleat {
namespace {

constexpr Duration kTargetLinkDelay = 250us;
constexpr uint64_t kMinSendWindowBytes = 24 * kKiB;
// In bytes per second. A delay that other traffic or a changed route causes must starve no copy.
constexpr double kMinSendWindowRate = 16 * kMiB;

using Seconds = std::chrono::duration<double>;

}  // namespace

void SendWindow::UpdateWindow(const PathSample& sample, Instant now) {
  const Duration target_round_trip = 2 * sample.min_round_trip + kTargetLinkDelay;
  if (sample_time_) {
    const double target_bytes =
        static_cast<double>(sample.acknowledged_bytes - acknowledged_bytes_) *
        (Seconds(target_round_trip) / (now - *sample_time_));
    window_bytes_ =
        std::clamp(static_cast<uint64_t>(target_bytes), window_bytes_ / 2, 2 * window_bytes_);
  }
  // A receiver acknowledges at once only from the second segment on.
  window_bytes_ =
      std::max({window_bytes_, kMinSendWindowBytes, 2 * sample.segment_bytes,
                static_cast<uint64_t>(kMinSendWindowRate * Seconds(sample.round_trip).count())});
  acknowledged_bytes_ = sample.acknowledged_bytes;
  sample_time_ = now;
  next_update_time_ = now + 2 * target_round_trip;
}

void SendWindow::RecordIdleSender() {
  sample_time_.reset();
  next_update_time_ = Instant::min();
}

}  // namespace cleat
