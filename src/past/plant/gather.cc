#include "past/plant/gather.h"

#include <spdlog/spdlog.h>

namespace pgdiode {
namespace {

class Gatherer {
 public:
  Gatherer(const FrameHolders& holders, const std::vector<RunSummary>& runs, const Verifier& verifier,
           const OnFrame& emit)
      : holders_(holders), runs_(runs), emit_(emit), chain_(verifier) {}

  Result<> TakeCopy(const RunSummary& copy) {
    std::vector<EarlierPass> passes = EarlierPasses(copy, runs_);
    std::ranges::reverse(passes);
    passes.push_back({copy.run, copy.facts.copy_size});
    for (const EarlierPass& pass : passes) {
      for (uint64_t at = 0; at < pass.bytes;) {
        const std::vector<Frame> frames = TRY(FromReceivers({pass.run, at, pass.bytes}));
        if (frames.empty()) return Fail("the receivers have lost a part of base copy " + FormatRun(pass.run));
        for (const Frame& frame : frames) TRY(Take(frame));
        at = frames.back().header().end;
      }
    }
    return {};
  }

  // Other nodes may have the WAL that is damaged in the vault.
  Result<> TakeVault() {
    Result<> taken = holders_.vault->for_each_frame(std::bind_front(&Gatherer::Take, this));
    if (taken || !chain_.copy()) return taken;
    spdlog::warn("{}", taken.error().Text());
    return {};
  }

  // At a fork it stays in its run, or else goes the way that mirrors went. `wal_runs` come last.
  Result<> TakeWal(const std::vector<RunSummary>& wal_runs) {
    for (bool advanced = true; advanced;) {
      const Lsn at = chain_.end();
      advanced = TRY(Extend(TRY(FromReceivers({chain_.branch().legs.back().run, at}))));
      for (const FrameReader& mirror : holders_.mirrors)
        advanced = advanced || TRY(Extend(TRY(mirror({.from = at}))));
      for (const RunSummary& run : wal_runs)
        advanced = advanced || TRY(Extend(TRY(FromReceivers({run.run, at}))));
    }
    if (chain_.consistent()) return {};
    return Fail(fmt::format("no node has the WAL at {}, which the base copy needs", FormatLsn(chain_.end())));
  }

  Result<Intervals> LeftBehind(const std::vector<RunSummary>& wal_runs) const {
    Intervals left;
    const WallTime taken_until = chain_.branch().tip.time;
    if (holders_.last_period && holders_.last_period->last.time > taken_until)
      left += NotTaken(*holders_.last_period);
    for (const RunSummary& run : wal_runs) {
      if (run.facts.time <= taken_until || run.held.empty()) continue;
      const std::vector<Frame> last = TRY(FromReceivers({run.run, run.held.rbegin()->upper() - 1}));
      left += last.empty() ? run.held : NotTaken({run.held, last.front().header()});
    }
    return left;
  }

  const SignedChain& chain() const { return chain_; }

 private:
  Result<> Take(const Frame& frame) {
    TRY(chain_.Add(frame));
    return Emit(frame);
  }

  Result<> Emit(const Frame& frame) {
    if (frame.header().kind == FrameKind::kLog) segments_.insert(frame.header().digest.previous);
    return emit_(frame);
  }

  // A plant that was restored from a backup writes other WAL at positions that the chain has passed.
  Intervals NotTaken(const FrameHolders::Wal& wal) const {
    const Intervals beyond = wal.held - Interval(0, chain_.end());
    return !beyond.empty() || segments_.contains(wal.last.digest.previous) ? beyond : wal.held;
  }

  Result<std::vector<Frame>> FromReceivers(const FetchRequest& request) const {
    for (const FrameHolders::Receiver& receiver : holders_.receivers) {
      const RunSummary* run = receiver.catalog.Find(request.run);
      if (run == nullptr || !Holds(run->held, request.from)) continue;
      if (std::vector<Frame> frames = TRY(receiver.fetch(request)); !frames.empty()) return frames;
    }
    return std::vector<Frame>();
  }

  // Takes them for as long as they continue the chain. Returns whether any did.
  Result<bool> Extend(const std::vector<Frame>& frames) {
    const Lsn before = chain_.end();
    for (const Frame& frame : frames) {
      if (!chain_.Add(frame)) break;
      TRY(Emit(frame));
    }
    return chain_.end() > before;
  }

  const FrameHolders& holders_;
  const std::vector<RunSummary>& runs_;
  const OnFrame& emit_;
  SignedChain chain_;
  std::set<LogDigest::Hash> segments_;  // Of the chain's WAL.
};

// The newest first. Null stands for the vault's.
std::vector<const RunSummary*> WholeCopies(const FrameHolders& holders, const std::vector<RunSummary>& runs,
                                           const Roll& roll) {
  std::vector<const RunSummary*> copies;
  for (const RunSummary& run : runs) {
    if (run.facts.is_copy && !run.facts.is_patch() && roll.Vouched(run.run) && HasAllPasses(run, runs))
      copies.push_back(&run);
  }
  if (!holders.vault) return copies;
  // Positions say nothing of age across a fork.
  const auto is_older = [&](const RunSummary* copy) {
    return copy->facts.time <= holders.vault->copy.time || copy->run == holders.vault->copy.place.segment.run;
  };
  copies.insert(std::ranges::find_if(copies, is_older), nullptr);
  return copies;
}

}  // namespace

Result<Gathered> Gather(const FrameHolders& holders, const Verifier& verifier,
                        const std::function<Result<>(uint64_t copy_bytes)>& begin, const OnFrame& emit) {
  Roll roll;
  std::vector<RunSummary> runs;
  for (const FrameHolders::Receiver& receiver : holders.receivers) {
    roll.Merge(receiver.catalog.roll);
    for (const RunSummary& run : receiver.catalog.runs) AddRun(run, runs);
  }
  if (roll.contested())
    return Fail("the receivers have heard two plants", "name the real one first, with `pgdiode name-plant`");
  std::ranges::sort(runs, std::greater(), [](const RunSummary& run) { return run.facts.time; });
  std::vector<RunSummary> wal_runs = runs;
  std::erase_if(wal_runs, [&](const RunSummary& run) { return run.facts.is_copy || !roll.Vouched(run.run); });

  Result<> written;
  const OnFrame write = [&](const Frame& frame) { return written = written ? emit(frame) : written; };
  std::optional<Error> first_failure;
  for (const RunSummary* copy : WholeCopies(holders, runs, roll)) {
    TRY(begin(copy != nullptr ? copy->facts.copy_size : 0));
    Gatherer gatherer(holders, runs, verifier, write);
    Result<> taken = copy != nullptr ? gatherer.TakeCopy(*copy) : gatherer.TakeVault();
    if (taken) taken = gatherer.TakeWal(wal_runs);
    if (!written) return Fail(written.error());
    if (!taken) {
      first_failure = first_failure.value_or(taken.error());
      continue;
    }
    return Gathered{gatherer.chain(), TRY(gatherer.LeftBehind(wal_runs))};
  }
  return Fail(first_failure.value_or(Error{"no receiver that answers holds a whole base copy",
                                           "give the file of a mirror that keeps a vault"}));
}

}  // namespace pgdiode
