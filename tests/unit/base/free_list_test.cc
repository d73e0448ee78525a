#include "base/free_list.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <thread>
#include <vector>

namespace cleat {
namespace {

TEST(FreeListTest, LiveBlocksDoNotOverlapAndMayBeFreedOnAnotherThread) {
  for (int round = 0; round < 4; ++round) {
    std::vector<std::span<char>> blocks;
    for (size_t size = 0; size < 3000; ++size) {
      blocks.emplace_back(static_cast<char*>(AllocateFromFreeList(size)), size);
      std::ranges::fill(blocks.back(), static_cast<char>(size));
    }
    const auto check_and_free = [&blocks] {
      for (const std::span<char> block : blocks) {
        EXPECT_EQ(std::ranges::count(block, static_cast<char>(block.size())), std::ssize(block));
        ReturnToFreeList(block.data(), block.size());
      }
    };
    round % 2 == 0 ? check_and_free() : std::thread(check_and_free).join();
  }
}

}  // namespace
}  // namespace cleat
