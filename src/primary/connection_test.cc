#include "primary/connection.h"

#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "primary/login_turnstile.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

TEST(Connection, ParametersAndSettingsStayText) {
  const PostgresServer server;
  const std::string odd = R"(a' b\ -c "c"; --)";
  Connection sql = Connection::Open(server.Conninfo(), {.settings = {{"test.odd", odd}}}).value();
  EXPECT_EQ(sql.Query("SELECT $1, current_setting('test.odd'), NULL", {odd}).value(), (Rows{{odd, odd, ""}}));
  const std::string large(20 << 20, 'x');
  EXPECT_TRUE(sql.QueryValue("SELECT $1", {large}).value() == large);
  EXPECT_EQ(sql.Query("SELECT 1; VALUES (2), (3); SET jit = off").value(), (Rows{{"2"}, {"3"}}));
  EXPECT_FALSE(sql.QueryValue("VALUES (2), (3)"));
}

TEST(Connection, ServerErrorHasItsSqlstateAndSparesTheConnection) {
  const PostgresServer server;
  Connection sql = Connection::Open(server.Conninfo()).value();
  const Error error = sql.Query("SELECT 1 / 0").error();
  EXPECT_EQ(error.code, "22012");
  EXPECT_EQ(error.message, "division by zero");
  EXPECT_EQ(sql.QueryValue("SELECT 7").value(), "7");
  EXPECT_EQ(sql.Query("SELECT pg_terminate_backend(pg_backend_pid())").error().code, "57P01");
  EXPECT_FALSE(sql.Query("SELECT 7"));
}

TEST(Connection, ErrorsNeverShowThePassword) {
  for (const char* form :
       {"host=127.0.0.1 port={} password=sesame", "host=127.0.0.1 port={} password=a sesame",
        "postgresql://u:sesame%zz@127.0.0.1:{}", "postgresql://u:a@sesame@127.0.0.1:{}",
        "postgresql://127.0.0.1:sesame/a@127.0.0.1:{}"}) {
    const Result<Connection> connection = Connection::Open(fmt::format(fmt::runtime(form), FreePort()));
    ASSERT_FALSE(connection);
    EXPECT_THAT(connection.error().Text(), Not(HasSubstr("sesame")));
  }
}

TEST(Connection, WordsThatHaveRunTogetherAreMalformed) {
  for (const char* conninfo :
       {"host=db1\u00a0user=pgdiode\u00a0password=sesame", "host=db1;user=pgdiode;password=sesame",
        "host=db1 user=pgdiode,Password=sesame", "host=db1 user= password=sesame", "host=db1;user=pgdiode",
        "sslmode=require;pwd=sesame", "dbname=x\u00a0password\u00a0=\u00a0sesame",
        "options=-c;password=sesame", "dbname=postgresql://u:sesame@db1",
        "postgresql://db1/x;password=sesame", "postgresql://u:12/sesame@db1"}) {
    const Result<> checked = CheckConninfo(conninfo);
    ASSERT_FALSE(checked) << conninfo;
    EXPECT_EQ(checked.error().message, "the connection string is malformed");
  }
  for (const char* conninfo :
       {"host=db1 password='a;user=b://c'", "dbname='odd name=x' user=password", "postgresql://u:p@db1/a@b",
        "options='-c password_encryption=md5' passfile=/etc/passwords", "postgresql://db1/x?user=a@b"}) {
    EXPECT_TRUE(CheckConninfo(conninfo)) << conninfo;
  }
}

TEST(Connection, GarbledServiceFileIsNotQuoted) {
  const ScratchDirectory directory;
  const Path file = directory.path() / "services";
  std::ofstream(file) << "[plant]\nhost=127.0.0.1\nsslmode=require password=sesame\n";
  setenv("PGSERVICEFILE", file.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): no other thread runs
  const Error error = Connection::Open("service=plant").error();
  unsetenv("PGSERVICEFILE");  // NOLINT(concurrency-mt-unsafe)
  EXPECT_THAT(error.message, HasSubstr("a connection parameter seems to hold several"));
  EXPECT_THAT(error.Text(), Not(HasSubstr("sesame")));
}

TEST(Connection, WalsenderTakesParametersAsText) {
  const PostgresServer server;
  Connection sql = Connection::Open(server.Conninfo(), {.keywords = {{"replication", "database"}}}).value();
  const std::string odd = R"(a' b\ $2 "c"); --)";
  EXPECT_EQ(sql.Query("SELECT 1 / $1", {"0"}).error().code, "22012");
  EXPECT_EQ(sql.Query("SELECT $1, $2 + 1", {odd, "2"}).value(), (Rows{{odd, "3"}}));
}

