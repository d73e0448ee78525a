#include "client/api/status_codes.h"

cleat_status cleat::ToPublicStatus(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return CLEAT_OK;
    case StatusCode::kInvalidArgument:
      return CLEAT_INVALID_ARGUMENT;
    case StatusCode::kNotFound:
      return CLEAT_NOT_FOUND;
    case StatusCode::kAlreadyExists:
      return CLEAT_ALREADY_EXISTS;
    case StatusCode::kOutOfRange:
      return CLEAT_OUT_OF_RANGE;
    case StatusCode::kTooLarge:
      return CLEAT_TOO_LARGE;
    case StatusCode::kReadOnly:
      return CLEAT_READ_ONLY;
    case StatusCode::kFenced:
      return CLEAT_FENCED;
    case StatusCode::kTimeout:
      return CLEAT_TIMEOUT;
    case StatusCode::kNoSpace:
      return CLEAT_NO_SPACE;
    case StatusCode::kPermissionDenied:
      return CLEAT_PERMISSION_DENIED;
    case StatusCode::kCorruptData:
      return CLEAT_CORRUPT_DATA;
    case StatusCode::kUnavailable:
      return CLEAT_BUSY;
    case StatusCode::kUnsupportedVersion:
      return CLEAT_UNSUPPORTED_VERSION;
    case StatusCode::kCancelled:
      return CLEAT_CANCELLED;
    default:
      return CLEAT_SYSTEM_ERROR;
  }
}

const char* cleat_get_status_name(cleat_status status) {
  switch (status) {
    case CLEAT_OK:
      return "ok";
    case CLEAT_INVALID_ARGUMENT:
      return "invalid argument";
    case CLEAT_NOT_FOUND:
      return "not found";
    case CLEAT_OUT_OF_RANGE:
      return "out of range";
    case CLEAT_TOO_LARGE:
      return "too large";
    case CLEAT_READ_ONLY:
      return "read-only";
    case CLEAT_FENCED:
      return "fenced";
    case CLEAT_TIMEOUT:
      return "timeout";
    case CLEAT_NO_SPACE:
      return "no space";
    case CLEAT_PERMISSION_DENIED:
      return "permission denied";
    case CLEAT_CORRUPT_DATA:
      return "corrupt data";
    case CLEAT_BUSY:
      return "busy";
    case CLEAT_UNSUPPORTED_VERSION:
      return "unsupported version";
    case CLEAT_CANCELLED:
      return "cancelled";
    case CLEAT_SYSTEM_ERROR:
      return "system error";
    case CLEAT_ALREADY_EXISTS:
      return "already exists";
    case CLEAT_DISCONNECTED:
      return "disconnected";
  }
  return "unknown status";
}
