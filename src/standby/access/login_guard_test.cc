#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/fd.h"
#include "standby/process/process.h"
#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr const char* kRefused = "pg_hba.conf rejects connection";
// Tries a power as fast as the server can, and answers only once it has it.
constexpr const char* kTryForever = R"(
  DO $$ BEGIN LOOP
    BEGIN PERFORM set_config('role', 'postgres', true); RETURN; EXCEPTION WHEN insufficient_privilege THEN END;
    BEGIN PERFORM pg_read_file('PG_VERSION'); RETURN; EXCEPTION WHEN insufficient_privilege THEN END;
    COMMIT;
  END LOOP; END $$)";

constexpr const char* kRunAsSuperuser =
    "CREATE FUNCTION run(sql text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; "
    "END'";
constexpr const char* kUntrustedLanguage = "CREATE LANGUAGE risky HANDLER plpgsql_call_handler";

class LoginGuardTest : public StandbyTest {
 protected:
  bool Admits(const std::string& user) const {
    return Eventually([&] { return Ask("SELECT 1", user) == "1"; });
  }

  void StartWithoutLandlock() {
    // The filter binds this thread, and those that the standby starts from it.
    std::jthread([&] {
      std::array<sock_filter, 4> rules = {
          {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_landlock_create_ruleset, 0, 1),
           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
      const sock_fprog filter{.len = rules.size(), .filter = rules.data()};
      CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
            prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0);
      Start();
    }).join();
  }

  void ExpectKeyIsHidden() {
    ASSERT_TRUE(Opens());
    ASSERT_TRUE(Mirrors(kRunAsSuperuser));
    // PostgreSQL needs all of /dev/shm, so no key belongs there.
    const Path key = scratch_.path().string().starts_with("/dev/shm/")
                         ? "/var/tmp" / scratch_.path().filename().concat(".key")
                         : scratch_.path() / "mirror.key";
    ASSERT_TRUE(RealDisk().ReplaceFile(key, "secret"));
    const auto read = [&](const std::string& path) {
      return Ask(fmt::format("SELECT run($$SELECT pg_read_binary_file('{}', 0, 1)$$)", path));
    };
    for (const std::string& path : {key.string(), std::filesystem::relative(key, config_.pgdata).string(),
                                    "/proc/self/root" + key.string(), fmt::format("/proc/{}/mem", getpid())})
      EXPECT_THAT(read(path), HasSubstr("Permission denied")) << path;
    EXPECT_TRUE(RealDisk().Remove(key));
    EXPECT_EQ(read("/proc/self/cwd/PG_VERSION"), "");
    EXPECT_EQ(Ask("SELECT to_tsvector('english', 'the pumps'), now() AT TIME ZONE 'Asia/Tokyo' LIMIT 1")
                  .substr(0, 6),
              "'pump'");
  }

  // `empower` is run on the plant while alice tries to use it, and bob minds his own business.
  void ExpectAliceGainsNothing(const std::string& empower) {
    SCOPED_TRACE(empower);
    ASSERT_TRUE(Admits("alice"));
    Connection old_session = Login("alice").value();
    ASSERT_TRUE(old_session.Send(kTryForever));
    Connection bystander = Login("bob").value();
    std::jthread logins([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        EXPECT_NE(Ask("SELECT left(pg_read_file('PG_VERSION'), 1)"), "1");
        EXPECT_EQ(Ask("SELECT 1", "bob"), "1");
      }
    });
    ASSERT_TRUE(Mirrors(empower));
    EXPECT_FALSE(old_session.Finish());
    EXPECT_THAT(Ask("SELECT 1"), HasSubstr(kRefused));
    EXPECT_EQ(Answer(bystander, "SELECT 1"), "1");
  }

  // Alice's session answers only if it outlives the replay of `empower`.
  void ExpectAliceIsGoneBefore(const std::string& empower) {
    SCOPED_TRACE(empower);
    ASSERT_TRUE(Admits("alice"));
    Connection session = Login("alice").value();
    plant_.Sql(empower);
    ASSERT_TRUE(
        session.Send(fmt::format("DO $$ BEGIN WHILE pg_last_wal_replay_lsn() < '{}' LOOP END LOOP; END $$",
                                 plant_.Sql("SELECT pg_current_wal_flush_lsn()"))));
    ASSERT_TRUE(Replays(Ship()));
    EXPECT_FALSE(session.Finish());
    EXPECT_THAT(Ask("SELECT 1"), HasSubstr(kRefused));
  }
};

