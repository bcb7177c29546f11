#include "past/plant/gather.h"

#include <spdlog/spdlog.h>

#include "link/wire/copy_basis.h"

namespace pgdiode {
namespace {

Result<std::vector<Frame>> FromReceivers(const FrameHolders& holders, const FetchRequest& request) {
  for (const FrameHolders::Receiver& receiver : holders.receivers) {
    const RunSummary* run = receiver.catalog.Find(request.run);
    if (run == nullptr || !Holds(run->held, request.from)) continue;
    if (std::vector<Frame> frames = TRY(receiver.fetch(request)); !frames.empty()) return frames;
  }
  return std::vector<Frame>();
}

Result<> ForEachCopyFrame(const FrameHolders& holders, const std::vector<EarlierPass>& passes,
                          const OnFrame& visit) {
  for (const EarlierPass& pass : passes) {
    for (uint64_t at = 0; at < pass.bytes;) {
      const std::vector<Frame> frames = TRY(FromReceivers(holders, {pass.run, at, pass.bytes}));
      if (frames.empty()) return Fail("the receivers have lost a part of base copy " + FormatRun(pass.run));
      for (const Frame& frame : frames) TRY(visit(frame));
      at = frames.back().header().end;
    }
  }
  return {};
}

struct Copy {
  FrameHeader first;
  KnownWal start;      // Where the plant was when the copy began.
  uint64_t bytes = 0;  // Zero if unknown.
  std::function<Result<>(const OnFrame&)> for_each_frame;
};

Result<KnownWal> StartOfCopy(const Frame& first) {
  const FrameHeader& header = first.header();
  const RunId run = TRY(first.Notes()).log_run;
  return KnownWal{{{run, header.mark}}, {.lsn = header.mark}, header.time};
}

// What all the holders have between them.
struct Stock {
  std::vector<Copy> copies;  // The newest first, like the next.
  std::vector<Copy> patches;
  std::vector<RunId> wal_runs;  // Of the receivers.
  std::vector<KnownWal> known;
  std::set<RunId> unvouched;  // Their WAL is known, but may be a clone's, and so is not taken.
};

// Times decide only what is tried first.
Result<Stock> TakeStock(const FrameHolders& holders) {
  Roll roll;
  std::vector<RunSummary> runs;
  for (const FrameHolders::Receiver& receiver : holders.receivers) {
    roll.Merge(receiver.catalog.roll);
    for (const RunSummary& run : receiver.catalog.runs) AddRun(run, runs);
  }
  if (roll.contested())
    return Fail("the receivers have heard two plants", "name the real one first, with `pgdiode name-plant`");
  std::ranges::sort(runs, std::greater(), [](const RunSummary& run) { return run.facts.time; });

  Stock stock{.known = holders.known};
  for (const FrameHolders::VaultCopy& copy : holders.vault_copies)
    stock.copies.push_back({copy.first.header(), TRY(StartOfCopy(copy.first)), 0, copy.for_each_frame});
  const std::set<RunId> disowned = roll.Disowned();
  for (const RunSummary& run : runs) {
    const bool vouched = roll.Vouched(run.run) || holders.vouched.contains(run.run);
    if (run.held.empty() || (!vouched && (run.facts.is_copy || disowned.contains(run.run)))) continue;
    if (!run.facts.is_copy) {
      const Lsn end = run.held.rbegin()->upper();
      const std::vector<Frame> last = TRY(FromReceivers(holders, {run.run, end - 1, end}));
      if (vouched) stock.wal_runs.push_back(run.run);
      if (!vouched) stock.unvouched.insert(run.run);
      stock.known.push_back({{{run.run, run.held.begin()->lower()}},
                             last.empty() ? LogPoint{.lsn = end} : last.front().header().point(),
                             run.facts.time,
                             run.held});
    } else if (HasAllPasses(run, runs)) {
      const std::vector<Frame> first = TRY(FromReceivers(holders, {run.run, 0, 1}));
      if (first.empty()) continue;
      std::vector<EarlierPass> passes = EarlierPasses(run, runs);
      std::ranges::reverse(passes);
      passes.push_back({run.run, run.facts.copy_size});
      stock.copies.push_back({first.front().header(), TRY(StartOfCopy(first.front())), run.facts.copy_size,
                              std::bind_front(ForEachCopyFrame, std::cref(holders), passes)});
    }
  }
  std::ranges::stable_sort(stock.copies, std::greater(), [](const Copy& copy) { return copy.start.time; });
  const auto is_patch = [](const Copy& copy) { return CopyBasis::Of(copy.first).since != 0; };
  if (holders.use_patches) std::ranges::copy_if(stock.copies, std::back_inserter(stock.patches), is_patch);
  std::erase_if(stock.copies, is_patch);
  return stock;
}

// Runs to change to as soon as the chain reaches the position at which each begins.
using Turns = std::set<std::pair<Lsn, RunId>>;

// Builds one chain.
class Gatherer {
 public:
  Gatherer(const FrameHolders& holders, const Stock& stock, const Verifier& verifier, const OnFrame& emit)
      : holders_(holders), stock_(stock), emit_(emit), chain_(verifier) {
    for (const KnownWal& wal : stock.known) digests_[wal.end.lsn];
  }

