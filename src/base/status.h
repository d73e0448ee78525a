#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace cleat {

// The values are part of the wire format.
enum class StatusCode : uint8_t {
  kOk = 0,
  kInvalidArgument = 1,
  kNotFound = 2,
  kAlreadyExists = 3,
  kOutOfRange = 4,
  kTooLarge = 5,
  kReadOnly = 6,
  kFenced = 7,   // A newer writer has opened the volume.
  kTimeout = 8,  // The outcome is unknown.
  kNoSpace = 9,
  kPermissionDenied = 10,
  kCorruptData = 11,
  kIoError = 12,
  kUnavailable = 13,  // Transient: retry at the same server.
  kNotPrimary = 14,   // Refresh the route, then retry.
  kNotLeader = 15,    // Retry at another controller.
  kStaleEpoch = 16,
  kConflict = 17,  // A compare-and-swap or another precondition failed.
  kUnsupportedVersion = 18,
  kCancelled = 19,
  // One side of a connection did not accept the other's certificate. Another server may work, and
  // this one may after a renewal.
  kPeerRejected = 20,
  kOverloaded = 21,  // As kUnavailable, but the server works, and another would do no better.
};

std::string_view GetStatusCodeName(StatusCode code);

// Success, or an error code with a message that names the cause.
class [[nodiscard]] Status {
 public:
  Status() = default;
  explicit Status(StatusCode code) : code_(code) {}

  template <typename... Args>
  Status(StatusCode code, fmt::format_string<Args...> format, Args&&... args)
      : code_(code),
        message_(std::make_shared<std::string>(fmt::format(format, std::forward<Args>(args)...))) {}

  // Returns "`operation`: <description of error_number>" with the closest code.
  static Status FromErrno(int error_number, std::string_view operation);

  bool ok() const { return code_ == StatusCode::kOk; }
  StatusCode code() const { return code_; }
  // The code's name if the status has no message.
  std::string_view message() const { return message_ ? *message_ : GetStatusCodeName(code_); }

  // Returns the same code with the message "`context`: <message>". Success is unchanged.
  Status WithContext(std::string_view context) const;

 private:
  StatusCode code_ = StatusCode::kOk;
  std::shared_ptr<const std::string> message_;
};

// A value, or the error that prevented it.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(Status status) : status_(std::move(status)) { CLEAT_CHECK(!status_.ok()); }

  template <typename U = T>
    requires(std::is_convertible_v<U, T> && !std::is_same_v<std::remove_cvref_t<U>, Status> &&
             !std::is_same_v<std::remove_cvref_t<U>, Result>)
  Result(U&& value) : value_(std::in_place, std::forward<U>(value)) {}

  bool ok() const { return status_.ok(); }
  const Status& status() const { return status_; }

  T& operator*() & { return *operator->(); }
  const T& operator*() const& { return *operator->(); }
  T&& operator*() && { return std::move(*operator->()); }
  T* operator->() {
    CLEAT_CHECK(ok());
    return &*value_;
  }
  const T* operator->() const {
    CLEAT_CHECK(ok());
    return &*value_;
  }

 private:
  Status status_;
  std::optional<T> value_;
};

inline const Status& GetStatus(const Status& status) { return status; }
template <typename T>
const Status& GetStatus(const Result<T>& result) {
  return result.status();
}

}  // namespace cleat

template <>
struct fmt::formatter<cleat::Status> : fmt::formatter<std::string_view> {
  auto format(const cleat::Status& status, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(status.message(), context);
  }
};

#define CLEAT_CONCAT_TOKENS(a, b) a##b
#define CLEAT_CONCAT(a, b) CLEAT_CONCAT_TOKENS(a, b)

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define CLEAT_PROPAGATE(keyword, ...)                                                     \
  do {                                                                                    \
    if (::cleat::Status propagated = ::cleat::GetStatus(__VA_ARGS__); !propagated.ok()) { \
      keyword propagated;                                                                 \
    }                                                                                     \
  } while (false)
#define CLEAT_UNWRAP(keyword, temporary, target, ...) \
  auto temporary = (__VA_ARGS__);                     \
  if (!temporary.ok()) keyword temporary.status();    \
  target = *std::move(temporary)
// NOLINTEND(bugprone-macro-parentheses)

// Return the error of a Status or Result expression. The CO forms are for coroutines.
#define CLEAT_RETURN_IF_ERROR(...) CLEAT_PROPAGATE(return, __VA_ARGS__)
#define CLEAT_CO_RETURN_IF_ERROR(...) CLEAT_PROPAGATE(co_return, __VA_ARGS__)
#define CLEAT_ASSIGN_OR_RETURN(target, ...) \
  CLEAT_UNWRAP(return, CLEAT_CONCAT(unwrapped_, __COUNTER__), target, __VA_ARGS__)
#define CLEAT_CO_ASSIGN_OR_RETURN(target, ...) \
  CLEAT_UNWRAP(co_return, CLEAT_CONCAT(unwrapped_, __COUNTER__), target, __VA_ARGS__)
