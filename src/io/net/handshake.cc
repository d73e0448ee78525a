#include "io/net/handshake.h"

#include <openssl/err.h>

#include "base/memory_reserve.h"
#include "io/tls/authority_trust.h"
#include "io/tls/identity_uri.h"

namespace cleat {
namespace {

Status CheckPreambles(const Preamble& client, const Preamble& server) {
  if (client.version != server.version) {
    return {StatusCode::kUnsupportedVersion,
            "the client uses transport version {} and the server uses version {}", client.version,
            server.version};
  }
  if (client.uses_tls != server.uses_tls) {
    return {StatusCode::kPermissionDenied, "the client uses {} and the server uses {}",
            client.uses_tls != 0 ? "TLS" : "plaintext", server.uses_tls != 0 ? "TLS" : "plaintext"};
  }
  if (client.thread_index > server.thread_index) {
    return {StatusCode::kUnavailable, "thread index {} exceeds the server's highest, {}",
            client.thread_index, server.thread_index};
  }
  return {};
}

Task<Result<uint64_t>> ReceiveClusterId(AsyncSocket& socket, Preamble client) {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::string bytes,
                            co_await socket.ReceiveExactly(sizeof(ClusterSelection)));
  std::string_view view = bytes;
  const ClusterSelection selection = *ConsumeStruct<ClusterSelection>(view);
  if (selection.crc == MakeClusterSelection(client, selection.cluster_id).crc) {
    co_return selection.cluster_id;
  }
  co_return Status(StatusCode::kCorruptData, "the preamble does not match its checksum");
}

Status MakeCertificateError(std::string_view cause) {
  return {StatusCode::kPermissionDenied, "the peer's certificate is not acceptable: {}", cause};
}

// Returns kPermissionDenied if either side rejected the other's certificate.
Status TakeHandshakeError(const SSL& ssl) {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  Status status = TakeOpenSslError(StatusCode::kUnavailable, "TLS handshake");
  if (const long result = SSL_get_verify_result(&ssl); result != X509_V_OK) {
    return MakeCertificateError(X509_verify_cert_error_string(result));
  }
  const int alert = reason - SSL_AD_REASON_OFFSET;
  return alert >= 0 && alert <= UINT8_MAX ? MakeAlertError(alert) : status;
}

std::string TakeOutput(SSL& ssl) {
  BIO* bio = SSL_get_wbio(&ssl);
  std::string output(BIO_ctrl_pending(bio), '\0');
  BIO_read(bio, output.data(), static_cast<int>(output.size()));
  return output;
}

// Reads exactly one record, so that data after the handshake stays in the socket.
Task<Status> ReceiveRecord(AsyncSocket& socket, SSL& ssl) {
  CLEAT_CO_ASSIGN_OR_RETURN(std::string record,
                            co_await socket.ReceiveExactly(SSL3_RT_HEADER_LENGTH));
  const size_t body_bytes = TlsStream::GetRecordBytes(record) - record.size();
  CLEAT_CO_ASSIGN_OR_RETURN(const std::string body, co_await socket.ReceiveExactly(body_bytes));
  record += body;
  MemoryReserve::RetryAllocation([&] {
    return BIO_write(SSL_get_rbio(&ssl), record.data(), static_cast<int>(record.size())) > 0;
  });
  co_return Status();
}

BIO* CreateMemoryBio() {
  BIO* bio = nullptr;
  MemoryReserve::RetryAllocation([&] { return (bio = BIO_new(BIO_s_mem())) != nullptr; });
  return bio;
}

Task<Status> ExchangeTlsMessages(AsyncSocket& socket, SSL& ssl) {
  SSL_set_bio(&ssl, CreateMemoryBio(), CreateMemoryBio());
  while (true) {
    ERR_clear_error();
    const int result = SSL_do_handshake(&ssl);
    const bool failed = result != 1 && SSL_get_error(&ssl, result) != SSL_ERROR_WANT_READ;
    const Status status = failed ? TakeHandshakeError(ssl) : Status();
    const Status sent = co_await socket.SendAll(TakeOutput(ssl));  // After a failure: the alert.
    CLEAT_CO_RETURN_IF_ERROR(status);
    if (result == 1 || !sent.ok()) co_return sent;
    CLEAT_CO_RETURN_IF_ERROR(co_await ReceiveRecord(socket, ssl));
  }
}

// One authority may sign for several clusters, each of which has its own credential directory. A
// second authority is trusted only on purpose, as while it replaces the first.
Status CheckSameDirectory(X509& own, X509& peer, uint64_t peer_directory_id) {
  if (peer_directory_id == 0 || !HaveSameIssuer(own, peer)) return {};
  CLEAT_ASSIGN_OR_RETURN(const CertificateInfo info, GetCertificateInfo(own));
  const uint64_t own_id = info.identity.directory_id;
  if (own_id == 0 || own_id == peer_directory_id) return {};
  return {StatusCode::kPermissionDenied,
          "it belongs to another cluster: its credential directory has the ID {:016x}, and that of "
          "this process's certificate has {:016x}",
          peer_directory_id, own_id};
}

Result<CertificateInfo> GetPeerInfo(const SSL& ssl) {
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(&ssl);
  CLEAT_CHECK(sk_X509_num(chain) > 0);
  CLEAT_ASSIGN_OR_RETURN(CertificateInfo info, GetCertificateInfo(*sk_X509_value(chain, 0)));
  CLEAT_RETURN_IF_ERROR(CheckSameDirectory(*SSL_get_certificate(&ssl), *sk_X509_value(chain, 0),
                                           info.identity.directory_id));
  info.expiration_time = GetPeerExpiration(ssl).GetEarliestTime();
  return info;
}

// `set_side` is SSL_set_connect_state or SSL_set_accept_state. `own_credential` may be null.
Task<Result<EstablishedSocket>> EstablishSocket(AsyncSocket& socket, TlsContext* tls,
                                                void (*set_side)(SSL*), uint32_t thread_index,
                                                OwnCredential* own_credential = nullptr) {
  if (tls == nullptr) {
    co_return EstablishedSocket{.fd = socket.ReleaseFd(), .thread_index = thread_index};
  }
  TrafficSecrets secrets;
  const OpenSslPtr<SSL> ssl = tls->CreateSsl(secrets);
  set_side(ssl.get());
  CLEAT_CO_RETURN_IF_ERROR(co_await ExchangeTlsMessages(socket, *ssl));
  const Result<CertificateInfo> peer = GetPeerInfo(*ssl);
  if (!peer.ok()) co_return MakeCertificateError(peer.status().message());
  if (own_credential != nullptr) *own_credential = DescribeOwnCredential(*ssl);
  CLEAT_CHECK(secrets.client && secrets.server);
  auto stream = SSL_is_server(ssl.get()) == 1
                    ? std::make_unique<TlsStream>(*secrets.server, *secrets.client)
                    : std::make_unique<TlsStream>(*secrets.client, *secrets.server);
  co_return EstablishedSocket{.fd = socket.ReleaseFd(),
                              .tls = std::move(stream),
                              .peer = peer->identity,
                              .expiration_time = peer->expiration_time,
                              .thread_index = thread_index};
}

}  // namespace

