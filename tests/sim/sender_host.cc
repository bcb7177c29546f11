#include "tests/sim/sender_host.h"

#include "tests/sim/model_files.h"
#include "tests/sim/shared_link.h"

namespace pgdiode::sim {
namespace {

constexpr Duration kRetry = 500ms;
constexpr Duration kLongestCopyRetry = 5min;
constexpr Duration kSlowCopy = 2s;
constexpr size_t kCopyPiece = 32 << 10;

}  // namespace

Result<> SenderHost::Boot() {
  const Plan& plan = world().plan;
  const auto random = [this] { return world().dice.Below(UINT64_MAX); };
  SharedLink* const shared = world().shared_link;
  SenderSettings settings{kDataDir, plan.Budget(), plan.sender_quota, {plan.copy_interval}};
  if (shared) settings.pool = shared->pool();
  auto opened = TRY(Sender::Open(disk(), settings, world().link_key, world().signer, random, now()));
  Sender& sender = *opened;
  running_ = Running{.sender = std::move(opened), .copy_retry = kRetry};
  // No memory is resumed here, and a key for each burst would slow every run.
  running_->link = std::make_unique<Link>(plan.Budget(), [this] { return now().time_since_epoch() / 100ms; });
  shared ? shared->Attach(sender.transmitter(), world().link_key, fibre_)
         : running_->link->Attach(sender.transmitter());
  if (servers) running_->finder = std::make_unique<PrimaryFinder>(servers, sender.ledger().contest);
  tasks_.emplace(world().scheduler, process());
  if (plan.spare) {
    running_->duty = std::make_unique<Duty>(sender, *running_->link, now());
    tasks_->Start([this] { return StandInLine(); });
  }
  tasks_->Start(
      [this] {
        Datagrams batch;
        const Instant next = running_->link->Poll(now(), batch);
        fibre_.Send(batch);
        return std::min(next, now() + 1s);
      },
      &fibre_);
  tasks_->Start([this] { return ShipLog(); }, &plant_);
  tasks_->Start([this] { return ShipCopies(); });
  tasks_->Start([this] { return ShipBackfill(); });
  tasks_->Start([this, &sender] { return sender.transmitter().Prepare(now()); });
  tasks_->Every(1s, [&] { sender.NotePlant("{}", 0, plan.slot_limit); });
  tasks_->Every(Sender::kTick, [this] { Announce(); });
  tasks_->Every(Sender::kTick, [this] { Maintain(); });
  return {};
}

void SenderHost::Announce() {
  if (const auto obtainable = Obtainable()) {
    ever_missing_ += Intervals(Interval(0, UINT64_MAX)) - *obtainable;
    last_held_[sender()->yard().board.Get().log_run] = sender()->yard().spool.Runs();
  }
  const auto machine = static_cast<MachineId>((&plant_ == &world().plant ? 1 : 11) + slot_);
  const BootInfo boot{.id = 1 + slot_, .machine = world().plan.machines ? machine : 0};
  running_->duty ? running_->duty->Announce(now(), wall(), boot) : sender()->Announce(now(), wall(), boot);
}

Instant SenderHost::StandInLine() {
  if (CutOff()) return now() + Duty::kInterval;
  Duty& duty = *running_->duty;
  int& session = running_->roster_session;
  if (session == 0) session = world().roster.Connect(now()).value_or(0);
  const auto reading = world().roster.Post(session, duty.Notice(now()), now());
  if (!reading) {
    duty.Leave();
    return now() + (std::exchange(session, 0) != 0 ? 1ms : 250ms);
  }
  const Instant next = duty.Take(*reading, now(), now());
  if (std::exchange(running_->term, duty.terms().count()) != duty.terms().count()) {
    running_->connect_at = now();
    world().scheduler.Wake(&plant_);
  }
  return next;
}

void SenderHost::Halt() {
  // A machine that dies closes no connection.
  if (running_->duty && world().dice.Percent(50)) world().roster.Close(running_->roster_session);
  world().rare[Rare::kSenderDamage] += sender()->yard().spool.damage();
  if (world().shared_link) world().shared_link->Detach(sender()->transmitter());
  tasks_.reset();
  running_.reset();
}

void SenderHost::AfterStep() {
  // The checkers must know whose a run is before its first packet can arrive.
  if (&plant_ != &world().plant) world().truth.clones_runs.insert(sender()->yard().board.Get().log_run);
  if (world().shared_link) return world().shared_link->WakeForWork();
  const uint32_t work = running_->link->work().count();
  if (std::exchange(running_->link_work, work) != work) world().scheduler.Wake(&fibre_);
}

std::optional<Intervals> SenderHost::Obtainable() const {
  if (!running_) return std::nullopt;
  const Shipyard& yard = sender()->yard();
  const Board board = yard.board.Get();
  if (!board.plant) return std::nullopt;
  const Intervals cut = yard.spool.Held(board.log_run);
  Lsn uncut = cut.empty() ? board.log_start : cut.rbegin()->upper();
  // The run's last frames may have rotted after they were sent and durable.
  if (yard.spool.damage() > 0) uncut = std::max(uncut, board.log_durable);
  return HeldLog(yard.spool.Runs(), world().plan.layout.system_id) + Interval(uncut, UINT64_MAX);
}

bool SenderHost::Lacked(RunId live, RunId run, Lsn lsn) const {
  return run != live && last_held_.contains(live) &&
         std::ranges::none_of(last_held_.at(live), [&](const RunSummary& each) {
           return each.run == run && Holds(each.held, lsn);
         });
}

void SenderHost::Export(Lsn from, std::vector<Frame>& media) const {
  Spool& spool = sender()->yard().spool;
  Spool::Cursor cursor;
  for (const RunSummary& run : spool.Runs()) {
    if (run.facts.is_copy) continue;
    for (const Interval& held : run.held) {
      Lsn at = std::max(from, held.lower());
      while (const auto frame = spool.Read(run.run, at, cursor).value_or(std::nullopt)) {
        at = media.emplace_back(*frame).header().end;
      }
    }
  }
}

FakePlant& SenderHost::Server() const {
  return running_->server.began == 0 ? plant_ : servers->At(running_->server.address);
}

Result<> SenderHost::FindServer() {
  if (!servers) return {};
  servers->NoteShipped(sender()->ledger().shipped());
  const Result<ServerLife> found = running_->finder->Find(sender()->ledger().shipped(), {});
  sender()->NoteFindings(*running_->finder);
  running_->server = TRY(found);
  running_->review_at = now();
  return {};
}

Result<> SenderHost::ReviewServer() {
  if (!servers || now() < running_->review_at) return {};
  running_->review_at = now() + PrimaryFinder::kReviewInterval;
  servers->NoteShipped(sender()->ledger().shipped());
  TRY(running_->finder->Review(sender()->ledger().shipped(), {},
                               std::bind_front(&Sender::NoteSuspicion, sender())));
  sender()->NoteFindings(*running_->finder);
  return {};
}

Instant SenderHost::ShipLog() {
  LogShipper& log = sender()->log();
  if (now() < running_->connect_at) return running_->connect_at;
  if (CutOff() || (!running_->source && role() == Duty::Role::kCutOff)) return now() + 100ms;
  const bool broken = running_->duty && sender()->transmitter().Broken(sender()->ledger().run);
  world().rare[Rare::kLogWaitsInSlot] += log.waiting();
  const auto shipped = sender()->ledger().log;
  const auto next = Stream();
  if (next) return *next;

  running_->source.reset();
  const Error error = log.Detach(next.error(), now(), wall());
  sender()->NoteError("primary", error);
  const std::string reason = sender()->yard().board.Get().ledger.last_break;
  if (reason == error.message) {
    ++world().rare[Rare::kSenderBreak];
    const Truth& truth = world().truth;
    const bool unprovable = shipped && reason.find("no commit is left") != std::string::npos &&
                            plant_.wal().AnchorSegment(shipped->furthest.lsn) < truth.slot_made_in;
    // The ledger's furthest point may lie beyond what it has sent, and the primary must have both.
    const auto furthest = shipped ? truth.Locate(shipped->furthest) : std::nullopt;
    const bool due = shipped && (furthest ? truth.MayBreakAt(*furthest) ||
                                                truth.MayBreakAt({furthest->history, shipped->sent})
                                          : plant_.histories().size() > 1);
    if (!due && !unprovable && &plant_ == &world().plant)
      world().Violation("needless break in the log: {}", reason);
  }
  return running_->connect_at = now() + (error.code == LogShipper::kRetry || broken ? 10ms : kRetry);
}

Result<Instant> SenderHost::Stream() {
  LogShipper& log = sender()->log();
  std::unique_ptr<LogSource>& source = running_->source;
  if (!source) {
    TRY(FindServer());
    source = TRY(Server().Connect(slot_));
    static WorkPool busy("none", 0);  // Frames are marked out ahead, but threads would spoil determinism.
    const bool had_slot = plant_.slot(slot_).has_value();
    if (Truth& truth = world().truth; truth.upset && &plant_ == &world().plant) {
      truth.NoteLossBefore(plant_.slot(slot_).value_or(plant_.flushed()));
      truth.upset = !had_slot;
    }
    if (const auto shipped = sender()->ledger().log; shipped && &plant_ == &world().plant)
      world().truth.resumes_from = shipped->sent;
    TRY(log.Attach(*source, wall(), &busy));
    if (!world().plan.backfills_gaps && source->timeline() == 1 && !sender()->ledger().last_break.empty())
      sender()->yard().board.With([](Board& board) { board.ledger.backfill.reset(); });
    if (&plant_ == &world().plant) {
      const WalLayout& layout = world().plan.layout;
      const Lsn after_slot = layout.SegmentStart(plant_.slot(slot_).value_or(0)) + layout.segment_bytes;
      world().truth.may_skip_to.try_emplace(sender()->ledger().run,
                                            fibre_.checker().MaySkip() ? after_slot : 0);
    }
    if (!had_slot && &plant_ == &world().plant)
      world().truth.slot_made_in = world().plan.layout.SegmentStart(plant_.slot(slot_).value_or(0));
  }
  TRY(ReviewServer());
  const Lsn slot = plant_.slot(slot_).value_or(0);
  const StreamEvent event = TRY(log.Read(*source, now()));
  CheckSlot(slot);
  const uint64_t news = log.news().count();
  TRY(log.Take(*source, event, now(), wall()));
  if (log.news().count() != news) Announce();
  if (log.streaming()) sender()->troubles().Set("primary", "");
  return event.kind == StreamEvent::Kind::kIdle ? std::min(log.deadline(), now() + 100ms) : now() + read_time;
}

// A sender with an empty disk ships from the segment after the slot's.
void SenderHost::CheckSlot(Lsn before) {
  const Lsn slot = plant_.slot(slot_).value_or(0);
  const WalLayout& layout = world().plan.layout;
  if (slot > before && layout.SegmentStart(slot) + layout.segment_bytes > fibre_.checker().sent()) {
    world().Violation("the slot passed what a restart needs: it is at {}, and WAL was sent up to {}",
                      FormatLsn(slot), FormatLsn(fibre_.checker().sent()));
  }
}

Instant SenderHost::ShipBackfill() {
  const auto connect = [this]() -> Result<std::unique_ptr<OldWalSource>> {
    if (CutOff()) return Fail("the plant cannot be reached");
    return Server().ConnectForOldWal();
  };
  const Result<Instant> next = sender()->backfill().Step(connect, now(), wall());
  if (!next) return sender()->NoteError("backfill", next.error()), now() + kRetry;
  if (!sender()->backfill().failing()) sender()->troubles().Set("backfill", "");
  return std::min(*next, now() + Sender::kTick) + read_time;
}

Instant SenderHost::ShipCopies() {
  if (!running_->copy && !sender()->CopyDue()) return now() + 50ms;
  const auto sent = ContinueCopy();
  if (sent && !*sent) return now() + 5ms;
  if (!sent && running_->copy && running_->copy->pass) running_->copy->pass->Abandon(now());
  running_->copy.reset();
  if (sent) {
    world().rare[Rare::kCopyLargerThanSpool] += world().plan.copy_bytes > world().plan.sender_quota;
    sender()->troubles().Set("base copy", "");
    running_->copy_retry = kRetry;
    return now() + 50ms;
  }
  ++world().rare[Rare::kCopyFailed];
  sender()->NoteError("base copy", sent.error());
  return now() + std::exchange(running_->copy_retry, std::min(2 * running_->copy_retry, kLongestCopyRetry));
}

// As BASE_BACKUP: a segment switch and a checkpoint, then the files, then a record and another switch.
Result<> SenderHost::BeginCopy() {
  FakePlant& plant = Server();
  if (!plant.writable()) return Fail("the server is down");
  Copy& copy = *(running_->copy = std::make_unique<Copy>());
  if (world().plan.pieces) {
    copy.pass = sender()->NewCopyPass(wall());
  } else {
    copy.shipper = std::make_unique<CopyShipper>(sender()->yard(), wall());
  }
  running_->copy->connection = TRY(plant.Connect());
  plant.SwitchSegment();
  const Lsn start = plant.flushed();
  plant.Checkpoint();
  world().PlantChanged();

  const bool clone = &plant_ != &world().plant;
  auto& backups = clone ? clones_backups_ : world().truth.backups;
  Bytes archive;
  ByteWriter(archive).U64(clone ? UINT64_MAX : backups.size());
  std::mt19937_64 random(backups.size());
  while (archive.size() < world().plan.copy_bytes) ByteWriter(archive).U64(random());
  if (copy.pass) MakePages(archive, backups.empty() ? nullptr : &backups.back(), random);
  running_->copy->backup = &backups.emplace_back(Truth::Backup{std::move(archive), start});
  const BackupStart begun{plant.layout(), plant.wal().timeline(), start, world().plan.copy_bytes};
  return copy.pass ? copy.pass->Begin(begun) : copy.shipper->Begin(begun);
}

Result<bool> SenderHost::ContinueCopy() {
  if (!running_->copy) TRY(BeginCopy());
  Copy& copy = *running_->copy;
  Truth::Backup& backup = *copy.backup;
  if (backup.end.lsn != 0)
    return copy.pass ? copy.pass->Finish(backup.end.lsn, now()) : copy.shipper->Finish(backup.end.lsn, now());

  TRY(copy.connection->History(1));  // It fails if the plant has restarted.
  if (copy.pass && copy.read < CountFiles(backup.archive)) {
    // Slowly, so that faults fall in the middle.
    if (!TRY(copy.pass->HasRoom(now())) || now() < copy.read_at) return false;
    copy.read_at = now() + kSlowCopy / CountFiles(backup.archive);
    TRY(copy.pass->Add(FileOf(backup.archive, copy.read++), now()));
  } else if (copy.shipper && copy.read < backup.archive.size()) {
    if (!TRY(copy.shipper->HasRoom())) return false;
    const size_t size = std::min(kCopyPiece, backup.archive.size() - copy.read);
    TRY(copy.shipper->Add(ByteView(backup.archive).subspan(std::exchange(copy.read, copy.read + size), size),
                          now()));
  } else if (Server().writable()) {
    // The real record is no commit.
    world().plan.imports ? Server().Import(1) : Server().Commit();
    backup.end = {Server().histories().size() - 1, Server().wal().RecordEnd()};
    Server().SwitchSegment();
    world().PlantChanged();
  }
  return false;
}

void SenderHost::Maintain() {
  if (world().plan.quiet_upkeep && !running_->duty && sender()->IsQuiet(now())) return;
  const uint64_t before = sender()->yard().spool.bytes();
  sender()->Maintain(now());
  const uint64_t quota = world().plan.sender_quota;
  world().rare[Rare::kSenderEviction] += before > quota / 2 && sender()->yard().spool.bytes() < before;
  if (!disk().dead()) CheckQuota(quota);
}

}  // namespace pgdiode::sim
