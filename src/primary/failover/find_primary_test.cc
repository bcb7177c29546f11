#include "primary/failover/find_primary.h"

#include <gmock/gmock.h>

#include "primary/failover/roster.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

class FindPrimaryTest : public ::testing::Test {
 protected:
  static Shipped AllOfWal(const PostgresServer& server, Timeline timeline) {
    return {std::stoull(server.Sql("SELECT system_identifier FROM pg_control_system()")), timeline,
            ParseLsn(server.Sql("SELECT pg_current_wal_flush_lsn()")).value()};
  }

  void SetUp() override {
    shared = AllOfWal(old, 1);
    ASSERT_TRUE(Eventually(
        [&] { return ParseLsn(heir.Sql("SELECT pg_last_wal_replay_lsn()")).value() >= shared.lsn; }));
  }

  std::string Name(const Result<ServerLife>& found) const {
    if (!found) return found.error().message;
    return std::stoi(found->address.at("port")) == old.port() ? "old" : "heir";
  }
  std::string Chosen(const Shipped& shipped) const { return Name(FindPrimary(both, {}, shipped)); }
  auto NamesBoth() const {
    return AllOf(HasSubstr(fmt::format("port {}", old.port())),
                 HasSubstr(fmt::format("port {}", heir.port())));
  }

  PostgresServer old;
  PostgresServer heir{StandbyOf(old)};
  const std::string both =
      fmt::format("host=127.0.0.1,127.0.0.1 port={},{} user=pgdiode", old.port(), heir.port());
  PrimaryFinder finder{{both}};
  const PrimaryConfig paired{.conninfo = both, .slot = "one", .partner_slot = "other"};
  Shipped shared;
};

TEST_F(FindPrimaryTest, ADeposedPrimaryIsPassedOverOnlyOnProof) {
  EXPECT_EQ(Chosen(shared), "old");
  EXPECT_EQ(Chosen({shared.system_id, 2, shared.lsn}), "old");  // Both were restored.
  heir.Sql("SELECT pg_promote()");
  EXPECT_THAT(Chosen(shared), NamesBoth());
  EXPECT_THAT(Chosen({}), NamesBoth());
  EXPECT_EQ(Chosen(AllOfWal(heir, 2)), "heir");
  old.Set("synchronous_standby_names", "gone");  // As in a drill of the synchronous standby.
  EXPECT_THAT(Chosen(shared), NamesBoth());
}

TEST_F(FindPrimaryTest, OneThatBootsAgainIsPassedOverUntilItCommits) {
  old.Stop();
  heir.Sql("SELECT pg_promote()");
  old.Start();
  EXPECT_EQ(Chosen(shared), "heir");
  EXPECT_EQ(Chosen({}), "heir");
  old.Sql("CREATE TABLE t ()");
  EXPECT_THAT(Chosen(shared), NamesBoth());
}

TEST_F(FindPrimaryTest, OneServerAtTwoAddressesIsNoRivalOfItself) {
  PrimaryFinder twice({fmt::format("host=127.0.0.1,localhost port={} user=pgdiode", old.port())});
  EXPECT_EQ(Name(twice.Find(shared, {})), "old");
  EXPECT_TRUE(twice.Review(shared, {}));
  EXPECT_EQ(twice.contest().id, 0);
}

TEST_F(FindPrimaryTest, ItGoesBackPastAnAbsentServerOnlyOnAnOrderThatFollowsTheRefusal) {
  heir.Sql("SELECT pg_promote()");
  const Shipped shipped = AllOfWal(heir, 2);
  heir.Stop();
  finder.AllowGoingBack();
  EXPECT_THAT(Name(finder.Find(shipped, {})), AllOf(NamesBoth(), HasSubstr("older history")));
  finder.AllowGoingBack();
  EXPECT_EQ(Name(finder.Find(shipped, {})), "old");
}