TEST_F(LoginGuardTest, AdmitsOnlyOrdinaryMembersOfTheGroup) {
  const std::map<std::string, std::string> refused = {{"outsider", ""},
                                                      {"root", "SUPERUSER IN ROLE pgdiode_readers"},
                                                      {"heir", "NOINHERIT IN ROLE pgdiode_readers, root"},
                                                      {"streamer", "REPLICATION IN ROLE pgdiode_readers"},
                                                      {"runner", "IN ROLE bob, pg_execute_server_program"},
                                                      {"/.*", "IN ROLE pgdiode_readers"}};
  plant_.Sql("ALTER ROLE postgres PASSWORD 'secret'");
  for (const char* name : {"outsider", "root", "heir", "streamer", "runner", "/.*"}) {
    plant_.Sql(fmt::format("CREATE USER \"{}\" PASSWORD 'secret' {}", name, refused.at(name)));
  }
  plant_.Sql(
      R"(CREATE USER "all" PASSWORD 'secret' IN ROLE bob; CREATE USER "a"",b #" PASSWORD 'secret' IN ROLE bob)");
  Ship();
  ASSERT_TRUE(Opens());
  for (const char* name : {"alice", "all", "a\",b #"}) EXPECT_EQ(Ask("SELECT 1", name), "1");
  for (const auto& role : refused) EXPECT_THAT(Ask("SELECT 1", role.first), HasSubstr(kRefused));
  EXPECT_THAT(Ask("SELECT 1", "postgres"), HasSubstr(kRefused));
  EXPECT_THAT(standby_->Status().warnings, Contains(HasSubstr("role heir is refused")));
  EXPECT_FALSE(Connection::Open(
      fmt::format("host=127.0.0.1 port={} dbname=postgres user=alice password=x", config_.port)));
}

TEST_F(LoginGuardTest, AReaderMadePowerfulGainsNothing) {
  plant_.Sql("CREATE ROLE team ROLE alice; CREATE ROLE manager; GRANT postgres TO manager WITH ADMIN OPTION");
  Ship();
  ASSERT_TRUE(Opens());
  const std::vector<std::pair<std::string, std::string>> changes = {
      {"ALTER ROLE alice SUPERUSER", "ALTER ROLE alice NOSUPERUSER"},
      {"GRANT postgres TO alice", "REVOKE postgres FROM alice"},
      {"GRANT postgres TO team GRANTED BY manager", "REVOKE postgres FROM team GRANTED BY manager"},
      {"CREATE ROLE fresh IN ROLE postgres; GRANT fresh TO alice", "DROP ROLE fresh"},
      {"CREATE ROLE fresh SUPERUSER; GRANT fresh TO alice", "DROP ROLE fresh"},
      {"CREATE ROLE fresh ROLE alice; ALTER ROLE fresh SUPERUSER", "DROP ROLE fresh"},
      {"ALTER ROLE alice CONNECTION LIMIT 90; ALTER ROLE alice SUPERUSER", "ALTER ROLE alice NOSUPERUSER"},
      {"UPDATE pg_authid SET rolsuper = true WHERE rolname = 'alice'", "ALTER ROLE alice NOSUPERUSER"},
      {"BEGIN; SAVEPOINT s; DROP TABLE t; ALTER ROLE alice SUPERUSER; RELEASE s; COMMIT",
       "ALTER ROLE alice NOSUPERUSER"}};
  for (const auto& [empower, undo] : changes) {
    ExpectAliceGainsNothing(empower);
    ASSERT_TRUE(Mirrors(undo));
  }
  ASSERT_TRUE(Mirrors("BEGIN; ALTER ROLE alice SUPERUSER; PREPARE TRANSACTION 'p'"));
  ExpectAliceGainsNothing("COMMIT PREPARED 'p'");
  EXPECT_EQ(standby_->Status().starts, 1);
}

TEST_F(LoginGuardTest, ARoleThatWasSetAndThenRevokedGainsNothing) {
  plant_.Sql("CREATE ROLE team ROLE alice");
  Ship();
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  ASSERT_TRUE(session.Query("SET ROLE team"));
  plant_.Sql("REVOKE team FROM alice");
  ASSERT_TRUE(Mirrors("ALTER ROLE team SUPERUSER"));
  EXPECT_FALSE(session.Query("SELECT pg_read_file('PG_VERSION')"));
  EXPECT_TRUE(Admits("alice"));
}

TEST_F(LoginGuardTest, EverydayChangesDisturbNobody) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  for (const char* sql :
       {"CREATE USER carol PASSWORD 'secret' IN ROLE pgdiode_readers", "CREATE ROLE team",
        "GRANT team TO pgdiode_readers", "ALTER ROLE bob PASSWORD 'secret'", "DROP ROLE bob",
        "CREATE DATABASE more", "CREATE FUNCTION f() RETURNS int RETURN 1", "ANALYZE", kRunAsSuperuser,
        "CREATE EXTENSION dblink", "DROP EXTENSION dblink",
        "ALTER ROLE alice CONNECTION LIMIT 90 VALID UNTIL '2200-01-01'",
        "CREATE ROLE crew ROLE pgdiode_readers",
        "BEGIN; GRANT SELECT ON pg_authid TO PUBLIC; ROLLBACK; CREATE TABLE later ()", "ANALYZE pg_authid",
        "VACUUM FULL pg_statistic", "VACUUM FULL pg_authid", "VACUUM FULL"}) {
    ASSERT_TRUE(Mirrors(sql));
    EXPECT_EQ(Answer(session, "SELECT 1"), "1") << sql;
  }
  EXPECT_TRUE(Admits("carol"));
}

