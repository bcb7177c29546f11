#include "cli/media_history.h"

#include "link/channel/client.h"
#include "link/plants/roll_file.h"
#include "link/spool/state_file.h"
#include "ops/audit/verify.h"

namespace pgdiode {
namespace {

constexpr Lsn kLargestWalSegment = 1 << 30;  // Runs are compared from the start of one.

}  // namespace

Result<PlantLog> PlantLog::OfSender(const NodeConfig& sender) {
  PlantLog log(sender);
  if (const auto saved = TRY(LoadState(RealDisk(), sender.data_dir / "ledger")))
    log.ledger_ = Ledger::Parse(*saved);
  log.digests_ = TRY(DigestLog(RealDisk(), sender.data_dir).Load());
  const Ledger ledger = log.ledger_.value_or(Ledger{});
  TRY(log.Open(
      {ledger.run, ledger.log ? std::optional(ledger.log->system_id) : std::nullopt, ledger.last_fork_time},
      std::nullopt));
  return log;
}

Result<PlantLog> PlantLog::OfReceiver(const ReceiverConfig& receiver) {
  if (!RealDisk().Exists(receiver.data_dir / "spool"))
    return Fail(receiver.data_dir.string() + " has no spool");
  RollFile file(RealDisk(), receiver.data_dir);
  std::optional<Roll> roll;  // Formats 1 and 2 had none.
  if (file.Exists()) roll = TRY(file.Load());
  Present present;
  if (const auto catalog = ReceiverClient(receiver.channel, *receiver.keys.channel, {}).Describe({})) {
    if (roll) roll->Merge(catalog->roll);
    const auto beacon = catalog->beacons.empty()
                            ? std::nullopt
                            : Beacon::Parse(catalog->beacons[0].beacon, receiver.keys.verifier);
    if (beacon && catalog->roll.Vouched(beacon->run))
      present = {beacon->run, beacon->plant ? std::optional(beacon->plant->system_id) : std::nullopt,
                 beacon->forked_at};
  }
  if (roll && roll->contested())
    return Fail("this receiver has heard two plants", "name the real one first, with `pgdiode name-plant`");
  PlantLog log(receiver);
  TRY(log.Open(present, roll));
  return log;
}

Result<> PlantLog::Open(const Present& present, const std::optional<Roll>& roll) {
  if (!RealDisk().Exists(directory_)) return {};
  spool_ = TRY(Spool::Open(RealDisk(), directory_, verifier_));
  runs_ = spool_->Runs();
  const std::set<RunId> disowned = roll ? roll->Disowned() : std::set<RunId>();
  std::erase_if(runs_, [&](const RunSummary& run) {
    return run.facts.is_copy || run.held.empty() || disowned.contains(run.run) ||
           (run.run != present.run && run.facts.time < present.forked_at);
  });
  const auto in_doubt = [&](const RunSummary& run) { return roll && !roll->Vouched(run.run); };
  std::ranges::copy_if(runs_, std::back_inserter(doubted_), in_doubt);
  std::erase_if(runs_, in_doubt);
  if (runs_.empty()) return {};
  std::ranges::sort(runs_, std::greater(),
                    [&](const RunSummary& run) { return std::pair(run.run == present.run, run.facts.time); });
  const uint64_t system_id = present.system_id.value_or(runs_[0].facts.system_id);
  std::erase_if(runs_, [&](const RunSummary& run) { return run.facts.system_id != system_id; });
  return {};
}

Intervals PlantLog::Lacks(const Interval& range) const {
  Intervals lacking(range);
  for (const RunSummary& run : runs_) lacking -= run.held;
  return lacking;
}

void PlantLog::NoteLost(RunId run, Lsn at) {
  Intervals& held = std::ranges::find(runs_, run, &RunSummary::run)->held;
  const Intervals sound = spool_->Held(run);
  held &= Holds(sound, at) ? Intervals(Interval(0, at)) : sound;
}

Result<> PlantLog::CompareRuns(const Interval& range) {
  if (runs_.empty() || contains(runs_[0].held, range)) return {};
  Lsn until = 0;  // No run that may be needed reaches beyond this, but for the newest.
  for (const RunSummary& run : std::span(runs_).subspan(1)) {
    if (intersects(run.held, range)) until = std::max(until, run.held.rbegin()->upper());
  }
  if (contains(HeldLog(runs_, runs_[0].facts.system_id), range)) doubted_.clear();
  for (const RunSummary& run : doubted_) {
    if (const Lsn end = run.held.rbegin()->upper(); end > range.lower()) until = std::max(until, end);
  }
  if (until == 0) return {};
  std::vector<RunSummary> compared = runs_;
  compared.insert(compared.end(), doubted_.begin(), doubted_.end());
  std::vector<Path> files;
  for (const RunSummary& run : compared) {
    for (const SegmentId& id : spool_->Segments(run.run)) {
      const SegmentIndex index = spool_->Index(id);
      if (!index.stretches.empty() && index.stop() + kLargestWalSegment > range.lower() &&
          index.stretches.front().start <= until)
        files.push_back(directory_ / SegmentFileName(id));
    }
  }
  const Findings findings =
      TRY(Verify(RealDisk(), files, verifier_, KeyRing(std::vector<Secret>()),
                 std::max(std::thread::hardware_concurrency() / 4, 1U), [](uint64_t, uint64_t) {}));
  std::vector<RunSummary> kept;
  const auto meets_kept = [&](const RunSummary& run, const std::vector<Join>& joins, Lsn from) {
    return std::ranges::any_of(joins, [&](const Join& join) {
      return (join.one == run.run || join.other == run.run) && join.lsn >= from &&
             std::ranges::count(kept, join.one == run.run ? join.other : join.one, &RunSummary::run) > 0;
    });
  };
  for (const RunSummary& run : runs_) {
    if (!meets_kept(run, findings.forks, 0)) kept.push_back(run);
  }
  // Whoever imports a frame vouches for its whole run, so a clone's is not taken up to where it parts.
  const auto proven = [&](const RunSummary& run) {
    return meets_kept(run, findings.agreements, run.held.rbegin()->upper()) &&
           !meets_kept(run, findings.forks, 0);
  };
  for (auto run = doubted_.end(); (run = std::ranges::find_if(doubted_, proven)) != doubted_.end();) {
    kept.push_back(*run);
    doubted_.erase(run);
  }
  runs_ = std::move(kept);
  return {};
}

Result<std::optional<LogPoint>> PlantLog::PointFrom(Lsn from) const {
  std::optional<LogPoint> nearest;
  if (ledger_ && ledger_->log && ledger_->log->furthest.lsn >= from) nearest = ledger_->log->furthest;
  for (const RunSummary& run : runs_) {
    const auto at = Holds(run.held, from - 1) ? from - 1 : NextAbove(run.held, from - 1);
    Spool::Cursor cursor;
    const auto frame = at ? TRY(spool_->Read(run.run, *at, cursor)) : std::nullopt;
    if (!frame || (nearest && nearest->lsn <= frame->header().end)) continue;
    nearest = frame->header().point();
    nearest->anchor.earlier = TRY(frame->Notes()).earlier;
  }
  return nearest;
}

Result<ShippedLog> PlantLog::Shipped() const {
  const bool recorded = ledger_ && ledger_->log;
  if (runs_.empty() && !recorded) {
    if (!ledger_ || ledger_->last_break.empty()) {
      return Fail("this sender has shipped no WAL, so nothing proves these files to be the plant's",
                  "export on a sender's own machine, once it ships");
    }
    return Fail("the sender has shipped nothing since " + ledger_->last_break, "export once it ships again");
  }
  Timeline timeline = recorded ? ledger_->log->furthest.timeline : 1;
  if (!runs_.empty()) {
    if (const auto last = TRY(PointFrom(runs_[0].held.rbegin()->upper())))
      timeline = std::max(timeline, last->timeline);
  }
  ShippedLog shipped{recorded ? ledger_->log->system_id : runs_[0].facts.system_id, timeline,
                     [this](Lsn from) { return PointFrom(from); }};
  for (const DigestLog::Entry& entry : digests_) {
    if (entry.system_id == shipped.system_id)
      shipped.remembered.push_back({entry.point, ledger_ && entry.time < ledger_->last_fork_time});
  }
  return shipped;
}

}  // namespace pgdiode
