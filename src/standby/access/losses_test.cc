#include "standby/access/losses.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

constexpr Oid kGroup = 20, kAlice = 21, kBob = 22, kDatabase = 5;

Roles SomeRoles() {
  return {
      .by_oid = {{kGroup, {}}, {kAlice, {.login = true, .member_of = {kGroup}}}, {kBob, {.login = true}}}};
}

Losses Compare(std::set<Right> before, std::set<Right> after, Securable::Kind kind = Securable::kRelation) {
  const Securable securable{kDatabase, kind, 100};
  return FindLosses(SomeRoles(), {{securable, {0, std::move(before)}}}, {{securable, {0, std::move(after)}}});
}

Right Use(Oid role, uint32_t part = 0) { return {Right::kUse, part, role}; }
Losses Of(Oid role) { return {{role, kDatabase}}; }

TEST(LossesTest, ARightCountsWhoeverPassesItOn) {
  EXPECT_EQ(Compare({Use(kPublic)}, {Use(kGroup)}), Of(kBob));
  EXPECT_EQ(Compare({Use(kGroup)}, {Use(kBob)}), Of(kAlice));
  EXPECT_EQ(Compare({Use(kAlice), Use(kBob)}, {Use(kPublic)}), Losses());
}

TEST(LossesTest, ALossAmongManyLikeGrantsIsFoundOnItsOwnTable) {
  RightsReport standby;
  RightsReport plant;
  for (Oid oid = 100; oid < 200; ++oid) {
    const Right name{Right::kObjectName, oid};
    standby[{kDatabase, Securable::kRelation, oid}].rights = {name, Use(kBob)};
    plant[{kDatabase, Securable::kRelation, oid}].rights = {name, Use(kAlice),
                                                            Use(oid < 198 ? kBob : kAlice)};
  }
  EXPECT_EQ(FindLosses(SomeRoles(), standby, plant), Of(kBob));
  Remainders remainders;
  const RolesByCause expected = {{{kDatabase, Securable::kLent, 198}, {kBob}},
                                 {{kDatabase, Securable::kLent, 199}, {kBob}}};
  EXPECT_EQ(FindDoubts(SomeRoles(), standby, plant, remainders), expected);
}

TEST(LossesTest, AnOwnerHoldsWhatPgDatabaseOwnerDoesInItsOwnDatabase) {
  Roles roles = SomeRoles();
  roles.owners = {{kDatabase, kGroup}, {kDatabase + 1, kBob}};
  const Securable table{kDatabase, Securable::kRelation, 100};
  EXPECT_EQ(FindLosses(roles, {{table, {0, {Use(kDatabaseOwner)}}}}, {{table, {}}}), Of(kAlice));
}

TEST(LossesTest, ATableCoversItsColumnsButNotTheReverse) {
  EXPECT_EQ(Compare({Use(kAlice, 1), Use(kBob)}, {Use(kAlice), Use(kBob, 1)}), Of(kBob));
}

TEST(LossesTest, RowSecurityCountsOnlyWhereItMayHideMore) {
  const Right enabled{Right::kRestrict, 0, kPublic};
  const Right permit{Right::kPermit, 7, kPublic};
  EXPECT_EQ(Compare({Use(kAlice)}, {Use(kAlice), enabled}), Of(kAlice));
  EXPECT_EQ(Compare({Use(kAlice), enabled, permit}, {Use(kAlice), enabled}), Of(kAlice));
  EXPECT_EQ(Compare({Use(kAlice), enabled}, {Use(kAlice), enabled, permit}), Losses());
  EXPECT_EQ(Compare({Use(kAlice), enabled, permit}, {Use(kAlice)}), Losses());
  EXPECT_EQ(Compare({Use(kPublic), enabled}, {Use(kPublic), enabled, {Right::kRestrict, 7, kBob}}), Of(kBob));
}

TEST(LossesTest, AClosedSchemaCountsForThoseWhoCouldUseTheObject) {
  EXPECT_EQ(Compare({Use(kPublic), {Right::kName, 0, kPublic}}, {Use(kPublic), {Right::kName, 0, kGroup}}),
            Of(kBob));
  EXPECT_EQ(Compare({Use(kAlice), {Right::kName, 0, kPublic}}, {Use(kAlice)}), Of(kAlice));
}

TEST(LossesTest, ANewMembershipCountsIfItBringsARestriction) {
  const Securable table{kDatabase, Securable::kRelation, 100};
  const Securable groups{0, Securable::kMemberships, kBob};
  const auto join = [&](Right::Kind policy) {
    const Holders holders{0, {Use(kPublic), {Right::kRestrict, 0, kPublic}, {policy, 7, kGroup}}};
    return FindLosses(SomeRoles(), {{table, holders}, {groups, {}}},
                      {{table, holders}, {groups, {0, {{Right::kMember, kGroup, kBob}}}}});
  };
  EXPECT_EQ(join(Right::kRestrict), Of(kBob));
  EXPECT_EQ(join(Right::kPermit), Losses());
}

TEST(LossesTest, ARolesVersionCountsOnlyWhereTheWalCannotTell) {
  const Securable version{0, Securable::kRoleVersion, kGroup};
  Roles roles = SomeRoles();
  const auto compare = [&](uint32_t xmin) {
    return FindLosses(roles, {{version, {0, {Use(kGroup, 700)}}}}, {{version, {9, {Use(kGroup, xmin)}}}});
  };
  EXPECT_EQ(compare(701), Losses());
  roles.unverified = {kGroup};
  EXPECT_EQ(compare(700), Losses());
  EXPECT_EQ(compare(701), Losses({{kAlice, 0}}));
}

TEST(LossesTest, ASenderOfRelease051LosesNothingByGivingNoName) {
  EXPECT_EQ(Compare({Use(kAlice), {Right::kObjectName, 7}}, {Use(kAlice), Use(kBob)}), Losses());
}

TEST(LossesTest, InAnOutlineOnlyWhatIsKnownToBeDroppedIsExcused) {
  EXPECT_EQ(Compare({{Right::kOwn, 1, kGroup}, Use(kAlice, 1), Use(kBob, 2)}, {}, Securable::kOutline),
            Of(kBob));
}

}  // namespace
}  // namespace pgdiode
