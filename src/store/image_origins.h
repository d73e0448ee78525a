#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/crc32c.h"
#include "base/ids.h"

namespace cleat {

// V6. The replicas on whose images of version 1 some blocks depend. Such a file has no identity, so
// it may be another member's outdated one. The set is empty for verified blocks.
class ImageOrigins {
 public:
  ImageOrigins() = default;
  explicit ImageOrigins(ReplicaId id) : bits_(ComputeCrc32c(ViewBytes(id)) % (kAny - 1) + 1) {}
  static ImageOrigins FromBits(uint64_t bits) {
    ImageOrigins origins;
    origins.bits_ = bits & (kAny << kIdBits | kAny);
    return origins;
  }

  uint64_t GetBits() const { return bits_; }  // Below 2^62.
  bool IsEmpty() const { return bits_ == 0; }
  // Whether equal blocks with these two sets prove each other right.
  bool IsIndependentOf(ImageOrigins other) const {
    if (IsEmpty() || other.IsEmpty()) return true;
    return other.bits_ != kAny && !Contains(other.bits_ & kAny) &&
           !Contains(other.bits_ >> kIdBits);
  }
  void Add(ImageOrigins other) {
    for (const uint64_t id : {other.bits_ & kAny, other.bits_ >> kIdBits}) {
      if (id == 0 || Contains(id)) continue;
      bits_ = id == kAny || bits_ > kAny ? kAny : bits_ << kIdBits | id;
    }
  }

 private:
  static constexpr int kIdBits = 31;
  static constexpr uint64_t kAny = (uint64_t{1} << kIdBits) - 1;

  bool Contains(uint64_t id) const {
    return id != 0 && (bits_ == kAny || (bits_ & kAny) == id || bits_ >> kIdBits == id);
  }

  uint64_t bits_ = 0;  // The hashes of up to two replica IDs, or kAny for more.
};

}  // namespace cleat