  // Where the WAL ends, it goes on with the newest patch that fits and is not `useless`. One that fails is
  // added to those.
  Result<> Take(const Copy& copy, Turns turns, std::set<const Copy*>& useless) {
    turns_ = std::move(turns);
    TRY(TakeWithItsWal(copy));
    for (;;) {
      const auto patch = std::ranges::find_if(stock_.patches, [&](const Copy& each) {
        return !useless.contains(&each) && chain_.TakesPatch(each.first) && Lacks(each.start);
      });
      if (patch == stock_.patches.end()) return {};
      useless.insert(&*patch);
      TRY(TakeWithItsWal(*patch));
      useless.erase(&*patch);
    }
  }

  bool Lacks(const KnownWal& wal) const {
    const auto digest = digests_.find(wal.end.lsn);
    if (digest != digests_.end() && digest->second && wal.EndsIn(*digest->second)) return false;
    return !Covers(chain_.branch(), wal, holders_.order);
  }

  // A plant that was restored from a backup writes other WAL at positions that the chain has passed.
  Intervals LeftBehind() const {
    Intervals left;
    bool certain = false;
    for (const KnownWal& wal : stock_.known) {
      if (!Lacks(wal)) continue;
      const Intervals beyond = wal.positions - Interval(0, chain_.end());
      left += beyond.empty() ? wal.positions : beyond;
      // No node sees where a backfill comes among the runs. The live run that it leads up to speaks for it.
      certain |= !wal.IsBackfill() || std::ranges::none_of(stock_.known, [&](const KnownWal& live) {
        return !live.IsBackfill() && live.end.lsn >= wal.end.lsn;
      });
    }
    return certain ? left : Intervals();
  }

  std::set<RunId> UnvouchedLeftBehind() const {
    std::set<RunId> runs;
    for (const KnownWal& wal : stock_.known) {
      if (stock_.unvouched.contains(wal.legs.back().run) && Lacks(wal)) runs.insert(wal.legs.back().run);
    }
    return runs;
  }

  // Where the WAL that is left behind may have parted from the chain.
  Turns MissedTurns() const {
    Turns turns;
    const std::vector<Branch::Leg>& taken = chain_.branch().legs;
    for (const KnownWal& wal : stock_.known) {
      if (!Lacks(wal)) continue;
      for (const auto& [run, from] : wal.legs) {
        if (from < chain_.end() && std::ranges::count(taken, run, &Branch::Leg::run) == 0 &&
            !holders_.order.Precedes(run, taken.front().run))
          turns.emplace(from, run);
      }
    }
    return turns;
  }

