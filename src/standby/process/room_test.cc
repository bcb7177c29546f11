#include "standby/process/room.h"

#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;

constexpr const char* kLocks = "max_locks_per_transaction";

Limits Plant(int64_t connections, int64_t locks) {
  return {{"max_connections", connections},
          {"max_worker_processes", 8},
          {"max_wal_senders", 10},
          {"max_prepared_transactions", 0},
          {kLocks, locks}};
}

TEST(Room, ASmallPlantGetsTheUsualLimits) {
  const Limits limits = ChooseLimits(Plant(100, 64), {}, 512, 100, 15);
  EXPECT_EQ(limits.at(kLocks), 256);
  EXPECT_EQ(limits.at("max_connections"), 512);
}

TEST(Room, ReadersLocksComeOnTopOfThePlants) {
  const int64_t plants = ChooseLimits(Plant(1000, 1024), {}, 512, 0, 15).at(kLocks);
  EXPECT_GT(plants, 1800);
  EXPECT_EQ(ChooseLimits(Plant(1000, 1024), {}, 512, 3000, 15).at(kLocks), plants + 1000);
  EXPECT_EQ(ChooseLimits(Plant(1000, 1024), {}, 512, 1'000'000, 15).at(kLocks), plants + 2048);
}

TEST(Room, ARestartAloneRaisesNothing) {
  const Limits first = ChooseLimits(Plant(1000, 1024), {}, 512, 3000, 18);
  EXPECT_EQ(ChooseLimits(Plant(1000, 1024), first, 512, 3000, 18), first);
}

TEST(Room, LastWordsNameTheLimit) {
  EXPECT_EQ(ShortageIn("FATAL:  out of shared memory", 15).value().limit, kLocks);
  EXPECT_EQ(ShortageIn("PANIC:  could not find free replication state", 18).value().limit,
            "max_active_replication_origins");
  EXPECT_THAT(ShortageIn("FATAL:  no unpinned buffers available", 15).value().hint,
              HasSubstr("shared_buffers_mb"));
  EXPECT_FALSE(ShortageIn("FATAL:  could not extend file \"base/5/1\": No space left on device", 15));
}

TEST_F(StandbyTest, AReadersTemporaryFilesGoWhenReplayNeedsTheDisk) {
  ASSERT_TRUE(Opens());
  standby_.reset();
  config_.disk_reserve_bytes = uint64_t{1} << 60;
  ASSERT_TRUE(Opens());
  const auto sort = [](int kilobytes) {
    return fmt::format(
        "BEGIN; DECLARE sorted CURSOR FOR SELECT -n, repeat('x', 1000) FROM generate_series(1, {}) n ORDER "
        "BY 1;"
        "FETCH sorted",
        kilobytes);
  };
  Connection small = Login("bob").value();
  Connection large = Login("alice").value();
  ASSERT_TRUE(small.Query(sort(10'000)));
  ASSERT_NE(AskAsSuperuser("SELECT count(*) FROM pg_ls_tmpdir()"), "0");
  std::ignore = large.Query(sort(100'000));
  Ship();
  EXPECT_TRUE(Eventually([&] { return !large.Query("SELECT"); }));
  EXPECT_TRUE(small.Query("FETCH sorted"));
}

}  // namespace
}  // namespace pgdiode
