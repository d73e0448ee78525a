#pragma once

#include <optional>
#include <string>

#include "rpc/wire.h"

namespace cleat {

Envelope GetEnvelope(const Message& message);

// Returns the packet if `message` is that notification.
template <typename Body>
std::optional<Packet<Body>> MatchMessage(const Message& message, Notification<Body> notification) {
  const Envelope envelope = GetEnvelope(message);
  if (envelope.method_id != notification.id || envelope.kind != MessageKind::kNotification) {
    return std::nullopt;
  }
  return DecodeMessage<Body>(message);
}

// Returns the packet if `message` is a request for that method.
template <typename Request, typename Response>
std::optional<Packet<Request>> MatchMessage(const Message& message,
                                            Method<Request, Response> method) {
  const Envelope envelope = GetEnvelope(message);
  if (envelope.method_id != method.id || envelope.kind != MessageKind::kRequest) {
    return std::nullopt;
  }
  return DecodeMessage<Request>(message);
}

// Returns the packet if `message` is a successful response of that method.
template <typename Request, typename Response>
std::optional<Packet<Response>> MatchResponse(const Message& message,
                                              Method<Request, Response> method) {
  const Envelope envelope = GetEnvelope(message);
  if (envelope.method_id != method.id || envelope.kind != MessageKind::kResponse ||
      envelope.IsError()) {
    return std::nullopt;
  }
  return DecodeMessage<Response>(message);
}

// One line for a log.
std::string DescribeMessage(const Message& message);

}  // namespace cleat
