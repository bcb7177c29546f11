#include "pagestore/page.h"
#include "pagestore/peers.h"
#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;

class FileVerifierTest : public StandbyTest {
 protected:
  // Leaves a stopped standby whose table t has 10,000 rows that no start replays again.
  void SetUp() override {
    ASSERT_TRUE(Opens());
    plant_.Sql("INSERT INTO t SELECT generate_series(1, 10000)");
    ASSERT_TRUE(Mirrors("CHECKPOINT"));
    table_ = config_.pgdata / plant_.Sql("SELECT pg_relation_filepath('t')");
    standby_.reset();
  }

  // As release 0.1.0 would have left it.
  void ForgetTheManifest() const {
    for (const Path& path : {config_.pgdata / "pgdiode.pagemap", config_.pgdata / "pgdiode.stamps",
                             Path(config_.pgdata.string() + ".kept")}) {
      ASSERT_TRUE(std::filesystem::remove(path));
    }
  }
  void Overwrite(uint64_t offset, ByteView bytes) const {
    ASSERT_TRUE(RealDisk().Open(table_, Disk::Mode::kWrite).value()->Write(offset, bytes));
  }
  std::string Damage() {
    if (!standby_) Start();
    EXPECT_TRUE(Reaches([](const StandbyStatus& status) { return status.damage.has_value(); }));
    const StandbyStatus status = standby_->Status();
    EXPECT_FALSE(status.open || status.checked);
    return status.damage.value_or(Error{}).message;
  }

  Path table_;
};

TEST_F(FileVerifierTest, AnOlderReleasesDatabaseGetsChecksumsAndIsServedButSeedsNoOther) {
  ForgetTheManifest();
  RunPostgresTool("pg_checksums", {"--disable", "-D", config_.pgdata}).value();
  Overwrite(8, Bytes(2));
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "10000");
  EXPECT_EQ(Ask("SHOW data_checksums"), "on");
  EXPECT_FALSE(standby_->Status().checked);
  EXPECT_FALSE(standby_->ExportManifest({}));
  EXPECT_THAT(standby_->Status().warnings, testing::Contains(HasSubstr("cannot be proven sound")));
}

TEST_F(FileVerifierTest, AnOlderReleasesDatabaseIsUnprovenEvenWithSoundChecksums) {
  ForgetTheManifest();
  ASSERT_TRUE(Opens());
  EXPECT_TRUE(standby_->Status().unproven);
  EXPECT_FALSE(standby_->ExportManifest({}));
}

TEST_F(FileVerifierTest, AnOlderReleasesDatabaseIsUnprovenThoughLaterOnesHaveRunIt) {
  ASSERT_TRUE(Opens());
  EXPECT_FALSE(standby_->Status().unproven);
  standby_.reset();
  ASSERT_TRUE(RealDisk().ReplaceFile(config_.pgdata / "pgdiode/state.conf", "pgdiode.state = 'live'\n"));
  ASSERT_TRUE(Opens());
  EXPECT_TRUE(standby_->Status().unproven);
  EXPECT_FALSE(standby_->ExportManifest({}));
}

TEST_F(FileVerifierTest, AnOlderReleasesBadPageIsNotGivenAFreshChecksum) {
  ForgetTheManifest();
  Overwrite(kPageBytes - 8, AsBytes("rot"));
  EXPECT_THAT(Damage(), HasSubstr("fails its checksum at page 0"));
  EXPECT_EQ(standby_->Status().starts, 0);
}

TEST_F(FileVerifierTest, DamageIsNotForgottenByARestart) {
  ASSERT_TRUE(Opens());
  Connection reader = Login("alice").value();
  Overwrite(kPageBytes, Bytes(kPageBytes));
  EXPECT_THAT(Damage(), HasSubstr("holds only zeros at page 1"));
  EXPECT_TRUE(Eventually([&] { return !reader.Query("SELECT"); }));
  standby_.reset();
  EXPECT_THAT(Damage(), HasSubstr("holds only zeros at page 1"));
  EXPECT_EQ(standby_->Status().starts, 0);
}

