#pragma once

#include "controller/placement/primary_balancer.h"
#include "controller/placement/replica_balancer.h"

namespace cleat {

// Runs the rounds of balancing. Each move strictly reduces the imbalance that it is made for, and
// leaves the other measures to their own rules, so moves do not oscillate. Not thread-safe.
class Balancer {
 public:
  explicit Balancer(LeaderContext& context) : context_(context), runner_(Run()) {}

 private:
  Task<> Run();

  LeaderContext& context_;
  ReplicaBalancer replicas_{context_};
  PrimaryBalancer primaries_{context_};
  Task<> runner_;
};

}  // namespace cleat
