#include "mirror/halts.h"

namespace pgdiode {
namespace {

// The WAL from the tip on that no receiver has or can get.
std::optional<Interval> Unobtainable(const Situation& situation, const SenderRuns& runs, bool later) {
  const Outlook& outlook = situation.outlook;
  if (outlook.answering == 0 || !later) return std::nullopt;
  // What every receiver has evicted will not come back, however long the sender repairs it.
  const Beacon::Plant& plant = *situation.plant();
  const Catalog& catalog = outlook.catalog;
  const Interval evicted(
      0, std::max({catalog.EvictedOf(situation.log.run), catalog.EvictedOf(outlook.heard->beacon.run),
                   std::min(catalog.EvictedOf(0), plant.run_start)}));
  const Intervals obtainable = situation.Offered() + ((plant.held & runs.Usable(situation)) - evicted);
  const Lsn tip = situation.tip();
  if (Holds(obtainable, tip)) return std::nullopt;
  return Interval(tip, NextAbove(obtainable, tip).value_or(tip));
}

std::optional<Halt> Fork(const Situation& situation, const SenderRuns& runs, const std::set<RunId>& outlived,
                         bool later) {
  constexpr const char* kHint =
      "run `pgdiode reseed` here. If the sender was restored too, run `pgdiode resend --copy` on the plant "
      "side first";
  const Beacon& beacon = situation.outlook.heard->beacon;
  const Beacon::Plant& plant = *beacon.plant;
  const Tip& tip = situation.log.tip;
  const auto fork = [&](const std::string& how, bool contradicted = true) {
    return Halt{"fork", "the log has forked: " + how, kHint, contradicted};
  };
  if (plant.system_id != situation.log.system_id)
    return fork("the plant now runs a different database cluster");
  if (situation.log.foreign.contains(beacon.run) && later)
    return fork("the plant's WAL contradicts the WAL held here");
  // The plant's new history need not overlap this one. It is then enough that nothing continues this one.
  if (tip.point.timeline != 0 && Unobtainable(situation, runs, later)) {
    if (beacon.forked_at > tip.time)
      return fork("the sender found that the primary had left the log that it shipped", false);
    const RunSummary* own = situation.outlook.catalog.Find(situation.log.run);
    const WallTime written =
        own ? std::max(tip.time, own->facts.time) : tip.time;  // Its clock may have gone back.
    for (const RunId run : situation.log.foreign) {
      const RunSummary* foreign = situation.outlook.catalog.Find(run);
      // One that ended before our tip was written is of a history that the plant left earlier. One that
      // ended after this beacon had a wrong clock.
      if (foreign && !outlived.contains(run) && foreign->facts.time > written &&
          foreign->facts.time <= beacon.time && Holds(foreign->held, tip.point.lsn))
        return fork("the only WAL at this position contradicts the WAL held here", false);
    }
  }
  // Frames overtake beacons all the time, so only a later beacon of another run can show that the plant went
  // back.
  if (beacon.run == situation.log.run || !later) return std::nullopt;
  if (plant.flushed < tip.point.lsn && tip.point.timeline != 0)
    return fork("the plant's WAL ends before the WAL held here");
  if (plant.cut.lsn == tip.point.lsn && plant.cut.timeline != 0 && tip.point.timeline != 0 &&
      plant.cut != tip.point) {
    return fork("the plant's WAL differs from the WAL held here");
  }
  return std::nullopt;
}

std::optional<Halt> Gap(const Situation& situation, const SenderRuns& runs, bool later) {
  const auto missing = Unobtainable(situation, runs, later);
  if (!missing) return std::nullopt;
  const Lsn tip = situation.tip();
  const std::string from = FormatLsn(tip);
  // The sender may evict more before it has repaired it. So the range to carry across goes on to where the
  // receivers' WAL reaches the present, or else to all that has been shipped.
  const Intervals offered = situation.Offered();
  const Lsn shipped = situation.plant()->cut.lsn;
  const auto present = shipped > tip ? offered.find(shipped - 1) : offered.end();
  const std::string to =
      FormatLsn(std::max(missing->upper(), present == offered.end() ? shipped : present->lower()));
  return Halt{
      "gap",
      fmt::format("WAL from {} to {} is missing, and no receiver has its start or can still get that", from,
                  to),
      fmt::format("bring it across with `pgdiode export --from {} --to {}` and `pgdiode import`, or run "
                  "`pgdiode reseed` once a newer base copy has come",
                  from, to)};
}

}  // namespace

Health Halt::At(Lsn lsn) const {
  // A standby has no position until it has replayed something.
  if (lsn == 0) return {State::kHalted, cause, fmt::format("halted as it started: {}. Hint: {}", what, hint)};
  return {State::kHalted, cause,
          fmt::format("halted at {}: {}. Earlier data is intact. Hint: {}", FormatLsn(lsn), what, hint)};
}

std::optional<Halt> LogHalt(const Situation& situation, const SenderRuns& runs,
                            const std::set<RunId>& outlived, bool later) {
  const auto fork = Fork(situation, runs, outlived, later);
  return fork ? fork : Gap(situation, runs, later);
}

std::optional<Health> ReplayHalt(const StandbyStatus& standby) {
  if (!standby.stuck) return std::nullopt;
  Health halted = Halt{"replay", standby.stuck->message, standby.stuck->hint}.At(standby.replayed);
  halted.needs_newer_copy = standby.stuck->code == kNeedsNewerCopy;
  return halted;
}

}  // namespace pgdiode
