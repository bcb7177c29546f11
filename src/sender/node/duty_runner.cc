#include "sender/node/duty_runner.h"

namespace pgdiode {
namespace {

// A spare is the slower to come back, so that a restart of the primary seldom changes the roles.
constexpr Duration kRetry = 250ms;
constexpr Duration kSparesRetry = 1s;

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

}  // namespace

void RunDuty(Duty& duty, Troubles& troubles, const PrimaryConfig& config, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Instant began = Now();
    auto roster = Roster::Connect(config.conninfo, config.slot, config.partner_slot, stop);
    const Error error =
        roster ? StandInLine(duty, troubles, std::move(*roster), stop).error() : roster.error();
    duty.Leave();
    if (!stop.stop_requested()) troubles.Set("roster", error.Text());
    Sleep(began + (duty.role(Now()) == Duty::Role::kSpare ? kSparesRetry : kRetry) - Now(), stop);
  }
}

}  // namespace pgdiode
