#include "rpc/revocation_list.h"

#include <gmock/gmock.h>

namespace cleat {
namespace {

RevocationList MakeRevocationList(std::initializer_list<uint64_t> ids) {
  RevocationList list;
  for (const uint64_t id : ids) list.Add(id);
  return list;
}

TEST(RevocationListTest, DigestSelectsTheLaterIds) {
  const RevocationList list = MakeRevocationList({1, 4, 0, 1, 9});
  const auto list_ids_since = [&](std::initializer_list<uint64_t> known_ids) {
    const auto ids = list.GetIdsSince(MakeRevocationList(known_ids).GetDigest());
    return std::vector(ids.begin(), ids.end());
  };
  EXPECT_THAT(list_ids_since({}), testing::ElementsAre(1, 4, 9));
  EXPECT_THAT(list_ids_since({4, 1}), testing::ElementsAre(9));
  EXPECT_THAT(list_ids_since({2, 3}), testing::ElementsAre(1, 4, 9));
  EXPECT_THAT(list_ids_since({9, 4, 1}), testing::IsEmpty());
}

}  // namespace
}  // namespace cleat
