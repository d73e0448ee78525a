#pragma once

#include "client/volume.h"

namespace cleat::cleatfs {

inline bool HasSwitch(char name) {
  static const std::string kSwitches = getenv("CLEAT_SWITCHES") ? getenv("CLEAT_SWITCHES") : "";
  return kSwitches.find(name) != std::string::npos;
}

// The bytes of a write, with what their source knows about them.
struct Payload {
  Payload(Buffer bytes, WriteOptions options = {.is_serial = true})  // NOLINT(*-explicit-*)
      : bytes(std::move(bytes)), options(options) {}

  Payload Slice(size_t offset, size_t length) const {
    if (length == bytes.size()) return *this;
    return {bytes.Slice(offset, length), {.is_serial = options.is_serial}};
  }

  Buffer bytes;
  WriteOptions options;
};

}  // namespace cleat::cleatfs
