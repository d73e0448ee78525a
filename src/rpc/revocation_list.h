#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <span>
#include <vector>

namespace cleat {

// The revoked credential IDs that one process knows of. No ID is ever removed, so the union of two
// lists is correct whatever their ages are. Not thread-safe.
class RevocationList {
 public:
  // What a controller stores, in one etcd value.
  static constexpr size_t kMaxRevocationCount = 65'536;

  // Returns whether `credential_id` is new. Ignores zero, which is the ID of a plaintext peer.
  bool Add(uint64_t credential_id);
  bool Contains(uint64_t credential_id) const { return index_.contains(credential_id); }
  // In the order of their addition.
  std::span<const uint64_t> GetIds() const { return ids_; }
  // Independent of that order, and zero for an empty list. Part of the wire format.
  uint64_t GetDigest() const { return digest_; }
  // Returns the IDs that were added since the list had `digest`, or all if it never had.
  std::span<const uint64_t> GetIdsSince(uint64_t digest) const;

 private:
  std::vector<uint64_t> ids_;
  absl::flat_hash_set<uint64_t> index_;
  uint64_t digest_ = 0;
};

}  // namespace cleat
