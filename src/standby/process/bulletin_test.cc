#include "standby/process/bulletin.h"

#include <gtest/gtest.h>

#include <thread>

namespace pgdiode {
namespace {

class BulletinTest : public testing::Test {
 protected:
  std::string StateOf(int64_t statement_began, int64_t now) const {
    std::string said;
    bulletin_->page().state.Read(
        [&](const BulletinPage::State& state) { said = state.For(statement_began, now).state.data(); });
    return said;
  }
  std::string StateAfter(Duration wait) const {
    const int64_t then = UptimeNs() + wait.count();
    return StateOf(then, then);
  }

  const std::unique_ptr<Bulletin> bulletin_ = Bulletin::Make().value();
};

TEST_F(BulletinTest, AStateEndsWithNobodysHelp) {
  EXPECT_EQ(StateAfter(0s), "stale");
  bulletin_->PostState("live", "", Now() + 1h);
  EXPECT_EQ(StateAfter(59min), "live");
  EXPECT_EQ(StateAfter(61min), "stale");
}

TEST_F(BulletinTest, ARenewalKeepsALongStatementLiveUnlessItComesTooLate) {
  bulletin_->PostState("live", "", Now() + 1h);
  const int64_t began = UptimeNs() + Duration(1ms).count();
  std::this_thread::sleep_for(3ms);
  bulletin_->PostState("live", "", Now() + 1h);
  EXPECT_EQ(StateOf(began, UptimeNs()), "live");
  bulletin_->PostState("live", "", Now());
  bulletin_->PostState("live", "", Now() + 1h);
  EXPECT_EQ(StateOf(began, UptimeNs()), "stale");
  EXPECT_EQ(StateAfter(1s), "live");
}

TEST_F(BulletinTest, WhatWasJudgedAcrossASuspendIsNotLive) {
  bulletin_->PostState("live", "", Now() + 1h);
  bulletin_->PostState("live", "", Now() + 1h, Bulletin::TimeSuspended() + 1min);
  EXPECT_EQ(StateAfter(2min), "stale");
}

TEST_F(BulletinTest, AFileThatDoesNotFitLeavesTheLastOne) {
  ASSERT_TRUE(bulletin_->PostFile(BulletinPage::kFiles[0], "first"));
  EXPECT_FALSE(bulletin_->PostFile(BulletinPage::kFiles[0], std::string(9 << 20, 'x')));
  bulletin_->page().files[0].Read(
      [](const BulletinPage::File& file) { EXPECT_EQ(std::string(file.text.data(), file.size), "first"); });
}

}  // namespace
}  // namespace pgdiode
