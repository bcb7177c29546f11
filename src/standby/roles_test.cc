#include "standby/roles.h"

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
