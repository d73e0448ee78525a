#include "base/status.h"

#include <array>
#include <cerrno>
#include <system_error>

namespace cleat {
namespace {

constexpr auto kCodeNames = std::to_array<std::string_view>({"ok",
                                                             "invalid argument",
                                                             "not found",
                                                             "already exists",
                                                             "out of range",
                                                             "too large",
                                                             "read-only",
                                                             "fenced",
                                                             "timeout",
                                                             "no space",
                                                             "permission denied",
                                                             "corrupt data",
                                                             "I/O error",
                                                             "unavailable",
                                                             "not primary",
                                                             "not leader",
                                                             "stale epoch",
                                                             "conflict",
                                                             "unsupported version",
                                                             "cancelled",
                                                             "peer rejected",
                                                             "overloaded"});

StatusCode GetCodeForErrno(int error_number) {
  switch (error_number) {
    case ENOENT:
      return StatusCode::kNotFound;
    case EEXIST:
      return StatusCode::kAlreadyExists;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return StatusCode::kNoSpace;
    case EACCES:
    case EPERM:
      return StatusCode::kPermissionDenied;
    default:
      return StatusCode::kIoError;
  }
}

}  // namespace

std::string_view GetStatusCodeName(StatusCode code) {
  const auto index = static_cast<size_t>(code);
  return index < kCodeNames.size() ? kCodeNames[index] : "unknown status code";
}

Status Status::FromErrno(int error_number, std::string_view operation) {
  return {GetCodeForErrno(error_number), "{}: {}", operation,
          std::generic_category().message(error_number)};
}

Status Status::WithContext(std::string_view context) const {
  return ok() ? *this : Status(code_, "{}: {}", context, message());
}

}  // namespace cleat
