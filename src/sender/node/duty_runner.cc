#include "sender/node/duty_runner.h"

#include "primary/failover/confirmer.h"
#include "primary/plant_session.h"

namespace pgdiode {
namespace {

// A spare is the slower to come back, so that a restart of the primary seldom changes the roles.
constexpr Duration kRetry = 250ms;
constexpr Duration kSparesRetry = 1s;
constexpr Duration kSparesDelay = 600ms;

// Returns only with an error.
Result<> StandInLine(Duty& duty, Troubles& troubles, Roster roster, const std::stop_token& stop) {
  for (Instant next; Sleep(next - Now(), stop);) {
    const Instant asked = Now();
    const Roster::Reading reading = TRY(roster.Post(duty.Notice(asked)));
    troubles.Set("roster", "");
    next = duty.Take(reading, asked, Now());
  }
  return Fail("stopping");
}

// A primary that was deposed has a line of its own, in which we would be first.
Result<Roster> FindLine(const PrimaryConfig& config, bool& proven, const std::stop_token& stop) {
  if (!proven) {
    Connection sql =
        TRY(OpenPlantSession(config.conninfo, ConfirmingSession(config.server), Need::kEssential, stop));
    TRY(ProveInServicePatiently(sql, config.conninfo, stop));
    proven = true;
  }
  return Roster::Connect(config, stop);
}

}  // namespace

void RunDuty(Duty& duty, Troubles& troubles, const PrimaryConfig& config, const std::stop_token& stop) {
  if (duty.stood_by()) Sleep(kSparesDelay, stop);
  for (bool proven = false; !stop.stop_requested();) {
    const Instant began = Now();
    auto roster = FindLine(config, proven, stop);
    const Error error =
        roster ? StandInLine(duty, troubles, std::move(*roster), stop).error() : roster.error();
    duty.Leave();
    if (!stop.stop_requested()) troubles.Set("roster", error.Text());
    Sleep(began + (duty.stood_by() ? kSparesRetry : kRetry) - Now(), stop);
  }
}

}  // namespace pgdiode
