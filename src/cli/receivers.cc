#include "cli/receivers.h"

#include <thread>

#include "link/channel/client.h"

namespace pgdiode {

Result<Receivers> Receivers::Of(const Path& config) {
  const Role role = TRY(ConfiguredRole(config));
  if (role == Role::kSender)
    return Fail("this is decided on the corporate side", "give a receiver's or a mirror's file");
  if (role == Role::kMirror) {
    const MirrorConfig mirror = TRY(LoadMirrorConfig(config));
    return Receivers(mirror.keys, mirror.receivers);
  }
  ReceiverConfig receiver = TRY(LoadReceiverConfig(config));
  receiver.peers.insert(receiver.peers.begin(), receiver.channel);
  return Receivers(receiver.keys, receiver.peers);
}

Result<Catalog> Receivers::Ask(const Endpoint& address, const DescribeRequest& request) const {
  return ReceiverClient(address, *keys_.channel, {}).Describe(request);
}

Result<> Receivers::Listen(Duration how_long, BeaconTracker& tracker) {
  Error failure;
  for (const Endpoint& address : all_) {
    if (const auto catalog = Ask(address, {})) {
      answering_.push_back(address);
      tracker.Learn(catalog->offset);
    } else {
      failure = catalog.error();
    }
  }
  if (answering_.empty()) return Fail("no receiver answers: " + failure.message, "start one, and try again");
  for (const Instant until = Now() + how_long; Now() < until; std::this_thread::sleep_for(100ms)) {
    for (const Endpoint& address : answering_) {
      if (const auto catalog = Ask(address, {})) {
        const Instant now = Now();
        catalog->OfferBeacons(tracker, now, WallNow());
      }
    }
  }
  return {};
}

Result<> Receivers::Tell(const DescribeRequest& request, const std::function<bool(const Catalog&)>& taken,
                         const std::string& decision) const {
  size_t told = 0;
  for (const Endpoint& address : answering_) told += Ask(address, request).map(taken).value_or(false);
  if (told == 0)
    return Fail("no receiver has stored the decision, so it is not in force, or only until a restart",
                "check that one is running and can write to its disk, and try again");
  fmt::print(
      "For historian \"{}\", {}.\n{} of {} receivers have this, and pass it to their peers and mirrors.\n",
      verifier().historian(), decision, told, all_.size());
  return {};
}

}  // namespace pgdiode
