#include "past/restore/privileges.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using testing::ElementsAre;

constexpr ObjectId kTable{ObjectId::kRelation, 20001};
constexpr ObjectId kOther{ObjectId::kRelation, 20002};
constexpr ObjectId kView{ObjectId::kRelation, 20003};
constexpr ObjectId kFunction{ObjectId::kFunction, 20004};
constexpr ObjectId kSchema{ObjectId::kSchema, 0};

// Each letter of `readers` is a role.
CatalogObject Object(std::string name, std::string_view readers, std::string definition = "") {
  CatalogObject object{.name = std::move(name), .privileges = {"owner"}, .definition = std::move(definition)};
  for (const char reader : readers) object.privileges.grants.insert({.role = {reader}});
  return object;
}

class PrivilegesTest : public testing::Test {
 protected:
  PrivilegePlan Plan() const { return PlanPrivileges(then_, dependents_, today_, roles_, allowed_); }
  std::string ReadersOf(ObjectId id) const {
    std::string readers;
    const PrivilegePlan plan = Plan();
    for (const Grant& grant : plan.privileges.at(id).grants) {
      if (!plan.closures.contains(id) || plan.closures.at(id).contains(grant.role)) readers += grant.role;
    }
    return readers;
  }

  CatalogObjects then_ = {{kTable, Object("s.t", "ab")}};
  CatalogObjects today_;
  Dependents dependents_;
  RoleDefinitions roles_;
  std::set<std::string> allowed_;
};

TEST_F(PrivilegesTest, TheSameTableHasTodaysGrantsAndOwner) {
  today_[kTable] = Object("s.t", "bc");
  today_[kTable].privileges.owner = "heir";
  EXPECT_EQ(ReadersOf(kTable), "bc");
  EXPECT_EQ(Plan().privileges[kTable].owner, "heir");
}

TEST_F(PrivilegesTest, AMirrorThatLagsGivesNoRightThatWasLostByTheMoment) {
  today_[kTable] = Object("s.t", "bc");
  KeepOnlyRightsOf(then_, today_);
  EXPECT_EQ(ReadersOf(kTable), "b");
  today_[kTable].privileges.owner = "c";
  KeepOnlyRightsOf(then_, today_);
  EXPECT_EQ(ReadersOf(kTable), "");
  EXPECT_EQ(Plan().privileges[kTable].owner, "owner");
}

TEST_F(PrivilegesTest, ANameOrAnOidAloneGivesNobodyANewRight) {
  today_ = {{kOther, Object("s.t", "bc")}};
  EXPECT_EQ(ReadersOf(kTable), "b");
  today_ = {{kTable, Object("s.renamed", "ac")}};
  EXPECT_EQ(ReadersOf(kTable), "a");
  today_[kOther] = Object("s.t", "bc");
  EXPECT_EQ(ReadersOf(kTable), "");
}

TEST_F(PrivilegesTest, ARenamedRoleSeesARemadeTableThatItMayReadButDoesNotReadIt) {
  const auto plan = [&] { return PlanPrivileges(then_, dependents_, today_, roles_, {}, {{"a", "c"}}); };
  today_ = {{kOther, Object("s.t", "bc")}};
  EXPECT_EQ(plan().privileges[kTable], Object("", "bc").privileges);
  EXPECT_THAT(plan().closures[kTable], ElementsAre("b", "pg_read_all_data"));
  EXPECT_THAT(plan().closed, ElementsAre("s.t"));

  today_ = {{kOther, Object("s.t", "b")}};
  EXPECT_EQ(plan().privileges[kTable], Object("", "b").privileges);
  EXPECT_FALSE(plan().closures.contains(kTable));
}

TEST_F(PrivilegesTest, TheOwnerOfANamesakeDoesNotPassRowSecurity) {
  then_[kTable].definition = "a policy";
  today_ = {{kTable, Object("s.renamed", "ab", "a policy")}, {kOther, Object("s.t", "ab", "a policy")}};
  EXPECT_EQ(ReadersOf(kTable), "ab");
  today_[kOther].privileges.owner = "b";
  EXPECT_EQ(Plan().privileges[kTable].owner, "owner");
  today_.erase(kTable);
  EXPECT_EQ(ReadersOf(kTable), "");
}

TEST_F(PrivilegesTest, ADroppedOrMovedTableIsClosedUntilTheOperatorAllowsIt) {
  EXPECT_EQ(ReadersOf(kTable), "");
  EXPECT_THAT(Plan().closed, ElementsAre("s.t"));
  EXPECT_EQ(Plan().privileges[kTable], then_[kTable].privileges);
  today_[kTable] = Object("hidden.t", "ab");
  today_[kTable].schema = 20100;
  EXPECT_EQ(ReadersOf(kTable), "");
  allowed_ = {"s.t"};
  EXPECT_EQ(ReadersOf(kTable), "ab");
  EXPECT_THAT(Plan().closed, ElementsAre());
}

TEST_F(PrivilegesTest, ANewDefinitionClosesAllThatUsedTheOldOne) {
  then_[kView] = Object("s.v", "ab", "same");
  then_[kOther] = Object("s.other", "ab");
  today_ = then_;
  today_[kTable].definition = "a policy";
  dependents_ = {{kTable, kView}, {kView, kView}};
  EXPECT_THAT(Plan().closed, ElementsAre("s.t", "s.v"));
  EXPECT_EQ(ReadersOf(kOther), "ab");
}