TEST_F(FileVerifierTest, AFileThatMayNotBeReadIsNeitherDamageNorServed) {
  std::filesystem::permissions(table_, std::filesystem::perms::none);
  Start();
  EXPECT_THAT(Stuck(), HasSubstr("Permission denied"));
  EXPECT_FALSE(standby_->Status().damage || standby_->Status().starts > 0);
  std::filesystem::permissions(table_,
                               std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  EXPECT_TRUE(Opens());
}

TEST_F(FileVerifierTest, ADirectoryThatIsGoneIsDamage) {
  std::filesystem::remove_all(config_.pgdata / "pg_replslot");
  EXPECT_THAT(Damage(), HasSubstr("pg_replslot"));
}

TEST_F(FileVerifierTest, ItsVersionFileIsWrittenAgain) {
  ASSERT_TRUE(RealDisk().ReplaceFile(config_.pgdata / "PG_VERSION", ""));
  EXPECT_TRUE(Opens());
}

TEST_F(FileVerifierTest, ChangedFilesStayClosedUntilReplayHasWrittenAllThatWasNotChecked) {
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("UPDATE t SET n = -n"));
  const Lsn written = standby_->Status().replayed;
  standby_.reset();
  Overwrite(0, Bytes(kPageBytes));
  Start();
  ASSERT_TRUE(Reaches([&](const StandbyStatus& status) {
    standby_->Admit({.start = status.starts, .replay_to = 0});
    return status.open;
  }));
  EXPECT_GE(standby_->Status().replayed, written);
  EXPECT_EQ(Ask("SELECT count(*) FROM t WHERE n < 0"), "10000");
}

// One sibling, which is always open.
class OldSibling final : public Peers {
 public:
  Verdict Consult(const FileFinding& /*finding*/, const std::stop_token& /*stop*/) override {
    return Verdict::kDamage;
  }
  void NoteDamage(const FileFinding& /*finding*/) override {}
  std::optional<FileFinding> last_damage() const override { return std::nullopt; }
  void Conclude(bool /*came_back*/) override {}
  bool OneIsOld(bool /*or_is_silent*/, const std::stop_token& /*stop*/) override { return !upgraded; }
  bool all_upgraded() const override { return upgraded; }
  void Announce(const Announcement& announcement) override { announced_.Set(announcement); }
  std::optional<SiblingPoll> last_poll() const override {
    return SiblingPoll{
        Now(), announced_.Get().claim, {{"sibling", Presence{Presence::kServing, Presence::kLive}}}};
  }

  std::atomic<bool> upgraded = false;

 private:
  Guarded<Announcement> announced_;
};

class BesideAnOldSiblingTest : public StandbyTest {
 protected:
  BesideAnOldSiblingTest() { config_.peers = &sibling_; }
  ~BesideAnOldSiblingTest() override { standby_.reset(); }

  // Returns the path of a new table, which the standby has on its disk before the plant marks its page.
  Path Vacuum(const std::string& table, bool after_checkpoint) {
    EXPECT_TRUE(Mirrors(fmt::format("CREATE TABLE {0} (n int); INSERT INTO {0} VALUES (1)", table)));
    EXPECT_TRUE(!after_checkpoint || Mirrors("CHECKPOINT"));
    AskAsSuperuser("CHECKPOINT");
    EXPECT_TRUE(Mirrors("VACUUM " + table));
    return config_.pgdata / plant_.Sql(fmt::format("SELECT pg_relation_filepath('{}')", table));
  }
  static bool IsFlagged(const Path& table) {
    return IsAllVisible(AsBytes(RealDisk().ReadFile(table).value()));
  }

  OldSibling sibling_;
};

TEST_F(BesideAnOldSiblingTest, AVacuumFlagsItsPagesUntilThatSiblingIsUpgraded) {
  ASSERT_TRUE(Opens());
  const Path before = Vacuum("before", /*after_checkpoint=*/false);
  const Path settled = Vacuum("settled", /*after_checkpoint=*/true);
  const bool marks_apart = inventory_.version < 190000;
  EXPECT_EQ(standby_->Status().flags_pages, marks_apart);
  sibling_.upgraded = true;
  ASSERT_TRUE(Opens(marks_apart ? 2 : 1));
  EXPECT_FALSE(standby_->Status().flags_pages);
  const Path after = Vacuum("after", /*after_checkpoint=*/false);
  standby_.reset();
  EXPECT_TRUE(IsFlagged(before) && IsFlagged(settled));
  EXPECT_EQ(IsFlagged(after), !marks_apart);

  // Without its stamps, a start checks every page against the page map.
  ASSERT_TRUE(std::filesystem::remove(config_.pgdata / "pgdiode.stamps"));
  sibling_.upgraded = false;
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT count(*) FROM before, settled, after"), "1");
  EXPECT_FALSE(standby_->Status().flags_pages || standby_->Status().damage);
}

}  // namespace
}  // namespace pgdiode
