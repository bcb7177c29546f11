#include "standby/access/answerability.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

DatabaseFindings Sound(const char* name, bool has_tables) {
  return {name, has_tables, {{"alice", std::nullopt}}};
}
DatabaseFindings Broken(const char* name, bool has_tables) {
  return {name, has_tables, {{"alice", Error{"it is broken"}}}};
}
DatabaseFindings Shut(const char* name, bool has_tables) { return {name, has_tables}; }

TEST(Answerability, OneDatabaseOfTwoIsOnlyAWarning) {
  const Answerability verdict = JudgeFindings({Sound("history", true), Broken("payroll", true)});
  EXPECT_FALSE(verdict.fault);
  EXPECT_THAT(verdict.warnings, ElementsAre(HasSubstr("database payroll: it is broken")));
}

TEST(Answerability, AnEmptyDatabaseDoesNotMakeUpForTheOneWithTheData) {
  for (const DatabaseFindings& history : {Broken("history", true), Shut("history", true)}) {
    const Answerability verdict = JudgeFindings({history, Sound("postgres", false)});
    EXPECT_THAT(verdict.fault.value().message, HasSubstr("database history"));
  }
}

TEST(Answerability, OneThatThePlantHasShutIsNoFaultWhileAnotherAnswers) {
  EXPECT_FALSE(JudgeFindings({Shut("archive", true), Sound("history", true)}).fault);
}

TEST(Answerability, OneRoleOfTwoIsOnlyAWarning) {
  DatabaseFindings history = Broken("history", true);
  history.trials["bob"] = std::nullopt;
  const Answerability verdict = JudgeFindings({history});
  EXPECT_FALSE(verdict.fault);
  EXPECT_THAT(verdict.warnings, ElementsAre(HasSubstr("role alice")));
}

TEST(Answerability, WithNoTableAnywhereAnyDatabaseWillDo) {
  EXPECT_FALSE(JudgeFindings({Broken("a", false), Sound("b", false)}).fault);
  EXPECT_THAT(JudgeFindings({Broken("a", false), Shut("b", false)}).fault.value().message,
              HasSubstr("it is broken"));
}

TEST(Refusals, AnEmptyNameStandsForAll) {
  Refusals refusals;
  refusals.Add({"payroll", ""}, {"one"});
  refusals.Add({"", "bob"}, {"two"});
  EXPECT_EQ(refusals.Of("payroll", "alice").value().message, "one");
  EXPECT_EQ(refusals.Of("history", "bob").value().message, "two");
  EXPECT_FALSE(refusals.Of("history", "alice"));
  EXPECT_FALSE(refusals.Of("history", ""));
}

}  // namespace
}  // namespace pgdiode
