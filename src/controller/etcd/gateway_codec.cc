#include "controller/etcd/gateway_codec.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/buffer.h"
#include "rpc/etcd_range.pb.h"

namespace cleat {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxQuotedBytes = 200;
// A gRPC message follows this byte and its length, in 32 bits and big-endian.
constexpr char kGrpcUncompressedFlag = 0;

// The gRPC status codes that etcd's v3rpc/rpctypes/error.go uses for a request that had no effect.
enum GrpcCode : uint8_t {
  kGrpcInvalidArgument = 3,
  kGrpcNotFound = 5,
  kGrpcPermissionDenied = 7,
  kGrpcResourceExhausted = 8,
  kGrpcOutOfRange = 11,
  kGrpcUnauthenticated = 16,
};

Status ConvertError(int grpc_code, const std::string& message) {
  StatusCode code = StatusCode::kUnavailable;
  if (grpc_code == kGrpcInvalidArgument) code = StatusCode::kInvalidArgument;
  if (grpc_code == kGrpcNotFound) code = StatusCode::kNotFound;
  if (grpc_code == kGrpcOutOfRange) code = StatusCode::kOutOfRange;
  if (grpc_code == kGrpcPermissionDenied || grpc_code == kGrpcUnauthenticated) {
    code = StatusCode::kPermissionDenied;
  }
  if (grpc_code == kGrpcResourceExhausted && message.ends_with("database space exceeded")) {
    // etcd applies a transaction that crosses its quota, and still reports this error.
    return {code, "{}; see `cleat status`", message};
  }
  if (message.ends_with("request is too large") ||
      message.find("message larger than max") != std::string::npos) {
    code = StatusCode::kTooLarge;
  }
  return {code, "{}", message};
}

template <typename T = int64_t>
T GetInteger(const Json& object, const char* field) {
  T value = 0;
  if (absl::SimpleAtoi(object.value(field, "0"), &value)) return value;
  throw std::invalid_argument(fmt::format("field {} is not an integer", field));
}

std::string GetBytes(const Json& object, const char* field) {
  std::string bytes;
  if (absl::Base64Unescape(object.value(field, ""), &bytes)) return bytes;
  throw std::invalid_argument(fmt::format("field {} is not base64", field));
}

const Json& GetArray(const Json& object, const char* field) {
  static const Json empty_array = Json::array();
  const auto found = object.find(field);
  return found == object.end() ? empty_array : *found;
}

// Calls `convert` with the message of a successful response. It may throw if that is malformed.
template <typename Convert>
std::invoke_result_t<Convert, Json> DecodeResponse(std::string_view response, Convert convert,
                                                   bool has_header = true) {
  try {
    const Json document = Json::parse(response);
    // Streaming methods nest the error. Before etcd 3.6, they name its code "grpc_code".
    const auto nested = document.find("error");
    const Json& error = nested != document.end() && nested->is_object() ? *nested : document;
    if (error.contains("message")) {
      return ConvertError(error.value("grpc_code", error.value("code", 0)), error.at("message"));
    }
    const Json& message = document.contains("result") ? document.at("result") : document;
    if (has_header && !message.contains("header")) throw std::invalid_argument("no header");
    return convert(message);
  } catch (const std::exception& exception) {
    return Status(
        StatusCode::kUnavailable, "unexpected response \"{}\" ({}); is enable-grpc-gateway set?",
        absl::CEscape(std::string(response.substr(0, kMaxQuotedBytes))), exception.what());
  }
}

}  // namespace

std::string GatewayCodec::EncodeKey(std::string_view key) const {
  return absl::Base64Escape(prefix_ + std::string(key));
}

std::string GatewayCodec::EncodeRange(const RangeRequest& request) const {
  return Json{{"key", EncodeKey(request.begin)},
              {"range_end", EncodeKey(request.end)},
              {"limit", std::to_string(request.limit)},
              {"revision", std::to_string(request.revision)}}
      .dump();
}

std::string GatewayCodec::EncodeGrpcRange(const RangeRequest& request) const {
  proto::EtcdRangeRequest message;
  message.set_key(prefix_ + request.begin);
  message.set_range_end(prefix_ + request.end);
  message.set_limit(static_cast<int64_t>(request.limit));
  message.set_revision(request.revision);
  const uint32_t length = htonl(message.ByteSizeLong());
  return fmt::format("{}{}{}", kGrpcUncompressedFlag, ViewBytes(length),
                     message.SerializeAsString());
}

