#include "fs/scan_detector.h"

#include <algorithm>
#include <bit>

namespace cleat::cleatfs {
namespace {

constexpr size_t kMaxScanCount = 64;
// The kernel splits a large read in two.
constexpr uint64_t kMinScanReadCount = 3;
// A scan skips the pages that the database has cached, and its threads pass each other.
constexpr uint64_t kMaxScanGapBytes = 64 * kKiB;
constexpr uint64_t kMinWindowBytes = 64 * kKiB;
constexpr uint64_t kWindowGrowthFactor = 4;

}  // namespace

ByteRange ScanDetector::RecordRead(InodeNumber number, ByteRange range) {
  if (max_window_bytes_ < kMinWindowBytes) return {};
  auto found = std::ranges::find_if(scans_, [&](const Scan& scan) {
    return scan.number == number && range.offset <= scan.read_end + kMaxScanGapBytes &&
           scan.read_end <= range.offset + kMaxScanGapBytes;
  });
  if (found == scans_.end()) {
    if (scans_.size() == kMaxScanCount) scans_.pop_back();
    found = scans_.insert(scans_.end(), {number});
  }
  std::rotate(scans_.begin(), found, found + 1);
  Scan& scan = scans_.front();
  if (range.end() <= scan.read_end) return {};
  scan.read_end = range.end();
  scan.read_bytes += range.length;
  if (++scan.read_count < kMinScanReadCount) return {};

  const uint64_t window_bytes = std::bit_floor(
      std::clamp(kWindowGrowthFactor * scan.read_bytes, kMinWindowBytes, max_window_bytes_));
  const uint64_t step_bytes = std::max(window_bytes / 8, kMinWindowBytes);
  const uint64_t begin = std::max(scan.prefetch_end, range.end());
  scan.prefetch_end = std::max(begin, AlignUp(range.end() + window_bytes, step_bytes));
  return ByteRange::FromBounds(begin, scan.prefetch_end);
}

}  // namespace cleat::cleatfs
