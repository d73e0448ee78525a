#pragma once

#include <array>
#include <memory>

#include "scheduling/cost_model.h"

namespace cleat {

// Selects the requests of one volume that are foreground work: a few small reads and a few small
// writes at a time. The others do not wait for it; they run as WorkClass::kBacklog. The choice
// depends only on the foreground requests in progress, so a backlog has no lasting effect, and a
// flood gets no more foreground time than a light volume may. Not thread-safe.
class PriorityBudget {
  struct Releaser {
    Releaser() : cost(0) {}
    explicit Releaser(uint64_t request_cost) : cost(request_cost) {}
    uint64_t cost;
    void operator()(uint64_t* used_cost) const { *used_cost -= cost; }
  };

 public:
  // Destroy it when the request has been answered. Must not outlive the budget.
  using Permit = std::unique_ptr<uint64_t, Releaser>;

  PriorityBudget() = default;
  PriorityBudget(const PriorityBudget&) = delete;

  // Returns null if the request is not foreground work.
  Permit TryAcquire(RequestShape request) {
    uint64_t& used_cost = used_costs_[request.is_read ? 1 : 0];
    if (request.IsBulk() || used_cost >= kPriorityBudgetCost) return nullptr;
    const uint64_t cost = GetCost(request.payload_bytes);
    used_cost += cost;
    return {&used_cost, Releaser(cost)};
  }

 private:
  std::array<uint64_t, 2> used_costs_{};  // By writes, and by reads.
};

}  // namespace cleat
