#include "mirror/scout.h"

#include <spdlog/spdlog.h>

#include "mirror/holdings.h"

namespace pgdiode {

std::optional<FetchRequest> Scout::Next(const Holdings& holdings, const Catalog& catalog,
                                        const LiveRuns& runs) {
  HeedNewWitnesses(holdings, runs);
  const Lsn at = std::max(position(), holdings.tip());
  const auto open = [&](const RunSummary& run) {
    return holdings.MayContinue(run) && !refused_.contains(run.run) && !astray_.contains(run.run);
  };
  const auto vouched = [&](const RunSummary& run, Lsn lsn) {
    return holdings.VouchedUntil(runs, run.run) > lsn;
  };
  // One run is read to its end, unless a witness is at hand.
  const auto rank = [&](const RunSummary& run) {
    return std::tuple(vouched(run, at), run.run == last_, ReachFrom(run.held, at));
  };
  // The branch may have passed such a run over for the plant's latest. The same proof would not change that.
  const auto proven_already = [&](const RunSummary& run) {
    return !hasher_ && proven_.contains(run.run) && proven_.at(run.run) > at;
  };
  const RunSummary* next = nullptr;
  for (const RunSummary& run : catalog.runs) {
    if (Holds(run.held, at) && open(run) && !unproven_.contains(run.run) && !proven_already(run) &&
        (!next || rank(run) > rank(*next)))
      next = &run;
  }
  if (!next && !hasher_) return std::nullopt;

  Intervals witnessed;
  Intervals doubted;
  for (const auto& any : runs.catalogs) {
    for (const RunSummary& run : any->runs) {
      const Lsn from = unproven_.contains(run.run) ? at + 1 : 0;
      if (open(run)) (vouched(run, at) ? witnessed : doubted) += run.held - Interval(0, from);
    }
  }
  if (Holds(witnessed, at)) {
    if (!hasher_ || !next || !vouched(*next, at)) return std::nullopt;
    vouched_.insert(next->run);
    return FetchRequest{.run = next->run, .from = at, .until = at + 1, .scouting = true};
  }
  const std::optional<Lsn> goal = NextAbove(witnessed, at);
  if (!goal || *goal > ReachFrom(doubted, at)) {
    // Unless a run has refused the trail, what lies ahead may still be repaired.
    if (hasher_ && !(refused_.empty() && unproven_.empty())) {
      astray_.insert(last_);
      Return();
    }
    return std::nullopt;
  }
  if (!next) return std::nullopt;
  vouched_.erase(next->run);
  if (next->run != last_)
    return FetchRequest{.run = next->run, .from = at, .until = at + 1, .scouting = true};
  // One run is one history, so only its last segment need be read.
  const Lsn until = std::min(*goal, ReachFrom(next->held, at));
  const Lsn from = std::max(at, holdings.branch.layout.SegmentStart(until - 1));
  return FetchRequest{.run = last_, .from = from, .until = until, .scouting = true};
}

Result<> Scout::Take(const Holdings& holdings, const LogHasher& at_tip, const std::vector<Frame>& frames) {
  const Branch& branch = holdings.branch;
  if (at_tip.position() != holdings.tip()) return {};
  for (const Frame& frame : frames) {
    const FrameHeader& header = frame.header();
    const RunId run = header.place.segment.run;
    LogHasher hasher = hasher_.value_or(at_tip);
    if (header.kind != FrameKind::kLog || header.system_id != branch.layout.system_id) return {};
    if (header.end <= hasher.position()) continue;
    if (header.start > hasher.position()) {
      if (run != last_ || header.start != branch.layout.SegmentStart(header.start)) return {};
      hasher = LogHasher(branch.layout, header.start, header.digest.previous);
    }
    const Lsn joint = hasher.position();
    const Kinship kinship =
        Continue(hasher, hasher_ ? timeline_ : branch.tip.point.timeline, header, TRY(frame.Open()));
    // Whether the first run is proven to continue the branch is for the branch to say.
    if (kinship == Kinship::kDiffers || (kinship == Kinship::kUnproven && hasher_ && run != last_)) {
      (kinship == Kinship::kDiffers ? refused_ : unproven_).insert(run);
      return {};
    }
    if (vouched_.contains(run)) {
      if (!hasher_) return {};
      spdlog::info("run {} proves the WAL up to {}, for which no beacon has vouched", FormatRun(run),
                   FormatLsn(joint));
      for (const auto& [read, until] : trail_) proven_[read] = std::max(proven_[read], until);
      witnesses_[run] = joint;
      Return();
      return {};
    }
    trail_[last_ = run] = header.end;
    timeline_ = header.timeline;
    hasher_ = std::move(hasher);
    unproven_.clear();
  }
  return {};
}

// It may have read past the start of a run that nobody vouched for yet, and on beyond a fork.
void Scout::HeedNewWitnesses(const Holdings& holdings, const LiveRuns& runs) {
  const bool failed = !PassedOver().empty();
  if (hasher_ && !failed) return;
  bool news = false;
  for (const auto& catalog : runs.catalogs) {
    for (const RunSummary& run : catalog->runs) {
      if (holdings.MayContinue(run) && holdings.VouchedUntil(runs, run.run) > holdings.tip())
        news |= set_out_with_.insert(run.run).second;
    }
  }
  if (!news || !failed) return;
  Return();
  astray_.clear();
}

void Scout::Return() {
  trail_.clear();
  last_ = 0;
  hasher_.reset();
  vouched_.clear();
  refused_.clear();
  unproven_.clear();
}

void Scout::Restart(Lsn tip) {
  Return();
  astray_.clear();
  set_out_with_.clear();
  const auto passed = [&](const auto& entry) { return entry.second != 0 && entry.second <= tip; };
  std::erase_if(proven_, passed);
  std::erase_if(witnesses_, passed);
}

void Scout::Review(const Holdings& holdings, const LiveRuns& runs) {
  if (std::ranges::all_of(witnesses_, [&](const auto& witness) {
        return holdings.VouchedUntil(runs, witness.first) > witness.second;
      })) {
    return;
  }
  witnesses_.clear();
  for (auto& [run, until] : proven_) until = 0;
}

std::set<RunId> Scout::PassedOver() const {
  std::set<RunId> runs = astray_;
  runs.insert(refused_.begin(), refused_.end());
  return runs;
}

}  // namespace pgdiode