TEST(Connection, KeepsTheWarningsOfTheLastCommand) {
  const PostgresServer server;
  Connection sql = Connection::Open(server.Conninfo()).value();
  ASSERT_TRUE(sql.Query("DROP TABLE IF EXISTS t; COMMIT"));
  ASSERT_EQ(sql.warnings().size(), 1);
  EXPECT_EQ(sql.warnings()[0].message, "there is no transaction in progress");
  EXPECT_EQ(sql.warnings()[0].source_file, "xact.c");
  ASSERT_TRUE(sql.Query("SELECT 1"));
  EXPECT_TRUE(sql.warnings().empty());
}

TEST(Connection, FrozenServerIsGivenUp) {
  const PostgresServer server;
  Connection sql = Connection::Open(server.Conninfo(), {.timeout = 2s}).value();
  const pid_t backend = std::stoi(sql.QueryValue("SELECT pg_backend_pid()").value());
  kill(backend, SIGSTOP);
  EXPECT_THAT(sql.Query("SELECT 1").error().message, HasSubstr("has not answered for 2 s"));
  kill(backend, SIGCONT);
  EXPECT_FALSE(sql.Query("SELECT 1"));
}

TEST(Connection, FrozenHostIsPassedOverForTheNext) {
  const PostgresServer frozen;
  const PostgresServer healthy;
  kill(frozen.pid(), SIGSTOP);
  const std::string both =
      fmt::format("host=127.0.0.1,127.0.0.1 port={},{} user=postgres", frozen.port(), healthy.port());
  EXPECT_EQ(Connection::Open(both, {.timeout = 2s}).value().ServerKeywords()["port"],
            std::to_string(healthy.port()));
}

// Returns a connection string that has one. It is not ASCII, so libpq proves it.
std::string RequirePassword(const PostgresServer& server) {
  server.Sql("CREATE ROLE alice LOGIN PASSWORD 's\u00e9same'");
  std::ofstream(server.data_directory() / "pg_hba.conf") << "host all all 127.0.0.1/32 scram-sha-256\n";
  kill(server.pid(), SIGHUP);
  CHECK(Eventually([&] { return !Connection::Open(server.Conninfo("alice")); }));
  return server.Conninfo("alice") + " hostaddr=127.0.0.1 password=s\u00e9same";
}

TEST(Connection, ALoginsWaitForItsTurnCountsAgainstNeitherTimeout) {
  const PostgresServer server;
  const std::string conninfo = RequirePassword(server);
  // Each holds its place for 100 ms, so the line takes 3 s, and always fills up again.
  std::vector<std::jthread> others(30 * LoginPlaces());
  for (std::jthread& other : others) {
    other = std::jthread([](const std::stop_token& stop) {
      while (LoginTurnstile().Pass([&] { return Sleep(100ms, stop); })) {
      }
    });
  }
  Result<Connection> sql = Connection::Open(
      conninfo, {.settings = {{"idle_session_timeout", "2s"}}, .timeout = 2s, .sees_login_through = true});
  ASSERT_TRUE(sql) << sql.error().Text();
  EXPECT_EQ(sql->QueryValue("SELECT current_user").value(), "alice");
  for (std::jthread& other : others) other.request_stop();
}

TEST(Connection, ALoginThatHoldsUpWalPassesTheOthers) {
  const PostgresServer server;
  const std::string conninfo = RequirePassword(server);
  std::atomic<size_t> passed = 0;
  std::vector<std::jthread> others(200 * LoginPlaces());  // They take 20 s.
  for (std::jthread& other : others) {
    other = std::jthread([&](const std::stop_token& stop) {
      passed += LoginTurnstile().Pass([&] { return Sleep(100ms, stop); });
    });
  }
  EXPECT_TRUE(Connection::Open(conninfo, {.sees_login_through = true, .holds_up_wal = true}));
  EXPECT_LT(passed, others.size() * 3 / 4);
  for (std::jthread& other : others) other.request_stop();
}

TEST(Connection, StopEndsEveryWait) {
  const PostgresServer server;
  const auto stop_soon = [](std::stop_source source) {
    return std::jthread([source = std::move(source)]() mutable {
      std::this_thread::sleep_for(100ms);
      source.request_stop();
    });
  };
  const std::stop_source querying;
  Connection sql = Connection::Open(server.Conninfo(), {.timeout = 1h}, querying.get_token()).value();
  const std::jthread first = stop_soon(querying);
  EXPECT_EQ(sql.Query("SELECT pg_sleep(3600)").error().code, kStopped);

  kill(server.pid(), SIGSTOP);
  const std::stop_source connecting;
  const std::jthread second = stop_soon(connecting);
  EXPECT_EQ(Connection::Open(server.Conninfo(), {.timeout = 1h}, connecting.get_token()).error().code,
            kStopped);
}

}  // namespace
}  // namespace pgdiode