TEST_F(LoginGuardTest, ANewPasswordEndsSessionsWhateverElseIsAltered) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  ASSERT_TRUE(Mirrors("ALTER ROLE alice CONNECTION LIMIT 90; ALTER ROLE alice PASSWORD 'new'"));
  EXPECT_FALSE(session.Query("SELECT 1"));
}

TEST_F(LoginGuardTest, AGrantOfADangerousFunctionGainsNothing) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  ASSERT_TRUE(session.Send(kTryForever));
  ASSERT_TRUE(Mirrors("GRANT EXECUTE ON FUNCTION pg_read_file(text) TO alice"));
  EXPECT_FALSE(session.Finish());
  EXPECT_TRUE(Admits("bob"));
  EXPECT_THAT(Ask("SELECT 1"), HasSubstr(kRefused));
  ASSERT_TRUE(Mirrors("GRANT EXECUTE ON FUNCTION pg_promote TO PUBLIC"));
  EXPECT_THAT(Ask("SELECT 1", "bob"), HasSubstr(kRefused));
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) {
    return testing::Value(status.warnings,
                          Contains(HasSubstr("PUBLIC may execute pg_promote in database postgres")));
  }));
}

TEST_F(LoginGuardTest, ANewWayToAnUntrustedLanguageGainsNothing) {
  const std::string function =
      fmt::format("{}; REVOKE EXECUTE ON FUNCTION run FROM PUBLIC; GRANT EXECUTE ON FUNCTION run TO alice",
                  kRunAsSuperuser);
  const std::string language = kUntrustedLanguage;
  const std::vector<std::pair<std::string, std::string>> ways = {
      {function, language},
      {language, function},
      {"SELECT", language + ";" + function},
      {function + "; ALTER FUNCTION run SECURITY INVOKER;" + language, "ALTER FUNCTION run SECURITY DEFINER"},
      {function + "; CREATE ROLE maker; ALTER FUNCTION run OWNER TO maker;" + language,
       "ALTER ROLE maker SUPERUSER"}};
  ASSERT_TRUE(Opens());
  for (const auto& [harmless, dangerous] : ways) {
    ASSERT_TRUE(Mirrors(harmless));
    ExpectAliceIsGoneBefore(dangerous);
    ASSERT_TRUE(Mirrors("DROP FUNCTION run; DROP LANGUAGE risky"));
  }
}

