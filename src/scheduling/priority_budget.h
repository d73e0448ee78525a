#pragma once

#include <array>
#include <memory>

#include "base/test_hooks.h"
#include "scheduling/cost_model.h"

namespace cleat {

// Selects the requests of one volume that are foreground work: a small read, serial write or other
// write, if the volume has few others of that kind in progress. The rest do not wait for it; they
// run as WorkClass::kBacklog. The choice depends only on what is in progress now, so a backlog has
// no effect once it has drained. Not thread-safe.
class PriorityBudget {
  struct Releaser {
    Releaser() : cost(0) {}
    explicit Releaser(uint64_t request_cost) : cost(request_cost) {}
    uint64_t cost;
    void operator()(uint64_t* used_cost) const { *used_cost -= cost; }
  };

 public:
  // Destroy it when the request has been answered. Must not outlive the budget.
  struct Ticket {
    bool is_foreground = false;
    std::unique_ptr<uint64_t, Releaser> charge;
  };

  explicit PriorityBudget(uint64_t max_write_cost = kPriorityBudgetCost)
      : max_write_cost_(max_write_cost) {}
  PriorityBudget(const PriorityBudget&) = delete;

  Ticket AddRequest(RequestShape request) {
    if (request.IsBulk() || CLEAT_MUTATION("schedule_without_priority")) return {};
    uint64_t& used_cost = request.is_read ? read_cost_ : write_costs_[request.is_serial ? 1 : 0];
    const bool is_foreground =
        used_cost < (request.is_read ? kPriorityBudgetCost : max_write_cost_);
    const uint64_t cost = GetCost(request.payload_bytes);
    used_cost += cost;
    if (!is_foreground && CLEAT_MUTATION("schedule_remembers_backlog")) return {};
    return {is_foreground, {&used_cost, Releaser(cost)}};
  }

 private:
  uint64_t max_write_cost_;
  uint64_t read_cost_ = 0;
  std::array<uint64_t, 2> write_costs_{};  // Indexed by `is_serial`.
};

}  // namespace cleat