std::string GatewayCodec::EncodeTransaction(const Transaction& transaction) const {
  Json comparisons = Json::array();
  for (const Comparison& comparison : transaction.comparisons) {
    const Revision operand = comparison.mod_revision - (comparison.allows_later ? 1 : 0);
    comparisons.push_back({{"key", EncodeKey(comparison.key)},
                           {"target", "MOD"},
                           {"result", comparison.allows_later ? "GREATER" : "EQUAL"},
                           {"mod_revision", std::to_string(operand)}});
  }
  Json operations = Json::array();
  for (const DeleteRange& range : transaction.deletions) {
    operations.emplace_back()["request_delete_range"] = {{"key", EncodeKey(range.begin)},
                                                         {"range_end", EncodeKey(range.end)}};
  }
  for (const Put& put : transaction.puts) {
    operations.emplace_back()["request_put"] = {{"key", EncodeKey(put.key)},
                                                {"value", absl::Base64Escape(put.value)},
                                                {"lease", std::to_string(put.session)}};
  }
  return Json{{"compare", std::move(comparisons)}, {"success", std::move(operations)}}.dump();
}

std::string GatewayCodec::EncodeWatch(Revision first) const {
  std::string prefix_end = prefix_;
  ++prefix_end.back();
  Json request;
  request["create_request"] = {{"key", EncodeKey("")},
                               {"range_end", absl::Base64Escape(prefix_end)},
                               {"start_revision", std::to_string(first)}};
  return request.dump();
}

std::string GatewayCodec::EncodeInteger(std::string_view field, int64_t value) {
  return fmt::format(R"({{"{}":"{}"}})", field, value);
}

std::string GatewayCodec::EncodePhysicalCompaction(Revision revision) {
  return Json{{"revision", std::to_string(revision)}, {"physical", true}}.dump();
}

std::string GatewayCodec::EncodeNoSpaceDisarm(uint64_t member_id) {
  return Json{
      {"action", "DEACTIVATE"}, {"memberID", std::to_string(member_id)}, {"alarm", "NOSPACE"}}
      .dump();
}

Result<RangePage> GatewayCodec::DecodeRange(std::string_view response) const {
  return DecodeResponse(response, [this](const Json& message) -> Result<RangePage> {
    RangePage page{.has_more = message.value("more", false),
                   .revision = GetInteger(message.at("header"), "revision")};
    for (const Json& entry : GetArray(message, "kvs")) {
      page.entries.push_back({GetBytes(entry, "key").substr(prefix_.size()),
                              GetBytes(entry, "value"), GetInteger(entry, "mod_revision")});
    }
    return page;
  });
}

Result<RangePage> GatewayCodec::DecodeGrpcRange(std::string_view response) const {
  if (!response.starts_with(kGrpcUncompressedFlag)) return DecodeRange(response);  // An error.
  response.remove_prefix(1);
  const std::optional<uint32_t> length = ConsumeStruct<uint32_t>(response);
  proto::EtcdRangeResponse message;
  if (!length || ntohl(*length) != response.size() ||
      !message.ParseFromArray(response.data(), static_cast<int>(response.size()))) {
    return Status(StatusCode::kUnavailable, "a gRPC response of {} bytes is malformed",
                  response.size());
  }
  RangePage page{.has_more = message.more(), .revision = message.header().revision()};
  page.entries.reserve(message.entries_size());
  for (proto::EtcdRangeResponse::Entry& entry : *message.mutable_entries()) {
    entry.mutable_key()->erase(0, prefix_.size());
    page.entries.push_back(
        {std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), entry.mod_revision()});
  }
  return page;
}

Result<Revision> GatewayCodec::DecodeTransaction(std::string_view response) {
  return DecodeResponse(response, [](const Json& message) -> Result<Revision> {
    if (message.value("succeeded", false)) return GetInteger(message.at("header"), "revision");
    return Status(StatusCode::kConflict, "a key was modified concurrently");
  });
}

Result<std::vector<KeyChange>> GatewayCodec::DecodeWatch(std::string_view response) const {
  return DecodeResponse(response, [this](const Json& message) -> Result<std::vector<KeyChange>> {
    if (const Revision revision = GetInteger(message, "compact_revision"); revision != 0) {
      return Status(StatusCode::kOutOfRange, "revisions below {} were compacted", revision);
    }
    if (message.value("canceled", false)) {
      return Status(StatusCode::kUnavailable, "the watch was cancelled: {}",
                    message.value("cancel_reason", ""));
    }
    std::vector<KeyChange> changes;
    for (const Json& event : GetArray(message, "events")) {
      const Json& entry = event.at("kv");
      KeyChange& change = changes.emplace_back();
      change.key = GetBytes(entry, "key").substr(prefix_.size());
      if (event.value("type", "PUT") == "PUT") change.value = GetBytes(entry, "value");
      change.revision = GetInteger(entry, "mod_revision");
    }
    return changes;
  });
}