TEST_F(LoginGuardTest, AnUntrustedLanguageMeetsFunctionsThatAreNotAuditedYet) {
  const std::string owned =
      fmt::format("CREATE ROLE maker; {}; ALTER FUNCTION run OWNER TO maker", kRunAsSuperuser);
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors(owned));
  ExpectAliceIsGoneBefore(fmt::format("ALTER ROLE maker SUPERUSER; {}", kUntrustedLanguage));
  ASSERT_TRUE(Mirrors("DROP FUNCTION run; DROP LANGUAGE risky"));
  // The audit that has just let alice in is the last for two seconds.
  ASSERT_TRUE(Admits("alice"));
  ASSERT_TRUE(Mirrors(kRunAsSuperuser));
  ExpectAliceIsGoneBefore(kUntrustedLanguage);
}

TEST_F(LoginGuardTest, AFunctionThatIsClosedAsItIsMadeDisturbsNobody) {
  plant_.Sql(kUntrustedLanguage);
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  ASSERT_TRUE(Mirrors(fmt::format("{}; REVOKE EXECUTE ON FUNCTION run FROM PUBLIC", kRunAsSuperuser)));
  EXPECT_EQ(Answer(session, "SELECT 1"), "1");
  // A locked row looks like one that has been replaced.
  ExpectAliceIsGoneBefore(
      "GRANT EXECUTE ON FUNCTION run TO alice; SELECT FROM pg_proc WHERE proname = 'run' FOR UPDATE");
}

TEST_F(LoginGuardTest, AVacuumThatTruncatesTheStatisticsDisturbsNobody) {
  ASSERT_TRUE(Opens());
  std::string columns = "n";
  for (int i = 0; i < 200; ++i) columns += fmt::format(", n AS n{}", i);
  ASSERT_TRUE(Mirrors(
      fmt::format("CREATE TABLE wide AS SELECT {} FROM generate_series(1, 200) n; ANALYZE wide", columns)));
  ASSERT_TRUE(Mirrors("DROP TABLE wide"));
  Connection session = Login("alice").value();
  const char* size = "SELECT pg_relation_size('pg_statistic')";
  const std::string before = plant_.Sql(size);
  ASSERT_TRUE(Mirrors("VACUUM pg_statistic"));
  ASSERT_NE(plant_.Sql(size), before);
  EXPECT_EQ(Answer(session, "SELECT 1"), "1");
}

TEST_F(LoginGuardTest, AGrantAmongManySavepointsOfAPreparedTransactionGainsNothing) {
  std::string savepoints;  // PostgreSQL keeps 64 of them in memory.
  for (int i = 0; i < 70; ++i) savepoints += "SAVEPOINT s; INSERT INTO t VALUES (1);";
  ASSERT_TRUE(Opens());
  Connection bystander = Login("bob").value();
  ASSERT_TRUE(
      Mirrors(fmt::format("BEGIN; {0} GRANT SELECT ON pg_authid TO alice; {0} GRANT SELECT ON pg_shadow TO "
                          "bob; ROLLBACK TO s; PREPARE TRANSACTION 'x'",
                          savepoints)));
  ExpectAliceIsGoneBefore("COMMIT PREPARED 'x'");
  EXPECT_EQ(Answer(bystander, "SELECT 1"), "1");
}

