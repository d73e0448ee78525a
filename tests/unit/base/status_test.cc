#include "base/status.h"

#include <gtest/gtest.h>

#include <array>
#include <memory>

namespace cleat {
namespace {

TEST(ResultTest, NulloptIsAValueOfAnOptionalType) {
  using OptionalResult = Result<std::optional<int>>;
  // The storage is not zero, so a value that was never constructed does not look empty.
  alignas(OptionalResult) std::array<unsigned char, sizeof(OptionalResult)> storage;
  storage.fill(1);
  auto* result = new (storage.data()) OptionalResult(std::nullopt);
  ASSERT_TRUE(result->ok());
  EXPECT_EQ(**result, std::nullopt);
  std::destroy_at(result);
}

}  // namespace
}  // namespace cleat
