#include "receiver/copy_import.h"

namespace pgdiode {
namespace {

constexpr Duration kStepInterval = 100ms;
constexpr Duration kTimeToBegin = 15s;      // A mirror leaves a source that has stalled after 10 s.
constexpr Duration kTimeForAVault = 2s;     // To begin, if a mirror has been quicker.
constexpr Duration kMirrorPatience = 2min;  // With one that reads nothing, as while it restarts.
constexpr int kBatchesPerSync = 128;        // The live log's syncs must not wait behind gigabytes.
constexpr const char* kNoRoom = "the receiver's spool.quota_mb has no room to keep the base copy";

}  // namespace

CopyImport::CopyImport(Receiver& receiver, std::vector<RunSummary> passes, FrameReader read,
                       std::function<void(const Frame&)> on_begin)
    : receiver_(receiver),
      offer_(std::move(passes)),
      read_(std::move(read)),
      on_begin_(std::move(on_begin)),
      source_(receiver.upstreams(), "", std::bind_front(&CopyImport::Read, this)) {}

Duration CopyImport::pause() const { return phase_ == Phase::kServing ? kStepInterval : 0s; }

Result<std::vector<Frame>> CopyImport::Read(const FetchRequest& request) {
  if (failure_) return Fail(*failure_);
  Result<std::vector<Frame>> frames = read_(request);
  for (size_t i = 0; frames && i < frames->size(); ++i) {
    if (Result<> sound = receiver_.CheckSigned((*frames)[i]); !sound) frames = Fail(sound.error());
  }
  if (!frames) failure_ = frames.error();
  if (frames) receiver_.CountImported(frames->size());
  return frames;
}

// Each pass's first frame is on offer from the start, so that mirrors know of all passes while they are
// stored.
Result<> CopyImport::Begin(Instant now) {
  std::vector<RunSummary> starts = offer_;
  std::vector<Frame> firsts;
  for (RunSummary& pass : starts) {
    const uint64_t from = pass.held.begin()->lower();
    const std::vector<Frame> frames = TRY(source_.Read({pass.run, from, from + 1}));
    if (frames.empty() || frames.front().header().place.segment.run != pass.run ||
        frames.front().header().kind == FrameKind::kLog)
      return Fail("the disks do not hold what was offered");
    pass.held &= Interval(from, frames.front().header().end);
    firsts.push_back(frames.front());
  }
  on_begin_(firsts.back());
  source_.Offer(std::move(starts));
  receiver_.Vouch(firsts);

  std::vector<RunSummary> known = receiver_.spool().Runs();
  for (const RunSummary& pass : offer_) AddRun(pass, known);
  passes_ = {{offer_.back().run, offer_.back().held.rbegin()->upper()}};
  for (const EarlierPass& pass : EarlierPasses(offer_.back(), known))
    passes_.insert(passes_.begin(), {pass.run, pass.bytes});
  std::vector<RunId> runs;
  runs.reserve(passes_.size());
  for (const Pass& pass : passes_) runs.push_back(pass.run);
  receiver_.BeginCopyImport(runs, offer_.back().facts.log_start, now);
  return {};
}

std::optional<FetchRequest> CopyImport::FirstLacking() const {
  for (const auto& [run, end] : passes_) {
    const Intervals lacking = Intervals(Interval(0, end)) - receiver_.spool().Held(run);
    if (!lacking.empty()) return FetchRequest{run, lacking.begin()->lower(), lacking.begin()->upper()};
  }
  return std::nullopt;
}

bool CopyImport::Offers(RunId run, uint64_t position) const {
  const auto pass = std::ranges::find(offer_, run, &RunSummary::run);
  return pass != offer_.end() && Holds(pass->held, position);
}

// Once the quota has evicted any of it, the spool cannot hold it whole. A disk that refuses the frames does
// not keep mirrors from reading them.
bool CopyImport::Store(const std::vector<Frame>& frames, Instant now) {
  uint64_t bytes = 0;
  for (const Frame& frame : frames) bytes += frame.header().place.bytes();
  const auto evicted = [&](const Pass& pass) { return receiver_.retention().FloorOf(pass.run).position > 0; };
  return receiver_.MakeRoomForImport(bytes, now, /*of_copy=*/true).value_or(false) &&
         std::ranges::none_of(passes_, evicted) && receiver_.Store(frames, Receiver::Origin::kCopyImport);
}

// Returns whether to go on storing. Another thread stores each batch while the next one arrives.
Result<bool> CopyImport::StoreNext(FetchRequest request, Instant now) {
  const FetchRequest first = request;
  std::future<bool> storing;
  const auto stored = [&] { return !storing.valid() || storing.get(); };
  for (int batch = 0;
       batch < kBatchesPerSync && request.from < request.until && Offers(request.run, request.from);
       ++batch) {
    Result<std::vector<Frame>> frames = source_.Read(request);
    const bool goes_on = stored();
    if (!frames) return Fail(frames.error());
    if (!goes_on || frames->empty()) return false;
    request.from = frames->back().header().end;
    const auto store = std::make_shared<std::packaged_task<bool()>>(
        [this, now, own = std::move(*frames)] { return Store(own, now); });
    storing = store->get_future();
    storer_.Add([store] { (*store)(); });
  }
  return stored() && receiver_.SyncSpool() && Holds(receiver_.spool().Held(first.run), first.from);
}

Result<bool> CopyImport::ReportMissing(const FetchRequest& request) {
  TRY(source_.Read(request));
  return Fail("an earlier disk is missing");
}

Result<bool> CopyImport::AwaitMirrors(Instant now) {
  TRY(source_.Read({}));  // The command and the receiver each learn that the other is still there.
  const bool may_begin = now - serving_since_ < kTimeToBegin;
  bool taken = false;
  std::optional<FetchRequest> missing;
  std::optional<std::string> stalled;
  for (const auto& [name, taker] : receiver_.Takers()) {
    const auto pass = std::ranges::find(passes_, taker.pass, &Pass::run);
    if (pass == passes_.end()) {
      if (may_begin && taker.needs_copy && now - taker.heard < KnownMirrors::kStopped) return false;
      continue;
    }
    const std::pair place(taker.pass, taker.position);
    if (seen_[name].place != place) seen_[name] = {place, now};
    // A vault is waited for, but neither fails an import nor makes it a success.
    if (taker.pass == passes_.back().run && taker.position >= pass->end) {
      taken |= !taker.is_vault;
    } else if (taker.position < pass->end && !Offers(taker.pass, taker.position) &&
               !Holds(receiver_.spool().Held(taker.pass), taker.position)) {
      if (!taker.is_vault) missing = {taker.pass, taker.position};
    } else if (now - seen_[name].since < kMirrorPatience) {
      return false;
    } else if (!taker.is_vault) {
      stalled = name;
    }
  }
  if (missing) return ReportMissing(*missing);
  if (stalled) {
    return Fail(fmt::format("mirror \"{}\" has stopped reading it, and {}", *stalled, kNoRoom),
                "import this disk again once that mirror is running, or let it build from a sibling");
  }
  if (taken || may_begin) return taken && now - serving_since_ >= kTimeForAVault;
  if (const auto lacking = FirstLacking(); lacking && !Offers(lacking->run, lacking->from))
    return ReportMissing(*lacking);
  return Fail(fmt::format("no mirror is building from it, and {}", kNoRoom),
              "raise the quota, or start the mirrors and run `pgdiode reseed` on those that have a database. "
              "Their status says what they wait for");
}

Result<bool> CopyImport::Step(Instant now) {
  if (std::exchange(phase_, std::max(phase_, Phase::kStoring)) == Phase::kNew) TRY(Begin(now));
  bool done = false;
  if (phase_ == Phase::kServing) {
    done = TRY(AwaitMirrors(now));
  } else if (const auto lacking = FirstLacking(); !lacking) {
    TRY(receiver_.SyncSpool());
    done = !FirstLacking();
  } else if (!TRY(StoreNext(*lacking, now))) {
    source_.Offer(offer_);
    phase_ = Phase::kServing;
    serving_since_ = now;
  }
  if (done && offer_.back().facts.copy_size > 0) receiver_.EndCopyImport(offer_.back().run);
  return done;
}

}  // namespace pgdiode
