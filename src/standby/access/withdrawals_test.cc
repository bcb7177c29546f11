#include "standby/access/withdrawals.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

constexpr Oid kAlice = 21, kBob = 22, kDatabase = 5;
constexpr Securable kOld{kDatabase, Securable::kRelation, 20000};
constexpr Securable kNew{kDatabase, Securable::kRelation, 20001};

Roles TwoReaders() { return {.by_oid = {{kAlice, {.login = true}}, {kBob, {.login = true}}}}; }

Holders Table(Lsn at, Oid reader, uint32_t name = 7) {
  return {at, {{Right::kUse, 0, reader}, {Right::kObjectName, name}}};
}
RightsReport::value_type Drop(const Securable& object, Lsn at) {
  return {{kDatabase, Securable::kDrop, object.oid}, {at, {Listing(object)}}};
}
Withdrawals Close(RightsReport plant) {
  plant.insert(Drop(kOld, 100));
  std::set<Securable> redefined;
  return CloseDropped(TwoReaders(), {{kOld, Table(0, kPublic)}}, plant, redefined);
}

TEST(WithdrawalsTest, ADroppedTableIsClosedUnlessItsSuccessorGivesAsMuch) {
  const Withdrawals to_all = {{kOld, kOld.oid}};
  EXPECT_EQ(Close({}), to_all);
  EXPECT_EQ(Close({{kOld, Table(90, kPublic)}}), to_all);
  EXPECT_EQ(Close({{kNew, Table(95, kPublic, 8)}}), to_all);
  EXPECT_EQ(Close({{kNew, Table(95, kPublic)}, Drop(kNew, 110)}), to_all);
  EXPECT_EQ(Close({{kNew, Table(95, kPublic)}}), Withdrawals());
  EXPECT_EQ(Close({{kNew, Table(95, kAlice)}}), Withdrawals({{kOld, kOld.oid, kBob}}));
}

TEST(WithdrawalsTest, AListOfObjectsSaysNothingOfALaterOne) {
  const RightsReport plant = {{{kDatabase, Securable::kObjects, kDatabase}, {100, {Listing(kOld)}}}};
  EXPECT_FALSE(IsDropped(plant, kOld));
  EXPECT_TRUE(IsDropped(plant, kNew, 90));
  EXPECT_FALSE(IsDropped(plant, kNew, 110));
}

TEST(WithdrawalsTest, OnlyTheLargeObjectsThatHaveLeftTheirOwnerAreClosed) {
  const Securable block{kDatabase, Securable::kLargeObjectOwners, 0};
  const auto own = [](Oid object, Oid owner) { return Right{Right::kOwn, object, owner}; };
  const auto present = [](Oid first, Oid last, uint32_t except = 0) {
    return Right{Right::kPresent, 0, ((2U << last) - (1U << first)) & ~except};
  };
  const auto closed = [](Oid first, Oid last) {
    return Withdrawal{{kDatabase, Securable::kLargeObject, first}, last, kAlice};
  };
  const RightsReport standby = {{block, {0, {own(10, kAlice), own(20, kAlice), present(10, 20)}}}};
  const auto closed_by = [&](const std::set<Right>& plant) {
    return CloseParts(TwoReaders(), standby, {{block, {9, plant}}});
  };
  EXPECT_EQ(closed_by({own(10, kAlice), own(30, kAlice), present(10, 30, 1 << 25)}), Withdrawals());
  EXPECT_EQ(closed_by({own(10, kAlice), own(30, kAlice), present(10, 30, 1 << 17)}),
            Withdrawals({closed(17, 17)}));
  EXPECT_EQ(closed_by({own(12, kAlice), own(14, kAlice), own(15, kBob), own(16, kAlice), own(20, kAlice),
                       present(12, 20)}),
            Withdrawals({closed(10, 11), closed(15, 15)}));
}

}  // namespace
}  // namespace pgdiode
