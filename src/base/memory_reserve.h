#pragma once

#include <absl/functional/function_ref.h>

#include "base/status.h"

namespace cleat {

// Untouched memory, which is released when `operator new` fails within a Scope. A failed
// allocation cannot be unwound in most steps of a request, so requests in progress finish on the
// reserve, and new ones are refused. Once it is used up, the allocation waits for the application
// to free memory. Thread-safe, and lock-free for the sake of `fork`.
class MemoryReserve {
 public:
  // Decides whether the calling thread may use the reserve.
  class Scope {
   public:
    explicit Scope(bool may_use_reserve = true);
    Scope(const Scope&) = delete;
    ~Scope();

   private:
    void* outer_scope_;
  };

  // Installs a new-handler, which otherwise acts as the previous one.
  static void Enable();
  // Fails if a released part cannot be allocated again.
  static Status Refill();
  // Releases a part if memory is exhausted. Call before code that uses `malloc`, such as OpenSSL.
  static void EnsureHeadroom();
  // Repeats `try_allocate`, which uses `malloc`, as `operator new` would. Aborts if it fails
  // in a process without the reserve.
  static void RetryAllocation(absl::FunctionRef<bool()> try_allocate);
};

}  // namespace cleat
