#pragma once

// The JSON encoding that etcd's gRPC gateway uses: bytes in base64, 64-bit integers as strings, and
// fields with default values omitted. Decoders return the error that a response carries.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "controller/metadata_store.h"

namespace cleat {

struct EtcdMemberStatus {
  uint64_t raft_term = 0;
  bool has_leader = false;
  bool is_leader = false;
};

class GatewayCodec {
 public:
  // `prefix` is prepended to every key, and ends with '/'.
  explicit GatewayCodec(std::string prefix) : prefix_(std::move(prefix)) {}

  std::string EncodeRange(const RangeRequest& request) const;
  // The same in gRPC's framing, for pages of many keys: through the gateway, etcd spends several
  // times as long on each key (journal/controller-scale.md).
  std::string EncodeGrpcRange(const RangeRequest& request) const;
  std::string EncodeTransaction(const Transaction& transaction) const;
  std::string EncodeWatch(Revision first) const;
  // Returns {"`field`": `value`}.
  static std::string EncodeInteger(std::string_view field, int64_t value);

  Result<RangePage> DecodeRange(std::string_view response) const;
  Result<RangePage> DecodeGrpcRange(std::string_view response) const;
  static Result<Revision> DecodeTransaction(std::string_view response);
  // `response` is one line of a watch stream.
  Result<std::vector<KeyChange>> DecodeWatch(std::string_view response) const;
  static Result<SessionId> DecodeLeaseGrant(std::string_view response);
  static Status DecodeLeaseRenewal(std::string_view response);
  static Status DecodeEmpty(std::string_view response);
  static Result<EtcdMemberStatus> DecodeMemberStatus(std::string_view response);

 private:
  std::string EncodeKey(std::string_view key) const;

  std::string prefix_;
};

}  // namespace cleat
