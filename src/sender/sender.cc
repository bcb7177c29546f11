#include "sender/sender.h"

#include <cmath>

#include "sender/refit.h"
#include "sender/spare_run.h"

namespace pgdiode {
namespace {

constexpr const char* kSentFilesName = "sent-files";
constexpr const char* kOverflowName = "overflow";
constexpr const char* kBackfillOverflowName = "overflow-of-backfill";
constexpr const char* kWavesName = "waves";
// Last repairs begin this much of the link's time before eviction.
constexpr double kLastRepairSeconds = 4;
// No outage that is shorter than this part of a segment's life takes both its live waves and its last repair.
constexpr int kLifePerOutage = 8;
constexpr Duration kQuietUpkeep = 900ms;                             // Every fifth tick.
constexpr uint64_t kQuietWalBytes = 256;                             // A few heartbeats.
constexpr WallTime kAfterAnyCopy{std::chrono::seconds(UINT32_MAX)};  // A SenderNotice holds no later time.
// Each upkeep takes three syncs, so more historians than this would ask over 500 a second of their one disk.
// A log of theirs is therefore quiet until this much WAL awaits its sync.
constexpr size_t kMostSyncedEachTick = 32;
constexpr uint64_t kQuietWalBytesOfMany = 1 << 20;

SessionId DrawSession(const std::function<uint64_t()>& random) {
  Bytes bytes;
  ByteWriter(bytes).U64(random());
  ByteWriter(bytes).U64(random());
  SessionId session{};
  ByteReader(bytes).Into(session);
  return session;
}

Lane LaneOf(const RunSummary& run) { return run.facts.is_copy ? Lane::kCopy : Lane::kLog; }

// A ledger without what moves by itself while the plant is idle.
Bytes FactsOf(Ledger ledger) {
  ledger.clock = {};
  if (ledger.log) ledger.log = {.system_id = ledger.log->system_id};
  ledger.owed = {.floods = ledger.owed.floods};
  return ledger.Encode();
}

// Whether the run is a pass of the copy that is being sent, or that will go on.
bool IsUnderWay(const Board& board, RunId run) {
  const Ledger::Copies& copies = board.ledger.copies;
  return (board.copy.run != 0 || copies.resumable) && std::ranges::count(copies.passes, run) > 0;
}

// Adds the WAL that is still to be backfilled to the log's `runs`, so that mirrors wait for it and do not
// halt. A mirror may hear of a backfill's run only some time after it has begun, and between two rounds there
// is none. So an empty run of a fixed identity claims that WAL too.
void PromiseBackfill(const Board& board, const Ledger& latest, std::vector<RunSummary>& runs) {
  const Intervals promised = board.ledger.ToSendAgain() + latest.ToSendAgain();
  if (promised.empty()) return;
  for (const RunId run : {BackfillRun(0), board.backfill_run}) {
    if (run == 0) continue;
    auto place = std::ranges::lower_bound(runs, run, {}, &RunSummary::run);
    if (place == runs.end() || place->run != run)
      place = runs.insert(place, {.run = run, .facts = {.system_id = board.plant->system_id}});
    place->held += promised;
  }
}

// A mirror would halt if it heard of the live run's eviction of this WAL before it heard of the backfill.
Intervals SentAgain(const std::vector<RunSummary>& runs) {
  Intervals wal;
  for (const RunSummary& run : runs) {
    if (IsBackfillRun(run.run)) wal += run.held;
  }
  return wal;
}

}  // namespace

Result<std::unique_ptr<Sender>> Sender::Open(Disk& disk, const SenderSettings& settings,
                                             const KeyRing& link_key, const Signer& signer,
                                             const std::function<uint64_t()>& random, Instant now) {
  auto spool = TRY(Spool::Open(disk, settings.data_dir / "spool", signer.verifier()));
  Ledger ledger = TRY(Ledger::Load(disk, settings.data_dir));
  if (ledger.last_copy == 0 && ledger.copies.needed_at == 0s) ledger.copies.needed_at = ledger.clock;
  if (const Intervals held = spool->Held(ledger.run); ledger.log && !held.empty()) {
    Spool::Cursor cursor;
    const auto last = TRY(spool->Read(ledger.run, held.rbegin()->upper() - 1, cursor));
    if (last && last->header().end > ledger.log->furthest.lsn) {
      ledger.log->furthest = last->header().point();
      ledger.log->furthest.anchor.earlier = TRY(last->Notes()).earlier;
      ledger.log->furthest_run = ledger.run;
    }
  }
  for (const RunSummary& run : spool->Runs()) {
    // The spool clock must not fall behind its stamps, even if the ledger is lost.
    for (const SegmentId& id : spool->Segments(run.run)) {
      const Stamps stamps = spool->Index(id).stamps;
      ledger.clock = std::max({ledger.clock, stamps.sent, stamps.repaired});
    }
  }
  auto oversize = TRY(Refit(*spool, Planner(settings.budget, settings.quota).limits(), signer, random));
  return std::unique_ptr<Sender>(new Sender(disk, settings, std::move(spool), ledger, std::move(oversize),
                                            link_key, signer, random, now));
}

Sender::Sender(Disk& disk, SenderSettings settings, std::unique_ptr<Spool> spool, const Ledger& ledger,
               std::set<RunId> oversize, const KeyRing& link_key, Signer signer,
               const std::function<uint64_t()>& random, Instant now)
    : disk_(disk),
      settings_(std::move(settings)),
      signer_(std::move(signer)),
      clock_origin_(now - ledger.clock),
      spool_(std::move(spool)),
      oversize_(std::move(oversize)),
      board_(Board{.ledger = ledger, .patch_from_bytes = settings_.patch_from_bytes}),
      transmitter_(settings_.budget, settings_.quota, *spool_, link_key, DrawSession(random), clock_origin_,
                   now, WaveSpill(disk_, settings_.data_dir / kWavesName), settings_.pool),
      yard_{board_,
            *spool_,
            transmitter_,
            signer_,
            settings_.quota,
            [random] { return std::max<RunId>(random(), 1); },
            [this](size_t bytes) {
              if (spool_->bytes() + bytes > space_.ceiling()) Trim(space_.target() - bytes);
            },
            [this] { return FrameFits(); },
            Overflow(disk_, settings_.data_dir / kOverflowName)},
      owed_(yard_),
      log_(yard_, owed_),
      backfill_(yard_, owed_, Overflow(disk_, settings_.data_dir / kBackfillOverflowName)),
      space_(settings_.quota),
      quota_gauge_(settings_.quota),
      maintained_at_(now),
      scrub_at_(now + Spool::kScrubInterval) {
  // A copy that may not have arrived, and cannot be repaired, is sent again.
  const auto too_large = [&](RunId run) { return oversize_.contains(run); };
  if ((too_large(ledger.last_copy) && !board_.Get().OwesWholeCopy()) ||
      std::ranges::any_of(ledger.copies.passes, too_large))
    board_.With([](Board& board) { board.OweCopy(); });
}

bool Sender::CanRepairLastCopy() const {
  const Ledger last = ledger();
  // A mirror may refuse a later pass, and no repair would cure that.
  if (last.copies.last_passes.size() > 1 || !Holds(spool_->Held(last.last_copy), 0)) return false;
  // A copy is no database without its WAL, which is evicted from its start.
  const std::vector<RunSummary> runs = spool_->Runs();
  const auto copy = std::ranges::find(runs, last.last_copy, &RunSummary::run);
  return copy != runs.end() && Holds(HeldLog(runs, copy->facts.system_id), copy->facts.log_start);
}

bool Sender::CopyDue(WallTime wall, bool its_turn) {
  const bool repairable = CanRepairLastCopy();
  return board_.With([&](Board& board) {
    if (board.spare || IsSpareRun(board.log_run)) return false;
    const Ledger& ledger = board.ledger;
    if (!ledger.copy_owed && board.plant && (its_turn || settings_.copy_schedule.interval) &&
        settings_.copy_schedule.Due(ledger, board.plant->flushed, repairable, wall, board.has_partner))
      board.OweCopy();
    return ledger.copy_owed && !ledger.copies.on_disks && board.plant && !board.inventory.empty();
  });
}

Result<bool> Sender::TurnToDisks(RunId resumes) {
  return board_.With([&](Board& board) -> Result<bool> {
    if (board.spare) return Fail("this sender is the spare", "run this on the sender that works");
    Ledger::Copies& copies = board.ledger.copies;
    copies.resumable &= copies.on_disks && !copies.passes.empty() && copies.passes.front() == resumes;
    copies.on_disks = true;
    return board.plant && !board.inventory.empty() && !IsSpareRun(board.log_run);
  });
}

std::unique_ptr<CopyPass> Sender::NewCopyPass(WallTime wall, CopyCarrier* carrier) const {
  return std::make_unique<CopyPass>(yard_, disk_, settings_.data_dir / kSentFilesName, wall, carrier);
}

void Sender::RequestCopy(Lsn since, bool works) {
  board_.With([&](Board& board) {
    since == 0 ? board.OweCopy() : board.OwePatch(since);
    board.ledger.ordered_after = works ? board.ledger.last_copy_time : kAfterAnyCopy;
  });
  SaveOrReport();
}

void Sender::Resend(const Interval& range) {
  owed_.Expedite(range);
  for (const RunSummary& run : spool_->Runs()) {
    if (run.facts.is_copy) continue;
    for (const SegmentId& id : spool_->Segments(run.run)) {
      const SegmentIndex index = spool_->Index(id);
      if (index.stop() > range.lower() && index.stretches.front().start < range.upper())
        transmitter_.Expedite(Lane::kLog, id);
    }
  }
}

void Sender::NotePlant(const std::string& inventory, uint64_t slot_bytes, uint64_t slot_limit_bytes) {
  board_.With([&](Board& board) {
    board.inventory = inventory;
    board.slot_bytes = slot_bytes;
    board.slot_limit_bytes = slot_limit_bytes;
  });
}

void Sender::NoteLease(const InventoryLease& lease) {
  board_.With([&](Board& board) { board.inventory_lease = lease; });
}

void Sender::NoteSuspicion(Instant since) {
  board_.With([&](Board& board) { board.doubted_since = board.doubted_since.value_or(since); });
}

void Sender::NoteFindings(const PrimaryFinder& finder) {
  const Contest& contest = finder.contest();
  troubles_.Set("failover", finder.suspicion().value_or(Error{}).Text());
  const auto [changed, run] = board_.With([&](Board& board) {
    if (!finder.suspicion()) board.doubted_since.reset();
    const bool another = board.ledger.NoteContest(contest);
    return std::pair(another && contest.id != 0 && !board.plant, board.log_run);
  });
  if (!changed) return;
  // Mirrors follow their own run wherever it leads, but wait for an operator before they take a new one.
  transmitter_.Break(Lane::kLog, run);
  SaveOrReport();
}

Beacon Sender::Describe(Instant now, WallTime wall) {
  const Board board = board_.Get();
  troubles_.Note("data_dir", DiskAnswers(now));
  Beacon beacon{.run = board.log_run,
                .time = wall,
                .silence_limit = std::max<Duration>(1500ms, 2 * settings_.budget.burst + 4 * kTick),
                .plant = board.plant,
                .copy = board.copy,
                .slot_bytes = board.slot_bytes,
                .slot_limit_bytes = board.slot_limit_bytes,
                .spool_bytes = spool_->bytes(),
                .trouble = troubles_.Text(),
                .forked_at = board.ledger.last_fork_time,
                .left = board.ledger.left,
                .limits = {static_cast<uint64_t>(settings_.budget.bytes_per_second),
                           static_cast<uint32_t>(std::lround(settings_.budget.loss * 1e6)),
                           settings_.budget.burst, settings_.quota},
                .backlog_bytes = transmitter_.progress(Lane::kLog).queued,
                .spare_machine = board.spare_machine,
                .doubt = {board.ledger.contest.id, board.ledger.contest.text, board.ledger.earlier_doubts}};
  if (board.ledger.copy_owed && board.ledger.last_break_time > board.ledger.last_copy_time)
    beacon.trouble = board.ledger.last_break + (beacon.trouble.empty() ? "" : "; ") + beacon.trouble;
  std::vector<RunSummary> runs = spool_->Runs();
  std::erase_if(runs, [](const RunSummary& run) { return run.facts.is_copy || run.held.empty(); });
  // Mirrors prove the runs before the furthest by its frames, unless a hole lies between.
  const uint64_t count = beacons_;
  beacon.last_life = board.ledger.life;
  if (!runs.empty()) beacon.shipped_run = runs[count / 2 % runs.size()].run;
  if (count % 2 == 0 && board.ledger.log) beacon.shipped_run = board.ledger.log->furthest_run;
  if (beacon.plant) {
    if (board.plant_origin != WallTime()) beacon.plant->clock = board.plant_origin + now.time_since_epoch();
    beacon.plant->silence =
        now - (board.inventory_lease ? board.inventory_lease->Limit(board.plant_heard) : board.plant_heard);
    for (const std::optional<Instant>& since : {board.doubted_since, board.subscription_stopped_since})
      beacon.plant->silence = std::max(beacon.plant->silence, now - since.value_or(now));
    beacon.plant->run_start = board.log_start;
    // What is not yet both sent and durable would be read from the slot again, if the spool lost it.
    const Lsn unsent = board.ledger.log ? std::max(board.ledger.log->sent, board.log_start) : board.log_start;
    beacon.plant->held.add(Interval(unsent, UINT64_MAX));
    std::erase_if(runs, [&](const RunSummary& run) {
      return run.facts.system_id != beacon.plant->system_id || oversize_.contains(run.run);
    });
    PromiseBackfill(board, ledger(), runs);  // `runs` may show an eviction that `board` has not heard of.
    beacon.plant->held += HeldLog(runs, beacon.plant->system_id);
    const size_t turn = count % (runs.size() + 1);
    beacon.plant->sample = {turn > 0 ? runs[turn - 1].run : 0, UINT64_MAX};
    if (turn < runs.size())
      std::tie(beacon.plant->sample.run, beacon.plant->sample.held) =
          std::tie(runs[turn].run, runs[turn].held);
    // The live run claims only what it has itself evicted and later waves or a backfill will bring. A
    // backfill may be of an abandoned history, and mirrors take any hole before its WAL for a loss.
    if (beacon.plant->sample.run == board.log_run) {
      const Interval evicted(board.log_start, runs[turn].held.rbegin()->upper());
      beacon.plant->sample.held += (SentAgain(runs) + Interval(unsent, UINT64_MAX)) & evicted;
    }
  }
  const Ledger::Copies& copies = board.ledger.copies;
  const bool paused = copies.resumable && !copies.passes.empty();
  if (beacon.copy.run == 0) beacon.copy.run = paused ? copies.passes.back() : board.ledger.last_copy;
  beacon.copy.owed = board.ledger.copy_owed;
  const Intervals copy = spool_->Held(beacon.copy.run);
  beacon.copy.first_held = !copy.empty()         ? copy.begin()->lower()
                           : board.copy.run != 0 ? board.copy.bytes
                                                 : UINT64_MAX;
  return beacon;
}

void Sender::Announce(Instant now, WallTime wall, const BootInfo& boot) {
  Announce(Describe(now, wall), now, boot);
}

void Sender::Announce(Beacon beacon, Instant now, const BootInfo& boot) {
  beacon.sequence = ++beacons_;
  beacon.clock_origin = beacon.time - (now.time_since_epoch() + boot.slept);
  beacon.boot = boot.id;
  beacon.machine = boot.machine;
  transmitter_.SendBeacon(beacon.Sign(signer_));
}

void Sender::Maintain(Instant now) {
  disk_watch_.Begin(now);
  troubles_.Note("old copies", DropOldCopies());
  maintained_at_ = now;
  board_.With([&](Board& board) { board.ledger.clock = now - clock_origin_; });
  const std::optional<uint64_t> squeezed = space_.Squeeze(spool_->bytes(), now);
  owed_.Tend(squeezed.value_or(settings_.quota), now);
  if (squeezed) Trim(*squeezed);
  Trim(space_.target());
  HastenLastRepairs(now);
  JudgeQuota(now);
  troubles_.Set("repair",
                transmitter_.repair_falls_behind() && board_.Get().plant ? kRepairFallsBehind.Text() : "");
  if (spool_->damage() > 0)
    troubles_.Set("spool", "it has lost frames to a damaged disk since the sender started");
  const Error outrun{
      "the log outruns the link, and half the spool is waiting: the rest waits in the primary's slot",
      "raise link.rate_mbit or spool.quota_mb"};
  troubles_.Set("backlog", log_.waiting() ? outrun.Text() : "");
  board_.With([&](Board& board) {
    if (board.plant) board.ledger.life = board.plant->life;
    maintained_facts_ = FactsOf(board.ledger);
  });
  SaveOrReport();
  if (now >= scrub_at_) {
    spool_->ScrubNext();
    scrub_at_ = now + Spool::kScrubInterval;
  }
  disk_watch_.End();
}

bool Sender::IsQuiet(Instant now) const {
  if (now - maintained_at_.load() >= kQuietUpkeep || !troubles_.Text().empty()) return false;
  const uint64_t little =
      settings_.budget.historians > kMostSyncedEachTick ? kQuietWalBytesOfMany : kQuietWalBytes;
  return yard_.board.With([&](const Board& board) {
    const Ledger& ledger = board.ledger;
    return board.plant && board.plant->flushed <= board.log_durable + little && !ledger.copy_owed &&
           board.copy.run == 0 && !ledger.backfill && FactsOf(ledger) == maintained_facts_;
  });
}

void Sender::NoteError(const std::string& subject, const Error& error) {
  if (error.code == kDiskFull) space_.NoteFull();
  troubles_.Set(subject, error.Text());
}

void Sender::SaveOrReport() {
  if (auto saved = Save(); saved) {
    troubles_.Set("disk", "");
  } else {
    NoteError("disk", saved.error());
  }
}

// The order is what makes the ledger true: note what has been sent, make the spool durable, and only then say
// so.
Result<> Sender::Save() {
  const std::lock_guard lock(save_mutex_);
  Transmitter::Progress progress = transmitter_.progress(Lane::kLog);
  Board board = board_.Get();
  // A spare's own waves go nowhere, so it counts what it holds of all that the other has sent.
  if (const Intervals held = IsSpareRun(board.log_run) ? spool_->Held(board.log_run) : Intervals();
      !held.empty())
    progress = {.run = board.log_run, .sent = held.rbegin()->upper()};
  if (auto synced = spool_->Sync(); !synced) {
    board = board_.Get();
    transmitter_.Break(Lane::kLog, board.log_run);
    transmitter_.Break(Lane::kCopy, board.copy.run);
    return synced;
  }
  const bool advanced =
      board.ledger.log && progress.run == board.log_run && !transmitter_.Broken(progress.run);
  if (advanced && IsSpareRun(progress.run))
    progress.sent = std::max(board.ledger.log->sent, std::min(progress.sent, board.partner_sent));
  if (advanced) board.NoteSent(progress.sent);
  const bool broken = transmitter_.Broken(board.copy.run);
  const bool copied = board.finished_copy && !broken;
  if (copied) board.EnterFinishedCopy();
  TRY(board.ledger.Save(disk_, settings_.data_dir));
  board_.With([&](Board& b) {
    if (advanced && b.log_run == board.log_run) b.NoteSent(b.log_durable = progress.sent);
    if (b.copy.run == board.copy.run && !broken) b.copy_durable = board.copy.bytes;
    if (copied && b.copy.run == board.copy.run) b.EnterFinishedCopy();
  });
  return {};
}

// Only the copy being sent and the last one that was are worth repairing.
Result<> Sender::DropOldCopies() {
  const std::vector<RunSummary> runs = spool_->Runs();
  const Board board = board_.Get();
  for (const RunSummary& run : runs) {
    if (!run.facts.is_copy || IsUnderWay(board, run.run) || run.run == board.ledger.last_copy ||
        std::ranges::count(board.ledger.copies.last_passes, run.run) > 0)
      continue;
    for (const SegmentId& id : spool_->Segments(run.run)) TRY(transmitter_.Evict(id));
  }
  return {};
}

// The most that the spool may hold if the largest frame is to fit.
uint64_t Sender::FrameLimit() const {
  const FrameLimits& limits = transmitter_.limits();
  const uint64_t largest = uint64_t{limits.segment_symbols} * limits.symbol_size;
  return space_.ceiling() - std::min(largest, space_.ceiling() / 2);
}

bool Sender::FrameFits() {
  const uint64_t limit = FrameLimit();
  // To wait for the link is work, but to wait for a disk that will not let go is not.
  if (spool_->bytes() > limit && !Trim(limit)) transmitter_.Break(Lane::kLog, board_.Get().log_run);
  if (spool_->bytes() <= limit) return true;
  // A run's first frame makes do with less room, since until it is cut beacons cannot tell of the primary.
  if (!spool_->Held(board_.Get().log_run).empty()) return false;
  const FrameLimits& limits = transmitter_.limits();
  const uint64_t frame = uint64_t{limits.max_symbols} * limits.symbol_size;
  const uint64_t tight = std::max(limit, space_.ceiling() - std::min(frame, space_.ceiling()));
  return Trim(tight) && spool_->bytes() <= tight;
}

// For WAL that the plant may be unable to keep until it has been paid for.
void Sender::HastenLastRepairs(Instant now) {
  const uint64_t ahead = std::min(
      settings_.quota / 2, static_cast<uint64_t>(kLastRepairSeconds * settings_.budget.bytes_per_second) +
                               (settings_.quota - std::min(space_.target(), FrameLimit())));
  uint64_t bytes = spool_->bytes() + ahead;
  // A flood's rounds carry all that is evicted.
  if (bytes <= settings_.quota || !ledger().owed.floods.empty()) return;
  std::set<std::pair<Duration, SegmentId>> oldest;  // Of each run, as NextToEvict() ranks them.
  for (const RunSummary& run : spool_->Runs()) {
    const auto id = run.facts.is_copy ? std::nullopt : spool_->Oldest(run.run);
    if (id) oldest.emplace(spool_->Index(*id).stamps.sent, *id);
  }
  const auto being_written = spool_->Newest(board_.Get().log_run);
  while (bytes > settings_.quota && !oldest.empty()) {
    const SegmentId id = oldest.extract(oldest.begin()).value().second;
    if (id == being_written || !transmitter_.Evictable(Lane::kLog, id)) continue;
    const SegmentIndex index = spool_->Index(id);
    const Duration life = now - clock_origin_ - index.stamps.sent;
    transmitter_.Hasten(id, std::max(Repairer::kLeastRepairAge, life / kLifePerOutage), now);
    bytes -= std::min<uint64_t>(bytes, index.Symbols().size() * index.symbol_size);
    const SegmentId next{id.run, id.number + 1};
    if (next <= spool_->Newest(id.run)) oldest.emplace(spool_->Index(next).stamps.sent, next);
  }
}

void Sender::JudgeQuota(Instant now) {
  if (const Board board = board_.Get(); board.plant && !board.spare) {
    const Transmitter::Progress progress = transmitter_.progress(Lane::kLog);
    const Lsn cut = board.plant->cut.lsn;
    const Lsn sent = progress.run == board.log_run ? progress.sent : board.log_start;
    quota_gauge_.Note({.sent_bytes = progress.taken,
                       .queued_bytes = progress.queued,
                       .queued_wal = cut - std::min(cut, sent),
                       .slot_wal = log_.waiting() ? std::max(board.plant->flushed, cut) - cut : 0,
                       .slot_has_room = !owed_.Overflows(now)},
                      now);
  }
  const auto trouble = quota_gauge_.Trouble(now);
  troubles_.Set("quota", trouble ? trouble->Text() : "");
}

bool Sender::Trim(uint64_t limit) {
  const std::lock_guard lock(trim_mutex_);
  while (spool_->bytes() > limit) {
    const auto victim = NextToEvict();
    if (!victim) break;
    owed_.NoteEviction(*victim, spool_->Index(*victim));
    if (!troubles_.Note("eviction", transmitter_.Evict(*victim))) return false;
  }
  return true;
}

// The oldest segment that has been sent, and that is not the only copy of WAL that is owed. But a base copy
// may push out no more of the log than its share, and a backfill that has crossed none that is owed.
std::optional<SegmentId> Sender::NextToEvict() const {
  std::optional<SegmentId> victim;
  std::optional<SegmentId> crossed;
  std::pair<bool, Duration> victim_rank;
  const Board board = board_.Get();
  const std::vector<RunSummary> runs = spool_->Runs();
  uint64_t copies_bytes = 0;
  for (const RunSummary& run : runs) copies_bytes += run.facts.is_copy ? spool_->RunBytes(run.run) : 0;
  for (const RunSummary& run : runs) {
    const auto oldest = owed_.FirstToEvict(run.run);
    if (!oldest) continue;
    const bool crowding = run.facts.is_copy && copies_bytes >= CopyShipper::Share(settings_.quota);
    const bool being_written = run.run == board.log_run && oldest == spool_->Newest(run.run);
    const bool superseded = run.facts.is_copy && board.copy.run != 0 && !IsUnderWay(board, run.run);
    // A backfill has no live waves, so only repair sends it.
    const bool unsent =
        run.run == board.backfill_run && (oldest == spool_->Newest(run.run) || !owed_.HasCrossed(*oldest));
    if (being_written || unsent || (!superseded && !transmitter_.Evictable(LaneOf(run), *oldest))) continue;
    const std::pair rank(!crowding, spool_->Index(*oldest).stamps.sent);
    if (!victim || rank < victim_rank) std::tie(victim, victim_rank) = std::pair(oldest, rank);
    if (IsBackfillRun(run.run) && (!crossed || crossed->run == board.backfill_run)) crossed = oldest;
  }
  const Ledger::Owed& owed = board.ledger.owed;
  const bool is_owed =
      victim && std::ranges::count(owed.runs, victim->run) > 0 && spool_->Index(*victim).stop() > owed.from;
  return is_owed && crossed ? crossed : victim;
}

}  // namespace pgdiode
