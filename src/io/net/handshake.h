#pragma once

// Connection set-up. The client sends a Preamble, the server answers with its own, and each checks
// the other's. The client then sends a ClusterSelection. The TLS handshake follows, unless both use
// plaintext.

#include <array>
#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "io/net/checksum_stream.h"
#include "io/net/socket.h"
#include "io/network.h"
#include "io/tls/tls_context.h"
#include "io/tls/tls_stream.h"

namespace cleat {

inline constexpr uint16_t kTransportVersion = 2;

// Its size, `magic` and `version` are the same in every version.
struct Preamble {
  std::array<char, 8> magic = {'C', 'L', 'E', 'A', 'T', 'N', 'E', 'T'};
  uint16_t version = kTransportVersion;
  uint8_t uses_tls = 0;
  uint8_t is_server = 0;      // Unauthenticated: it only selects a queue of the HandshakeWorker.
  uint32_t thread_index = 0;  // From the client: the one requested. From the server: its highest.
};

struct ClusterSelection {
  uint64_t cluster_id = 0;  // See Endpoint.
  uint64_t crc = 0;         // Of the client's Preamble and `cluster_id`.
};

ClusterSelection MakeClusterSelection(const Preamble& client, uint64_t cluster_id);

// An authenticated connection that is ready for frames. It may move to another thread.
struct EstablishedSocket {
  UniqueFd fd;
  std::unique_ptr<TlsStream> tls;  // Null in plaintext mode.
  ChecksumStream checksums;        // Used only in plaintext mode.
  PeerIdentity peer = {.role = Role::kUnrestricted};
  // When the first certificate of the peer's chain expires.
  std::optional<std::chrono::sys_seconds> expiration_time;
  uint32_t thread_index = 0;
};

Task<Result<Preamble>> ReceivePreamble(AsyncSocket& socket);

// `tls` is null in plaintext mode, in which `expected_role` is not checked.
Task<Result<EstablishedSocket>> RunClientHandshake(AsyncSocket& socket, TlsContext* tls,
                                                   const Endpoint& endpoint, Role expected_role,
                                                   bool is_server);
// `tls_by_thread` has one entry for each thread index. Either all are null or none is.
Task<Result<EstablishedSocket>> RunServerHandshake(AsyncSocket& socket, Preamble client,
                                                   std::span<TlsContext* const> tls_by_thread);

// The server's TLS handshake alone, for a protocol that has its own preamble. On success,
// `own_credential` is the certificate that the server presented.
Task<Result<EstablishedSocket>> AcceptTls(AsyncSocket& socket, TlsContext& tls,
                                          OwnCredential& own_credential);

}  // namespace cleat