ClusterSelection MakeClusterSelection(const Preamble& client, uint64_t cluster_id) {
  return {cluster_id, ComputeCrc32c(ViewBytes(cluster_id), ComputeCrc32c(ViewBytes(client)))};
}

Task<Result<Preamble>> ReceivePreamble(AsyncSocket& socket) {
  CLEAT_CO_ASSIGN_OR_RETURN(const std::string bytes,
                            co_await socket.ReceiveExactly(sizeof(Preamble)));
  std::string_view view = bytes;
  const Preamble preamble = *ConsumeStruct<Preamble>(view);
  if (preamble.magic == Preamble().magic) co_return preamble;
  co_return Status(StatusCode::kUnavailable, "the peer does not use the Cleat protocol");
}

Task<Result<EstablishedSocket>> RunClientHandshake(AsyncSocket& socket, TlsContext* tls,
                                                   const Endpoint& endpoint, Role expected_role,
                                                   bool is_server) {
  const Preamble client = {
      .uses_tls = tls != nullptr, .is_server = is_server, .thread_index = endpoint.thread_index};
  CLEAT_CO_RETURN_IF_ERROR(co_await socket.SendAll(std::string(ViewBytes(client))));
  CLEAT_CO_ASSIGN_OR_RETURN(const Preamble server, co_await ReceivePreamble(socket));
  CLEAT_CO_RETURN_IF_ERROR(CheckPreambles(client, server));
  const ClusterSelection selection = MakeClusterSelection(client, endpoint.cluster_id);
  CLEAT_CO_RETURN_IF_ERROR(co_await socket.SendAll(std::string(ViewBytes(selection))));
  CLEAT_CO_ASSIGN_OR_RETURN(
      EstablishedSocket established,
      co_await EstablishSocket(socket, tls, SSL_set_connect_state, endpoint.thread_index));
  if (tls != nullptr && established.peer.role != expected_role) {
    co_return Status(StatusCode::kPermissionDenied, "the server has the role {}; expected {}",
                     GetRoleName(established.peer.role), GetRoleName(expected_role));
  }
  co_return established;
}

Task<Result<EstablishedSocket>> AcceptTls(AsyncSocket& socket, TlsContext& tls,
                                          OwnCredential& own_credential) {
  return EstablishSocket(socket, &tls, SSL_set_accept_state, /*thread_index=*/0, &own_credential);
}

Task<Result<EstablishedSocket>> RunServerHandshake(AsyncSocket& socket, Preamble client,
                                                   std::span<TlsContext* const> tls_by_thread) {
  const Preamble server = {.uses_tls = tls_by_thread.front() != nullptr,
                           .thread_index = static_cast<uint32_t>(tls_by_thread.size() - 1)};
  CLEAT_CO_RETURN_IF_ERROR(co_await socket.SendAll(std::string(ViewBytes(server))));
  CLEAT_CO_RETURN_IF_ERROR(CheckPreambles(client, server));
  CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t cluster_id, co_await ReceiveClusterId(socket, client));
  CLEAT_CO_ASSIGN_OR_RETURN(EstablishedSocket established,
                            co_await EstablishSocket(socket, tls_by_thread[client.thread_index],
                                                     SSL_set_accept_state, client.thread_index));
  if (established.peer.cluster_id == 0) established.peer.cluster_id = cluster_id;
  co_return established;
}

}  // namespace cleat
