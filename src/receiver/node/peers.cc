#include "receiver/node/peers.h"

namespace pgdiode {
namespace {

constexpr Duration kWithoutFibre = 50ms;  // Between calls to a peer, whose beacons are then our only ones.
constexpr Duration kAfterFailure = 100ms;
// After this another peer is asked too. A mirror that lists the peers does not wait meanwhile.
constexpr Duration kLongestTurn = 2s;

}  // namespace

PeerFollowers::PeerFollowers(Receiver& receiver, std::vector<Endpoint> peers, KeyRing keys)
    : receiver_(receiver), peers_(std::move(peers)), keys_(std::move(keys)) {
  for (size_t index = 0; index < peers_.size(); ++index)
    threads_.Start("peer", std::bind_front(&PeerFollowers::Follow, this, index));
}

void PeerFollowers::Follow(size_t index, const std::stop_token& stop) {
  const Endpoint& peer = peers_[index];
  ReceiverClient client(peer, keys_, stop);
  ReceiverClient for_mirrors(peer, keys_, stop);
  Upstreams::Source source(receiver_.upstreams(), peer.Text(),
                           [&](const FetchRequest& request) { return for_mirrors.Fetch(request); });
  ExpressRequest express;
  Instant express_due;
  Guarded<Result<>> log_stored;
  std::jthread log;
  for (Duration pause{}; Sleep(pause, stop);) {
    const Result<Catalog> catalog = source.Hear(client.Describe(receiver_.AskPeer(Now())));
    Result<bool> busy = catalog ? FillFrom(client, *catalog) : Fail(catalog.error());
    // A hole that cannot be filled must not hold up the live log.
    const bool silent = catalog && receiver_.FibreIsSilent(Now());
    if (!silent) {
      log = {};
      log_stored.Set({});
    } else if (!log.joinable()) {
      log = StartThread("peer-log",
                        std::bind_front(&PeerFollowers::FollowLog, this, index, std::ref(log_stored)));
    }
    if (silent && Now() >= express_due)
      express_due = Now() + (CopyExpressReports(client, express) ? 500ms : 5s);  // 0.5.1 refuses.
    if (const Result<> stored = log_stored.Get(); !stored) busy = Fail(stored.error());
    if (!stop.stop_requested()) receiver_.troubles().Note("peer " + peer.Text(), busy);
    // A peer that has just had something for us may soon have more.
    const Duration longest = silent && busy ? kWithoutFibre : Receiver::kPeerInterval;
    pause = busy.value_or(false) ? 0s : std::clamp<Duration>(2 * pause, 20ms, longest);
  }
}

// Returns whether there may be more to get at once.
Result<bool> PeerFollowers::FillFrom(ReceiverClient& client, const Catalog& catalog) {
  bool busy = false;
  for (FetchRequest request : receiver_.Wanted(catalog, Now(), WallNow())) {
    if (request.wait > 0s || !TakeTurn(request.run)) continue;  // The first is for FollowLog().
    const auto fill = [&]() -> Result<bool> {
      request.from = ReachFrom(receiver_.spool().Held(request.run), request.from);
      if (request.from >= request.until) return false;
      const std::vector<Frame> frames = TRY(client.Fetch(request));
      TRY(receiver_.Store(frames, Receiver::Origin::kPeer));
      return !frames.empty();
    };
    const Result<bool> filled = fill();
    filling_.With([&](auto& runs) { runs.erase(request.run); });
    busy |= TRY(filled);
  }
  return busy;
}

bool PeerFollowers::TakeTurn(RunId run) {
  return filling_.With([&](auto& runs) {
    const auto [turn, fresh] = runs.try_emplace(run, Now());
    if (!fresh && Now() - turn->second < kLongestTurn) return false;
    turn->second = Now();
    return true;
  });
}

void PeerFollowers::FollowLog(size_t index, Guarded<Result<>>& stored, const std::stop_token& stop) {
  FrameStream stream(peers_[index], keys_, lead_, index, stop);
  bool going = false;
  const FrameStream::Next next = [&] { return receiver_.NextFrame(Now()); };
  // Whether the peer answers is reported by whoever asks for its catalog.
  const FrameStream::Take take = [&](const FetchRequest&, const Result<std::vector<Frame>>& frames) {
    if (!frames) return false;
    const Result<> outcome = receiver_.Store(*frames, Receiver::Origin::kPeer);
    stored.Set(outcome);
    return going = outcome.has_value();
  };
  while (!stop.stop_requested()) {
    stream.Step(next, take);
    if (!std::exchange(going, false)) Sleep(kAfterFailure, stop);
  }
}

Result<> PeerFollowers::CopyExpressReports(ReceiverClient& client, ExpressRequest& request) {
  ExpressReply reply = TRY(client.Express(request));
  request.after = reply.cursor;
  for (Bytes& report : reply.reports)
    receiver_.express().With([&](ExpressStore& store) { store.Add(std::move(report), Now()); });
  return {};
}

}  // namespace pgdiode
