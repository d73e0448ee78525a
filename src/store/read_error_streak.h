#pragma once

#include <optional>

#include "base/tuning.h"

namespace cleat {

// Tells the passing read errors of an operation that is retried from those of a bad sector.
class ReadErrorStreak {
 public:
  bool IsEmpty() const { return !first_time_; }

  // Returns whether the errors have lasted for `timeout`, with no long pause.
  bool AddError(Instant now, Duration timeout = kReadErrorTimeout) {
    if (!first_time_ || now - last_time_ > kReadErrorTimeout / 2) first_time_ = now;
    last_time_ = now;
    return now - *first_time_ >= timeout;
  }

 private:
  std::optional<Instant> first_time_;
  Instant last_time_;
};

}  // namespace cleat
