#include "rpc/revocation_list.h"

namespace cleat {
namespace {

// A nonlinear bijection, so that the sums of different sets of consecutive IDs differ.
uint64_t HashCredentialId(uint64_t value) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  for (int round = 0; round < 3; ++round) value = (value ^ value >> 32) * kOddMultiplier;
  return value;
}

}  // namespace

bool RevocationList::Add(uint64_t credential_id) {
  if (credential_id == 0 || !index_.insert(credential_id).second) return false;
  ids_.push_back(credential_id);
  digest_ += HashCredentialId(credential_id);
  return true;
}

std::span<const uint64_t> RevocationList::GetIdsSince(uint64_t digest) const {
  size_t known_count = ids_.size();
  for (uint64_t prefix_digest = digest_; known_count > 0 && prefix_digest != digest;) {
    prefix_digest -= HashCredentialId(ids_[--known_count]);
  }
  return GetIds().subspan(known_count);
}

}  // namespace cleat
