#include "past/keeper/vault_recorder.h"

#include "link/spool/backfill_run.h"
#include "mirror/halts.h"
#include "mirror/seeder.h"
#include "mirror/succession.h"
#include "past/keeper/period_ends.h"
#include "past/keeper/wal_in_repair.h"
#include "past/vault/coverage.h"
#include "pgformat/inventory.h"
#include "standby/process/pgdata.h"

namespace pgdiode {
namespace {

constexpr Duration kStep = 1s;
// WAL that the sender cannot repair is given up soon only if every receiver says that it lacks it.
constexpr Duration kPatience = 3s, kPatienceWithSilentReceivers = 10min;
constexpr Duration kPatienceWithReadErrors = 10s;
constexpr Duration kCutAfter = 10s;  // Of the sender's silence.
constexpr const char* kAfterGapOrFork = "a gap or a fork follows the last one";

std::string WaitsForRepair(Lsn until) { return "it waits for the repair of WAL before " + FormatLsn(until); }

// A sender with no primary goes on repairing, but does not say what.
bool TellsOfPrimary(const Outlook& outlook) {
  return outlook.heard && outlook.heard->beacon.plant && outlook.heard->Recent(Now());
}

bool Follows(const Branch& branch, RunId run) {
  return std::ranges::count(branch.legs, run, &Branch::Leg::run) > 0;
}

Result<bool> HasRunOf(const vault::Store& store, const Branch& branch) {
  for (const vault::Period& period : TRY(vault::Period::List(store))) {
    for (const vault::ContextId& context : TRY(period.Contexts())) {
      if (Follows(branch, context.run)) return true;
    }
  }
  return false;
}

// Whether the receivers have the WAL from `from` to `goal`, or a patch for what they lack.
bool LeadsOn(const Outlook& outlook, uint64_t system_id, Lsn from, Lsn goal) {
  const Intervals log = HeldLog(outlook.catalog.runs, system_id);
  Lsn reach = ReachFrom(log, from);
  for (const HeldCopy& copy : HeldCopy::All(outlook)) {
    if (copy.facts.is_patch() && copy.facts.system_id == system_id && copy.facts.basis.since <= reach)
      reach = std::max(reach, ReachFrom(log, copy.facts.log_start));
  }
  return reach >= goal;
}

// The sender may have been restarted since the plant's last fork. Returns the earliest run since then whose
// WAL leads up to `run`'s, which begins at `from`, and where that one begins.
std::pair<RunId, Lsn> FirstSinceFork(const Outlook& outlook, RunId run, Lsn from) {
  std::vector<RunSummary> runs = outlook.catalog.runs;
  std::ranges::sort(runs, std::greater(), [](const RunSummary& each) { return each.facts.time; });
  for (const RunSummary& earlier : runs) {
    if (earlier.facts.is_copy || IsBackfillRun(earlier.run) || outlook.shunned.contains(earlier.run) ||
        earlier.facts.time < outlook.heard->beacon.forked_at)
      continue;
    if (const auto stretch = earlier.held.find(from - 1); stretch != earlier.held.end())
      std::tie(run, from) = std::pair(earlier.run, stretch->lower());
  }
  return {run, from};
}

// Whether a copy's `inventory` has the settings with which `period` ends. If not, nothing says when they
// changed.
bool KeepsSettings(const vault::Period& period, const std::string& inventory) {
  const auto contexts = period.Contexts();
  if (!contexts || contexts->empty()) return false;
  const Result<vault::WalContext> last = vault::WalContext::Load(period, contexts->back());
  const Result<Inventory> before = ParseInventory(last ? last->inventory : "");
  const Result<Inventory> after = ParseInventory(inventory);
  return before && after && before->settings == after->settings;
}

// Whether the run's first commit in `range` is the period's too, so that a restore can join them.
Result<bool> SharesCommit(const vault::Period& period, const WalLayout& layout, RunId run,
                          const Interval& range, HeldFrames& held) {
  std::optional<vault::CommitScanner::Record> commit;
  const auto note = [&](const vault::CommitScanner::Record& record) {
    if (!commit && record.committed && record.end <= range.upper()) commit = record;
  };
  for (vault::CommitScanner scanner(layout, range.lower()); !commit && scanner.position() < range.upper();) {
    for (const Frame& frame : TRY(held.Fetch(run, scanner.position(), range.upper()))) {
      const Bytes wal = TRY(frame.Open()).content;
      TRY(scanner.Feed(ByteView(wal).subspan(scanner.position() - frame.header().start), note));
    }
  }
  if (!commit) return false;
  const auto wal = TRY(vault::PeriodWal::Open(period));
  const auto own = TRY(vault::NextCommit(*wal, layout, range.lower(), commit->end - 1, commit->end));
  return own && own->committed == commit->committed;
}

}  // namespace

VaultRecorder::VaultRecorder(const MirrorConfig& config, vault::Store store, const VaultInbox& inbox,
                             Replica& replica, const std::stop_token& stop)
    : config_(config),
      store_(std::move(store)),
      replica_(replica),
      stop_(stop),
      feed_(config, replica.follower(), stop,
            [&inbox](const FetchRequest& request) { return inbox.Read(request.run, request.from); }),
      held_(config, inbox, stop) {}

Result<> VaultRecorder::Written(Result<> outcome) {
  if (!outcome) {
    writer_.reset();
    attached_ = false;
    stored_tip_ = 0;
    refuted_.clear();
    placed_.clear();
  }
  return outcome;
}

// Later WAL counts too, since it may be needed to prove that an earlier run is of this history.
bool VaultRecorder::IsOnItsWay(const Outlook& outlook) const {
  Follower::View log = replica_.follower().view();
  log.pinned = false;  // Any run may have the WAL from before this database was built.
  const StandbyStatus standby;
  const Situation situation{outlook, log, standby, Now()};
  // While the sender is unheard, no later WAL comes that waiting could lose.
  if (outlook.answering == 0 || !outlook.heard || !outlook.heard->beacon.plant) return true;
  // Positions in another cluster's WAL say nothing of this period's.
  if (situation.plant() == nullptr || log.system_id != writer_->layout().system_id) return false;
  const Intervals offered = situation.Offered();
  const Intervals coming = Repairable(situation, sender_runs_) - offered;
  const Lsn from = writer_->end();
  const Lsn reach = std::min(ReachFrom(offered + coming, from), situation.tip());
  return reach > from && intersects(coming, Interval(from, reach));
}

bool VaultRecorder::IsCutOff() const { return Now() - heard_at_ >= kCutAfter; }

bool VaultRecorder::AwaitsRepair(const Outlook& outlook, Lsn until) const {
  if (!writer_) return false;
  // The plant may have forked since its last word.
  if (!TellsOfPrimary(outlook)) return !IsCutOff();
  if (outlook.heard->beacon.plant->system_id != writer_->layout().system_id) return false;
  const LastPeriod last{TimeOfFirstFrame(writer_->period()).value_or(WallTime()), writer_->end()};
  return IsInRepair(outlook, sender_runs_, last, until, Now());
}

bool VaultRecorder::GivesUp(const Outlook& outlook) {
  if (IsOnItsWay(outlook)) {
    missing_since_.reset();
    return false;
  }
  if (!missing_since_) missing_since_ = Now();
  const Duration patience = outlook.silent.empty() ? kPatience : kPatienceWithSilentReceivers;
  return !stop_.stop_requested() && Now() - *missing_since_ >= patience;
}

Result<bool> VaultRecorder::Step(const Outlook& outlook, const vault::KeeperTime& now) {
  if (outlook.heard && outlook.heard->beacon.plant) sender_runs_.Note(outlook.heard->beacon);
  if (TellsOfPrimary(outlook)) heard_at_ = Now();
  if (writer_ && !store_.disk->Exists(writer_->period().PathOf("")))
    TRY(Written(Fail("its last period has been removed")));
  const bool busy = !attached_ && TRY(Attach(outlook, now));
  if (!attached_) return !busy;
  const bool caught_up = TRY(Copy(outlook, now));
  if (caught_up && attached_ && replica_.forked() && TRY(IsDoneWithDatabase())) {
    attached_ = false;
    ahead_ = true;
  }
  return caught_up;
}

// At a fork, the plant's present history may end before the period does.
bool VaultRecorder::IsBehind(const Outlook& outlook) const {
  const RunSummary* log = outlook.heard ? outlook.catalog.Find(outlook.heard->beacon.run) : nullptr;
  if (log == nullptr || log->held.empty()) return false;
  if (!writer_ || log->facts.system_id != writer_->layout().system_id) return true;
  const Lsn end = log->held.rbegin()->upper();
  return end > writer_->end() || (end < writer_->end() && log->run != writer_->run() && !attached_);
}

bool VaultRecorder::is_of_database() const {
  return attached_ || (replica_.admitting() && Follows(replica_.follower().branch(), writer_->run()));
}

// After a restart, the mirror may take a while to find the fork again. What the vault holds tells at once.
Result<bool> VaultRecorder::IsDoneWithDatabase() {
  const Branch branch = replica_.follower().branch();
  const Lsn tip = branch.tip.point.lsn;
  const bool forked = replica_.forked();
  if (!replica_.admitting()) return forked;
  const bool follows = Follows(branch, writer_->run());
  if (follows && !forked) return false;
  if (stored_tip_ == tip) return true;
  // The database's own period may have expired, or have yet to take the end of its history.
  if (!TRY(FindPeriodsWith(branch.legs.back().run, Interval(tip - 1, tip), store_)).empty() ||
      (!follows && TimeOfFirstFrame(writer_->period()).value_or(WallTime()) > branch.tip.time &&
       (forked || TRY(HasRunOf(store_, branch)))))
    stored_tip_ = tip;
  return stored_tip_ == tip;
}

Result<bool> VaultRecorder::FollowPlant(const Outlook& outlook, const vault::KeeperTime& now) {
  if (outlook.plants == Plants::kTwo) return false;
  const bool grew = TRY(ExtendByAnyRun(outlook, now));
  NoteQuiet(outlook, now);
  TRY(Written(writer_->Sync(now)));
  if (grew) return true;
  const std::optional<Beginning> beginning = TRY(FindCopy(outlook, 0, 0));
  if (!beginning) {
    TRY(CheckForGap(outlook));
    return false;
  }
  if (AwaitsRepair(outlook, beginning->start)) return Fail(WaitsForRepair(beginning->start));
  if ((IsOnItsWay(outlook) || !HasAllThatIsHeld(outlook)) && !GivesUp(outlook)) return false;
  TRY(BeginPeriod(beginning, outlook, now, kAfterGapOrFork));
  return true;
}

// A mirror that is halted at a fork does not tell of a gap in the new history.
Result<> VaultRecorder::CheckForGap(const Outlook& outlook) {
  const RunSummary* log = outlook.heard ? outlook.catalog.Find(outlook.heard->beacon.run) : nullptr;
  if (log == nullptr || log->facts.system_id != writer_->layout().system_id) return {};
  const Intervals later = log->held - Interval(0, writer_->end());
  if (later.empty() || Holds(later, writer_->end())) return {};
  if (AwaitsRepair(outlook, later.begin()->lower()) || !GivesUp(outlook)) return {};
  const std::string from = FormatLsn(writer_->end());
  const std::string to = FormatLsn(later.begin()->lower());
  return Fail(
      fmt::format("WAL from {} to {} is missing", from, to),
      fmt::format("bring it across with `pgdiode export --from {} --to {}` and `pgdiode import`, or run "
                  "`pgdiode resend --copy` on the plant",
                  from, to));
}

// A receiver that has the period's last byte would have any later one.
bool VaultRecorder::HasAllThatIsHeld(const Outlook& outlook) const {
  const RunSummary* own = outlook.catalog.Find(writer_->run());
  return outlook.silent.empty() || (own != nullptr && Holds(own->held, writer_->end() - 1));
}

// A run is one history, so the branch continues the period if both have its last byte from the same run.
// Otherwise the digests must prove it, as they do when a mirror changes runs.
Result<std::optional<bool>> VaultRecorder::ContinuesPeriod(const Outlook& outlook) {
  const Lsn end = writer_->end();
  const Branch branch = replica_.follower().branch();
  const LogPoint& tip = branch.tip.point;
  if (branch.LegAt(std::max(end - 1, branch.legs.front().from))->first == writer_->run())
    return end <= tip.lsn ? std::optional(true) : std::nullopt;  // It may yet turn to another run.
  if (tip.lsn < end) {
    const RunSummary* followed = outlook.catalog.Find(branch.legs.back().run);
    return followed != nullptr && ReachFrom(followed->held, tip.lsn) >= end ? std::nullopt
                                                                            : std::optional(false);
  }

  const std::optional<PeriodEnd> last = TRY(PeriodEnd::Of(writer_->period(), end));
  if (!last || last->layout != branch.layout) return false;
  if (tip.lsn == end) return Compare(last->hasher.point(last->timeline), tip) == Kinship::kSame;
  const std::optional<Frame> next = TRY(feed_.ReadFrame(end));
  if (!next) return std::nullopt;
  return TRY(last->LeadsTo(*next));
}

Result<bool> VaultRecorder::Extend(const Outlook& outlook, RunId run, const vault::KeeperTime& now) {
  const RunSummary* summary = outlook.catalog.Find(run);
  if (summary == nullptr || summary->facts.is_copy || outlook.shunned.contains(run)) return false;
  const Lsn from = writer_->end();
  if (refuted_.contains(run) && refuted_.at(run) == from) return false;
  const Lsn goal = ReachFrom(summary->held, from);
  for (const Instant deadline = Now() + kStep; writer_->end() < goal && Now() < deadline;) {
    const Result<std::vector<Frame>> frames = held_.Fetch(run, writer_->end(), goal);
    if (!frames) {
      if (writer_->end() == from && !GivesUp(outlook)) return Fail(frames.error());
      break;
    }
    if (run != writer_->run()) {
      const auto last = PeriodEnd::Of(writer_->period(), from).value_or(std::nullopt);
      if (!last) return false;
      if (!TRY(last->LeadsTo(frames->front()))) {
        refuted_[run] = from;
        return false;
      }
    }
    for (const Frame& frame : *frames) TRY(Written(writer_->Add(frame, now)));
    missing_since_.reset();
  }
  TRY(Written(writer_->Sync(now)));
  return writer_->end() > from;
}

// At a fork, the history that the plant left first comes first.
Result<bool> VaultRecorder::ExtendByAnyRun(const Outlook& outlook, const vault::KeeperTime& now) {
  std::vector<RunSummary> runs = outlook.catalog.runs;
  std::ranges::sort(
      runs, {}, [&](const RunSummary& run) { return std::pair(run.run != writer_->run(), run.facts.time); });
  // While the period's run goes on, an import may fill a gap in it, but no history that the plant has left.
  const bool goes_on = ahead_ && outlook.heard && outlook.heard->beacon.run == writer_->run();
  for (const RunSummary& run : runs) {
    if (goes_on && run.run != writer_->run() &&
        (!Holds(run.held, writer_->end()) ||
         run.facts.time < TimeOfFirstFrame(writer_->period()).value_or(WallTime::max())))
      continue;
    if (TRY(Extend(outlook, run.run, now))) return true;
  }
  return false;
}

// An end that stays unreadable is damaged.
Result<std::unique_ptr<vault::WalWriter>> VaultRecorder::Resume(const vault::Period& period) {
  auto writer = vault::WalWriter::Resume(period, {});
  if (writer || writer.error().code != kVaultUnreadable) {
    unreadable_since_.reset();
    return writer;
  }
  if (!unreadable_since_) unreadable_since_ = Now();
  if (stop_.stop_requested() || Now() - *unreadable_since_ < kPatienceWithReadErrors) return writer;
  return nullptr;
}

Result<bool> VaultRecorder::Attach(const Outlook& outlook, const vault::KeeperTime& now) {
  const auto begin = [&](std::string_view why) -> Result<bool> {
    if (!replica_.admitting()) return false;
    const uint32_t last = writer_ ? writer_->period().number() : 0;
    const std::optional<Beginning> beginning = TRY(FindBeginning(outlook, 0));
    if (beginning && AwaitsRepair(outlook, beginning->start)) return Fail(WaitsForRepair(beginning->start));
    TRY(BeginPeriod(beginning, outlook, now, why));
    return writer_ && writer_->period().number() != last;
  };
  ahead_ = false;
  if (!writer_) {
    const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
    if (periods.empty()) return begin("the vault is new");
    writer_ = TRY(Resume(periods.back()));
    if (!writer_ && TRY(periods.back().RemoveIfEmpty())) return true;
    if (!writer_) return begin("the end of the last one is damaged or missing");
  }
  ahead_ = TRY(IsDoneWithDatabase());
  if (ahead_) return FollowPlant(outlook, now);
  if (!replica_.admitting()) return false;
  // The database may continue the period by another history than the one that it was recording.
  if (replica_.follower().branch().legs.back().run != writer_->run() &&
      TRY(Extend(outlook, writer_->run(), now)))
    return true;
  const Result<std::optional<bool>> continues = ContinuesPeriod(outlook);
  if (continues && *continues != false) {
    attached_ = continues->has_value();
    missing_since_.reset();
    return false;
  }
  if (outlook.plants == Plants::kTwo) return false;
  if (TRY(ExtendByAnyRun(outlook, now))) return true;
  if (!continues && !GivesUp(outlook)) return Fail(continues.error());
  if (continues && !HasAllThatIsHeld(outlook) && !GivesUp(outlook))
    return Fail("a receiver that does not answer may have the end of the last period");
  return begin(kAfterGapOrFork);
}

// Nothing if the vault has no use for the copy, or cannot have its WAL.
Result<std::optional<VaultRecorder::Beginning>> VaultRecorder::BeginningAt(const HeldCopy& copy,
                                                                           const Outlook& outlook, Lsn after,
                                                                           Lsn standby_start) {
  const Result<Branch> read = copy.ReadBranch(held_);
  if (!read || (copy.facts.is_patch() && (!writer_ || copy.facts.basis.since > writer_->end())))
    return std::nullopt;
  const Branch branch = replica_.follower().branch();
  const RunId run = read->legs.front().run;
  const Lsn from = read->tip.point.lsn;
  const bool ours = Follows(branch, run);
  if (from <= after || (ahead_ ? ours : !ours && copy.facts.time > branch.tip.time)) return std::nullopt;
  if (writer_) {
    // An older history has had its period, which may have expired.
    const bool present = ours || (ahead_ && outlook.heard && outlook.heard->beacon.run == run);
    if (!present && copy.facts.time < TimeOfFirstFrame(writer_->period()).value_or(WallTime()))
      return std::nullopt;
    if (!TRY(FindPeriodsOf(*read, store_)).empty()) {
      placed_.insert(copy.run);
      return std::nullopt;
    }
  } else if (read->layout != branch.layout ||
             !LeadsOn(outlook, branch.layout.system_id, from, standby_start)) {
    return std::nullopt;
  }
  const RunSummary* log = outlook.catalog.Find(run);
  const Intervals held = log != nullptr ? log->held : Intervals();
  if (ReachFrom(held, from) < read->pinned_until && !(ours && from >= standby_start)) return std::nullopt;

  Lsn start = ours ? std::min(from, standby_start) : from;
  // After a fork, the WAL before the copy can be replayed over the last period's snapshots.
  RunId first_run = run;
  if (const auto stretch = held.find(start); writer_ && run != writer_->run() && stretch != held.end()) {
    const WallTime forked_at = outlook.heard ? outlook.heard->beacon.forked_at : WallTime();
    const bool follows_fork =
        TimeOfFirstFrame(writer_->period()).value_or(forked_at) < forked_at && forked_at <= copy.facts.time;
    const auto [earliest, held_from] =
        follows_fork ? FirstSinceFork(outlook, run, stretch->lower()) : std::pair(run, stretch->lower());
    const Lsn first = read->layout.SegmentStart(held_from + read->layout.segment_bytes - 1);
    if (first < writer_->end() && first > after && KeepsSettings(writer_->period(), read->inventory))
      std::tie(first_run, start) = std::pair(first < stretch->lower() ? earliest : run, first);
  }
  // The mirror's position says nothing of a history that it may have left.
  const Lsn served_from = run == branch.legs.back().run ? branch.tip.point.lsn : read->pinned_until;
  vault::WalContext context{read->layout, served_from, 0, read->histories, read->inventory};
  if (ours) context.histories = branch.histories;
  if (const Result<std::vector<Frame>> frames = held_.Fetch(first_run, start, start + 1)) {
    // Should the runs not be proven to join, the copy must still begin a period.
    if (first_run != run) return Beginning{context, start, frames->front()};
    return Beginning{context, start, frames->front(), false, copy.run, copy.facts.is_patch()};
  }
  const std::optional<Frame> first = ours ? feed_.ReadFrame(start).value_or(std::nullopt) : std::nullopt;
  return first ? std::optional(Beginning{context, start, *first, true, copy.run, copy.facts.is_patch()})
               : std::nullopt;
}

// The oldest copy or patch that no period has. It must start beyond `after`.
Result<std::optional<VaultRecorder::Beginning>> VaultRecorder::FindCopy(const Outlook& outlook, Lsn after,
                                                                        Lsn standby_start) {
  if (!writer_) placed_.clear();
  for (const HeldCopy& copy : HeldCopy::All(outlook)) {
    if (placed_.contains(copy.run)) continue;
    if (std::optional<Beginning> found = TRY(BeginningAt(copy, outlook, after, standby_start))) return found;
  }
  return std::nullopt;
}

// It is at a copy, and otherwise where the standby's next snapshot can start.
Result<std::optional<VaultRecorder::Beginning>> VaultRecorder::FindBeginning(const Outlook& outlook,
                                                                             Lsn after) {
  const Branch branch = replica_.follower().branch();
  const Lsn restartpoint = RestartPoint(PgdataOf(replica_.directory()));
  if (restartpoint == 0) return Fail("cannot read the standby's pg_control");
  const Lsn start = branch.layout.SegmentStart(restartpoint);
  if (std::optional<Beginning> found = TRY(FindCopy(outlook, after, start))) return found;
  const vault::WalContext context{branch.layout, branch.tip.point.lsn, 0, branch.histories, branch.inventory};
  // If the database left the last period at a fork, the WAL since can be replayed over that one's snapshots.
  if (const auto left = std::ranges::find(branch.legs, writer_ ? writer_->run() : 0, &Branch::Leg::run);
      branch.legs.end() - left > 1) {
    const Lsn turn = branch.layout.SegmentStart(std::next(left)->from - 1);
    for (const Lsn from : {turn - branch.layout.segment_bytes, turn}) {
      if (from <= after || from >= start) continue;
      if (const auto first = feed_.ReadFrame(from).value_or(std::nullopt))
        return Beginning{context, from, *first, true};
    }
  }
  const std::optional<Frame> first = TRY(feed_.ReadFrame(start));
  return first ? std::optional(Beginning{context, start, *first, true}) : std::nullopt;
}

// A patch follows no fork.
bool VaultRecorder::MayLackFork(const Beginning& beginning, const Outlook& outlook) {
  const RunId run = beginning.first.header().place.segment.run;
  if (!writer_ || beginning.is_patch || run == writer_->run() ||
      beginning.context.layout != writer_->layout())
    return false;
  const Lsn end = writer_->end();
  const WallTime fork = outlook.heard ? outlook.heard->beacon.forked_at : WallTime();
  const bool follows_fork =
      TimeOfFirstFrame(writer_->period()).value_or(fork) < fork && fork <= beginning.first.header().time;
  // The sender may have been restarted since the fork, and a hole may part its earlier runs from this one.
  const auto reaches_back = [&](const RunSummary& log) {
    const bool since_fork = follows_fork && !log.facts.is_copy && !IsBackfillRun(log.run) &&
                            log.run != writer_->run() && log.facts.time >= fork;
    return (log.run == run ? !beginning.of_the_branch : since_fork) &&
           intersects(log.held, Interval(0, std::min(beginning.start, end)));
  };
  if (!IsCutOff() && std::ranges::none_of(outlook.catalog.runs, reaches_back)) return false;
  const auto wal = vault::PeriodWal::Open(writer_->period());
  const Lsn from = std::max(beginning.start, wal && (*wal)->total() ? (*wal)->total()->start : 0);
  return from >= end ||
         !SharesCommit(writer_->period(), writer_->layout(), run, {from, end}, held_).value_or(false);
}

Result<> VaultRecorder::BeginPeriod(const std::optional<Beginning>& beginning, const Outlook& outlook,
                                    const vault::KeeperTime& now, std::string_view why) {
  attached_ = false;
  if (!beginning) return {};
  const auto& [context, start, first, of_the_branch, copy, is_patch] = *beginning;
  beacon_.reset();
  refuted_.clear();

  TRY(Close(now));
  const Lsn last_end = writer_ ? writer_->end() : start;
  if (MayLackFork(*beginning, outlook)) TRY(writer_->period().WriteReceipt(vault::kFreeNumberReceipt));
  const Result<vault::Period> created = vault::Period::Create(store_);
  if (!created) return Written(Fail(created.error()));
  const vault::Period& period = *created;
  writer_ = std::make_unique<vault::WalWriter>(period, context, start, vault::WalWriter::Limits());
  TRY(Written(writer_->Add(first, now)));
  TRY(Written(writer_->Sync(now)));
  placed_.insert(copy);
  unreadable_since_.reset();
  attached_ = of_the_branch;
  missing_since_.reset();
  std::string text =
      fmt::format("period {} of the vault begins at {}, as {}", period.number(), FormatLsn(start), why);
  const bool lacks = last_end < start;
  if (lacks)
    text += fmt::format(". It gives up the WAL from {} to there, with its moments", FormatLsn(last_end));
  spdlog::log(lacks ? spdlog::level::warn : spdlog::level::info, "{}", text);
  config_.logbook->Note("vault", text);
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
  if (periods.size() < 2) return {};
  TRY(period.WriteReceipt(vault::kEarlierPeriodReceipt));
  if (is_patch && copy == replica_.follower().branch().copy)
    TRY(period.WriteReceipt(vault::kPatchFitsReceipt));
  return periods[periods.size() - 2].WriteReceipt(vault::kLaterPeriodReceipt);
}

Result<bool> VaultRecorder::Copy(const Outlook& outlook, const vault::KeeperTime& now) {
  const Lsn goal = replica_.follower().end().lsn;
  for (const Instant deadline = Now() + kStep; writer_->end() < goal && Now() < deadline;) {
    const Result<std::optional<Frame>> frame = feed_.ReadFrame(writer_->end());
    if (!frame) {
      TRY(Written(writer_->Sync(now)));
      if (!GivesUp(outlook)) return Fail(frame.error());
      // The mirror itself fetches again what it needs, and a period could not begin beyond that.
      const WalLayout layout = replica_.follower().branch().layout;
      if (writer_->end() >= layout.SegmentStart(RestartPoint(PgdataOf(replica_.directory()))))
        return Fail(frame.error());
      TRY(BeginPeriod(TRY(FindBeginning(outlook, writer_->end())), outlook, now,
                      "nobody has the WAL after the last one any more"));
      return false;
    }
    missing_since_.reset();
    if (!*frame) break;
    TRY(Written(writer_->Add(**frame, now)));
  }
  NoteQuiet(outlook, now);
  TRY(Written(writer_->Sync(now)));
  return writer_->end() >= std::min(goal, replica_.follower().Secure(0));
}

// Only a beacon of this history can say that it has had no more commits. It will count as one of the period's
// run, which must not seem to have watched a restart of the primary. See vault/unseen_restarts.h.
void VaultRecorder::NoteQuiet(const Outlook& outlook, const vault::KeeperTime& now) {
  if (outlook.heard && (!beacon_ || beacon_->run != outlook.heard->beacon.run)) {
    const Beacon& beacon = outlook.heard->beacon;
    const bool ours =
        beacon.plant && beacon.plant->clock != WallTime() && outlook.plants != Plants::kTwo &&
        (beacon.run == writer_->run() ||
         (attached_ && WallTime(beacon.plant->life * 1us) <= writer_->latest_time() + vault::kDisorder &&
          Compare(beacon.plant->cut, replica_.follower().view().tip.point) == Kinship::kSame));
    beacon_ = ours ? std::optional(beacon) : std::nullopt;
  }
  if (beacon_ && beacon_->plant->committed <= writer_->end()) {
    const Beacon::Plant plant = *std::exchange(beacon_, std::nullopt)->plant;
    // An older word from the primary could pass for a step back of its clock.
    if (plant.silence <= 1s) writer_->NoteQuiet(plant.committed, plant.clock - plant.silence, now);
  }
}

}  // namespace pgdiode
