#include "rpc/controller_client.h"

#include <algorithm>

namespace cleat {
namespace {

// Each may take a whole timeout, so a round of many controllers would exceed the stall bound.
constexpr size_t kMaxFailuresBeforeFallback = 3;

std::string ListCauses(const std::vector<Status>& failures) {
  std::string causes;
  for (const Status& failure : failures) {
    if (!failure.ok()) causes += fmt::format("; {}", failure);
  }
  return causes;
}

}  // namespace

ControllerClient::ControllerClient(Runtime& runtime, Rpc& rpc, std::vector<std::string> addresses)
    : runtime_(runtime), rpc_(rpc), addresses_(std::move(addresses)) {
  CLEAT_CHECK(!addresses_.empty());
  for (const std::string& address : addresses_) {
    channels_.push_back(runtime.network.Connect({address}, Role::kController));
  }
}

bool ControllerClient::IsRetryable(const Status& status) {
  return status.code() == StatusCode::kNotLeader || status.code() == StatusCode::kTimeout ||
         status.code() == StatusCode::kUnavailable || status.code() == StatusCode::kPeerRejected;
}

Status ControllerClient::AddAddress(const std::string& address, const Status& status) {
  if (status.message().starts_with(address)) return {status.code(), "controller {}", status};
  return status.WithContext(fmt::format("controller {}", address));
}

Status ControllerClient::CheckNotAllRejected(const std::vector<Status>& failures) {
  if (std::ranges::count(failures, StatusCode::kPeerRejected, &Status::code) < std::ssize(failures))
    return {};
  return {StatusCode::kPermissionDenied, "authentication failed with every controller{}",
          ListCauses(failures)};
}

Status ControllerClient::MakeTimeoutError(Duration timeout, const std::vector<Status>& failures) {
  return {StatusCode::kTimeout, "no controller leader accepted the request within {} ms{}",
          timeout / 1ms, ListCauses(failures)};
}

Status ControllerClient::ChangeState::ExplainFailure(const Status& status) const {
  if (status.ok() || !is_sent) return status;
  return {status.code(), "{}; the outcome is unknown: the request may have taken effect", status};
}

bool ControllerClient::IsUnknownMethod(const Status& status) {
  return status.code() == StatusCode::kInvalidArgument &&
         status.message().starts_with("unknown method");
}

Status ControllerClient::HandleFailure(size_t index, const Status& status) {
  relay_selector_.HandleCallStatus(status);
  // A node gets kConflict from a controller that leads another cluster.
  const bool should_switch = IsRetryable(status) || status.code() == StatusCode::kConflict;
  if (should_switch && leader_index_ == index) {
    leader_index_ = (index + 1) % channels_.size();
    uses_fallback_ = fallback_ && leader_index_ % kMaxFailuresBeforeFallback == 0;
  }
  return IsRetryable(status) ? AddAddress(addresses_[index], status) : status;
}

}  // namespace cleat
