// The decisions that are made from an Observation alone.
#include <gmock/gmock.h>

#include "standby/readers/audit_guard.h"
#include "standby/readers/lock_room.h"
#include "standby/readers/replay_wait.h"

namespace pgdiode {
namespace {

using testing::ElementsAre;
using Activity = StallDetector::Activity;
using Type = Backend::Type;
using Wait = Backend::Wait;

Observation With(std::vector<Backend> backends) {
  Observation seen{};
  seen.at = Now();
  seen.backends = std::move(backends);
  return seen;
}

std::vector<pid_t> Pids(const Terminations& ended) {
  std::vector<pid_t> pids;
  for (const Termination& session : ended) pids.push_back(session.pid);
  return pids;
}

TEST(ReplayWaitTest, NoWaitEventIsAWaitOnlyWhileACancelledSessionRemains) {
  Observation seen = With({{.pid = 1, .type = Type::kStartup}, {.pid = 2, .type = Type::kReader}});
  EXPECT_EQ(ReplayActivity(seen, false), Activity::kWorking);
  seen.backends[1].conflicts = true;
  EXPECT_EQ(ReplayActivity(seen, false), Activity::kWaitingForReader);
  EXPECT_EQ(ReplayActivity(seen, true), Activity::kWaitingForSync);
}

TEST(ReplayWaitTest, ALoginThatWaitsForACatalogIsEndedThoughItHasGivenUpItsSnapshot) {
  const auto board = std::make_unique<StandbyBoard>();
  Signal wake;
  AuditGuard guard(*board, wake);
  Observation seen = With({{.pid = 1, .type = Type::kLogin, .wait = Wait::kLock, .awaited_relation = 1259},
                           {.pid = 2, .type = Type::kLogin, .wait = Wait::kClient}});
  const AuditGuard::Sight sight{.activity = StallDetector::Activity::kWaitingForReader};
  for (int look = 0; look < 2; ++look) EXPECT_THAT(Pids(guard.Decide(seen, sight)), ElementsAre());
  seen.at += 2s;
  EXPECT_THAT(Pids(guard.Decide(seen, sight)), ElementsAre(1));
}

TEST(ReplayWaitTest, BlockedClientsAreGuessedAtOnlyIfReplayHasCancelledNone) {
  Observation seen =
      With({{.pid = 1, .type = Type::kReader, .wait = Wait::kClientWrite, .xact_start = 1},
            {.pid = 2, .type = Type::kReader, .wait = Wait::kClientWrite, .conflicts = true, .xact_start = 2},
            {.pid = 3, .type = Type::kOwnSession, .wait = Wait::kClientWrite},
            {.pid = 4, .type = Type::kLogin, .wait = Wait::kClient}});
  BlockedClients clients;
  EXPECT_THAT(Pids(clients.Decide(seen, false)), ElementsAre());
  EXPECT_THAT(Pids(clients.Decide(seen, true)), ElementsAre(2));
  EXPECT_THAT(Pids(clients.Decide(seen, true)), ElementsAre(2));
  seen.backends[1].conflicts = false;
  EXPECT_THAT(Pids(clients.Decide(seen, true)), ElementsAre(1, 2));
  seen.at += 1s;
  EXPECT_THAT(Pids(clients.Decide(seen, true)), ElementsAre(1, 2, 4));
}

TEST(LockRoomDecisionTest, EndsOnlyTheLargestHoldersAndWaitsUntilTheyAreGone) {
  Signal wake;
  LockRoom room(wake);
  Observation seen = With({{.pid = 1, .type = Type::kReader, .locks = 100},
                           {.pid = 2, .type = Type::kReader, .locks = 9000},
                           {.pid = 3, .type = Type::kStartup, .locks = 50'000}});
  seen.locks_counted = true;
  EXPECT_THAT(Pids(room.Decide(seen)), ElementsAre(2));
  EXPECT_FALSE(room.MaySend({.locks = 10}));
  EXPECT_THAT(Pids(room.Decide(seen)), ElementsAre());
  EXPECT_TRUE(room.holding());
  seen.free_locks = 9000;
  EXPECT_THAT(Pids(room.Decide(seen)), ElementsAre());
  EXPECT_FALSE(room.holding());
}

}  // namespace
}  // namespace pgdiode
