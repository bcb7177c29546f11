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

}  // namespace
}  // namespace pgdiode
