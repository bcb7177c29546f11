#include "tests/sim/operator.h"

namespace pgdiode::sim {
namespace {

constexpr int kVisitsBeforeActing = 4;

}  // namespace

Operator::Operator(World& world, Site& site, std::list<MirrorChecker>& checkers)
    : world_(world),
      site_(site),
      checkers_(checkers),
      needs_(checkers.size()),
      tasks_(world.scheduler, world.outside) {
  tasks_.Every(1s, [this] { Visit(); });
}

// Whether a receiver holds the WAL that the mirror needs next, or the sender does and a receiver that hears
// it has not evicted it.
bool Operator::Obtainable(const MirrorHost::Serving& replica) const {
  const Lsn lsn = replica.log.lost.value_or(replica.log.tip.point.lsn);
  const auto holds = [&](const RunSummary& run) { return replica.CanUse(run, lsn); };
  for (const auto& host : site_.receivers) {
    for (const RunSummary& run : host->receiver()->spool().Runs()) {
      if (holds(run)) return true;
    }
    if (!host->has_fibre()) continue;
    for (const RunSummary& run : site_.sender.sender()->yard().spool.Runs()) {
      if (holds(run) && lsn >= host->receiver()->retention().FloorOf(run.run).position) return true;
    }
  }
  return false;
}

// Whether the plant's last base copy, or one that is owed, should give a live mirror with no help.
bool Operator::CopyComing() const {
  const Shipyard& yard = site_.sender.sender()->yard();
  const Ledger ledger = yard.board.Get().ledger;
  if (ledger.copy_owed) return true;
  RunSummary copy{ledger.last_copy};
  std::vector<RunSummary> runs;
  for (const auto& host : site_.receivers) {
    // What a receiver has evicted does not come to it again.
    for (RunSummary run : host->has_fibre() ? yard.spool.Runs() : std::vector<RunSummary>()) {
      run.held -= Interval(0, host->receiver()->retention().FloorOf(run.run).position);
      runs.push_back(std::move(run));
    }
    for (const RunSummary& run : host->receiver()->spool().Runs()) runs.push_back(run);
    if (host->receiver()->retention().LostLastCopy()) return false;
  }
  std::erase_if(runs, [&](const RunSummary& run) { return world_.truth.disowned.contains(run.run); });
  for (const RunSummary& run : runs) {
    if (run.run != copy.run) continue;
    copy.facts.Merge(run.facts);
    copy.held += run.held;
  }
  const Intervals log = HeldLog(runs, copy.facts.system_id);
  return copy.CompleteCopy() && !log.empty() &&
         ReachFrom(log, copy.facts.log_start) >= world_.truth.present().lsn &&
         world_.plant.histories().size() == 1;
}

Operator::Need Operator::NeedOf(const MirrorHost& mirror, const MirrorChecker& checker) const {
  const MirrorHost::Serving* replica = mirror.current();
  if (!replica || mirror.reseeding() || replica->standby.damage)
    return CopyComing() ? Need::kNothing : Need::kCopy;
  const std::string& cause = replica->health.cause;
  if (cause == "fork" || ((cause == "gap" || cause == "own_wal_lost") && !Obtainable(*replica)))
    return Need::kReseed;
  const bool held_back = replica->closed_because.starts_with("it has shown readers");
  if (replica->health.state == State::kLive && held_back &&
      (checker.ShowedAbandonedHistory() || checker.AnnouncedAbandonedHistory()))
    return Need::kOverrule;
  return Need::kNothing;
}

void Operator::Visit() {
  if (!std::all_of(site_.hosts.begin(), site_.hosts.end(), std::mem_fn(&Host::up))) return;
  auto checker = checkers_.begin();
  for (size_t i = 0; i < needs_.size(); ++i, ++checker) {
    MirrorHost& mirror = *site_.mirrors[i];
    auto& [need, visits] = needs_[i];
    if (const Need now = NeedOf(mirror, *checker); std::exchange(need, now) != now) visits = 0;
    if (need == Need::kNothing || ++visits % kVisitsBeforeActing != 0) continue;
    checker->AllowSwitch();
    if (need == Need::kReseed) {
      spdlog::info("OPERATOR reseeds {}", mirror.name());
      mirror.lifecycle()->Reseed();
    } else if (need == Need::kOverrule) {
      spdlog::info("OPERATOR opens {}", mirror.name());
      mirror.lifecycle()->Overrule();
    } else if (std::has_single_bit(static_cast<unsigned>(visits))) {
      spdlog::info("OPERATOR asks for a base copy for {}", mirror.name());
      site_.sender.sender()->RequestCopy();
    }
  }
}

}  // namespace pgdiode::sim
