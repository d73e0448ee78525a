#pragma once

#include "io/net/frame.h"
#include "io/net/handshake.h"
#include "unit/io/io_test_support.h"

namespace cleat {

// A blocking TCP connection to a test's own listener, for input that a Channel never produces.
class RawClient {
 public:
  explicit RawClient(const Endpoint& endpoint, const std::string& source = "127.0.0.1:0") {
    const SocketAddress address = ResolveAddress(endpoint.address, NameLookup::kNumericOnly)->at(0);
    fd_ = UniqueFd(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const timeval timeout = {.tv_sec = kTestTimeout / 1s};
    CLEAT_CHECK(setsockopt(fd_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)) == 0);
    const SocketAddress local = ResolveAddress(source, NameLookup::kNumericOnly)->at(0);
    CLEAT_CHECK(bind(fd_.get(), local.get(), local.length) == 0);
    CLEAT_CHECK(connect(fd_.get(), address.get(), address.length) == 0);
  }

  int GetFd() const { return fd_.get(); }

  void Send(std::string_view bytes) const {
    ASSERT_EQ(send(fd_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
  }

  // Returns the server's preamble.
  Preamble ExchangePreambles(const Preamble& preamble) const {
    Send(ViewBytes(preamble));
    Preamble answer = {.magic = {}};
    EXPECT_EQ(recv(fd_.get(), &answer, sizeof(answer), MSG_WAITALL), sizeof(answer));
    return answer;
  }

  void CompleteHandshake() const {
    ExchangePreambles({});
    Send(ViewBytes(MakeClusterSelection({}, /*cluster_id=*/0)));
  }

  // Sends the bytes of frames in the records of a plaintext connection.
  void SendRecords(std::string_view bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += kSocketSliceBytes) {
      std::string record(sizeof(ChecksumStream::RecordHeader), '\0');
      record += bytes.substr(offset, kSocketSliceBytes);
      checksums_.SealRecord(record);
      Send(record);
    }
  }

  // Discards what arrives. Returns false on timeout.
  bool WaitForClose() const {
    std::vector<char> discarded(kMiB);
    ssize_t size = 1;
    while (size > 0) size = recv(fd_.get(), discarded.data(), discarded.size(), 0);
    return size == 0 || errno == ECONNRESET;
  }

 private:
  UniqueFd fd_;
  ChecksumStream checksums_;
};

}  // namespace cleat
