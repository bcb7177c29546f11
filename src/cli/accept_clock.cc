#include "cli/commands.h"
#include "cli/receivers.h"

namespace pgdiode {
namespace {

constexpr Duration kListenFor = 2s;
constexpr double kMostSeconds = 1e9;

struct Options {
  std::optional<double> seconds;
  bool withdraw = false;
};

Result<ClockOffset> Decide(const Options& options, const BeaconTracker& tracker) {
  if (options.withdraw) return tracker.offset().Withdrawing(WallNow());
  const auto& heard = tracker.latest();
  const bool measured = heard && heard->Recent(Now()) &&
                        !tracker.rivalry().Opposed(Now()).contains(heard->beacon.run) &&
                        heard->strays.empty();
  if (!measured && !options.seconds) {
    return Fail("the offset cannot be measured, because no plant is heard, or more than one",
                "try again once one is, or give the offset with --seconds");
  }
  const Duration offset = options.seconds ? FromSeconds(*options.seconds) : heard->skew + heard->held_up;
  // Unless the operator knows better, a delay that began while a receiver listened is no part of the offset.
  const Duration shown = measured && options.seconds ? heard->skew : offset;
  return tracker.offset().Accepting(offset, shown, WallNow(), WallNow() + shown);
}

Result<> AcceptClock(const Path& path, const Options& options) {
  Receivers receivers = TRY(Receivers::Of(path));
  BeaconTracker tracker(receivers.verifier(), {});
  TRY(receivers.Listen(options.withdraw ? 0s : kListenFor, tracker));
  const ClockOffset offset = TRY(Decide(options, tracker));
  TRY(receivers.Tell(
      {.offset = offset}, [&](const Catalog& reply) { return reply.offset.decided_at == offset.decided_at; },
      offset.Describe()));
  if (abs(offset.standing) >= 100ms)
    fmt::print("Beacons differ from that by {:.1f} s, which counts as their age.\n",
               Seconds(abs(offset.standing)));
  return {};
}

}  // namespace

Action DeclareAcceptClock(CLI::App& app) {
  const auto* config = AddConfigOption(app, "receiver's or mirror's");
  const auto seconds = std::make_shared<double>();
  auto* given = AddNumber(app, "--seconds", *seconds, -kMostSeconds, kMostSeconds,
                          "The plant's clock less ours. Without this, it is measured from beacons")
                    ->default_str("");
  const auto* withdraw =
      app.add_flag("--withdraw")->description("Accept no offset from now on")->excludes(given);
  return [=] {
    return AcceptClock(Value(config),
                       {given->count() > 0 ? std::optional(*seconds) : std::nullopt, withdraw->count() > 0});
  };
}

}  // namespace pgdiode
