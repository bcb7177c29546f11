#include "primary/slots/slot_owner.h"

#include <gtest/gtest.h>

#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr WalLayout kLayout{1, 1 << 20, 8192};
constexpr Lsn kSegment = 5 << 20;

class SlotOwnerTest : public ::testing::Test {
 protected:
  SlotOwner With(const std::vector<KeyId>& keys) const {
    return SlotOwner::Load(RealDisk(), data.path(), keys);
  }

  ScratchDirectory data;
};

TEST_F(SlotOwnerTest, AMarkKeepsTheSegmentAndWhetherTheSlotWasAtItsFirstByte) {
  const SlotOwner owner = With({UINT32_MAX});
  EXPECT_EQ(owner.Unmarked(kLayout, "s", owner.Marked(kLayout, kSegment)).value(), kSegment);
  EXPECT_EQ(owner.Unmarked(kLayout, "s", owner.Marked(kLayout, kSegment + 500'000)).value(), kSegment + 8);
}

TEST_F(SlotOwnerTest, ASlotThatIsNewOrFromAnEarlierReleaseIsFree) {
  for (const Lsn position : {kSegment, kSegment + 40})
    EXPECT_EQ(With({7}).Unmarked(kLayout, "s", position).value(), position);
}

TEST_F(SlotOwnerTest, OnlyTheKeyOrTheDiskShowsASlotToBeOurs) {
  const Lsn marked = With({7, 8}).Marked(kLayout, kSegment);
  EXPECT_TRUE(With({7}).Unmarked(kLayout, "s", marked));
  EXPECT_EQ(With({9}).Unmarked(kLayout, "s", marked).error().message,
            "replication slot \"s\" belongs to a sender with another key");
  ASSERT_TRUE(With({7, 8}).Save(RealDisk(), data.path()));
  EXPECT_TRUE(With({9}).Unmarked(kLayout, "s", marked));
}

}  // namespace
}  // namespace pgdiode
