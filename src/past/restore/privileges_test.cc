#include "past/restore/privileges.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using testing::ElementsAre;

constexpr ObjectId kTable{ObjectId::kRelation, 20001};
constexpr ObjectId kOther{ObjectId::kRelation, 20002};
constexpr ObjectId kView{ObjectId::kRelation, 20003};
constexpr ObjectId kFunction{ObjectId::kFunction, 20004};

// Each letter of `readers` is a role.
CatalogObject Object(std::string name, std::string_view readers, std::string definition = "") {
  CatalogObject object{.name = std::move(name), .privileges = {"owner"}, .definition = std::move(definition)};
  for (const char reader : readers) object.privileges.grants.insert({.role = {reader}});
  return object;
}

class PrivilegesTest : public testing::Test {
 protected:
  PrivilegePlan Plan() const { return PlanPrivileges(then_, dependents_, today_, allowed_); }
  std::string ReadersOf(ObjectId id) const {
    std::string readers;
    const PrivilegePlan plan = Plan();
    for (const Grant& grant : plan.privileges.at(id).grants) readers += grant.role;
    return readers;
  }

  CatalogObjects then_ = {{kTable, Object("s.t", "ab")}};
  CatalogObjects today_;
  Dependents dependents_;
  std::set<std::string> allowed_;
};

TEST_F(PrivilegesTest, TheSameTableHasTodaysGrantsAndOwner) {
  today_[kTable] = Object("s.t", "bc");
  today_[kTable].privileges.owner = "heir";
  EXPECT_EQ(ReadersOf(kTable), "bc");
  EXPECT_EQ(Plan().privileges[kTable].owner, "heir");
}

TEST_F(PrivilegesTest, ANameOrAnOidAloneGivesNobodyANewRight) {
  today_ = {{kOther, Object("s.t", "bc")}};
  EXPECT_EQ(ReadersOf(kTable), "b");
  today_ = {{kTable, Object("s.renamed", "ac")}};
  EXPECT_EQ(ReadersOf(kTable), "a");
  today_[kOther] = Object("s.t", "bc");
  EXPECT_EQ(ReadersOf(kTable), "");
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
  today_[kTable] = Object("hidden.t", "ab");
  today_[kTable].schema = 20100;
  EXPECT_EQ(ReadersOf(kTable), "");
  allowed_ = {"s.t"};
  EXPECT_EQ(ReadersOf(kTable), "ab");
  EXPECT_THAT(Plan().closed, ElementsAre());
}

TEST_F(PrivilegesTest, ANewDefinitionClosesAllThatUsedTheOldOne) {
  then_[kFunction] = Object("s.f()", "ab", "old");
  then_[kView] = Object("s.v", "ab", "same");
  then_[kOther] = Object("s.other", "ab");
  today_ = then_;
  today_[kFunction].definition = "new";
  dependents_ = {{kFunction, kTable}, {kTable, kView}, {kView, kView}};
  EXPECT_THAT(Plan().closed, ElementsAre("s.t", "s.v"));
  EXPECT_EQ(ReadersOf(kOther), "ab");
  EXPECT_EQ(ReadersOf(kFunction), "ab");
  then_[kFunction].privileged = true;
  EXPECT_EQ(ReadersOf(kFunction), "");
}

TEST_F(PrivilegesTest, AViewThatMayLookItsReaderUpInAnotherTableIsClosed) {
  then_[kFunction] = Object("s.f()", "ab");
  then_[kOther] = Object("s.list", "ab");
  then_[kView] = Object("s.v", "ab");
  today_ = then_;
  then_[kView].is_view = true;
  then_[kFunction].asks_who_reads = true;
  dependents_ = {{kFunction, kView}, {kTable, kView}, {kView, kView}};
  EXPECT_THAT(Plan().closed, ElementsAre());
  dependents_.emplace(kOther, kFunction);
  EXPECT_THAT(Plan().closed, ElementsAre("s.v"));
  // A join with a table that has row security is no such view.
  std::swap(then_[kFunction].asks_who_reads, then_[kTable].asks_who_reads);
  EXPECT_THAT(Plan().closed, ElementsAre());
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

}  // namespace
}  // namespace pgdiode
