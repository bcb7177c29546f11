#include "pagestore/page.h"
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

}  // namespace
}  // namespace pgdiode
