#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "base/test_hooks.h"
#include "unit/client/fake_cluster.h"

namespace cleat {
namespace {

constexpr uint64_t kRegionBytes = 256;
constexpr int kWriteCount = 400;

// W2 and W5 for one chunk, with immediate commits.
class ReferencePrimary {
 public:
  void Receive(const ReceivedWrite& write) {
    waiting_.push_back(write);
    while (std::erase_if(waiting_, [this](const auto& other) { return TryApply(other); }) != 0) {
    }
  }

  // Whether a write was applied over a byte that held a later one.
  bool WasOrderViolated() const { return was_order_violated_; }
  bool WasApplied(RequestId id) const { return applied_.contains(id); }

 private:
  bool TryApply(const ReceivedWrite& write) {
    const WriteRequest& request = write.request;
    const auto is_complete = [this](RequestId id) {
      return id < completed_below_ || WasApplied(id);
    };
    if (!is_complete(request.request_id)) {
      if (!std::ranges::all_of(write.depends_on, is_complete)) return false;
      for (RequestId& owner :
           std::span(owners_).subspan(request.range.offset, request.range.length)) {
        was_order_violated_ |= owner > request.request_id;
        owner = request.request_id;
      }
      applied_.insert(request.request_id);
      completed_below_ = std::max(completed_below_, request.completed_below);
    }
    write.Answer({});
    return true;
  }

  std::vector<ReceivedWrite> waiting_;
  std::set<RequestId> applied_;
  RequestId completed_below_ = 0;
  std::array<RequestId, kRegionBytes> owners_{};
  bool was_order_violated_ = false;
};

// Overlapping writes with short timeouts, while messages are lost, duplicated and delayed, the
// primary changes, and some copies of a write are refused although others are applied.
class LossyScenario : public FakeClusterTest {
 public:
  explicit LossyScenario(uint64_t seed) : FakeClusterTest(seed), random_(seed) {}

  // Returns whether the order held and every successful write was applied.
  bool CheckPromises() {
    OpenVolume();
    NetworkOptions& network = simulation.GetNetwork().GetOptions();
    network.loss_probability = network.disconnect_probability = 0.02;
    network.duplicate_probability = network.reorder_probability = 0.1;
    network.reorder_delay = {1ms, 2s};
    on_write = [this](const ReceivedWrite& write) { HandleWrite(write); };
    for (int count = 0; count < kWriteCount; ++count) {
      const uint64_t offset = random_() % kRegionBytes;
      const uint64_t max_length = random_() % 20 == 0 ? kRegionBytes : 8;
      std::ignore =
          Write({offset, std::min(1 + random_() % max_length, kRegionBytes - offset)}, 20ms);
      if (random_() % 50 == 0) ChangePrimary(random_() % servers.size());
      if (random_() % 10 == 0) simulation.RunFor(random_() % 500 * 1ms);
    }
    bool were_successes_applied = true;
    for (RequestId id = 1; id <= kWriteCount; ++id) {
      const Status status = simulation.RunUntilDone(volume->Retry(id, kNoTimeout));
      were_successes_applied &= status.ok() ? primary_.WasApplied(id) : refused_.contains(id);
    }
    simulation.RunFor(10s);
    return were_successes_applied && !primary_.WasOrderViolated();
  }

 private:
  void TestBody() override {}

  void HandleWrite(const ReceivedWrite& write) {
    if (write.server_index != primary_index) {
      write.Answer(Status(StatusCode::kNotPrimary));
    } else if (random_() % 30 == 0) {
      refused_.insert(write.request.request_id);
      write.Answer(Status(StatusCode::kTooLarge));
    } else if (random_() % 30 == 0) {
      write.Answer(Status(StatusCode::kNoSpace));
    } else {
      primary_.Receive(write);
    }
  }

  std::mt19937_64 random_;
  ReferencePrimary primary_;
  std::set<RequestId> refused_;
};

TEST(LossyNetworkTest, OverlappingWritesTakeEffectInIssueOrder) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    EXPECT_TRUE(LossyScenario(seed).CheckPromises()) << "seed " << seed;
  }
}

#ifdef CLEAT_TEST_HOOKS
TEST(LossyNetworkTest, DetectsMutations) {
  for (const char* mutation : {"ignore_depends_on", "abandon_write_on_timeout"}) {
    GetTestHooks().mutation = mutation;
    EXPECT_FALSE(LossyScenario(1).CheckPromises()) << mutation;
  }
  GetTestHooks().mutation.clear();
}
#endif

}  // namespace
}  // namespace cleat
