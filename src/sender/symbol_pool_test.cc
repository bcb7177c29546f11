#include "sender/symbol_pool.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/thread.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr uint32_t kInSlab = SymbolPool::kSlabBytes / kMinSymbolSize;

TEST(SymbolPoolTest, SymbolsKeepTheirNumbersAndGiveBackEachSlabOnce) {
  SymbolPool pool;
  const uint32_t end = 5 + 3 * kInSlab + 1;
  const Bytes bytes = Noise(size_t{end - 5} * kMinSymbolSize, 1);
  {
    Symbols symbols(pool, kMinSymbolSize, 5, end);
    symbols.Write(5, bytes);
    EXPECT_EQ(pool.lent_bytes(), 4 * SymbolPool::kSlabBytes);
    symbols.ReleaseBefore(5 + kInSlab + 1);
    symbols.ReleaseFrom(end - 2);
    EXPECT_EQ(pool.lent_bytes(), 2 * SymbolPool::kSlabBytes);
    EXPECT_EQ(symbols.Read(symbols.first(), symbols.end()),
              Copy(ByteView(bytes).subspan(size_t{kInSlab + 1} * kMinSymbolSize, symbols.bytes())));
  }
  EXPECT_EQ(pool.lent_bytes(), 0);
}

TEST(SymbolPoolTest, ItShrinksAfterAFloodButKeepsWhatIsLent) {
  SymbolPool pool;
  Symbols kept(pool, kMaxSymbolSize, 0, 1);
  const Bytes bytes = Noise(kMaxSymbolSize, 2);
  kept.Write(0, bytes);
  const size_t least = pool.mapped_bytes();
  { const Symbols flood(pool, kMaxSymbolSize, 0, 10'000); }
  pool.Shrink(kStart);
  pool.Shrink(kStart + SymbolPool::kKept / 2);
  EXPECT_GE(pool.mapped_bytes(), 10'000 * kMaxSymbolSize);
  pool.Shrink(kStart + SymbolPool::kKept);
  EXPECT_EQ(pool.mapped_bytes(), least);
  EXPECT_EQ(kept.Read(0, 1), bytes);
}

TEST(SymbolPoolTest, ThreadsNeverShareASlab) {
  SymbolPool pool;
  {
    Threads threads;
    for (uint8_t mark = 1; mark <= 4; ++mark) {
      threads.Start("taker", [&pool, mark](const std::stop_token&) {
        std::mt19937 random(mark);
        std::deque<Symbols> held;
        for (int turn = 0; turn < 1000; ++turn) {
          Symbols& symbols = held.emplace_back(pool, kMaxSymbolSize, 0, 1 + random() % 400);
          for (uint32_t i = 0; i < symbols.end(); ++i) symbols[i][0] = mark;
          for (; held.size() > random() % 8; held.pop_front()) {
            for (uint32_t i = 0; i < held.front().end(); ++i) ASSERT_EQ(held.front()[i][0], mark);
          }
          pool.Shrink(kStart + turn * SymbolPool::kKept);
        }
      });
    }
  }
  EXPECT_EQ(pool.lent_bytes(), 0);
}

}  // namespace
}  // namespace pgdiode
