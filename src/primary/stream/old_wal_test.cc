#include "primary/stream/old_wal.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "primary/failover/find_primary.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr Lsn kSegment = 1 << 20;

class OldWalTest : public ::testing::Test {
 protected:
  OldWalTest() {
    server.Sql("SELECT pg_logical_emit_message(true, '', repeat('x', 4 << 20))");
    server.Sql("CHECKPOINT");
  }

  Result<std::unique_ptr<OldWalSource>> Connect() const { return ConnectForOldWal(conninfo, life, {}); }
  Connection TakeWalSender() const { return OpenReplication(conninfo, {}, {}).value(); }
  static Result<> ReadTo(OldWalSource& source, Lsn lsn) {
    while (true) {
      const StreamEvent event = TRY(source.Read());
      if (event.start + event.bytes.size() >= lsn) return {};
    }
  }

  PostgresServer server{{.settings = {{"max_wal_senders", "3"}, {"wal_keep_size", "1GB"}},
                         .initdb_arguments = {"--wal-segsize=1"}}};
  const std::string conninfo = server.Conninfo("pgdiode");
  const ServerLife life = FindPrimary(conninfo, {}).value();
  const Lsn first = ParseLsn(server.Sql("SELECT pg_current_wal_flush_lsn()")).value() / kSegment * kSegment;
};

TEST_F(OldWalTest, ItWorksWithinThreeWalSendersAndNeverKeepsTheLast) {
  const Connection log = TakeWalSender();
  const auto source = Connect().value();
  EXPECT_EQ(source->life(), life.began);
  ASSERT_TRUE(source->Start(1, first));
  EXPECT_TRUE(ReadTo(*source, first + 3 * kSegment));
  EXPECT_EQ(server.Sql("SELECT count(*) FROM pg_replication_slots"), "0");
  EXPECT_EQ(Connect().error().code, kNoWalSender);
  const Connection copy = TakeWalSender();
  EXPECT_EQ(source->Start(1, first).error().code, kNoWalSender);
}

TEST_F(OldWalTest, ItGoesOnAfterAFileThatIsShortOrGone) {
  const auto file = [&](Lsn lsn) {
    return server.data_directory() / "pg_wal" / WalLayout{.segment_bytes = kSegment}.FileName(1, lsn);
  };
  std::filesystem::resize_file(file(first), kSegment / 2);
  std::filesystem::remove(file(first + kSegment));
  const auto source = Connect().value();
  for (const auto& [start, code] : {std::pair(first, kWalDamaged), {first + kSegment, kWalRemoved}}) {
    ASSERT_TRUE(source->Start(1, start));
    EXPECT_EQ(ReadTo(*source, start + kSegment).error().code, code);
  }
  ASSERT_TRUE(source->Start(1, first + 2 * kSegment));
  EXPECT_TRUE(ReadTo(*source, first + 3 * kSegment));
}

TEST_F(OldWalTest, ItReadsOnlyFromTheServerThatTheLogComesFrom) {
  EXPECT_FALSE(ConnectForOldWal(conninfo, {life.address, life.began + 1}, {}));
}

}  // namespace
}  // namespace pgdiode
