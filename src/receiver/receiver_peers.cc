// What a Receiver asks of its peers, and how it stores frames that did not come by fibre.
#include "receiver/receiver.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxWanted = 8;
constexpr Duration kFibreSilence = 1s;
constexpr Duration kPeerWait = 100ms;

}  // namespace

DescribeRequest Receiver::AskPeer(Instant now) const {
  const std::lock_guard lock(mutex_);
  return {.mirrors = mirrors_.Own(now)};
}

bool Receiver::FibreIsSilent(Instant now) const {
  const std::lock_guard lock(mutex_);
  return !fibre_heard_ || now - *fibre_heard_ > kFibreSilence;
}

std::optional<FetchRequest> Receiver::NextFrame(Instant now) const {
  if (!FibreIsSilent(now)) return std::nullopt;
  std::unique_lock lock(mutex_);
  if (!beacons_.latest()) return std::nullopt;
  const RunId live = beacons_.latest()->beacon.run;
  lock.unlock();
  const Intervals held = spool_->Held(live) + Interval(0, retention_.FloorOf(live).position);
  if (held.empty()) return std::nullopt;
  return FetchRequest{live, held.rbegin()->upper(), UINT64_MAX, kPeerWait};
}

std::vector<FetchRequest> Receiver::Wanted(const Catalog& peer, Instant now, WallTime wall) {
  std::unique_lock lock(mutex_);
  const bool news = peer.OfferBeacons(beacons_, now, wall);
  const RunId live = beacons_.latest() ? beacons_.latest()->beacon.run : 0;
  news ? AnnounceBeacon(lock) : lock.unlock();
  std::optional<FetchRequest> next_frame = NextFrame(now);
  if (next_frame && !peer.Find(next_frame->run)) next_frame.reset();

  std::vector<RunSummary> runs = peer.runs;
  std::sort(runs.begin(), runs.end(), [&](const RunSummary& a, const RunSummary& b) {
    return std::tuple(a.run == live, !a.facts.is_copy, a.facts.time) >
           std::tuple(b.run == live, !b.facts.is_copy, b.facts.time);
  });
  std::vector<FetchRequest> wanted;
  for (const RunSummary& run : runs) {
    // Older WAL would only be evicted again, or evict what follows it.
    const Lsn floor = std::max(retention_.FloorOf(run.run).position,
                               run.facts.is_copy || run.run == live ? 0 : retention_.EvictedTo());
    const Intervals held = spool_->Held(run.run) + Interval(0, floor);
    const Intervals lacking = retention_.Crowded(now) ? Intervals() : run.held - held;
    for (auto hole = lacking.rbegin(); hole != lacking.rend() && wanted.size() < kMaxWanted; ++hole) {
      const bool is_next = next_frame && next_frame->run == run.run && !held.empty() &&
                           hole->lower() == held.rbegin()->upper();
      wanted.push_back(is_next ? *next_frame : FetchRequest{run.run, hole->lower(), hole->upper()});
    }
  }
  if (next_frame && wanted.empty()) wanted.push_back(*next_frame);
  return wanted;
}

Result<> Receiver::CheckSigned(const Frame& frame) {
  if (frame.SignedBy(verifier_)) return {};
  counters_.With([](Counters& counters) { ++counters.bad_frame; });
  return Fail(fmt::format("a frame is not signed by historian \"{}\"", verifier_.historian()),
              "check that it comes from this historian's sender, and that the keys are of one set");
}

Result<> Receiver::Store(const std::vector<Frame>& frames, Origin origin) {
  for (const Frame& frame : frames) {
    const SymbolRange& place = frame.header().place;
    if (origin == Origin::kPeer && spool_->Holds(place)) continue;
    if (origin != Origin::kCopyImport) TRY(CheckSigned(frame));
    if (auto stored = Put(frame); !stored) {
      NoteDiskError(stored.error());
      return stored;
    }
    counters_.With([&](Counters& counters) { counters.frames_from_peers += origin == Origin::kPeer; });
    frames_stored_.Notify();
  }
  if (origin != Origin::kMedia) return {};
  Vouch(frames);
  return spool_->Sync();
}

}  // namespace pgdiode