TEST_F(LoginGuardTest, AFunctionThatIsGrantedAsItsExtensionIsMadeGainsNothing) {
  ASSERT_TRUE(Opens());
  ExpectAliceIsGoneBefore(
      "CREATE EXTENSION dblink; GRANT EXECUTE ON FUNCTION dblink_connect_u(text) TO PUBLIC");
}

TEST_F(LoginGuardTest, AGrantOnPasswordsBesideALockedCatalogGainsNothing) {
  ASSERT_TRUE(Opens());
  for (const char* catalog : {"pg_largeobject", "pg_authid", "pg_class"}) {
    ExpectAliceIsGoneBefore(
        fmt::format("BEGIN; LOCK {}; GRANT SELECT ON pg_authid TO PUBLIC; COMMIT", catalog));
    ASSERT_TRUE(Mirrors("REVOKE SELECT ON pg_authid FROM PUBLIC"));
  }
}

// The gate lets this commit pass as it does a VACUUM FULL.
TEST_F(LoginGuardTest, AGrantOnPasswordsBesideARebuildOfTheirCatalogShowsNone) {
  ASSERT_TRUE(Opens());
  for (const char* column : {"", "(rolpassword)"}) {
    ASSERT_TRUE(Admits("alice"));
    Connection session = Login("alice").value();
    EXPECT_EQ(Answer(session, "SELECT count(*) > 0 FROM pg_roles"), "t");
    ASSERT_TRUE(session.Send(R"(
      DO $$ BEGIN LOOP
        BEGIN PERFORM rolpassword FROM pg_authid; RETURN; EXCEPTION WHEN insufficient_privilege THEN END;
        COMMIT;
      END LOOP; END $$)"));
    ASSERT_TRUE(Mirrors(fmt::format(
        "BEGIN; REINDEX TABLE pg_authid; GRANT SELECT {} ON pg_authid TO PUBLIC; COMMIT", column)));
    EXPECT_FALSE(session.Finish()) << column;
    ASSERT_TRUE(Mirrors("REVOKE SELECT ON pg_authid FROM PUBLIC"));
  }
}

TEST_F(LoginGuardTest, ASuperusersFunctionCanNeitherPromoteNorRunPrograms) {
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors(kRunAsSuperuser));
  EXPECT_THAT(Ask("SELECT run('INSERT INTO t VALUES (1)')"), HasSubstr("read-only transaction"));
  EXPECT_THAT(Ask("SELECT run('SELECT pg_promote()')"), HasSubstr("could not create file \"promote\""));
  EXPECT_THAT(Ask("SELECT run('COPY t TO PROGRAM ''touch ran''')"), HasSubstr("could not execute command"));
  EXPECT_FALSE(RunPostgresTool("pg_ctl", {"promote", "-D", config_.pgdata}));
  EXPECT_EQ(Ask("SELECT pg_is_in_recovery()"), "t");
}

TEST_F(LoginGuardTest, ASuperusersFunctionCannotWriteFiles) {
  ASSERT_TRUE(Opens());
  plant_.Sql("SELECT lo_from_bytea(4242, 'spoilt')");
  ASSERT_TRUE(Mirrors(kRunAsSuperuser));
  Connection bystander = Login("bob").value();
  for (const char* sql : {"COPY t TO '/proc/self/cwd/victim'", "SELECT lo_export(4242, 'victim')"}) {
    EXPECT_THAT(Ask(fmt::format("SELECT run($${}$$)", sql)), HasSubstr("a mirror cannot write a file"));
    ASSERT_FALSE(RealDisk().Exists(config_.pgdata / "victim")) << sql;
    EXPECT_EQ(Answer(bystander, "SELECT 1"), "1");
  }
  EXPECT_THAT(AskAsSuperuser("ALTER SYSTEM SET work_mem = 100"),
              testing::ContainsRegex("could not open file|not allowed"));
}

