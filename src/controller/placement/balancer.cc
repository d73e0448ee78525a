#include "controller/placement/balancer.h"

namespace cleat {
namespace {

// While there is work, rounds follow each other at this interval.
constexpr Duration kActiveInterval = 200ms;

}  // namespace

Task<> Balancer::Run() {
  const Duration interval = context_.options.balance_interval;
  Instant next_load_round = context_.Now() + interval;
  for (bool is_active = false;;) {
    co_await Sleep(context_.runtime.clock,
                   is_active ? std::min(kActiveInterval, interval) : interval);
    if (!context_.CanChangeMetadata()) continue;
    is_active = replicas_.MoveReplicas();
    is_active |= primaries_.BalanceCounts();
    if (context_.Now() >= next_load_round) {
      next_load_round = context_.Now() + interval;
      primaries_.BalanceLoad();
      primaries_.SpreadVolumes();
    }
  }
}

}  // namespace cleat
