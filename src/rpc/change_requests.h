#pragma once

// The requests that change the metadata on a command's behalf. See controller/change_ledger.h.

#include <string_view>

#include "rpc/change_ticket.pb.h"
#include "rpc/wire.h"

namespace cleat {

inline constexpr Method<proto::BeginChangeRequest, proto::BeginChangeResponse> kBeginChange{
    119, kWriters};

template <typename Request>
concept ChangeRequest = requires(Request request) { request.mutable_ticket(); };

// False for the forms that only report progress or a plan.
template <ChangeRequest Request>
bool IsChange(const Request& request) {
  if constexpr (requires { request.is_poll(); }) return !request.is_poll();
  if constexpr (requires { request.chunk_indexes(); }) return !request.chunk_indexes().empty();
  return true;
}

// Returns the name that the request's `volume_id` must belong to, if it has both.
template <ChangeRequest Request>
std::string_view GetVolumeName(const Request& request) {
  if constexpr (requires { request.volume_name(); }) {
    return request.volume_name();
  } else if constexpr (requires { request.name(); } && requires { request.volume_id(); }) {
    return request.name();
  } else {
    return {};
  }
}

}  // namespace cleat