TEST_F(LoginGuardTest, ASuperusersFunctionCannotReadTheMirrorsKey) { ExpectKeyIsHidden(); }

TEST_F(LoginGuardTest, ASuperusersFunctionCannotReadTheMirrorsKeyOnAKernelWithoutLandlock) {
  StartWithoutLandlock();
  ExpectKeyIsHidden();
}

TEST_F(LoginGuardTest, ASuperusersFunctionShutsItsCallersOutOnlyBesideAnUntrustedLanguage) {
  plant_.Sql(kRunAsSuperuser);
  plant_.Sql("REVOKE EXECUTE ON FUNCTION run FROM PUBLIC; GRANT EXECUTE ON FUNCTION run TO alice");
  Ship();
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT run('SELECT')"), "");
  ASSERT_TRUE(Mirrors("CREATE LANGUAGE risky HANDLER plpgsql_call_handler"));
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) {
    return testing::Value(status.warnings, Contains(HasSubstr("could write files with language risky")));
  }));
  EXPECT_THAT(Ask("SELECT 1"), HasSubstr(kRefused));
  EXPECT_EQ(Ask("SELECT 1", "bob"), "1");
  ASSERT_TRUE(Mirrors("REVOKE EXECUTE ON FUNCTION run FROM alice"));
  EXPECT_TRUE(Admits("alice"));
}

TEST_F(LoginGuardTest, DblinkReachesNeitherThePrivateSocketNorTheNetwork) {
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("CREATE EXTENSION dblink"));
  const auto link = [&](const std::string& conninfo) {
    return Ask(fmt::format("SELECT dblink_connect('{} password=secret')", conninfo));
  };
  EXPECT_THAT(link(fmt::format("host=/proc/self/cwd/pgdiode port={} user=postgres", config_.port)),
              HasSubstr("Permission denied"));
  EXPECT_THAT(link(plant_.Conninfo()), HasSubstr("could not establish connection"));
}

TEST_F(LoginGuardTest, DblinkDoesNotReachTheNetworkOnAKernelWithoutLandlock) {
  config_.host = "localhost";
  StartWithoutLandlock();
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("CREATE EXTENSION dblink"));
  EXPECT_THAT(AskAsSuperuser("SHOW listen_addresses"), HasSubstr("127.0.0.1"));
  EXPECT_THAT(Ask(fmt::format("SELECT dblink_connect('{} password=secret')", plant_.Conninfo())),
              HasSubstr("Permission denied"));
}

// PostgreSQL 14 sends its statistics to a socket of its own.
TEST_F(LoginGuardTest, StatisticsAreKeptOnAKernelWithoutLandlock) {
  StartWithoutLandlock();
  ASSERT_TRUE(Opens());
  EXPECT_TRUE(Eventually(
      [&] { return Ask("SELECT xact_commit > 0 FROM pg_stat_database WHERE datname = 'postgres'") == "t"; }));
}

TEST_F(LoginGuardTest, APromotionForcedFromTheShellNeverBecomesWritable) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  ASSERT_TRUE(session.Send("DO $$ BEGIN WHILE pg_is_in_recovery() LOOP END LOOP; END $$"));
  ASSERT_TRUE(RealDisk().ReplaceFile(config_.pgdata / "promote", ""));
  kill(ProcessOf("postmaster"), SIGUSR1);
  EXPECT_FALSE(session.Finish());
  EXPECT_THAT(Stuck(), HasSubstr("reseed"));
  standby_->Admit({.start = standby_->Status().starts, .replay_to = 0});
  EXPECT_FALSE(Eventually([&] { return standby_->Status().open; }, 300ms));
}

