#include "io/tls/tls_stream.h"

#include "io/tls/tls_context.h"
#include "unit/io/io_test_support.h"

namespace cleat {
namespace {

// Tests TlsStream, as the client, against OpenSSL's record layer, as the server.
class TlsStreamTest : public testing::Test {
 protected:
  static constexpr uint64_t kRecordsPerKey = 300;  // The sequence number takes two bytes.

  void SetUp() override {
    const auto context = *TlsContext::Load(authority_.Issue({.role = Role::kChunkserver}));
    const OpenSslPtr<SSL> client = context->CreateSsl(client_secrets_);
    server_ = context->CreateSsl(server_secrets_);
    for (BIO* bio : {to_server_.get(), to_client_.get(), to_server_.get(), to_client_.get()}) {
      BIO_up_ref(bio);
    }
    SSL_set_bio(client.get(), to_client_.get(), to_server_.get());
    SSL_set_bio(server_.get(), to_server_.get(), to_client_.get());
    ASSERT_LT(SSL_connect(client.get()), 0);
    ASSERT_LT(SSL_accept(server_.get()), 0);
    ASSERT_EQ(SSL_connect(client.get()), 1);
    ASSERT_EQ(SSL_accept(server_.get()), 1);
    ResetStream();
  }

  void ResetStream() {
    stream_.emplace(*client_secrets_.client, *client_secrets_.server, kRecordsPerKey);
  }

  std::string TakeServerOutput() {
    std::string records(BIO_ctrl_pending(to_client_.get()), '\0');
    BIO_read(to_client_.get(), records.data(), static_cast<int>(records.size()));
    return records;
  }

  std::string EncryptAtServer(std::string_view plaintext) {
    EXPECT_EQ(SSL_write(server_.get(), plaintext.data(), plaintext.size()), plaintext.size());
    return TakeServerOutput();
  }

  std::string DecryptAtServer(std::string_view records) {
    BIO_write(to_server_.get(), records.data(), static_cast<int>(records.size()));
    std::string plaintext(records.size(), '\0');
    size_t size = 0;
    for (size_t count = 0;
         SSL_read_ex(server_.get(), &plaintext[size], plaintext.size() - size, &count) == 1;) {
      size += count;
    }
    return plaintext.substr(0, size);
  }

  TestAuthority authority_;
  TrafficSecrets client_secrets_;
  TrafficSecrets server_secrets_;
  OpenSslPtr<BIO> to_server_{BIO_new(BIO_s_mem())};
  OpenSslPtr<BIO> to_client_{BIO_new(BIO_s_mem())};
  OpenSslPtr<SSL> server_;
  std::optional<TlsStream> stream_;
  std::string scratch_;
};

TEST_F(TlsStreamTest, OpenSslDecryptsRecordsAcrossKeyUpdates) {
  size_t key_update_count = 0;
  for (size_t size = 1; size < 70000; size += size < 1100 ? 1 : 1019) {
    const Buffer plaintext = MakeRandomBuffer(size, size);
    const std::string_view records = stream_->Encrypt(plaintext.view(), scratch_);
    key_update_count += (records.size() - size) % RecordCipher::kOverheadBytes != 0;
    ASSERT_TRUE(DecryptAtServer(records) == plaintext.view()) << size;
  }
  EXPECT_EQ(key_update_count, 4);
}

TEST_F(TlsStreamTest, DecryptsPaddedAndSplitRecordsOfOpenSslAcrossKeyUpdates) {
  std::string plaintext;
  std::string records;
  SSL_set_block_padding(server_.get(), 64);
  for (const size_t size : {1, 63, 64, 16383, 16384, 16385, 50000}) {
    const std::string part = std::string(MakeRandomBuffer(size - 1, size).view()) + '\0';
    plaintext += part;
    records += EncryptAtServer(part);
    ASSERT_EQ(SSL_key_update(server_.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
  }
  for (const size_t slice_bytes : {1, 2, 5, 7, 4096, 16406, 1000000}) {
    ResetStream();
    std::string decrypted;
    for (size_t offset = 0; offset < records.size(); offset += slice_bytes) {
      decrypted += *stream_->Decrypt(records.substr(offset, slice_bytes), scratch_);
    }
    EXPECT_TRUE(decrypted == plaintext) << slice_bytes;
  }
}

TEST_F(TlsStreamTest, RecordIsDecryptedIntoADestinationOnlyIfItFits) {
  for (const size_t destination_bytes : {0, 6, 7, 8}) {
    const std::string record = EncryptAtServer("content");
    std::string_view ciphertext = record;
    std::string memory(9, '-');
    const std::string_view plaintext =
        *stream_->DecryptRecord(ciphertext, std::span(memory).first(destination_bytes), scratch_);
    EXPECT_EQ(plaintext, "content");
    EXPECT_EQ(plaintext.data() == memory.data(), destination_bytes >= 7);
    EXPECT_EQ(memory, destination_bytes >= 7 ? "content--" : "---------");
    EXPECT_TRUE(ciphertext.empty());
  }
}

TEST_F(TlsStreamTest, AnswersAKeyUpdateRequest) {
  ASSERT_EQ(SSL_key_update(server_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  EXPECT_EQ(*stream_->Decrypt(EncryptAtServer("request"), scratch_), "request");
  const std::string_view records = stream_->Encrypt("response", scratch_);
  EXPECT_GT(records.size(), 2 * RecordCipher::kOverheadBytes);
  EXPECT_EQ(DecryptAtServer(records), "response");
}

TEST_F(TlsStreamTest, NoBitOfARecordCanBeChanged) {
  const std::string record = EncryptAtServer("content");
  const std::string following(70000, '\0');  // Completes a record whose length has grown.
  for (size_t bit_index = 0; bit_index < 8 * record.size(); ++bit_index) {
    std::string changed = record;
    changed[bit_index / 8] = static_cast<char>(changed[bit_index / 8] ^ (1 << bit_index % 8));
    ResetStream();
    const size_t size = TlsStream::GetRecordBytes(changed);
    EXPECT_FALSE(stream_->Decrypt((changed + following).substr(0, size), scratch_).ok())
        << bit_index;
  }
}

TEST_F(TlsStreamTest, ReplayedSkippedAndReflectedRecordsAreRefused) {
  const std::string first = EncryptAtServer("first");
  const std::string second = EncryptAtServer("second");
  const std::string reflected(stream_->Encrypt("own", scratch_));
  for (const std::string& records : {first + first, second, reflected}) {
    ResetStream();
    EXPECT_THAT(stream_->Decrypt(records, scratch_),
                HasError(StatusCode::kUnavailable, "failed authentication"));
  }
}

TEST_F(TlsStreamTest, CloseNotifyEndsTheStreamAfterTheDataBeforeIt) {
  const std::string last_record = EncryptAtServer("last");
  SSL_shutdown(server_.get());
  EXPECT_EQ(*stream_->Decrypt(last_record + TakeServerOutput(), scratch_), "last");
  EXPECT_THAT(stream_->Decrypt(last_record, scratch_),
              HasError(StatusCode::kUnavailable, "closed"));
}

}  // namespace
}  // namespace cleat
