#pragma once

// The JSON encoding that etcd's gRPC gateway uses: bytes in base64, 64-bit integers as strings, and
// fields with default values omitted. Decoders return the error that a response carries.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "controller/metadata/metadata_store.h"

namespace cleat {

struct EtcdMemberStatus {
  uint64_t cluster_id = 0;  // That of etcd.
  uint64_t leader_id = 0;
  uint64_t raft_term = 0;
  bool has_leader = false;
  bool is_leader = false;
  Revision revision = 0;
  uint64_t database_bytes = 0;
  std::string alarms;  // Text with the type of each alarm in the cluster, such as "NOSPACE".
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
  // Its response follows the removal of the history from the member's database.
  static std::string EncodePhysicalCompaction(Revision revision);
  static std::string EncodeNoSpaceDisarm(uint64_t member_id);

  Result<RangePage> DecodeRange(std::string_view response) const;
  Result<RangePage> DecodeGrpcRange(std::string_view response) const;
  static Result<Revision> DecodeTransaction(std::string_view response);
  // `response` is one line of a watch stream.
  Result<std::vector<KeyChange>> DecodeWatch(std::string_view response) const;
  static Result<SessionId> DecodeLeaseGrant(std::string_view response);
  static Status DecodeLeaseRenewal(std::string_view response);
  static Status DecodeEmpty(std::string_view response);
  static Result<EtcdMemberStatus> DecodeMemberStatus(std::string_view response);
  // Returns the etcd cluster ID of any response, or zero if it has none, as an error has.
  static uint64_t DecodeClusterId(std::string_view response);
  // Succeeds if the revision was already compacted.
  static Status DecodeCompaction(std::string_view response);
  // For defragmentation and alarms, whose responses have no header in etcd 3.4.
  static Status DecodeMaintenance(std::string_view response);
  // Returns the IDs of the members that raised one.
  static Result<std::vector<uint64_t>> DecodeNoSpaceAlarms(std::string_view response);
  // `metrics` is a member's /metrics page. Returns zero if the quota is disabled.
  static Result<uint64_t> DecodeQuotaMetric(std::string_view metrics);

 private:
  std::string EncodeKey(std::string_view key) const;

  std::string prefix_;
};

}  // namespace cleat