TEST_F(FindPrimaryTest, ANewerClusterIsTakenThoughItsTimelineIsOlder) {
  heir.Stop();
  EXPECT_EQ(Chosen({shared.system_id - 1, 5, shared.lsn}), "old");
  EXPECT_THAT(Chosen({shared.system_id + 1, 1, shared.lsn}), HasSubstr("older history"));
}

TEST_F(FindPrimaryTest, ThePlantIsShippedInDoubtBesideADrill) {
  EXPECT_EQ(Name(finder.Find(shared, {})), "old");
  heir.Sql("SELECT pg_promote()");
  old.Sql("CREATE TABLE t ()");
  ASSERT_TRUE(finder.Review(AllOfWal(old, 1), {}));
  EXPECT_THAT(finder.contest().text, NamesBoth());

  // Another sender draws the same name, and a later one keeps it while the drill's server is off.
  const uint32_t id = finder.contest().id;
  PrimaryFinder spare(PrimaryConfig{both});
  EXPECT_EQ(Name(spare.Find(AllOfWal(old, 1), {})), "old");
  EXPECT_EQ(spare.contest().id, id);
  heir.Stop();
  PrimaryFinder restarted(PrimaryConfig{both}, finder.contest());
  EXPECT_EQ(Name(restarted.Find(AllOfWal(old, 1), {})), "old");
  EXPECT_EQ(restarted.contest().id, id);
  EXPECT_NE(id, 0);

  PrimaryFinder unlisted({fmt::format("host=127.0.0.1 port={} user=pgdiode", old.port())}, finder.contest());
  EXPECT_EQ(Name(unlisted.Find(AllOfWal(old, 1), {})), "old");
  EXPECT_EQ(unlisted.contest().id, 0);
}

TEST_F(FindPrimaryTest, WhileBothContinueTheLogTheOlderIsShippedButNotInTheSameStream) {
  EXPECT_EQ(Name(finder.Find(shared, {})), "old");
  heir.Sql("SELECT pg_promote()");
  bool suspected = false;
  EXPECT_FALSE(finder.Review(shared, {}, [&](Instant) { suspected = true; }));
  EXPECT_TRUE(suspected);
  EXPECT_EQ(Name(finder.Find(shared, {})), "old");
  EXPECT_TRUE(finder.Review(shared, {}));
  EXPECT_THAT(Name(PrimaryFinder(paired).Find(shared, {})), NamesBoth());

  // WAL that was shipped in doubt deposes nobody.
  EXPECT_EQ(Name(finder.Find(AllOfWal(heir, 2), {})), "heir");
  EXPECT_NE(finder.contest().id, 0);
}

TEST_F(FindPrimaryTest, ASpareThatStartsInADrillJoinsItsPartnerOrElseTakesTheOlder) {
  heir.Sql("SELECT pg_promote()");
  PrimaryFinder alone(paired);
  EXPECT_TRUE(Eventually([&] { return Name(alone.Find(shared, {})) == "old"; }));
  EXPECT_NE(alone.contest().id, 0);

  PrimaryConfig partner = paired;
  partner.server = finder.Find(AllOfWal(heir, 2), {}).value();
  std::swap(partner.slot, partner.partner_slot);
  // A notice comes down after a second.
  EXPECT_TRUE(Eventually([&] {
    Roster roster = Roster::Connect(partner, {}).value();
    return roster.Post(AsBytes("notice")) && Name(PrimaryFinder(paired).Find(shared, {})) == "heir";
  }));
}

TEST_F(FindPrimaryTest, AnOldPrimaryThatHasGoneBeforeItsStreamEndsLeavesNoDoubt) {
  EXPECT_EQ(Name(finder.Find(shared, {})), "old");
  old.Stop();
  heir.Sql("SELECT pg_promote()");
  EXPECT_TRUE(finder.Review(shared, {}));
  EXPECT_THAT(finder.suspicion().value_or(Error{}).message, NamesBoth());
  EXPECT_EQ(Name(finder.Find(shared, {})), "heir");
  EXPECT_EQ(finder.contest().id, 0);
  EXPECT_FALSE(finder.suspicion());
}

}  // namespace
}  // namespace pgdiode
