#include <thread>

#include "cli/commands.h"
#include "link/channel/client.h"
#include "ops/node/config.h"

namespace pgdiode {
namespace {

constexpr Duration kListenFor = 2s;
constexpr double kMostSeconds = 1e9;

struct Options {
  std::optional<double> seconds;
  bool withdraw = false;
};

struct Side {
  Keys keys;
  std::vector<Endpoint> receivers;
};

Result<Side> SideOf(const Path& path) {
  const Role role = TRY(ConfiguredRole(path));
  if (role == Role::kSender)
    return Fail("the plant's clock is accepted on the corporate side",
                "give a receiver's or a mirror's file");
  if (role == Role::kMirror) {
    MirrorConfig config = TRY(LoadMirrorConfig(path));
    return Side{config.keys, config.receivers};
  }
  ReceiverConfig config = TRY(LoadReceiverConfig(path));
  config.peers.insert(config.peers.begin(), config.channel);
  return Side{config.keys, config.peers};
}

// Keeps the receivers that answer, and gives `tracker` what they hear.
Result<std::vector<Endpoint>> Listen(const Side& side, Duration how_long, BeaconTracker& tracker) {
  std::vector<Endpoint> answering;
  Error failure;
  for (const Endpoint& address : side.receivers) {
    if (const auto catalog = ReceiverClient(address, *side.keys.channel, {}).Describe({})) {
      answering.push_back(address);
      tracker.Learn(catalog->offset);
    } else {
      failure = catalog.error();
    }
  }
  if (answering.empty()) return Fail("no receiver answers: " + failure.message, "start one, and try again");
  for (const Instant until = Now() + how_long; Now() < until; std::this_thread::sleep_for(100ms)) {
    for (const Endpoint& address : answering) {
      if (const auto catalog = ReceiverClient(address, *side.keys.channel, {}).Describe({})) {
        const Instant now = Now();
        catalog->OfferBeacons(tracker, now, WallNow());
      }
    }
  }
  return answering;
}

Result<ClockOffset> Decide(const Options& options, const BeaconTracker& tracker) {
  if (options.withdraw) return tracker.offset().Withdrawing(WallNow());
  const auto& heard = tracker.latest();
  const bool measured = heard && heard->Recent(Now()) && tracker.rivalry().Alone(heard->beacon.run, {}) &&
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
  const Side side = TRY(SideOf(path));
  BeaconTracker tracker(side.keys.verifier, {});
  const auto receivers = TRY(Listen(side, options.withdraw ? 0s : kListenFor, tracker));
  const ClockOffset offset = TRY(Decide(options, tracker));
  size_t told = 0;
  for (const Endpoint& address : receivers) {
    const auto reply = ReceiverClient(address, *side.keys.channel, {}).Describe({.offset = offset});
    told += reply && reply->offset.decided_at == offset.decided_at;
  }
  if (told == 0) return Fail("no receiver took the decision", "check that one is running, and try again");
  fmt::print(
      "For historian \"{}\", {}.\n{} of {} receivers have this, and pass it to their peers and mirrors.\n",
      side.keys.verifier.historian(), offset.Describe(), told, side.receivers.size());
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
