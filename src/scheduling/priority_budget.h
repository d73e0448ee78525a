#pragma once

#include <array>
#include <memory>

#include "scheduling/cost_model.h"

namespace cleat {

// Selects the requests of one volume that are foreground work: a few small reads and a few small
// writes at a time. The others do not wait for it; they run as WorkClass::kBacklog.
//
// The first request that does not fit closes the budget until it is answered. So a flood is
// foreground work only for a few requests in each round trip of its backlog, and a burst has no
// effect beyond that one request. Not thread-safe.
class PriorityBudget {
  struct State {
    uint64_t used_cost = 0;
    bool is_closed = false;
  };

  struct Releaser {
    Releaser() : cost(0) {}
    explicit Releaser(uint64_t request_cost) : cost(request_cost) {}
    uint64_t cost;  // Zero for the request that closed the budget.
    void operator()(State* state) const {
      state->used_cost -= cost;
      if (cost == 0) state->is_closed = false;
    }
  };

 public:
  // Destroy it when the request has been answered. Must not outlive the budget.
  class Ticket {
   public:
    bool IsForeground() const { return state_ && state_.get_deleter().cost > 0; }

   private:
    friend class PriorityBudget;
    std::unique_ptr<State, Releaser> state_;
  };

  PriorityBudget() = default;
  PriorityBudget(const PriorityBudget&) = delete;

  Ticket AddRequest(RequestShape request) {
    State& state = states_[request.is_read ? 1 : 0];
    Ticket ticket;
    if (request.IsBulk() || state.is_closed) return ticket;
    state.is_closed = state.used_cost >= kPriorityBudgetCost;
    const uint64_t cost = state.is_closed ? 0 : GetCost(request.payload_bytes);
    state.used_cost += cost;
    ticket.state_ = {&state, Releaser(cost)};
    return ticket;
  }

 private:
  std::array<State, 2> states_;  // For writes, and for reads.
};

}  // namespace cleat
