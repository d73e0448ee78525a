#include "io/tls/credentials.h"

#include <fstream>

#include "io/tls/identity_uri.h"
#include "io/tls/openssl_support.h"
#include "unit/io/io_test_support.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

constexpr fs::perms kOwnerOnly = fs::perms::owner_read | fs::perms::owner_write;

TEST(CredentialsTest, CertificateCarriesIdentityHostsAndLifetime) {
  const TestAuthority authority;
  const fs::path path = authority.GetPath("writer.pem");
  const CredentialSpec spec = {.identity = {Role::kWriter, VolumeId{42}, "a/b,URI:c %\n\xc3\xa9"},
                               .hosts = {"localhost", "127.0.0.1", "::1"},
                               .lifetime = 1h};
  const Result<CertificateInfo> issued = IssueCredential(authority.GetFiles(), spec, path);
  ASSERT_THAT(issued, IsOk());

  const CertificateInfo info = *ReadCertificate(path);
  EXPECT_EQ(info.identity.role, Role::kWriter);
  EXPECT_EQ(info.identity.volume, VolumeId{42});
  EXPECT_EQ(info.identity.name, spec.identity.name);
  EXPECT_NE(info.identity.credential_id, 0);
  EXPECT_EQ(info.identity.credential_id, issued->identity.credential_id);
  EXPECT_LT(std::chrono::abs(info.expiration_time - (std::chrono::system_clock::now() + 1h)), 5min);
  const auto chain = *LoadCertificates(path);
  EXPECT_EQ(X509_check_host(chain[0].get(), "localhost", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_ip_asc(chain[0].get(), "::1", 0), 1);
  EXPECT_EQ(X509_check_ca(chain[0].get()), 0);
  EXPECT_EQ(fs::status(path).permissions(), kOwnerOnly);
  EXPECT_EQ(fs::status(authority.GetFiles().private_key).permissions(), kOwnerOnly);
}

TEST(CredentialsTest, AuthorityFilesAreNeverOverwritten) {
  const TestAuthority authority;
  const AuthorityFiles& files = authority.GetFiles();
  const CredentialSpec spec = {.identity = {.role = Role::kAdministrator}};
  EXPECT_THAT(CreateAuthority(files, "second"), HasError(StatusCode::kAlreadyExists, "authority"));
  EXPECT_THAT(IssueCredential(files, spec, files.private_key),
              HasError(StatusCode::kInvalidArgument, "a file of the authority"));
  EXPECT_THAT(IssueCredential(files, spec, authority.GetPath("administrator.pem")), IsOk());
}

TEST(CredentialsTest, InvalidSpecsAreRefused) {
  const TestAuthority authority;
  const std::vector<std::pair<CredentialSpec, std::string>> cases = {
      {{.identity = {.role = Role::kUnrestricted}}, "unrestricted"},
      {{.identity = {.role = Role::kReader}}, "volume ID 0"},
      {{.identity = {Role::kController, VolumeId{3}}}, "volume ID 3"},
      {{.identity = {.role = Role::kController, .name = std::string(256, 'x')}}, "256 bytes"},
      {{.identity = {.role = Role::kController}, .hosts = {"a b"}}, "a b"},
      {{.identity = {.role = Role::kController}, .lifetime = 0s}, "lifetime"}};
  for (const auto& [spec, message] : cases) {
    EXPECT_THAT(IssueCredential(authority.GetFiles(), spec, authority.GetPath("output.pem")),
                HasError(StatusCode::kInvalidArgument, message));
  }
  EXPECT_FALSE(fs::exists(authority.GetPath("output.pem")));
}

TEST(CredentialsTest, UnusableFilesAreNamedInTheError) {
  const TestAuthority authority;
  const TestAuthority other;
  const CredentialSpec spec = {.identity = {.role = Role::kAdministrator, .name = "leaf"}};
  const fs::path leaf = authority.Issue(spec.identity).certificate;
  const fs::path output = authority.GetPath("output.pem");
  std::ofstream(authority.GetPath("text.pem")) << "not PEM";
  constexpr StatusCode kCode = StatusCode::kInvalidArgument;

  EXPECT_THAT(ReadCertificate(authority.GetPath("absent.pem")), HasError(kCode, "absent.pem"));
  EXPECT_THAT(ReadCertificate(authority.GetPath("text.pem")), HasError(kCode, "text.pem"));
  EXPECT_THAT(ReadCertificate(authority.GetFiles().certificate), HasError(kCode, "cleat:"));
  EXPECT_THAT(IssueCredential({leaf, leaf}, spec, output),
              HasError(kCode, "not a certificate auth"));
  EXPECT_THAT(IssueCredential({authority.GetFiles().certificate, other.GetFiles().private_key},
                              spec, output),
              HasError(kCode, "is not the key of"));
  EXPECT_THAT(IoThread::Start("test", {.tls = TlsFiles{authority.GetFiles().certificate, leaf,
                                                       other.GetFiles().private_key}}),
              HasError(kCode, "leaf.pem"));
}

TEST(CredentialsTest, SigningRequestIsSignedByItsKeyAndHasTheIdentity) {
  const TemporaryDirectory directory;
  const CredentialSpec spec = {.identity = {.role = Role::kChunkserver, .name = "node-1"}};
  const fs::path key_path = directory.GetPath("node.key");
  const fs::path request_path = directory.GetPath("node.csr");
  ASSERT_THAT(CreateSigningRequest(spec, key_path, request_path), IsOk());

  const OpenSslPtr<BIO> file(BIO_new_file(request_path.c_str(), "r"));
  const OpenSslPtr<X509_REQ> request(PEM_read_bio_X509_REQ(file.get(), nullptr, nullptr, nullptr));
  EXPECT_EQ(X509_REQ_verify(request.get(), LoadPrivateKey(key_path)->get()), 1);
  const OpenSslPtr<BIO> text(BIO_new(BIO_s_mem()));
  X509_REQ_print(text.get(), request.get());
  char* data = nullptr;
  const long size = BIO_get_mem_data(text.get(), &data);
  EXPECT_THAT(std::string(data, size), testing::HasSubstr("URI:cleat:v1/chunkserver/0/node-1"));
  EXPECT_THAT(CreateSigningRequest(spec, key_path, request_path),
              HasError(StatusCode::kAlreadyExists, "node.key"));
}

TEST(IdentityUriTest, MalformedUrisAreRefused) {
  EXPECT_THAT(ParseIdentityUri("cleat:v2/reader/1/a"),
              HasError(StatusCode::kUnsupportedVersion, "cleat:v2"));
  for (const char* uri : {"cleat:v1", "cleat:v1/reader/1", "cleat:v1/reader/1/a/b",
                          "cleat:v1/root/0/a", "cleat:v1/unrestricted/0/a", "cleat:v1/reader/-1/a",
                          "cleat:v1/reader/1x/a", "cleat:v1/reader/1/%", "cleat:v1/reader/1/%4g"}) {
    EXPECT_EQ(ParseIdentityUri(uri).status().code(), StatusCode::kInvalidArgument) << uri;
  }
}

}  // namespace
}  // namespace cleat
