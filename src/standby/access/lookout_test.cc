#include "standby/access/lookout.h"

#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

class LookoutTest : public StandbyTest {
 protected:
  class Receivers final : public WalAhead {
   public:
    explicit Receivers(LookoutTest& test) : test_(test) {}
    Result<Intervals> Survey() override { return test_.held_.Get(); }
    std::optional<WalFeed::Chunk> ReadFrom(Lsn from) override {
      std::optional<WalFeed::Chunk> chunk = test_.feed_->Read(from, Now(), {}).value();
      if (chunk)
        chunk->bytes.resize(std::min(chunk->bytes.size(), ReachFrom(test_.held_.Get(), from) - from));
      return chunk;
    }
    RightsReport TakeRights() override { return {}; }

   private:
    LookoutTest& test_;
  };

  void Hold(Lsn from, Lsn until) {
    held_.With([&](Intervals& held) { held += Interval(from, until); });
  }
  // Returns where the WAL then ends, some pages on.
  Lsn Run(const std::string& sql) {
    plant_.Sql(sql);
    plant_.Sql("SELECT pg_logical_emit_message(true, '', repeat('x', 30000))");
    return Ship();
  }
  uint32_t Role(const std::string& name) {
    return HashOid(std::stoul(plant_.Sql(fmt::format("SELECT '{}'::regrole::oid", name))));
  }
  Lookout Begin() {
    return {
        config_.layout, inventory_.version / 10000, *feed_,
        [this](const auto& /*history*/, const auto& /*stop*/) { return std::make_unique<Receivers>(*this); }};
  }

  Guarded<Intervals> held_;
};

TEST_F(LookoutTest, ReadsOnFromAPageAfterAHoleAndGoesBackOnceThatIsFilled) {
  const Lsn replayed = Run("SELECT");
  const Lsn hole_end = Run("ALTER ROLE alice PASSWORD 'new'");
  Run("SELECT");
  const Lsn end = Run("ALTER ROLE bob PASSWORD 'new'");
  Hold(replayed - 20000, replayed);
  Hold(hole_end, end);
  Lookout lookout = Begin();
  EXPECT_TRUE(Eventually([&] { return lookout.Tend(replayed)->roles.contains(Role("bob")); }));
  EXPECT_FALSE(lookout.Tend(replayed)->roles.contains(Role("alice")));
  Hold(replayed, hole_end);
  EXPECT_TRUE(Eventually([&] { return lookout.Tend(replayed)->roles.contains(Role("alice")); }));
}

TEST_F(LookoutTest, LeavesAnAlteredRoleToReplayForAMoment) {
  const Lsn replayed = Run("SELECT");
  Hold(replayed - 20000, replayed);
  const Instant began = Now();
  Lookout lookout = Begin();
  ASSERT_TRUE(Eventually([&] { return lookout.Tend(replayed)->looked; }));
  Hold(replayed, Run("ALTER ROLE alice CONNECTION LIMIT 90"));
  EXPECT_TRUE(Eventually([&] { return !lookout.Tend(replayed)->roles.empty(); }));
  EXPECT_GE(Now() - began, 3s);
}

TEST_F(LookoutTest, HasNotLookedUntilItHasReadAllThatIsHeld) {
  const Lsn replayed = Run("SELECT");
  Hold(config_.layout.SegmentStart(replayed), Run("ALTER ROLE alice NOLOGIN"));
  Lookout lookout = Begin();
  std::shared_ptr<const Revocations> found;
  ASSERT_TRUE(Eventually([&] { return (found = lookout.Tend(replayed))->looked; }));
  EXPECT_TRUE(found->roles.contains(Role("alice")));
  EXPECT_FALSE(found->hole);
}

}  // namespace
}  // namespace pgdiode
