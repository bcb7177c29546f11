// What a Receiver offers, and how it answers those who ask for it.
#include "link/spool/backfill_run.h"
#include "receiver/receiver.h"

namespace pgdiode {

std::vector<RunSummary> Receiver::Offered() const {
  std::vector<RunSummary> runs = spool_->Runs();
  for (RunSummary& run : runs) run.held -= revoked_.Of(run.run);
  std::erase_if(runs, [](const RunSummary& run) { return run.held.empty(); });
  return runs;
}

Intervals Receiver::RepairableHoles() const {
  const auto heard = beacon();
  if (!heard || !heard->beacon.plant) return {};
  const Beacon::Plant& plant = *heard->beacon.plant;
  const Intervals held = HeldLog(retention_.OfPresentHistory(spool_->Runs()), plant.system_id);
  if (held.empty()) return {};
  const Lsn from = std::max(held.begin()->lower(), retention_.FloorOf(heard->beacon.run).position);
  return (plant.held & Interval(from, plant.cut.lsn)) - HeldLog(Offered(), plant.system_id);
}

Intervals Receiver::ReportedHoles() const {
  const Intervals holes = RepairableHoles();
  if (holes.empty()) return {};
  std::vector<RunSummary> runs = retention_.OfPresentHistory(spool_->Runs());
  std::erase_if(runs, [](const RunSummary& run) { return IsBackfillRun(run.run); });
  const Intervals logged = AllWal(runs);
  return logged.empty() ? Intervals() : holes - Interval(0, logged.begin()->lower());
}

// Holes from here on are filled by repair, or by copying from a peer.
Lsn Receiver::CollectedFrom() const {
  const auto heard = beacon();
  const Intervals at_sender = heard && heard->beacon.plant ? heard->beacon.plant->held : Intervals();
  return std::max(retention_.EvictedTo(), at_sender.empty() ? 0 : at_sender.rbegin()->lower());
}

Catalog Receiver::Describe(const DescribeRequest& request, Instant now) {
  Catalog catalog{.runs = Offered(), .evicted = retention_.FloorPositions()};
  if (const uint64_t held = spool_->bytes(); held > settings_.quota && settings_.disk != 0)
    std::tie(catalog.disk, catalog.borrowed_bytes) = std::pair(settings_.disk, held - settings_.quota);
  // A mirror must not wait for a repair that will be refused. It resumes if sound frames come after all.
  Intervals refused = check_.revoked();
  for (const RunSummary& run : spool_->Runs()) {
    if (!run.facts.is_copy) refused += revoked_.Of(run.run);
  }
  // But a plant that has no sound key yet is only silent, whatever was on its way at the revocation.
  const auto heard = refused.empty() ? std::nullopt : beacon();
  if (heard && Beacon::Parse(heard->bytes, verifier_) && !(refused &= RepairableHoles()).empty()) {
    Lsn& evicted = catalog.evicted[heard->beacon.run];
    evicted = std::max(evicted, refused.rbegin()->upper());
  }
  // Only mirrors are offered peers' WAL. Two peers would offer each other's for ever.
  upstreams_.AddOffers(catalog.runs, request.mirror.empty() ? std::nullopt : std::optional(CollectedFrom()));
  std::unique_lock lock(mutex_);
  mirrors_.NoteDescribe(request, now);
  takers_.NoteDescribe(request, now);
  catalog.importing = importing_;
  bool decided = beacons_.Learn(request.offset);
  decided |= beacons_.Learn(request.roll);
  catalog.TakeBeacons(beacons_, now);
  // What a mirror may replay, an export must find vouched for when this receiver has stopped.
  decided |= catalog.roll != saved_roll_;
  catalog.has_fibre = fibre_heard_.has_value();
  testimonies_.NoteNeed(request.mirror, request.needs_copy);
  catalog.testimony = testimonies_.About(request.mirror);
  lock.unlock();
  // The reply tells an operator whether a decision was taken, which it is only once it is on the disk.
  const bool ordered = request.mirror.empty() &&
                       (request.offset.decided_at != WallTime() || request.roll.named_at() != WallTime());
  if ((decided || ordered) && !SaveFindings() && ordered) {
    catalog.offset = {};
    catalog.roll = {};
  }
  return catalog;
}

Result<std::vector<Frame>> Receiver::Fetch(const FetchRequest& request, Spool::Cursor& cursor) {
  std::vector<Frame> frames;
  if (request.waiting_until == 0) {
    if (!request.scouting) retention_.NoteFetch(request.run, request.from, maintained_at_);
    const uint64_t from = std::max(request.from, request.sent_to);
    frames = TRY(revoked_.ReadSound(request.run, from, request.until, cursor));
    if (frames.empty())
      frames = upstreams_.Forward(
          {.run = request.run, .from = from, .until = request.until, .forwarded = request.forwarded});
  }
  if (!request.statement && request.builder.empty()) return frames;
  const std::vector<Frame> none;
  const std::vector<Frame>& served = request.mode == FetchRequest::Mode::kPeek ? none : frames;
  std::unique_lock lock(mutex_);
  takers_.NoteFetch(request, served);
  if (!request.statement) return frames;
  mirrors_.NoteFetch(request, maintained_at_);
  const bool other_run = testimonies_.Note(*request.statement, served, request.run,
                                           std::max(request.sent_to, request.waiting_until));
  lock.unlock();
  // A new database opens on this reply, so a crash should not bring back the record of the one before.
  if (other_run) Save();
  return frames;
}

bool Receiver::IsAtEnd(RunId run, uint64_t position) const {
  fetches_linger_ = true;  // First, so that a change of run is either seen here or announced.
  if (run != plants_run_) return false;
  const Intervals held = spool_->Held(run);
  return !held.empty() && held.rbegin()->upper() == position;
}

}  // namespace pgdiode
