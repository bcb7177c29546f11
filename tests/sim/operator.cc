#include "tests/sim/operator.h"

#include "link/spool/backfill_run.h"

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

// What the receiver holds, and what can still come to it from the sender. That includes evicted WAL from
// `from` on, if it fits beside the WAL that is held.
std::vector<RunSummary> Operator::Reaches(const ReceiverHost& host, Lsn from) const {
  Receiver& receiver = *host.receiver();
  std::vector<RunSummary> runs = receiver.spool().Runs();
  if (!host.has_fibre()) return runs;
  const Spool& sent = site_.sender.sender()->yard().spool;
  const auto floor = [&](const RunSummary& run) { return receiver.retention().FloorOf(run.run).position; };
  uint64_t bytes = 0;
  for (const RunSummary& run : runs) bytes += run.facts.is_copy ? 0 : receiver.spool().RunBytes(run.run);
  const uint64_t symbol_size = site_.sender.sender()->transmitter().limits().symbol_size;
  for (const RunSummary& run : sent.Runs()) {
    if (run.facts.is_copy) continue;
    for (const SegmentId& id : sent.Segments(run.run)) {
      const SegmentIndex index = sent.Index(id);
      if (index.stop() > from && index.stretches.front().start < floor(run))
        bytes += index.stretches.back().end * symbol_size + 2 * MemoryDisk::kBlockBytes;
    }
  }
  const bool fits = bytes <= world_.plan.receiver_quota / 4 * 3;
  const Board board = site_.sender.sender()->yard().board.Get();
  for (RunSummary run : sent.Runs()) {
    // Receivers keep no room for what was shipped before a fork.
    const bool left = run.run != board.log_run && run.facts.time < board.ledger.last_fork_time;
    if (run.facts.is_copy || left || !fits) run.held -= Interval(0, floor(run));
    runs.push_back(std::move(run));
  }
  return runs;
}

// Whether the WAL that the mirror needs next is at a receiver, or should come to one.
bool Operator::Obtainable(const MirrorHost::Serving& replica) const {
  const Lsn lsn = replica.log.lost.value_or(replica.log.tip.point.lsn);
  return std::ranges::any_of(site_.receivers, [&](const auto& host) {
    return std::ranges::any_of(Reaches(*host, lsn), [&](const RunSummary& run) {
      return replica.CanUse(run, lsn) &&
             (replica.log.lost || replica.Owns(run.run, lsn) || site_.Vouchable(*host, run.run));
    });
  });
}

// Whether the plant's last base copy, or one that is owed, should give a live mirror with no help.
bool Operator::CopyComing() const {
  const Shipyard& yard = site_.sender.sender()->yard();
  const Ledger ledger = yard.board.Get().ledger;
  if (ledger.copy_owed) return true;
  RunSummary copy{ledger.last_copy};
  for (const RunSummary& run : yard.spool.Runs()) {
    if (run.run == copy.run) copy.facts = run.facts;
  }
  std::vector<RunSummary> runs;
  bool starts = false;  // A backfill cannot stand in for the run that the copy names.
  for (const auto& host : site_.receivers) {
    for (const RunSummary& run : Reaches(*host, copy.facts.log_start)) {
      starts |= !run.facts.is_copy && !IsBackfillRun(run.run) && Holds(run.held, copy.facts.log_start);
      if (std::ranges::count(ledger.copies.last_passes, run.run) > 0 || run.run == copy.run ||
          site_.Vouchable(*host, run.run))
        runs.push_back(run);
    }
    if (host->receiver()->retention().LostLastCopy()) return false;
  }
  std::erase_if(runs, [&](const RunSummary& run) { return world_.truth.disowned.contains(run.run); });
  for (const RunSummary& run : runs) {
    if (run.run != copy.run) continue;
    copy.facts.Merge(run.facts);
    copy.held += run.held;
  }
  for (const EarlierPass& pass : EarlierPasses(copy, runs)) {
    Intervals held;
    for (const RunSummary& run : runs) held += run.run == pass.run ? run.held : Intervals();
    if (ReachFrom(held, 0) < pass.bytes) return false;
  }
  const Intervals log = HeldLog(runs, copy.facts.system_id);
  return copy.CompleteCopy() && starts && !log.empty() &&
         ReachFrom(log, copy.facts.log_start) >= world_.truth.present().lsn &&
         world_.plant.histories().size() == 1;
}

Operator::Need Operator::NeedOf(const MirrorHost& mirror, const MirrorChecker& checker) const {
  const MirrorHost::Serving* replica = mirror.current();
  if (replica && mirror.lifecycle()->awaits_order() && checker.IsStranded(*replica)) return Need::kReseed;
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

// As `pgdiode name-plant` does.
void Operator::NamePlant() {
  const bool two = std::ranges::any_of(site_.receivers, [](const auto& host) {
    const auto heard = host->receiver()->beacon();
    return host->receiver()->roll().contested() || (heard && heard->unproven != Unproven::kNo);
  });
  visits_to_two_plants_ = two ? visits_to_two_plants_ + 1 : 0;
  if (visits_to_two_plants_ < kVisitsBeforeActing) return;
  const Instant now = world_.now();
  const WallTime wall = site_.receivers[0]->wall();
  BeaconTracker tracker(world_.verifier, {});
  for (const auto& host : site_.receivers)
    host->receiver()->Describe({}, now).OfferBeacons(tracker, now, wall);
  const auto roll = tracker.Naming(FormatRun(site_.sender.sender()->yard().board.Get().log_run), now, wall);
  if (!roll) return;
  spdlog::info("OPERATOR names the plant");
  for (const auto& host : site_.receivers) host->receiver()->Describe({.roll = *roll}, now);
}

void Operator::Visit() {
  if (!std::all_of(site_.hosts.begin(), site_.hosts.end(), std::mem_fn(&Host::up))) return;
  NamePlant();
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
      site_.sender.RequestCopy();
    }
  }
}

}  // namespace pgdiode::sim
