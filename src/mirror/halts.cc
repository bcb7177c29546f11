#include "mirror/halts.h"

#include "link/spool/backfill_run.h"

namespace pgdiode {
namespace {

// The WAL from the tip on that no receiver has or can get.
std::optional<Interval> Unobtainable(const Situation& situation, const SenderRuns& runs, bool later) {
  if (situation.outlook.answering == 0 || !later) return std::nullopt;
  const Beacon::Plant& plant = *situation.plant();
  const Intervals obtainable = situation.Offered() + Repairable(situation, runs);
  const Lsn tip = situation.tip();
  if (Holds(obtainable, tip) || situation.MayProve(obtainable & Interval(0, plant.flushed)))
    return std::nullopt;
  return Interval(tip, NextAbove(obtainable, tip).value_or(tip));
}

std::optional<Halt> Fork(const Situation& situation, const SenderRuns& runs, bool later) {
  const Beacon& beacon = situation.outlook.heard->beacon;
  const Beacon::Plant& plant = *beacon.plant;
  const Tip& tip = situation.log.tip;
  if (plant.system_id != situation.log.system_id)
    return ForkHalt("the plant now runs a different database cluster");
  if (situation.log.rotten.contains(beacon.run)) {
    return Halt{
        Halt::kFork, "the sender signed WAL that was damaged on the plant",
        "upgrade the sender, run `pgdiode resend --copy` on the plant side, and then `pgdiode reseed` here",
        true};
  }
  if (situation.log.foreign.contains(beacon.run) && later)
    return ForkHalt("the plant's WAL contradicts the WAL held here");
  // The plant's new history need not overlap this one.
  if (situation.log.Includes(beacon.left.run, beacon.left.lsn) && Unobtainable(situation, runs, later))
    return ForkHalt("the sender found that the primary had left the WAL held here");
  // Frames overtake beacons all the time, so only a later beacon of another run can show that the plant went
  // back.
  if (beacon.run == situation.log.run || !later) return std::nullopt;
  if (plant.flushed < tip.point.lsn && tip.point.timeline != 0)
    return ForkHalt("the plant's WAL ends before the WAL held here");
  if (Compare(plant.cut, tip.point) == Kinship::kDiffers)
    return ForkHalt("the plant's WAL differs from the WAL held here");
  return std::nullopt;
}

// Whether an idle plant's new run ends at the tip, with no proof that it is this history.
bool EndsUnproven(const Situation& situation, bool later) {
  const LogPoint& cut = situation.plant()->cut;
  return later && situation.log.hashed && cut.timeline != 0 && cut.lsn == situation.tip() &&
         !situation.OnBranch();
}

// Where WAL that is carried across as far as `end` can be proven to lead on. A sender's first backfill knows
// nothing of the WAL before it, so only the live log beyond it can give that proof.
Lsn ProvableFrom(const Situation& situation, Lsn end) {
  Intervals live;
  for (const RunSummary& run : situation.outlook.catalog.runs) {
    if (!IsBackfillRun(run.run) && situation.CanUse(run.run)) live += run.held;
  }
  const Lsn run_start = situation.plant()->run_start;
  if (run_start <= end || Holds(live, end)) return end;
  return std::min(NextAbove(live, end).value_or(run_start), run_start);
}

std::optional<Halt> Gap(const Situation& situation, const SenderRuns& runs, bool later) {
  const auto missing = Unobtainable(situation, runs, later);
  const bool export_proves = std::ranges::all_of(situation.log.unproven, [&](RunId run) {
    return IsBackfillRun(run) && situation.plant()->run_start > situation.tip();
  });
  if ((missing && !export_proves) || EndsUnproven(situation, later)) {
    return Halt{
        Halt::kGap,
        "the plant's WAL cannot be proven to continue the WAL held here, since what can be compared "
        "holds no commit",
        "run `pgdiode reseed` here, after `pgdiode resend --copy` on the plant side unless it has sent a "
        "newer base copy"};
  }
  if (!missing) return std::nullopt;
  const Lsn tip = situation.tip();
  const std::string from = FormatLsn(tip);
  // The sender may evict more before it has repaired it. So the range to carry across goes on to where the
  // receivers' WAL reaches the present, or else to all that has been shipped.
  const Intervals offered = situation.Offered();
  const Lsn shipped = situation.plant()->cut.lsn;
  const auto present = shipped > tip ? offered.find(shipped - 1) : offered.end();
  Lsn end = std::max(missing->upper(), present == offered.end() ? shipped : present->lower());
  // Full receivers evict as much as the plant writes while the export is carried. So it takes in the quarter
  // of their WAL that goes next.
  if (end < shipped && situation.outlook.catalog.EvictedOf(0) >= end) end += (shipped - end) / 4;
  end = ProvableFrom(situation, end);
  const std::string to = FormatLsn(end);
  const auto holds_tip = [&](RunId run) {
    const RunSummary* rival = situation.outlook.catalog.Find(run);
    return rival && Holds(rival->held, tip);
  };
  const char* const besides = std::ranges::any_of(situation.log.rotten, holds_tip)
                                  ? ". What they hold there was signed from damaged WAL files"
                              : std::ranges::any_of(situation.log.foreign, holds_tip)
                                  ? ". They hold another history there, so the plant may have been restored"
                                  : "";
  return Halt{
      Halt::kGap,
      fmt::format("WAL from {} to {} is missing, and no receiver has its start or can still get that{}", from,
                  to, besides),
      fmt::format("bring it across with `pgdiode export --from {} --to {}` and `pgdiode import`, or run "
                  "`pgdiode reseed` once a newer base copy has come",
                  from, to),
      false,
      end,
      missing->upper()};
}

}  // namespace

// What every receiver has evicted will not come back, however long the sender repairs it.
Intervals Repairable(const Situation& situation, const SenderRuns& runs) {
  const Outlook& outlook = situation.outlook;
  const Beacon::Plant& plant = *situation.plant();
  const Catalog& catalog = outlook.catalog;
  // But the present run brings it again from its own start, as after a restore of the sender, unless only the
  // mirror's own run will do.
  const RunId present = outlook.heard->beacon.run;
  const Lsn own = situation.CanUse(present) ? 0 : catalog.EvictedOf(situation.log.run);
  const Lsn earlier = std::max(catalog.EvictedOf(situation.log.run), catalog.EvictedOf(0));
  const Interval evicted(0, std::max({own, catalog.EvictedOf(present), std::min(earlier, plant.run_start)}));
  return (plant.held & runs.Usable(situation)) - (Intervals(evicted) - runs.Backfilled(situation));
}

Halt ForkHalt(const std::string& how) {
  return {
      Halt::kFork, "the log has forked: " + how,
      "run `pgdiode reseed` here. If the sender was restored too, run `pgdiode resend --copy` on the plant "
      "side first",
      true};
}

Health Halt::At(Lsn lsn) const {
  const char* name = cause == kGap ? "gap" : cause == kFork ? "fork" : "replay";
  // A standby has no position until it has replayed something.
  if (lsn == 0) return {State::kHalted, name, fmt::format("halted as it started: {}. Hint: {}", what, hint)};
  return {State::kHalted, name,
          fmt::format("halted at {}: {}. Earlier data is intact. Hint: {}", FormatLsn(lsn), what, hint)};
}

std::optional<Halt> LogHalt(const Situation& situation, const SenderRuns& runs, bool later) {
  const auto fork = Fork(situation, runs, later);
  return fork ? fork : Gap(situation, runs, later);
}

std::optional<Health> ReplayHalt(const StandbyStatus& standby) {
  if (const auto& fault = standby.unanswerable; fault && !standby.stuck) {
    return Health{State::kHalted, kUnanswerableCause,
                  fmt::format("halted at {}: {}. Replay goes on. Hint: {}",
                              FormatLsn(standby.unanswerable_from), fault->message, fault->hint)};
  }
  if (!standby.stuck) return std::nullopt;
  Health halted = Halt{Halt::kReplay, standby.stuck->message, standby.stuck->hint}.At(standby.replayed);
  halted.needs_newer_copy = standby.stuck->code == kNeedsNewerCopy;
  return halted;
}

}  // namespace pgdiode
