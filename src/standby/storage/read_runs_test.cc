#include "pgext/shared/read_runs.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/intervals.h"

namespace pgdiode {
namespace {

constexpr int64_t kPage = ReadRuns::kPageBytes;

class ReadRunsTest : public testing::Test {
 protected:
  void Expect(int fd, int64_t page) {
    runs_.Expect(fd, page * kPage, [&](int64_t offset, int64_t bytes) {
      ++requests_[fd];
      bytes_[fd] += bytes;
      asked_[fd].add(Interval(offset, offset + bytes));
    });
    ASSERT_TRUE(boost::icl::contains(asked_[fd], Interval(page * kPage, (page + 1) * kPage)));
  }

  ReadRuns runs_;
  std::map<int, int64_t> requests_, bytes_;
  std::map<int, Intervals> asked_;
};

TEST_F(ReadRunsTest, VacuumsAreReadInLargeRequestsAmongScatteredPages) {
  constexpr int64_t kPages = 10'000;
  std::mt19937 random(1);
  for (int64_t page = 0; page < kPages; ++page) {
    Expect(1, page);
    Expect(2, 3 * page);
    for (int other = 0; other < 5; ++other) Expect(3, static_cast<int64_t>(random() % 131'072));
  }
  EXPECT_LT(requests_[1], kPages / 25);
  EXPECT_LT(requests_[2], kPages / 10);
  EXPECT_LE(bytes_[1], kPages * kPage + ReadRuns::kMostBytesAhead + ReadRuns::kRequestBytes);
  EXPECT_EQ(bytes_[3], 5 * kPages * kPage);
}

TEST_F(ReadRunsTest, AShortRunWastesLittle) {
  for (int64_t page = 0; page < 12; ++page) Expect(1, page);
  EXPECT_LE(bytes_[1], 5 * kPage + ReadRuns::kRequestBytes);
}

TEST_F(ReadRunsTest, ASecondPassIsAskedForAgain) {
  for (int pass = 0; pass < 2; ++pass) {
    asked_.clear();
    for (int64_t page = 0; page < 1000; ++page) Expect(1, page);
  }
}

}  // namespace
}  // namespace pgdiode