Result<SessionId> GatewayCodec::DecodeLeaseGrant(std::string_view response) {
  return DecodeResponse(response, [](const Json& message) -> Result<SessionId> {
    if (const SessionId session = GetInteger(message, "ID"); session != 0) return session;
    throw std::invalid_argument("no lease ID");
  });
}

Status GatewayCodec::DecodeLeaseRenewal(std::string_view response) {
  return DecodeResponse(response, [](const Json& message) -> Status {
    if (GetInteger(message, "TTL") > 0) return {};
    return {StatusCode::kNotFound, "the session has ended"};
  });
}

Status GatewayCodec::DecodeEmpty(std::string_view response) {
  return DecodeResponse(response, [](const Json&) { return Status(); });
}

Result<EtcdMemberStatus> GatewayCodec::DecodeMemberStatus(std::string_view response) {
  return DecodeResponse(response, [](const Json& message) -> Result<EtcdMemberStatus> {
    const auto leader_id = GetInteger<uint64_t>(message, "leader");
    return EtcdMemberStatus{
        .cluster_id = GetInteger<uint64_t>(message.at("header"), "cluster_id"),
        .leader_id = leader_id,
        .raft_term = GetInteger<uint64_t>(message, "raftTerm"),
        .has_leader = leader_id != 0,
        .is_leader = leader_id == GetInteger<uint64_t>(message.at("header"), "member_id"),
        .revision = GetInteger(message.at("header"), "revision"),
        .database_bytes = GetInteger<uint64_t>(message, "dbSize"),
        .alarms = GetArray(message, "errors").dump()};
  });
}

uint64_t GatewayCodec::DecodeClusterId(std::string_view response) {
  if (response.starts_with(kGrpcUncompressedFlag)) {
    response.remove_prefix(std::min(response.size(), 1 + sizeof(uint32_t)));
    proto::EtcdRangeResponse::HeaderOnly message;
    return message.ParseFromArray(response.data(), static_cast<int>(response.size()))
               ? message.header().cluster_id()
               : 0;
  }
  const Result<uint64_t> cluster_id =
      DecodeResponse(response, [](const Json& message) -> Result<uint64_t> {
        return GetInteger<uint64_t>(message.at("header"), "cluster_id");
      });
  return cluster_id.ok() ? *cluster_id : 0;
}

Status GatewayCodec::DecodeCompaction(std::string_view response) {
  const Status status = DecodeEmpty(response);
  return status.message().ends_with("has been compacted") ? Status() : status;
}

Status GatewayCodec::DecodeMaintenance(std::string_view response) {
  return DecodeResponse(response, [](const Json&) { return Status(); }, /*has_header=*/false);
}

Result<std::vector<uint64_t>> GatewayCodec::DecodeNoSpaceAlarms(std::string_view response) {
  return DecodeResponse(
      response,
      [](const Json& message) -> Result<std::vector<uint64_t>> {
        std::vector<uint64_t> member_ids;
        for (const Json& alarm : GetArray(message, "alarms")) {
          if (alarm.value("alarm", "") != "NOSPACE") continue;
          member_ids.push_back(GetInteger<uint64_t>(alarm, "memberID"));
        }
        return member_ids;
      },
      /*has_header=*/false);
}

Result<uint64_t> GatewayCodec::DecodeQuotaMetric(std::string_view metrics) {
  constexpr std::string_view kLinePrefix = "\netcd_server_quota_backend_bytes ";
  if (const size_t start = metrics.find(kLinePrefix); start != std::string_view::npos) {
    metrics.remove_prefix(start + kLinePrefix.size());
    if (double quota_bytes = 0;
        absl::SimpleAtod(std::string(metrics.substr(0, metrics.find('\n'))), &quota_bytes)) {
      return static_cast<uint64_t>(std::max(quota_bytes, 0.0));
    }
  }
  return Status(StatusCode::kUnavailable, "/metrics has no etcd_server_quota_backend_bytes");
}

}  // namespace cleat
