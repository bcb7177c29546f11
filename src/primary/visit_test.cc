#include "primary/visit.h"

#include <gtest/gtest.h>

#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr const char* kDrop = "DROP DATABASE trial WITH (FORCE)";

class VisitTest : public ::testing::Test {
 protected:
  void SetUp() override {
    server.Sql("CREATE ROLE tester");
    server.Sql("CREATE DATABASE trial OWNER tester");
    trial = std::stoll(server.Sql("SELECT oid FROM pg_database WHERE datname = 'trial'"));
    ASSERT_TRUE(owner.Query("SET ROLE tester"));
  }

  Result<> Run(const std::function<Result<>(Connection&)>& work, const std::function<void()>& meanwhile) {
    return Visit(conninfo, peer, trial, VisitBeside(peer, "trial"), work, {}, meanwhile);
  }
  static Result<> Nothing(Connection& /*sql*/) { return {}; }

  const PostgresServer server;
  const std::string conninfo = server.Conninfo("pgdiode");
  Connection owner = Connection::Open(server.Conninfo(), {.timeout = 120s}).value();
  Connection peer = Connection::Open(conninfo, PlantSession()).value();
  int64_t trial = 0;
};

TEST_F(VisitTest, GivesWayToAForcedDrop) {
  const auto work = [&](Connection& sql) -> Result<> {
    TRY(owner.Send(kDrop));
    TRY(sql.Query("SELECT pg_sleep(60)"));
    return {};
  };
  EXPECT_EQ(Run(work, [] {}).error().code, kGaveWay);
  EXPECT_TRUE(owner.Finish());
}

TEST_F(VisitTest, DropThatComesBeforeTheLoginIsNoDeadlock) {
  server.Set("pre_auth_delay", "2");
  bool sent = false;
  const Result<> visited = Run(Nothing, [&] { sent = sent || owner.Send(kDrop); });
  EXPECT_TRUE(owner.Finish());
  if (!visited) {
    EXPECT_EQ(visited.error().message.find("timeout expired"), std::string::npos);
  }
}

TEST_F(VisitTest, GoesOnIfTheLockIsDenied) {
  server.Sql("REVOKE EXECUTE ON FUNCTION pg_get_object_address FROM PUBLIC");
  EXPECT_TRUE(Run(Nothing, [&] { EXPECT_TRUE(peer.Query("SELECT")); }));
}

TEST_F(VisitTest, LeavesNoSessionAndNoLock) {
  EXPECT_TRUE(Run(Nothing, [] {}));
  EXPECT_EQ(peer.QueryValue("SHOW idle_in_transaction_session_timeout").value(), "15s");
  EXPECT_TRUE(owner.Query(kDrop));
}

}  // namespace
}  // namespace pgdiode
