#include "link/wire/replay_window.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace pgdiode {
namespace {

constexpr uint64_t kSize = ReplayWindow::kSize;

TEST(ReplayWindowTest, Table) {
  const std::vector<std::pair<uint64_t, bool>> table = {
      {5, true},  // A receiver may start in mid-session.
      {5, false},
      {0, true},  // Late, but in the window.
      {0, false},
      {kSize, true},  // It takes the place of 0,
      {0, false},     // which is now too old.
      {1, true},      // The oldest that is not.
      {5, false},
      {kSize + 5, true},
      {2, false},  // Never seen, but too old to tell.
      {kSize + 1, true},
      {3 * kSize, true},  // A jump clears the whole window.
      {2 * kSize + 5, true},
      {2 * kSize, false},
      {3 * kSize, false},
  };
  ReplayWindow window;
  for (size_t row = 0; row < table.size(); ++row)
    EXPECT_EQ(window.Admit(table[row].first), table[row].second) << "row " << row;
}

RC_GTEST_PROP(ReplayWindowTest, AdmitsEachOnceAndCountsTheRest, (const std::vector<uint8_t>& counters)) {
  ReplayWindow window;
  std::set<uint64_t> seen;
  for (const uint64_t counter : counters) {
    RC_ASSERT(window.Admit(kSize - 100 + counter) == seen.insert(counter).second);
    RC_ASSERT(window.skipped() == *seen.rbegin() - *seen.begin() + 1 - seen.size());
  }
}

}  // namespace
}  // namespace pgdiode
