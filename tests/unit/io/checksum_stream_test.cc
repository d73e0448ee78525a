#include "io/net/checksum_stream.h"

#include "unit/io/raw_client.h"
#include "unit/io/test_node.h"

namespace cleat {
namespace {

std::string SealRecords(std::initializer_list<std::string_view> parts) {
  ChecksumStream sender;
  std::string stream;
  for (const std::string_view data : parts) {
    std::string record = std::string(sizeof(ChecksumStream::RecordHeader), '\0').append(data);
    sender.SealRecord(record);
    stream += record;
  }
  return stream;
}

TEST(ChecksumStreamTest, RecordsMayBeSplitAnywhere) {
  const std::string stream = SealRecords({"first", "second", "third"});
  for (size_t step = 1; step <= stream.size(); ++step) {
    ChecksumStream receiver;
    std::string data;
    std::string scratch;
    for (size_t offset = 0; offset < stream.size(); offset += step) {
      data += *receiver.VerifyRecords(stream.substr(offset, step), scratch);
    }
    EXPECT_EQ(data, "firstsecondthird") << step;
  }
}

TEST(ChecksumStreamTest, EveryFlippedBitIsAnImmediateError) {
  const std::string stream = SealRecords({"first", "second"});
  for (size_t bit = 0; bit < 8 * stream.size(); ++bit) {
    std::string damaged = stream;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    std::string scratch;
    EXPECT_FALSE(ChecksumStream().VerifyRecords(damaged, scratch).ok()) << bit;
  }
}

// Accepts a TestNode's connections in place of a server.
class RawServer {
 public:
  RawServer() {
    CLEAT_CHECK(bind(listening_.get(), address_.get(), address_.length) == 0 &&
                listen(listening_.get(), 1) == 0 &&
                getsockname(listening_.get(), address_.get(), &address_.length) == 0);
  }

  Endpoint GetEndpoint() const { return {FormatAddress(address_)}; }
  UniqueFd AcceptConnection() const { return UniqueFd(accept(listening_.get(), nullptr, nullptr)); }

 private:
  SocketAddress address_ = ResolveAddress("127.0.0.1:0", NameLookup::kNumericOnly)->at(0);
  UniqueFd listening_{socket(AF_INET, SOCK_STREAM, 0)};
};

std::string ReceiveBytes(int fd, size_t size) {
  std::string bytes(size, '\0');
  EXPECT_EQ(recv(fd, bytes.data(), size, MSG_WAITALL), size);
  return bytes;
}

TEST(PlaintextTransportTest, DamagedHeaderEndsTheConnectionAndIsNotDelivered) {
  TestNode server({});
  TestNode client({});
  const RawServer proxy;
  client.Send(client.Connect(proxy.GetEndpoint()), MakeMessage("header"));
  const UniqueFd downstream = proxy.AcceptConnection();
  const RawClient upstream(server.Listen());
  upstream.Send(ReceiveBytes(downstream.get(), sizeof(Preamble)));
  const std::string answer = ReceiveBytes(upstream.GetFd(), sizeof(Preamble));
  ASSERT_EQ(write(downstream.get(), answer.data(), answer.size()), answer.size());
  std::string bytes;
  while (!bytes.ends_with("header") && !HasFailure()) bytes += ReceiveBytes(downstream.get(), 1);
  bytes.back() ^= 1;
  upstream.Send(bytes);
  EXPECT_THAT(server.WaitForDisconnect(), HasError(StatusCode::kUnavailable, "checksum"));
  EXPECT_EQ(server.CountPendingMessages(), 0);
}

TEST(PlaintextTransportTest, ServerLearnsTheClusterThatItsClientExpects) {
  TestNode server({});
  TestNode client({});
  client.Send(client.Connect({server.Listen().address, 0, 77}), {});
  EXPECT_EQ(server.WaitForMessage().peer.cluster_id, 77);
}

}  // namespace
}  // namespace cleat
