#include "sender/express_queue.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

constexpr Instant kBegin = Instant() + 1h;

TEST(ExpressQueueTest, AReportLeavesThreeTimesAndNoBurstTakesTwo) {
  ExpressQueue queue({.bytes_per_second = 1e6, .burst = 300ms}, kMinSymbolSize);
  queue.Add({1, 1}, Bytes(kMinSymbolSize + 1, 7));
  std::vector<std::pair<int64_t, uint32_t>> left;
  for (Duration time{}; time < 3s; time += 100ms) {
    for (const ExpressSymbol& symbol : queue.TakeDue(kBegin + time)) left.emplace_back(time / 1ms, symbol.id);
  }
  EXPECT_EQ(left, decltype(left)({{0, 0}, {0, 1}, {400, 0}, {400, 1}, {800, 0}, {800, 1}}));
  EXPECT_TRUE(queue.empty());
}

TEST(ExpressQueueTest, ALargeReportKeepsToItsShareAndASmallOneOvertakesIt) {
  ExpressQueue queue({.bytes_per_second = 1e6, .historians = 2}, kMinSymbolSize);
  queue.Add({1, 1}, Bytes(1 << 20, 7));
  size_t symbols = 0;
  for (Duration time{}; time < 2s; time += 100ms) symbols += queue.TakeDue(kBegin + time).size();
  EXPECT_LE(symbols * kMinSymbolSize, 2 * 1e6 / 2 / 10);
  queue.Add({1, 2}, Bytes(100, 7));
  EXPECT_EQ(queue.TakeDue(kBegin + 2s).at(0).range.segment.number, 2);
}

}  // namespace
}  // namespace pgdiode
