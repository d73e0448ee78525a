#include "io/net/connector.h"

#include <future>

#include "unit/io/test_node.h"

namespace cleat {
namespace {

// K570.
TEST(ConnectorTest, AttemptIsQueuedUntilTheThreadStartsIt) {
  std::promise<void> first_ended;
  std::promise<void> resumed;
  std::promise<void> second_ended;
  const std::unique_ptr<Connector> connector = *Connector::Start(nullptr, {});
  const auto connect = [&](Connector::ResultHandler handler) {
    return connector->Connect({"127.0.0.1:0"}, Role::kChunkserver, 1s, std::move(handler));
  };
  const uint64_t first_index = connect([&](const Result<EstablishedSocket>&) {
    first_ended.set_value();
    resumed.get_future().wait();
  });
  first_ended.get_future().wait();
  const uint64_t second_index =
      connect([&](const Result<EstablishedSocket>&) { second_ended.set_value(); });
  EXPECT_FALSE(connector->IsAttemptQueued(first_index));
  EXPECT_TRUE(connector->IsAttemptQueued(second_index));
  resumed.set_value();
  second_ended.get_future().wait();
  EXPECT_FALSE(connector->IsAttemptQueued(second_index));
}

}  // namespace
}  // namespace cleat