  bool EndsBefore(const Gatherer& other) const {
    const Branch& ours = chain_.branch();
    const Branch& theirs = other.chain_.branch();
    const bool covered = Covers(theirs, KnownWal::Of(ours), holders_.order);
    if (covered != Covers(ours, KnownWal::Of(theirs), holders_.order)) return covered;
    if (holders_.order.Precedes(ours.legs.back().run, theirs.legs.back().run)) return true;
    return !holders_.order.Precedes(theirs.legs.back().run, ours.legs.back().run) &&
           chain_.end() < other.chain_.end();
  }

  const SignedChain& chain() const { return chain_; }

 private:
  Result<> TakeWithItsWal(const Copy& copy) {
    TRY(copy.for_each_frame([&](const Frame& frame) -> Result<> {
      TRY(chain_.Add(frame));
      return emit_(frame);
    }));
    if (!chain_.copy()) return Fail("the end of the base copy is missing");
    for (bool advanced = true; advanced;) advanced = TRY(Advance());
    if (chain_.consistent()) return {};
    return Fail(fmt::format("no node has the WAL at {}, which the base copy needs", FormatLsn(chain_.end())));
  }

  bool AtTurn() const {
    return !turns_.empty() && chain_.consistent() && turns_.begin()->first <= chain_.end();
  }

  // At a fork with no turn, it goes the vault's way, stays in its run, or else goes the way that mirrors
  // went.
  Result<bool> Advance() {
    const Lsn at = chain_.end();
    while (AtTurn()) {
      if (TRY(TurnTo(turns_.extract(turns_.begin()).value().second))) return true;
    }
    for (const FrameReader& period : holders_.periods) {
      if (TRY(Extend(TRY(period({.from = at}))))) return true;
    }
    if (TRY(ExtendBy(chain_.branch().legs.back().run))) return true;
    for (const FrameReader& mirror : holders_.mirrors) {
      if (TRY(Extend(TRY(mirror({.from = at}))))) return true;
    }
    for (const RunId run : stock_.wal_runs) {
      if (TRY(ExtendBy(run))) return true;
    }
    return false;
  }

  Result<bool> TurnTo(RunId run) {
    for (const FrameReader& mirror : holders_.mirrors) {
      const std::vector<Frame> frames = TRY(mirror({.from = chain_.end()}));
      if (frames.empty() || frames.front().header().place.segment.run != run) continue;
      if (TRY(Extend(frames))) return true;
    }
    return ExtendBy(run);
  }

  // A run that the chain has reached by a copy, a mirror or the vault needs nobody else's word.
  Result<bool> ExtendBy(RunId run) {
    if (stock_.unvouched.contains(run) && run != chain_.branch().legs.back().run) return false;
    return Extend(TRY(FromReceivers(holders_, {run, chain_.end()})));
  }

  // Takes them for as long as they continue the chain, up to a turn. Returns whether any did.
  Result<bool> Extend(const std::vector<Frame>& frames) {
    const Lsn before = chain_.end();
    for (const Frame& frame : frames) {
      if (!AddWal(frame)) break;
      TRY(emit_(frame));
      if (AtTurn()) break;
    }
    return chain_.end() > before;
  }

  // Another run may have cut the same WAL elsewhere, so known WAL can end within the frame.
  Result<> AddWal(const Frame& frame) {
    const Lsn from = chain_.end();
    LogHasher hasher = chain_.HasherBefore(frame.header());
    const Bytes added = TRY(chain_.Add(frame));
    for (auto at = digests_.upper_bound(from); at != digests_.end() && at->first <= chain_.end(); ++at) {
      hasher.Add(ByteView(added).first(at->first - from).subspan(hasher.position() - from));
      at->second = hasher.digest();
    }
    return {};
  }

