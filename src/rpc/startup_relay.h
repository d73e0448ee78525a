#pragma once

// A node that starts while it is cut off from the controllers registers through a peer. The
// messages are encrypted with a key that only the node and the controllers have, so the peer can
// neither act as the node nor forge a response. It can only drop, delay or repeat a message.

#include <optional>
#include <random>
#include <string>

#include "rpc/startup_relay.pb.h"
#include "rpc/wire.h"

namespace cleat {

inline constexpr size_t kRelayKeyBytes = 32;

// The node calls its peer, which makes the same call to the leader.
inline constexpr Method<proto::SealedMessage, proto::SealedMessage> kRelaySealedMessage{
    60, kChunkservers};

// `key` has kRelayKeyBytes. `random` gives the nonce, which need only be unique.
std::string SealHeader(std::string_view key, std::string_view header, std::mt19937_64& random);
// Returns nothing unless `sealed` is a result of SealHeader with `key`, for a message of `kind`.
std::optional<Buffer> UnsealHeader(std::string_view key, std::string_view sealed, MessageKind kind);

}  // namespace cleat
