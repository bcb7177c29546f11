#include "standby/access/roles.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

Roles Plant() {
  return {.by_oid = {{10, {.name = "postgres", .login = true, .superuser = true}},
                     {20, {.name = "readers"}},
                     {21, {.name = "alice", .login = true, .member_of = {20}}},
                     {22, {.name = "bob", .login = true, .member_of = {20}}}}};
}

TEST(RolesTest, AMissingGroupAdmitsNobodyAndSaysSo) {
  const Readers readers = ChooseReaders(Plant(), "typo");
  EXPECT_THAT(readers.admissions, testing::IsEmpty());
  EXPECT_THAT(readers.warnings, testing::ElementsAre(testing::HasSubstr("there is no role typo")));
}

TEST(RolesTest, AReaderEntersWhereItOrItsGroupHasAGrant) {
  Roles roles = Plant();
  roles.databases = {{1, "history"}, {2, "lab"}, {3, "payroll"}, {4, "/regular expression"}};
  roles.granted_in = {{20, {1, 4}}, {21, {2}}, {10, {3}}};
  const Readers readers = ChooseReaders(roles, "readers");
  EXPECT_EQ(readers.admissions,
            (Admissions{{21, 1, "alice", "history"}, {21, 2, "alice", "lab"}, {22, 1, "bob", "history"}}));
  EXPECT_EQ(readers.open_to_all, std::set<Oid>{1});

  roles.granted_in.erase(20);
  EXPECT_THAT(ChooseReaders(roles, "readers").warnings,
              testing::ElementsAre(testing::ContainsRegex("role bob is refused.*nothing is granted")));
}

TEST(RolesTest, WhatCannotBeExplainedRevokesNothingAheadOfReplay) {
  EXPECT_EQ(RolesRevoked(Plant(), {.roles = {HashOid(21), HashOid(99)}, .memberships = {12345}}, 18),
            std::set<Oid>{21});
}

TEST(RolesTest, AChangedRolePutsItsMembersAtRisk) {
  EXPECT_EQ(RolesAtRisk(Plant(), {.roles = {HashOid(21)}}, 15), (std::set<Oid>{10, 21}));
  EXPECT_EQ(RolesAtRisk(Plant(), {.roles = {HashOid(20)}}, 15), (std::set<Oid>{10, 20, 21, 22}));
}

TEST(RolesTest, WhatCannotBeExplainedPutsEverybodyAtRisk) {
  EXPECT_EQ(RolesAtRisk(Plant(), {.memberships = {12345}}, 18).size(), 4);
  EXPECT_EQ(RolesAtRisk(Plant(), {.unknown = true}, 18).size(), 4);
}

}  // namespace
}  // namespace pgdiode