  const FrameHolders& holders_;
  const Stock& stock_;
  const OnFrame& emit_;
  SignedChain chain_;
  Turns turns_;
  std::map<Lsn, std::optional<LogDigest>> digests_;  // The chain's, wherever known WAL ends.
};

// Tries copies and turns until a chain leaves nothing behind, or none could get further.
class Search {
 public:
  Search(const FrameHolders& holders, const Stock& stock, const Verifier& verifier,
         const std::function<Result<>(uint64_t)>& begin, const OnFrame& emit)
      : holders_(holders),
        stock_(stock),
        verifier_(verifier),
        begin_(begin),
        write_([this, &emit](const Frame& frame) { return written_ = emit(frame); }) {}

  Result<Gathered> Run() {
    for (const Copy& copy : stock_.copies) {
      if (!MayGetFurther(copy)) continue;
      std::set<Turns> tried;
      for (Turns turns; tried.insert(turns).second;) turns = TRY(Try(copy, turns));
    }
    if (best_ && !best_is_written_) {
      const Attempt best = *std::exchange(best_, std::nullopt);
      TRY(Try(*best.copy, best.turns));
    }
    if (best_)
      return Gathered{best_->gatherer->chain(), best_->gatherer->LeftBehind(),
                      best_->gatherer->UnvouchedLeftBehind()};
    return Fail(failure_.value_or(Error{"no receiver that answers holds a whole base copy",
                                        "give the file of a mirror that keeps a vault"}));
  }

 private:
  struct Attempt {
    const Copy* copy;
    Turns turns;
    std::unique_ptr<Gatherer> gatherer;
  };

  // An earlier copy is of use only for a fork that lies before every copy that has served so far.
  bool MayGetFurther(const Copy& copy) const {
    if (!best_) return true;
    if (best_->gatherer->LeftBehind().empty()) return false;
    return best_->gatherer->Lacks(copy.start) ||
           std::ranges::any_of(best_->gatherer->MissedTurns(), [&](const auto& turn) {
             return copy.start.end.lsn <= turn.first && turn.first < earliest_start_;
           });
  }

  // Returns the turns that the attempt missed. Only a failure to write is an error.
  // NOLINTNEXTLINE(misc-no-recursion): once for each patch that fails
  Result<Turns> Try(const Copy& copy, const Turns& turns) {
    if (failure_) spdlog::warn("{}", std::exchange(failure_, std::nullopt)->Text());
    TRY(begin_(copy.bytes));
    auto gatherer = std::make_unique<Gatherer>(holders_, stock_, verifier_, write_);
    const size_t known_useless = useless_.size();
    const Result<> taken = gatherer->Take(copy, turns, useless_);
    if (!written_) return Fail(written_.error());
    best_is_written_ = taken && !(best_ && gatherer->EndsBefore(*best_->gatherer));
    if (!taken) {
      failure_ = taken.error();
      return useless_.size() > known_useless ? Try(copy, turns) : Turns();
    }
    earliest_start_ = std::min(earliest_start_, copy.start.end.lsn);
    Turns missed = gatherer->MissedTurns();
    if (best_is_written_) best_ = {&copy, turns, std::move(gatherer)};
    return missed;
  }

  const FrameHolders& holders_;
  const Stock& stock_;
  const Verifier& verifier_;
  const std::function<Result<>(uint64_t)>& begin_;
  const OnFrame write_;
  Result<> written_;
  std::optional<Attempt> best_;
  bool best_is_written_ = false;
  std::set<const Copy*> useless_;  // Patches.
  Lsn earliest_start_ = UINT64_MAX;
  std::optional<Error> failure_;  // Of the last attempt.
};

}  // namespace

Result<Gathered> Gather(const FrameHolders& holders, const Verifier& verifier,
                        const std::function<Result<>(uint64_t copy_bytes)>& begin, const OnFrame& emit) {
  const Stock stock = TRY(TakeStock(holders));
  return Search(holders, stock, verifier, begin, emit).Run();
}

}  // namespace pgdiode
