// Tests pgext/conflicts.h.
#include <csignal>
#include <fstream>

#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

class ConflictsTest : public StandbyTest {
 protected:
  // Four readers run `hold`, and `change` conflicts with them. They are stopped, as if they waited for a
  // disk, so each must get its signal before any has ended.
  void ExpectCancelledTogether(const std::string& hold, const std::vector<std::string>& change) {
    plant_.Sql("INSERT INTO t VALUES (1), (2)");
    Ship();
    ASSERT_TRUE(Opens());
    Connection bystander = Login("alice").value();
    ASSERT_TRUE(bystander.Query("BEGIN"));
    std::vector<Connection> readers;
    for (int i = 0; i < 4; ++i) {
      readers.push_back(Login("bob").value());
      ASSERT_TRUE(readers.back().Query(hold));
    }
    kill(bystander.server_pid(), SIGSTOP);
    for (const Connection& reader : readers) kill(reader.server_pid(), SIGSTOP);
    for (const Connection& reader : readers)
      ASSERT_TRUE(Eventually([&] { return Status(reader, "State:\t").starts_with('T'); }));
    for (const std::string& sql : change) plant_.Sql(sql);
    const Lsn end = Ship();
    EXPECT_TRUE(Eventually([&] { return std::ranges::all_of(readers, IsSignalled); }));
    EXPECT_FALSE(IsSignalled(bystander));
    kill(bystander.server_pid(), SIGCONT);
    for (const Connection& reader : readers) kill(reader.server_pid(), SIGCONT);
    EXPECT_TRUE(Replays(end));
    for (Connection& reader : readers) EXPECT_FALSE(reader.Query("SELECT"));
  }

  static bool IsSignalled(const Connection& reader) {
    return (std::stoull(Status(reader, "ShdPnd:\t"), nullptr, 16) >> (SIGUSR1 - 1) & 1) != 0;
  }

  static std::string Status(const Connection& reader, const std::string& field) {
    std::ifstream file(fmt::format("/proc/{}/status", reader.server_pid()));
    for (std::string line; std::getline(file, line);) {
      if (line.starts_with(field)) return line.substr(field.size());
    }
    return "0";
  }
};

TEST_F(ConflictsTest, AllOldSnapshotsAreCancelledTogether) {
  ExpectCancelledTogether("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1",
                          {"DELETE FROM t WHERE n = 1", "VACUUM t"});
}

TEST_F(ConflictsTest, AllHoldersOfALockAreCancelledTogether) {
  ExpectCancelledTogether("BEGIN; SELECT FROM t", {"DROP TABLE t"});
}

// When replay waits for a buffer's pin, it asks every session whether it holds that. One that waits for its
// client leaves the question pending.
TEST_F(ConflictsTest, ASlowClientInNobodysWayIsSpared) {
  plant_.Sql("INSERT INTO t VALUES (1), (2)");
  plant_.Sql("BEGIN; INSERT INTO t VALUES (3); ROLLBACK");
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (4)"));
  const auto blocked = [&] {
    return AskAsSuperuser(
        "SELECT array(SELECT usename FROM pg_stat_activity WHERE wait_event = 'ClientWrite' ORDER BY 1)");
  };
  Connection bystander = Login("alice").value();
  ASSERT_TRUE(bystander.Send("SELECT repeat('x', 50000000)"));
  ASSERT_TRUE(Eventually([&] { return blocked() == "{alice}"; }));
  Connection pinning = Login("bob").value();
  ASSERT_TRUE(pinning.Query("BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH c"));
  ASSERT_TRUE(Mirrors("VACUUM t"));
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (5)"));
  ASSERT_FALSE(pinning.Query("SELECT"));

  Connection locking = Login("bob").value();
  ASSERT_TRUE(locking.Send("SELECT repeat('x', 50000000 + n) FROM t"));
  ASSERT_TRUE(Eventually([&] { return blocked() == "{alice,bob}"; }));
  ASSERT_TRUE(Mirrors("TRUNCATE t"));
  EXPECT_TRUE(bystander.Finish());
}

}  // namespace
}  // namespace pgdiode
