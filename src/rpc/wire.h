#pragma once

// Encoding of a Message header: an Envelope, then a body (a fixed-layout struct with an optional
// trailer, or a protocol buffer). The transport checks the protocol version when it connects.

#include <google/protobuf/message_lite.h>

#include <concepts>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/buffer.h"
#include "io/network.h"
#include "rpc/access.h"

namespace google::protobuf {
class Descriptor;
}

namespace cleat {

enum class MessageKind : uint16_t { kNotification = 1, kRequest = 2, kResponse = 3 };

struct Envelope {
  static constexpr uint16_t kUrgentFlag = 1;

  bool IsError() const { return kind == MessageKind::kResponse && status_code != 0; }
  bool IsUrgent() const {
    return kind != MessageKind::kResponse && (status_code & kUrgentFlag) != 0;
  }

  uint16_t method_id = 0;
  MessageKind kind = MessageKind::kNotification;
  // If not zero, the body of a response is the error message. The other kinds have flags here,
  // which release 0.2.0 ignores.
  uint16_t status_code = 0;
  // The class of the sender's channel, which the recipient's side adopts. Zero in a response.
  WorkClass work_class = WorkClass::kForeground;
  uint8_t allows_relay = 0;  // See Channel::AllowsRelay.
  uint64_t call_id = 0;
};

// The body of a message that has none.
struct Empty {};

// A body to which releases append fields. Those that the sender does not know are zero.
template <typename Body>
concept ExtensibleBody = FixedLayout<Body> && Body::kIsExtensible;

// A body of variable length that has no trailer.
template <typename Body>
concept SelfEncodingBody = requires(const Body& body, char* output, std::string_view bytes) {
  { body.GetEncodedBytes() } -> std::same_as<size_t>;
  body.Encode(output);
  { Body::Decode(bytes) } -> std::same_as<std::optional<Body>>;
};

// Method IDs: 1-19 client to chunkserver, 20-49 and 240-249 between shards, 50-69 heartbeats and
// leases, 70-239 other controller methods.
template <typename Body>
struct Notification {
  uint8_t id;
  RoleSet senders;
};

template <typename RequestBody, typename ResponseBody>
struct Method {
  uint8_t id;
  RoleSet senders;
};

// A decoded message.
template <typename Body>
struct Packet {
  Body body;
  Buffer payload;
  Buffer trailer;              // Header bytes after a fixed-layout body.
  PayloadChecksums checksums;  // See Message.
  bool is_urgent = false;      // See Message. Never set in a received response.
};

// Returns a header that holds `envelope`, followed by `body_bytes` uninitialized bytes.
Buffer AllocateHeader(const Envelope& envelope, size_t body_bytes);
Buffer EncodeHeader(const Envelope& envelope, std::string_view body, std::string_view trailer);
// Equal bodies give equal bytes, map fields included, because the simulator's trace hashes them.
Buffer EncodeHeader(const Envelope& envelope, const google::protobuf::MessageLite& body);

// Fails if `message` is from a writer's or reader's credential, and its body of `type` has more
// values than any of their requests needs. Parsing 16 MiB of empty ones would take up to a second.
Status CheckValueCount(const PeerIdentity& sender, const google::protobuf::Descriptor& type,
                       const Message& message);

template <typename Body>
Message EncodeMessage(Envelope envelope, Packet<Body> packet) {
  if (packet.is_urgent && envelope.kind != MessageKind::kResponse) {
    envelope.status_code |= Envelope::kUrgentFlag;
  }
  Buffer header;
  if constexpr (SelfEncodingBody<Body>) {
    header = AllocateHeader(envelope, packet.body.GetEncodedBytes());
    packet.body.Encode(header.data() + sizeof(Envelope));
  } else if constexpr (FixedLayout<Body>) {
    header = EncodeHeader(envelope, ViewBytes(packet.body), packet.trailer.view());
  } else {
    header = EncodeHeader(envelope, packet.body);
  }
  return {.header = std::move(header),
          .payload = std::move(packet.payload),
          .is_urgent = packet.is_urgent};
}

// `message.header` holds at least an Envelope. Returns nothing if the body is malformed.
template <typename Body>
std::optional<Packet<Body>> DecodeMessage(Message message) {
  std::string_view bytes = message.header.view();
  Packet<Body> packet;
  packet.is_urgent = ConsumeStruct<Envelope>(bytes).value().IsUrgent();
  packet.payload = std::move(message.payload);
  packet.checksums = std::move(message.checksums);
  if constexpr (SelfEncodingBody<Body>) {
    const std::optional<Body> body = Body::Decode(bytes);
    if (!body) return std::nullopt;
    packet.body = *body;
  } else if constexpr (ExtensibleBody<Body>) {
    bytes.copy(reinterpret_cast<char*>(&packet.body), sizeof(Body));
  } else if constexpr (FixedLayout<Body>) {
    const std::optional<Body> body = ConsumeStruct<Body>(bytes);
    if (!body) return std::nullopt;
    packet.body = *body;
    packet.trailer = Buffer::CopyFrom(bytes);
  } else if (!packet.body.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  return packet;
}

}  // namespace cleat
