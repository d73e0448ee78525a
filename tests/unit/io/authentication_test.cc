#include <fstream>
#include <thread>

#include "unit/io/test_node.h"

namespace cleat {
namespace {

class AuthenticationTest : public testing::Test {
 protected:
  // Returns the reason for which a client with `options` cannot reach the server.
  Status GetRefusal(const IoOptions& options, Role expected_role = Role::kChunkserver) {
    TestNode client(options);
    client.Send(client.Connect(endpoint_, expected_role), MakeMessage("refused", kMiB));
    Status reason = client.WaitForDisconnect();
    EXPECT_EQ(server_.CountPendingMessages(), 0);
    return reason;
  }

  // Returns what the server learns from a new connection of `client`.
  PeerIdentity Authenticate(TestNode& client) {
    client.Send(client.Connect(endpoint_), {});
    return server_.WaitForMessage().peer;
  }

  const PeerIdentity writer_ = {Role::kWriter, VolumeId{7}, "writer"};
  TestAuthority authority_;
  TestNode server_{{.tls = authority_.Issue({.role = Role::kChunkserver, .name = "server"})}};
  Endpoint endpoint_ = server_.Listen();
};

TEST_F(AuthenticationTest, ServerLearnsTheIdentityInTheCertificate) {
  const TlsFiles files = authority_.Issue(writer_);
  TestNode client({.tls = files});
  const PeerIdentity peer = Authenticate(client);
  EXPECT_EQ(peer.role, Role::kWriter);
  EXPECT_EQ(peer.volume, VolumeId{7});
  EXPECT_EQ(peer.name, "writer");
  EXPECT_EQ(peer.credential_id, ReadCertificate(files.certificate)->identity.credential_id);
}

TEST_F(AuthenticationTest, ClientIsServedDuringEndlessBacklogFromChunkserver) {
  server_.SetHandler([](Channel& channel, const Message& message) {
    std::this_thread::sleep_for(100us);
    if (channel.GetPeer().role == Role::kChunkserver) EchoMessage(channel, message);
  });
  TestNode peer({.tls = authority_.Issue({.role = Role::kChunkserver, .name = "peer"})});
  peer.SetHandler(EchoMessage);
  Channel& channel = peer.Connect(endpoint_);
  for (int count = 0; count < 200; ++count) peer.Send(channel, MakeMessage("append", 16 * kKiB));
  peer.WaitForMessage();
  TestNode client({.tls = authority_.Issue(writer_)});
  client.Send(client.Connect(endpoint_), MakeMessage("request"));
  Role role = Role::kChunkserver;
  for (int count = 0; count < 10'000 && role == Role::kChunkserver; ++count) {
    role = server_.WaitForMessage().peer.role;
  }
  EXPECT_EQ(role, Role::kWriter);
}

TEST_F(AuthenticationTest, ClientOfAnotherAuthorityIsRefused) {
  const TestAuthority other;
  TlsFiles files = other.Issue(writer_);
  files.authority = authority_.GetFiles().certificate;
  EXPECT_THAT(GetRefusal({.tls = files}), HasError(StatusCode::kPermissionDenied, "rejected"));
}

TEST_F(AuthenticationTest, ServerOfAnotherAuthorityIsRefused) {
  const TestAuthority other;
  TlsFiles files = authority_.Issue(writer_);
  files.authority = other.GetFiles().certificate;
  EXPECT_THAT(GetRefusal({.tls = files}),
              HasError(StatusCode::kPermissionDenied, "certificate is not acceptable"));
}

TEST_F(AuthenticationTest, ServerWithAnotherRoleIsRefused) {
  EXPECT_THAT(GetRefusal({.tls = authority_.Issue(writer_)}, Role::kController),
              HasError(StatusCode::kPermissionDenied, "role chunkserver; expected controller"));
}

TEST_F(AuthenticationTest, PlaintextAndTlsDoNotConnect) {
  EXPECT_THAT(GetRefusal({}), HasError(StatusCode::kPermissionDenied,
                                       "the client uses plaintext and the server uses TLS"));
  TestNode plaintext_server({});
  endpoint_ = plaintext_server.Listen();
  EXPECT_THAT(GetRefusal({.tls = authority_.Issue(writer_)}),
              HasError(StatusCode::kPermissionDenied, "the server uses plaintext"));
  EXPECT_EQ(plaintext_server.CountPendingMessages(), 0);
}

TEST_F(AuthenticationTest, ExpirationEndsTheConnectionAndRefusesTheNext) {
  const TlsFiles files = authority_.Issue(writer_, 8s);
  TestNode client({.tls = files});
  Authenticate(client);
  EXPECT_THAT(server_.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "expired"));
  EXPECT_THAT(GetRefusal({.tls = files}), HasError(StatusCode::kPermissionDenied, "expired"));
}

TEST_F(AuthenticationTest, ReplacedCredentialIsUsedAndAnUnusableOneIsIgnored) {
  const TlsFiles files = authority_.Issue(writer_);
  TestNode client({.tls = files});
  const uint64_t first_id = Authenticate(client).credential_id;
  authority_.Issue(writer_);
  const uint64_t second_id = Authenticate(client).credential_id;
  EXPECT_NE(second_id, first_id);
  std::ofstream(files.certificate) << "truncated";
  EXPECT_EQ(Authenticate(client).credential_id, second_id);
}

TEST_F(AuthenticationTest, AuthorityAddedToTheTrustedFileIsAccepted) {
  const TestAuthority other;
  std::ofstream(authority_.GetFiles().certificate, std::ios::app)
      << std::ifstream(other.GetFiles().certificate).rdbuf();
  TlsFiles files = other.Issue(writer_);
  files.authority = authority_.GetFiles().certificate;
  TestNode client({.tls = files});
  EXPECT_EQ(Authenticate(client).name, "writer");
}

}  // namespace
}  // namespace cleat
