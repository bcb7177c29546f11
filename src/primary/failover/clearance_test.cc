#include "primary/failover/clearance.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

constexpr Lsn kSegment = 16 << 20;

Instant At(int seconds) { return Instant(std::chrono::seconds(seconds)); }

TEST(Clearance, DateWaitsForTheWalThatWasInsertedByThen) {
  Clearance clearance({}, At(0));
  clearance.Note({At(1), 1000, 800});
  clearance.Clear(800);
  clearance.Note({At(2), 2000, 1000});
  EXPECT_EQ(clearance.as_of(), At(0));
  EXPECT_EQ(clearance.waiting_since(), At(1));

  clearance.Clear(1000);
  EXPECT_EQ(clearance.as_of(), At(1));
  EXPECT_EQ(clearance.waiting_since(), At(2));

  clearance.Clear(2000);
  clearance.Note({At(3), 2000, 2000});
  clearance.Clear(900);
  EXPECT_EQ(clearance.end(), 2000);
  EXPECT_EQ(clearance.as_of(), At(3));
  EXPECT_EQ(clearance.waiting_since(), std::nullopt);
}

TEST(Clearance, HeaderOfAnEmptyPageIsNotWaitedFor) {
  for (const auto& [page, offset, covered] : {std::tuple(kSegment, 40, true),
                                              {kSegment + 8192, 24, true},
                                              {kSegment + 8192, 32, false},
                                              {kSegment + 8192, 40, false}}) {
    Clearance clearance({}, At(0));
    clearance.Clear(page);
    clearance.Note({At(1), page + offset, page});
    EXPECT_EQ(clearance.as_of() == At(1), covered) << page << " + " << offset;
  }
}

TEST(Clearance, CommitClearsItselfOnlyIfNoOtherRecordFitsBesideIt) {
  for (const auto& [written, end] : {std::pair(104, 1104), {112, 1112}, {104 + 24, 1000}}) {
    Clearance clearance({}, At(0));
    const WalReading before{At(1), 1000, 960};
    clearance.Note(before);
    const WalReading after{At(2), before.inserted + written, before.inserted + written};
    clearance.Note(after);
    clearance.NoteCommit(before, after);
    EXPECT_EQ(clearance.end(), end);
    EXPECT_EQ(clearance.as_of(), At(end == 1000 ? 1 : 2));
  }
}

}  // namespace
}  // namespace pgdiode
