#include "base/block_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/thread.h"

namespace pgdiode {
namespace {

using Block = PooledVector<uint8_t>;

void PassSeconds(int seconds) {
  static Instant now;
  while (seconds-- > 0) TendBlocks(now += 1s);
}

class BlockPoolTest : public ::testing::Test {
 protected:
  BlockPoolTest() { PassSeconds(30); }
};

TEST_F(BlockPoolTest, ABlockServesTheNextTakerThatItIsLargeEnoughFor) {
  void* const block = TakeBlock(10'000);
  GiveBlock(block, 10'000);
  EXPECT_EQ(IdleBlockBytes(), 10'240);
  const Block larger(10'241);
  EXPECT_NE(larger.data(), block);
  const Block fitting(10'240);
  EXPECT_EQ(fitting.data(), block);
  EXPECT_EQ(IdleBlockBytes(), 0);
}

TEST_F(BlockPoolTest, WhatIsIdleIsBoundedAndGoesBackOnceNobodyNeedsIt) {
  std::ignore = std::vector(500, Block(100'000));
  EXPECT_LE(IdleBlockBytes(), kMostIdleBlockBytes);
  EXPECT_GT(IdleBlockBytes(), kMostIdleBlockBytes / 2);
  for (int second = 0; second < 20; ++second, PassSeconds(1)) std::ignore = Block(100'000);
  EXPECT_EQ(IdleBlockBytes(), 114'688);
  PassSeconds(2);
  EXPECT_EQ(IdleBlockBytes(), 0);
}

TEST_F(BlockPoolTest, AContainerThatGrowsFindsItsNextNodesInStock) {
  PooledSet<int> numbers;
  for (int i = 0; i < 100; ++i) numbers.insert(i);
  PassSeconds(1);
  EXPECT_EQ(IdleBlockBytes(), 100 * 64);
  for (int i = 100; i < 200; ++i) numbers.insert(i);
  EXPECT_EQ(IdleBlockBytes(), 0);
}

TEST_F(BlockPoolTest, NoTwoTakersShareMemory) {
  Threads threads;
  for (uint8_t own = 1; own <= 4; ++own) {
    threads.Start("taker", [own](const std::stop_token&) {
      std::vector<Block> held(8);
      for (size_t i = 0; i < 20'000; ++i) {
        Block& block = held[i % held.size()];
        ASSERT_EQ(std::ranges::count(block, own), block.size());
        block = Block(i % 1000 == 0 ? 30 * i : i * 7 % 700, own);
        if (own == 1 && i % 100 == 0) PassSeconds(1);
      }
    });
  }
}

}  // namespace
}  // namespace pgdiode
