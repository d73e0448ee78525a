// The scheduling of background I/O against a model of a disk, in virtual time.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <vector>

#include "scheduling/checkpoint_pacer.h"
#include "scheduling/disk_queue.h"
#include "scheduling/disk_window.h"
#include "scheduling/flood_detector.h"

namespace cleat {
namespace {

// Stores that always have pages to write, on a disk that serves 50,000 a second in order of arrival
// and completes each after a further latency.
class FloodedDisk {
 public:
  struct Measurement {
    uint64_t operation_count = 0;
    Duration max_latency{};
  };

  explicit FloodedDisk(size_t store_count) : windows_(store_count) {}

  Measurement RunFor(Duration duration, Duration latency) {
    Measurement measurement;
    for (const Instant end = now_ + duration; now_ < end;) {
      for (DiskWindow& window : windows_) {
        while (window.HasRoom(now_)) {
          busy_until_ = std::max(busy_until_, now_) + 20us;
          in_flight_.insert(
              {busy_until_ + latency, {&window, window.AddOperation(kPageCost, now_)}});
        }
      }
      const auto completion = in_flight_.extract(in_flight_.begin());
      now_ = completion.key();
      const auto& [window, operation] = completion.mapped();
      window->RecordCompletion(operation, now_, /*extra_delay=*/0ms);
      window->RemoveOperation(operation);
      ++measurement.operation_count;
      measurement.max_latency = std::max(measurement.max_latency, now_ - operation.start_time);
    }
    return measurement;
  }

 private:
  std::vector<DiskWindow> windows_;
  std::multimap<Instant, std::pair<DiskWindow*, DiskWindow::Operation>> in_flight_;
  Instant now_;
  Instant busy_until_;
};

TEST(DiskWindowTest, FillsFastDiskWithShortQueue) {
  for (const size_t store_count : {1, 3, 12}) {
    FloodedDisk disk(store_count);
    disk.RunFor(1s, 100us);
    const FloodedDisk::Measurement measurement = disk.RunFor(5s, 100us);
    EXPECT_GT(measurement.operation_count, 5 * 45000) << store_count;
    EXPECT_LT(measurement.max_latency, 1ms + 200us * store_count) << store_count;
  }
}

TEST(DiskWindowTest, FillsSlowDisk) {
  for (const Duration latency : {5ms, 50ms, 200ms}) {
    FloodedDisk disk(1);
    disk.RunFor(1s, 100us);
    disk.RunFor(20 * latency, latency);
    EXPECT_GT(disk.RunFor(8s, latency).operation_count, 8 * 30000) << latency / 1ms;
  }
}

TEST(DiskWindowTest, ShortensQueueOnceDiskIsFastAgain) {
  for (const Duration latency : {5ms, 20ms, 50ms}) {
    FloodedDisk disk(1);
    disk.RunFor(5s, latency);
    disk.RunFor(1s, 100us);
    EXPECT_LT(disk.RunFor(1s, 100us).max_latency, 1ms) << latency / 1ms;
  }
}

TEST(DiskQueueTest, FlowsShareByWeight) {
  const std::vector<DiskFlow> flows = {{WorkClass::kBacklog, VolumeId{1}},
                                       {WorkClass::kBacklog, VolumeId{2}},
                                       {WorkClass::kRepair},
                                       {WorkClass::kCheckpoint}};
  DiskQueue<size_t> queue;
  for (size_t index = 0; index < flows.size(); ++index) {
    for (int count = 0; count < 1000; ++count) queue.Push(flows[index], {kPageCost, index});
  }
  std::vector<int64_t> counts(flows.size());
  for (int count = 0; count < 100 * (3 + kAdmittedWorkWeight); ++count) {
    ++counts[queue.Pop().item];
  }
  EXPECT_EQ(counts, (std::vector<int64_t>{100, 100, 100, 100 * kAdmittedWorkWeight}));
}

class CheckpointPacerTest : public testing::Test {
 protected:
  // Returns the number of pages that may start within `duration`.
  int StartPagesFor(Duration duration) {
    int page_count = 0;
    for (const Instant end = now_ + duration; now_ < end; now_ += 100us) {
      for (; pacer_.GetDelay(now_) == 0s; pacer_.Charge(kPageCost)) ++page_count;
    }
    return page_count;
  }

  CheckpointPacer pacer_;
  Instant now_;
};

TEST_F(CheckpointPacerTest, SpreadsBurstsOfCreditEvenly) {
  int page_count = 0;
  for (int step = 0; step < 400; ++step) {
    if (step % 5 == 0) pacer_.AddCredit(100 * kPageCost, now_);
    const int step_page_count = StartPagesFor(5ms);
    if (step >= 50) EXPECT_NEAR(step_page_count, 20, 6) << step;
    page_count += step_page_count;
  }
  EXPECT_NEAR(page_count + StartPagesFor(1s), 8000, 2);
}

TEST_F(CheckpointPacerTest, SavesLittleUnusedCredit) {
  for (int step = 0; step < 1000; ++step) pacer_.AddCredit(kPageCost, now_ += 1ms);
  EXPECT_LE(StartPagesFor(100us), 7);
  pacer_.AddCredit(kGiB, now_);
  std::ignore = pacer_.GetDelay(now_ += 10ms);
  now_ += 1s;
  EXPECT_EQ(StartPagesFor(1s), 1);
}

TEST(FloodDetectorTest, FindsOnlyLastingBacklogs) {
  FloodDetector detector;
  Instant now;
  for (int step = 0; step <= 100; ++step) {
    detector.RecordBacklogWrite(VolumeId{1}, now += 10ms);
    if (step % 4 == 0) detector.RecordBacklogWrite(VolumeId{2}, now);
    EXPECT_EQ(detector.IsFlooding(VolumeId{1}, now), step >= 20) << step;
    EXPECT_FALSE(detector.IsFlooding(VolumeId{2}, now)) << step;
  }
  EXPECT_FALSE(detector.IsFlooding(VolumeId{1}, now + 30ms));
}

}  // namespace
}  // namespace cleat
