#pragma once

#include <cstdint>

namespace cleat {

// What a sealed replica knows about the records that its log lacks (M5). Sent as is.
enum class LogTrust : uint8_t {
  // It has acknowledged none of them.
  kConfirmed = 0,
  // It stopped uncleanly and has not caught up with a primary since, so it may be rolled back.
  kUnconfirmed = 1,
  // As kUnconfirmed, and its data directory is a copy. No writer is accepted as its witness.
  kCopied = 2,
  // None of them is committed: its process served the previous epoch.
  kLastPrimary = 3,
};

constexpr bool MayBeRolledBack(LogTrust trust) {
  return trust != LogTrust::kConfirmed && trust != LogTrust::kLastPrimary;
}

}  // namespace cleat