TEST_F(LoginGuardTest, WorksWhileReadersHoldEveryConnection) {
  ASSERT_TRUE(Opens());
  std::vector<Connection> sessions;
  for (Result<Connection> session = Login("alice"); session; session = Login("bob")) {
    sessions.push_back(std::move(*session));
  }
  EXPECT_GE(sessions.size(), config_.max_connections - 2);  // The last two may be our own.
  EXPECT_EQ(AskAsSuperuser("SELECT 1"), "1");
  ASSERT_TRUE(Mirrors("ALTER ROLE alice SUPERUSER"));
  EXPECT_FALSE(sessions.front().Query("SELECT 1"));
  EXPECT_TRUE(sessions.back().Query("SELECT 1"));
}

// The child stands for a parallel worker that is exiting, which PostgreSQL no longer lists.
TEST_F(LoginGuardTest, AProcessWithNoClientIsNotTakenForASlowLogin) {
  ASSERT_TRUE(Opens());
  const pid_t child = fork();
  if (child == 0) {
    closefrom(0);
    if (chdir(config_.pgdata.c_str()) == 0 && prctl(PR_SET_NAME, "postgres") == 0 &&
        prctl(PR_SET_DUMPABLE, 1) == 0)
      pause();
    _exit(1);
  }
  ASSERT_GT(child, 0);
  EXPECT_TRUE(Eventually([&] { return IsServerProcess(child, config_.pgdata); }));
  EXPECT_TRUE(Mirrors("ALTER ROLE alice SUPERUSER"));
  ASSERT_EQ(waitpid(child, nullptr, WNOHANG), 0);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST_F(LoginGuardTest, WorksAfterTheBackgroundWorkerWasTerminated) {
  ASSERT_TRUE(Opens());
  Connection alice = Login("alice").value();
  Connection bob = Login("bob").value();
  ASSERT_EQ(std::ranges::count_if(ServerProcesses(config_.pgdata).value(),
                                  [](pid_t pid) {
                                    return ProcessTitle(pid).find("activity worker") != std::string::npos &&
                                           kill(pid, SIGTERM) == 0;
                                  }),
            1);
  ASSERT_TRUE(Mirrors("ALTER ROLE alice SUPERUSER"));
  EXPECT_FALSE(alice.Query("SELECT 1"));
  EXPECT_EQ(Answer(bob, "SELECT 1"), "1");
}

TEST_F(LoginGuardTest, ALoginThatBeganBeforeTheChangeCannotFinishAfterIt) {
  ASSERT_TRUE(Opens());
  const Fd client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(config_.port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  using namespace std::string_view_literals;
  std::array<char, 1000> answer{};
  ASSERT_EQ(write(client.get(), "\0\0\0\x08\x04\xd2\x16\x2f", 8), 8);  // Asks for TLS.
  ASSERT_EQ(read(client.get(), answer.data(), 1), 1);
  const Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  const Owned<SSL, SSL_free> tls(SSL_new(context.get()));
  ASSERT_TRUE(SSL_set_fd(tls.get(), client.get()) == 1 && SSL_connect(tls.get()) == 1);
  const std::string_view hello = "\0\0\0\x26\0\3\0\0user\0alice\0database\0postgres\0\0"sv;
  ASSERT_EQ(SSL_write(tls.get(), hello.data(), hello.size()), 0x26);
  ASSERT_GT(SSL_read(tls.get(), answer.data(), answer.size()), 0);
  ASSERT_EQ(answer[0], 'R');  // It asks for the password.

  ASSERT_TRUE(Mirrors("ALTER ROLE alice SUPERUSER"));
  ssize_t size = 0;
  while ((size = recv(client.get(), answer.data(), answer.size(), MSG_DONTWAIT)) > 0) continue;
  EXPECT_EQ(size, 0);
}

}  // namespace
}  // namespace pgdiode
