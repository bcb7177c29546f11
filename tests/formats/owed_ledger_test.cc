#include <gmock/gmock.h>

#include "sender/ledger.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;

TEST(OwedLedgerTest, ItHasItsFloodsItsRoundAndTheUsualRate) {
  const std::string saved = RealDisk().ReadFile(Path(PGDIODE_FIXTURES) / "owed.ledger").value();
  const Ledger ledger = Ledger::Parse(AsBytes(saved)).value();
  EXPECT_EQ(ledger.backfill, Interval(110, 300));
  const Ledger::Owed& owed = ledger.owed;
  EXPECT_EQ(std::tie(owed.from, owed.pinned_until, owed.round_from, owed.round_began),
            std::tuple(100U, 120U, 105U, 9s));
  EXPECT_THAT(owed.runs, ElementsAre(401, 402));
  EXPECT_THAT(owed.floods, ElementsAre(FieldsAre(200, 190, 2s, 3s, 4s), FieldsAre(300, 290, 5s, 0s, 0s)));
  EXPECT_EQ(owed.rate.bytes_per_second(), 1000);
  EXPECT_THAT(ledger.earlier_doubts, ElementsAre(7));
  EXPECT_EQ(ledger.contest.text, "db1 and db2");
  EXPECT_EQ(AsText(ledger.Encode()), saved);
}

}  // namespace
}  // namespace pgdiode