TEST_F(PrivilegesTest, AFunctionIsOpenOnlyIfItHasItsCallersRightsOrIsAllowed) {
  today_[kFunction] = then_[kFunction] = Object("s.f()", "abc");
  then_[kFunction].proof = CatalogObject::kCallersRights;
  EXPECT_EQ(ReadersOf(kFunction), "abc");
  then_[kFunction].proof = CatalogObject::kNone;
  EXPECT_EQ(ReadersOf(kFunction), "");
  allowed_ = {"s.f()"};
  today_[kFunction] = Object("s.f()", "bcd");
  EXPECT_EQ(ReadersOf(kFunction), "bc");
}

TEST_F(PrivilegesTest, ADroppedPartitionIsOpenToThoseWhoMayReadItsTable) {
  then_[kSchema] = Object("s", "abc");
  today_ = then_;
  then_[kOther] = Object("s.year", "abc");
  then_[kOther].parent = kTable.oid;
  then_[kView] = Object("s.month", "bc");
  then_[kView].parent = kOther.oid;
  EXPECT_EQ(ReadersOf(kView), "b");
  today_[kView] = Object("hidden.month", "bc");
  today_[kView].schema = 20100;
  EXPECT_EQ(ReadersOf(kView), "");
  today_.erase(kTable);
  EXPECT_EQ(ReadersOf(kOther), "");
}

TEST_F(PrivilegesTest, ADroppedFunctionKeepsOnlyItsGrantToPublic) {
  then_[kFunction] = Object("s.f()", "a");
  then_[kFunction].privileges.grants.insert(Grant{});
  EXPECT_THAT(Plan().privileges[kFunction].grants, ElementsAre(Grant{}));
}

TEST_F(PrivilegesTest, AnAllowedTableStillLosesWhatIsRevoked) {
  today_[kTable] = Object("s.t", "bc", "a policy");
  allowed_ = {"s.t"};
  EXPECT_EQ(ReadersOf(kTable), "b");
}

// A view for a, b and c joins a table that a and b may read with a list that all three may.
class JoinTest : public PrivilegesTest {
 protected:
  JoinTest() {
    then_[kSchema] = Object("s", "abc");
    then_[kOther] = Object("s.list", "abc");
    then_[kView] = Object("s.v", "abc");
    today_ = then_;
    then_[kView].relkind = 'v';
    then_[kView].proof = CatalogObject::kItsTables;
    dependents_ = {{kTable, kView}, {kOther, kView}};
  }
};

TEST_F(JoinTest, IsOpenToThoseWhoMayReadAllOfItsTablesInFull) {
  EXPECT_EQ(ReadersOf(kView), "ab");
  EXPECT_THAT(Plan().closed, ElementsAre("s.v"));
  today_[kTable].privileges.grants.insert({1, "column", "c"});
  EXPECT_EQ(ReadersOf(kView), "ab");
  today_[kTable] = Object("s.t", "abcd");
  EXPECT_EQ(ReadersOf(kView), "abc");
  EXPECT_THAT(Plan().closed, ElementsAre());
  today_[kSchema] = Object("s", "bc");
  EXPECT_EQ(ReadersOf(kView), "bc");
  then_[kTable].definition = today_[kTable].definition = "a policy";
  EXPECT_EQ(ReadersOf(kView), "");
  then_[kView].proof = CatalogObject::kCallersRights;
  EXPECT_EQ(ReadersOf(kView), "abc");
}

TEST_F(JoinTest, AGroupsGrantGoesToTheMembersWhoInheritAllThatIsNeeded) {
  today_[kView] = Object("s.v", "c");
  roles_["w"].member_of = {{"a", {}}, {"c", {}}};
  roles_["x"].member_of = {{"a", {.inherit = false}}, {"c", {}}};
  roles_["y"].member_of = {{"a", {}}, {"c", {.inherit = false}}};
  EXPECT_THAT(Plan().closures[kView], ElementsAre("w"));
  today_[kView].privileges.grants = {Grant{}};
  EXPECT_THAT(Plan().closures[kView], ElementsAre("w", "y"));
}

TEST_F(JoinTest, APlainViewIsOnlyAsSafeAsWhatItShows) {
  dependents_ = {{kTable, kOther}, {kOther, kView}};
  then_[kOther].relkind = 'v';
  then_[kView].proof = CatalogObject::kPlain;
  EXPECT_EQ(ReadersOf(kView), "abc");
  then_[kOther].proof = CatalogObject::kItsTables;
  EXPECT_EQ(ReadersOf(kView), "ab");
  then_[kOther].proof = CatalogObject::kNone;
  EXPECT_EQ(ReadersOf(kView), "");
}

TEST(Privileges, APatternOpensFunctionsOnlyIfItHasAParenthesis) {
  const CatalogObjects then = {{{ObjectId::kRelation, 20001}, {"public.sqlt_data_1"}},
                               {{ObjectId::kRelation, 20002}, {"other.sqlt_data_2"}},
                               {{ObjectId::kFunction, 20003}, {"public.sqlt_data_of(integer[])"}},
                               {{ObjectId::kSchema, 20004}, {"public.sqlt_data_3"}}};
  using Names = std::set<std::string>;
  EXPECT_EQ(AllowedNames(then, "sqlt_data_*"), Names{"public.sqlt_data_1"});
  EXPECT_EQ(AllowedNames(then, "*.sqlt_data_*"), (Names{"other.sqlt_data_2", "public.sqlt_data_1"}));
  EXPECT_EQ(AllowedNames(then, "sqlt_*(integer[])"), Names{"public.sqlt_data_of(integer[])"});
  EXPECT_EQ(AllowedNames(then, "public.sqlt_data_?"), Names{});
}

}  // namespace
}  // namespace pgdiode
