#include "past/keeper/vault_keeper.h"

#include <boost/range/adaptor/reversed.hpp>

#include "base/units.h"
#include "mirror/seeder.h"
#include "pagestore/slice_reader.h"
#include "past/keeper/vault_recorder.h"
#include "past/keeper/vault_snapshot.h"
#include "past/vault/doubts.h"
#include "past/vault/period_wal.h"
#include "past/vault/schedule.h"
#include "past/vault/scrub.h"

namespace pgdiode {
namespace {

constexpr Duration kBetweenSteps = 500ms;
constexpr Duration kBetweenExpiries = 10min;
constexpr Duration kBetweenLateWal = 2s;  // Each piece of it takes a file.
constexpr Duration kAfterLateWal = 10s;
constexpr Duration kRetry = 1min;
constexpr Duration kLongStall = 10s;
constexpr Duration kCopyPatience = 15s;  // A copy that has been sent may still need repair.
constexpr int kRestPerFailure = 5;       // Work that fails gets a sixth of the time.
constexpr uint64_t kLeastRoom = 1 << 20;
// A scrub reads this fast, or as fast as it must to finish within kLongestScrub.
constexpr double kScrubBytesPerSecond = 20e6;
constexpr Duration kLongestScrub = 7 * 24h;
constexpr Duration kBetweenScrubNotes = 10s;

Json Milliseconds(const std::optional<WallTime>& time) {
  return time ? Json(time->time_since_epoch() / 1ms) : Json();
}

Result<uint64_t> BytesOfPeriods(const vault::Store& store) {
  uint64_t bytes = 0;
  for (const vault::Period& period : TRY(vault::Period::ListWithBranches(store)))
    bytes += TRY(vault::PeriodBytes(period));
  return bytes;
}

// Whether a signed copy has WAL and patches that lead on to the last period.
Result<bool> LeadsFromCopy(const std::vector<vault::Period>& periods) {
  std::optional<Lsn> joint;  // An earlier period must reach this, unless a patch follows it.
  for (const vault::Period& period : boost::adaptors::reverse(periods)) {
    const auto total = TRY(vault::PeriodWal::Open(period))->total();
    if (!total || total->end < joint.value_or(0)) continue;
    const std::vector<SnapshotId> stored = TRY(period.SnapshotsAndPatches());
    if (std::ranges::any_of(stored, [](const SnapshotId& id) { return id.signed_copy && !id.patch; }))
      return true;
    joint = std::ranges::any_of(stored, &SnapshotId::patch) ? 0 : total->start;
  }
  return false;
}

}  // namespace

VaultKeeper::VaultKeeper(const MirrorConfig& config, PastConfig past, WaitingWal& waiting_wal)
    : config_(config),
      past_(std::move(past)),
      waiting_wal_(waiting_wal),
      space_(past_, disk_),
      sums_(config.data_dir, *config.logbook),
      store_{&disk_,
             past_.directory,
             {config.keys.verifier.OfThePast(), config.keys.exports},
             std::bind_front(&vault::Space::Reserve, &space_),
             [this](const std::string& name, const Sha256::Value& sum) {
               troubles_.Note("the vault's files are not listed", sums_.Add(name, sum));
             }},
      witness_(config.data_dir, *config.logbook),
      expiry_(store_) {
  std::ignore = RealDisk().Remove(config.data_dir / kOutcomeName);  // Nobody will answer an earlier request.
  waiting_wal_.NoteStored(Instant::min());
}

VaultKeeper::~VaultKeeper() {
  std::stop_source stop;
  stop.request_stop();
  const vault::StoppableDisk::Deadline deadline(stop.get_token(), 1s);
  lock_.reset();
}

Result<> VaultKeeper::Open() {
  const auto opening = TRY(disk_.Lock(opening_));
  const bool locked = lock_ && disk_.Exists(past_.directory / vault::kLockName);
  if (!locked) TRY(disk_.MakeDirectories(past_.directory));
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
  const std::optional<Recording> recording = state_.Get().recording;
  troubles_.Note("the vault may not be whole",
                 witness_.Check(periods, recording ? recording->period.name() : ""));
  // A disk that is mounted late, or files that are put back, bring another lock and another age.
  std::vector<std::string> names;
  std::ranges::transform(periods, std::back_inserter(names), &vault::Period::name);
  if (locked && names == measured_) return {};
  lock_.reset();
  const auto lock = TRY(disk_.Open(past_.directory / vault::kLockName, Disk::Mode::kWrite));
  if (!TRY(lock->TryLock(File::Lock::kExclusive))) {
    return Fail("another mirror keeps its vault in " + past_.directory.string(),
                "give each mirror a past.directory of its own");
  }
  Duration age{};
  for (const vault::Period& period : periods) age = std::max(age, TRY(vault::PeriodAge(period)));
  const uint64_t bytes = TRY(BytesOfPeriods(store_));
  // The same vault is a little older than its files say.
  const bool same = std::ranges::find_first_of(names, measured_) != names.end();
  born_ = Now() - (same ? std::max(age, now().age) : age);
  space_.Set(bytes);
  lock_ = lock;
  measured_ = std::move(names);
  return {};
}

Result<> VaultKeeper::NoticeLostDisk(const Outlook& outlook) {
  TRY(Open());
  const auto opening = TRY(disk_.Lock(opening_));
  return witness_.HearReceivers(outlook, TRY(vault::Period::List(store_)));
}

void VaultKeeper::RecordWal(Replica& replica, const Sources& sources, const std::stop_token& stop) {
  const vault::StoppableDisk::Deadline deadline(stop);
  std::ignore = NoticeLostDisk(sources.outlook(Now()));  // Each step reports what Open() meets.
  Threads watcher;
  watcher.Start("vault-doubts", [&](const std::stop_token& /*own*/) { WatchDoubts(replica, stop); });
  // Until then, its WAL may be of a history that the plant has left.
  while (!replica.admitting() && !replica.forked()) {
    if (!Sleep(50ms, stop)) return;
  }
  const std::lock_guard one_at_a_time(recorder_);
  state_.With([](State& state) { ++state.databases; });
  Outlook outlook;
  VaultRecorder recorder(config_, store_, inbox_, replica, stop);
  const auto step = [&]() -> Result<bool> {
    TRY(Open());
    TRY(inbox_.held_wal().Open());
    outlook = AllThatIsHeld(sources);
    TRY(space_.Check(kLeastRoom));
    const bool caught_up = TRY(recorder.Step(outlook, now()));
    if (const State before = state_.Get(); before.closes_done < before.closes_asked) {
      TRY(recorder.Close(now()));
      state_.With([&](State& state) { state.closes_done = before.closes_asked; });
    }
    return caught_up;
  };
  // The step after a stop request takes what the database has gained since the last.
  for (bool last = false; !last;) {
    last = stop.stop_requested();
    const Instant began = Now();
    const uint64_t asked = close_asked_.count();
    const Result<bool> caught_up = step();
    const uint64_t room = space_.room();
    if (!stop.stop_requested()) troubles_.Note("no WAL is stored in the vault", caught_up);
    state_.With([&](State& state) {
      if (!stop.stop_requested()) state.room = room;
      state.full.reset();
      if (!caught_up && caught_up.error().code == kDiskFull) state.full = caught_up.error();
      const vault::WalWriter* writer = recorder.writer();
      const bool grew =
          writer != nullptr && (!state.recording || state.recording->end != writer->record_end());
      const bool stalled = !grew && recorder.IsBehind(outlook);
      state.stalled_since = stalled ? std::optional(state.stalled_since.value_or(began)) : std::nullopt;
      state.failing = !caught_up;
      if (writer == nullptr) return state.recording.reset();
      if (!state.recording || state.recording->period.name() != writer->period().name()) changed_.Notify();
      state.recording = {recorder.is_of_database() ? &replica : nullptr,
                         writer->period(),
                         writer->layout(),
                         writer->record_end(),
                         writer->latest_time(),
                         writer->run()};
      state.caught_up = caught_up.value_or(false);
      if (state.caught_up) state.caught_up_at = began;
    });
    if (!caught_up) Sleep(1s + (Now() - began) * kRestPerFailure, stop);
    if (caught_up.value_or(false)) close_asked_.Wait(asked, Now() + kBetweenSteps, stop);
  }
  state_.With([](State& state) { state.recording.reset(); });
  std::ignore = recorder.Close(now());  // The next start finishes the file otherwise.
}

void VaultKeeper::WatchDoubts(Replica& replica, const std::stop_token& stop) {
  const vault::StoppableDisk::Deadline deadline(stop);
  SliceReader reader(PgdataOf(replica.directory()));
  const auto read = [&](const std::string& path, uint64_t page) -> Result<Bytes> {
    const ByteView bytes = TRY(reader.Read(path, page, SliceReader::From::kCache)).bytes;
    return bytes.size() < kPageBytes ? Bytes() : Bytes(bytes.begin(), bytes.begin() + kPageBytes);
  };
  const auto review = [&](vault::MirrorPages pages) -> Result<> {
    TRY(Open());
    const auto one_at_a_time = TRY(disk_.Lock(doubts_));
    const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
    pages.lacks_images = std::ranges::any_of(periods, [&](const vault::Period& period) {
      return disk_.Exists(period.PathOf(vault::kNoImagesReceipt));
    });
    for (const vault::Period& period : periods) {
      const std::vector<SnapshotId> before = TRY(period.DoubtedSnapshots());
      TRY(vault::ReviewDoubts(period, pages));
      if (TRY(period.DoubtedSnapshots()) != before)
        state_.With([](State& state) { state.doubts_changed = true; });
    }
    return {};
  };
  std::tuple<WithheldPages, bool, uint64_t> reviewed;
  // A database that is outvoted may be given up at once, so one round follows the stop request.
  for (bool last = false; !last; Sleep(kBetweenSteps, stop)) {
    last = stop.stop_requested();
    const bool serving = replica.standby().Status().open;
    const vault::MirrorPages pages{replica.standby().withheld(), serving, read};
    state_.With([&](State& state) {
      if (state.recording && state.recording->replica == &replica)
        state.withholding = !pages.withheld.empty();
    });
    const std::tuple seen(pages.withheld, serving, pages.withheld.empty() ? 0 : published_.load());
    if (seen != reviewed &&
        troubles_.Note("the vault's snapshots are not checked for pages in doubt", review(pages)))
      reviewed = seen;
  }
}

Outlook VaultKeeper::AllThatIsHeld(const Sources& sources) const {
  Outlook outlook = inbox_.AddTo(sources.OutlookOfBranches(Now()));
  outlook.shunned.merge(sources.roll().Disowned());
  return outlook;
}

// On one disk, a second copy would only take room from the first.
std::vector<RunSummary> VaultKeeper::WalToHold(const Sources& sources) const {
  const std::shared_ptr<const Catalog> waiting = sources.waiting();
  const State state = state_.Get();
  if (!waiting || (state.recording && !state.stalled_since) || !space_.HasDiskApartFrom(config_.data_dir))
    return {};
  std::vector<RunSummary> runs = waiting->runs;
  std::erase_if(runs, [roll = sources.roll()](const RunSummary& run) { return !roll.Vouched(run.run); });
  for (RunSummary& run : runs) {
    if (state.recording && run.run == state.recording->run) run.held -= Interval(0, state.recording->end);
  }
  return runs;
}

// If this fails, the receivers may yet hold all of the copy.
void VaultKeeper::CollectCopies(const Sources& sources, const std::stop_token& stop) {
  const vault::StoppableDisk::Deadline deadline(stop);
  while (!Open()) {
    if (!Sleep(kBetweenSteps, stop)) return;
  }
  for (std::string last_failure; !stop.stop_requested();) {
    const Result<bool> more = inbox_.Step(sources.outlook(Now()), sources.waiting().get(), stop);
    if (!more && std::exchange(last_failure, more.error().message) != more.error().message)
      spdlog::info("the vault cannot collect the base copy that is arriving: {}", last_failure);
    const Result<bool> more_wal = inbox_.HoldWal(WalToHold(sources));
    if (!stop.stop_requested())
      troubles_.Note("the WAL that waits is not kept on the vault's disk", more_wal);
    if (!more.value_or(false) && !more_wal.value_or(false)) Sleep(kBetweenSteps / 2, stop);
  }
}

void VaultKeeper::Maintain(Lifecycle& lifecycle, const std::stop_token& stop) {
  Threads collector;
  collector.Start("vault-inbox",
                  [&](const std::stop_token& /*own*/) { CollectCopies(lifecycle.context().sources, stop); });
  const vault::StoppableDisk::Deadline deadline(stop);
  Instant next_survey;
  Instant next_note;
  for (Instant next_expiry; !stop.stop_requested();) {
    if (Now() >= next_note) {
      troubles_.Note("the list of the vault's files is not read", sums_.NoteInLogbook());
      next_note = Now() + 24h;
    }
    const uint64_t seen = changed_.count();
    const State state = state_.Get();
    const std::optional<Recording>& recording = state.recording;
    const bool unsurveyed = recording && (recording->period.name() != state.surveyed ||
                                          (state.snapshot && !state.until && recording->until != WallTime()));
    if (state_.With([](State& latest) { return std::exchange(latest.doubts_changed, false); }))
      next_expiry = {};
    if (Now() >= next_expiry || (unsurveyed && Now() >= next_survey)) {
      const Instant began = Now();
      const bool done = troubles_.Note("the vault is not expired", Expire());
      next_expiry = Now() + std::min(done ? kBetweenExpiries : kRetry, past_.keep / 4);
      next_survey = Now() + (Now() - began) * kRestPerFailure;
    }
    bool copy_waits = false;
    bool has_all = false;
    if (recording && recording->period.name() != state.surveyed) next_copy_ = {};
    if (recording && Now() >= next_copy_) {
      const Instant began = Now();
      const Outlook outlook = lifecycle.context().sources.outlook(began);
      const Result<bool> settled = StoreCopies(*recording, outlook, stop);
      if (stop.stop_requested()) return;
      state_.With([&](State& latest) {
        latest.copies_stored_until.reset();
        if (settled.value_or(false) && outlook.heard && !outlook.heard->beacon.copy.owed)
          latest.copies_stored_until = outlook.heard->beacon.copy.run;
        const bool lacks =
            !latest.leads_from_copy && latest.copies_stored_until && outlook.catalog.importing.empty();
        latest.without_copy_since =
            lacks ? std::optional(latest.without_copy_since.value_or(began)) : std::nullopt;
      });
      if (!troubles_.Note("the plant's base copy is not stored in the vault", settled)) {
        next_copy_ = Now() + kRetry + (Now() - began) * kRestPerFailure;
        next_expiry = {};
      }
      copy_waits = !settled.value_or(true);
      has_all = settled && state.caught_up && recording->replica != nullptr;
    }
    if (recording && Now() >= next_late_wal_) {
      // Expiry records how far the keys vouch for it.
      const bool stored = StoreLateWal(lifecycle.context().sources, stop);
      if (stored) next_expiry = std::min(next_expiry, Now() + kAfterLateWal);
      const bool failed = stop.stop_requested() || next_late_wal_ > Now() + kBetweenLateWal;
      // An ended period may need the waiting WAL too, and only a survey finds that it has ended.
      if (has_all && !stored && !failed && recording->period.name() == state_.Get().surveyed) {
        waiting_wal_.NoteStored(state.caught_up_at);
        // The mirror removes its own once it is live, and the vault has caught up since.
        if (!state.stalled_since && !RealDisk().Exists(WaitingWal::DirectoryIn(config_.data_dir)))
          troubles_.Note("the WAL that has waited stays on the vault's disk", inbox_.held_wal().Clear());
      }
    }
    // That WAL may take the very room that the vault lacks.
    if (state.full) waiting_wal_.NoteStored(Now());
    // A first snapshot waits for a copy whose WAL is being stored, so as to share its pages.
    const bool waits = copy_waits && !state.caught_up && !state.full && !state_.Get().snapshot;
    if (!waits && SnapshotIfDue(lifecycle, stop)) next_expiry = {};
    if (Now() < next_expiry) changed_.Wait(seen, Now() + kBetweenSteps, stop);
  }
}

// The last period counts as ended once it has stopped growing, as it does at a fork.
Result<> VaultKeeper::WriteRecords() {
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
  TRY(vault::WriteMissingReceipts(periods));
  for (const vault::Period& period : TRY(vault::Period::ListWithBranches(store_))) {
    const auto total = TRY(vault::PeriodWal::Open(period))->total();
    if (!total) continue;
    const std::pair end(period.name(), total->end);
    if (!periods.empty() && period.name() == periods.back().name() && std::exchange(last_end_, end) != end)
      continue;
    // A full or damaged vault has its own warning.
    Result<> recorded = vault::PeriodKeys::Record(period, total->end);
    if (!recorded && recorded.error().code != kDiskFull && !IsDamage(recorded.error())) return recorded;
  }
  return {};
}

Result<> VaultKeeper::Expire() {
  TRY(Open());
  // The vault's age stands still while the mirror is down, so this keeps no less than was asked.
  const Duration asked = WallNow() - std::min(keep_since_.load(), WallNow());
  const Duration keep = std::clamp(asked, past_.keep, past_.keep + std::max<Duration>(past_.keep, 7 * 24h));
  Result<> expired = expiry_.Run(now().age - keep, WriterOptions().damaged);
  if (expired) troubles_.Note("part of the vault cannot be read", expiry_.readable());
  if (expired) expired = WriteRecords();
  TRY(Survey());
  return expired;
}

Result<> VaultKeeper::Survey() {
  late_wal_.Forget();
  branches_.Forget();
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
  space_.Set(TRY(BytesOfPeriods(store_)));
  if (periods.empty()) return {};
  const vault::Period& last = periods.back();
  std::optional<Newest> snapshot;
  std::optional<SnapshotId> signed_copy;
  for (const SnapshotId& id : TRY(last.Snapshots())) {
    snapshot = {id};
    if (id.signed_copy) signed_copy = id;
  }
  // One that is damaged counts as old.
  if (snapshot) {
    const vault::Snapshot newest = vault::Snapshot::Load(last, snapshot->id).value_or(vault::Snapshot());
    snapshot->age = newest.summary.age;
    snapshot->proven = vault::IsProven(last, snapshot->id).value_or(false);
    uint64_t database_bytes = 0;
    for (const auto& [path, file] : newest.index.files) database_bytes += file.stamp.bytes;
    space_.LeaveRoom(config_.data_dir, database_bytes);  // For a rebuild.
  }
  const bool leads_from_copy = signed_copy || TRY(LeadsFromCopy(periods));
  state_.With([&](State& state) {
    state.leads_from_copy = leads_from_copy;
    state.surveyed = last.name();
    state.snapshot = snapshot;
    state.signed_copy = signed_copy;
    if (!snapshot) state.until.reset();
  });
  const auto spans = TRY(TRY(Vault::Open(disk_, past_.directory, store_.keys))->Spans());
  state_.With([&](State& state) {
    state.from = spans.empty() ? std::nullopt : std::optional(spans.front().from + 999us);
    const bool current = !spans.empty() && spans.back().period == last.number();
    state.until = current ? std::optional(spans.back().to) : std::nullopt;
  });
  return {};
}

vault::SnapshotWriter::Options VaultKeeper::WriterOptions() const {
  vault::SnapshotWriter::Options options{now().age};
  for (const auto& [text, id] : state_.Get().damage) options.damaged.insert(id);
  return options;
}

bool VaultKeeper::StoreLateWal(const Sources& sources, const std::stop_token& stop) {
  next_late_wal_ = Now() + kBetweenLateWal;
  HeldFrames held(config_, inbox_, stop);
  const Outlook outlook = AllThatIsHeld(sources);
  const auto fetch = std::bind_front(&HeldFrames::Fetch, &held);
  auto stored = late_wal_.Step(outlook, fetch, now());
  if (!stored || *stored) branches_.Forget();
  Result<> noted;
  if (const State state = state_.Get(); state.caught_up && state.recording && outlook.heard &&
                                        state.recording->run == outlook.heard->beacon.run) {
    if (stored && !*stored) stored = branches_.Step(outlook, state.recording->run, fetch, now());
    noted = abandoned_runs_.Step(outlook, fetch);
  }
  if (stop.stop_requested()) return false;
  troubles_.Note("the vault has not noted a fork", noted);
  // A full vault has its own warning.
  if (stored || stored.error().code != kDiskFull)
    troubles_.Note("late WAL is not stored in the vault", stored);
  if (!stored) next_late_wal_ = Now() + kRetry;
  if (!stored || !*stored) return false;
  spdlog::info("{}", **stored);
  return true;
}

Result<bool> VaultKeeper::StoreCopies(const Recording& recording, const Outlook& outlook,
                                      const std::stop_token& stop) {
  const auto publish = [&](const vault::Period& period, vault::NewSnapshot copy) {
    return Publish(period, std::move(copy), stop);
  };
  return archiver_.Step(outlook, {recording.period.name(), recording.layout, recording.end}, WriterOptions(),
                        publish, stop);
}

bool VaultKeeper::SnapshotIfDue(Lifecycle& lifecycle, const std::stop_token& stop) {
  const State state = state_.Get();
  const bool requested = state.requests != answered_;
  const bool ready = state.recording && state.recording->period.name() == state.surveyed;
  const auto is_due = [&] {
    if (!state.snapshot || state.healing) return true;
    // Until there is more WAL, a new one would have the same name. It would also lack any withheld page.
    if (!state.snapshot->proven && !state.withholding)
      return state.recording->end > state.snapshot->id.consistent_at;
    const Lsn since = std::min(state.snapshot->id.consistent_at, state.recording->end);
    return vault::SnapshotIsDue(past_, now().age - state.snapshot->age, state.recording->end - since);
  };
  if (!requested && !(ready && Now() >= next_snapshot_ && is_due())) return false;
  const Result<Replica::Loan> loan = lifecycle.Lend();
  if (!ready || !loan || &loan->replica != state.recording->replica) {
    // A request outlasts the moments in which a mirror opens.
    if (requested && (state.full || Now() - state.requested_at > kRetry))
      Answer(state.requests,
             Fail(state.full.value_or(Error{"the mirror is not open, or is storing no WAL"})));
    return false;
  }
  const Instant began = Now();
  Result<std::string> outcome = TakeSnapshot(*loan, state, stop);
  if (!outcome && outcome.error().code == kCopiedFiles) outcome = TakeSnapshot(*loan, state, stop);
  if (requested) Answer(state.requests, outcome);
  // A restart of the standby ends a snapshot, and is no trouble of the vault's.
  const bool first_failure = !outcome && !snapshot_failed_;
  if (first_failure) spdlog::info("a snapshot for the vault has ended early: {}", outcome.error().message);
  if (!first_failure || outcome.error().code == kDiskFull)
    troubles_.Note("no snapshot is stored in the vault", outcome);
  snapshot_failed_ = !outcome;
  // A busy plant writes gigabytes in the usual pause.
  const bool busy = outcome && state.snapshot &&
                    state.recording->end >= state.snapshot->id.consistent_at + past_.wal_between_snapshots;
  const Duration pause = std::min(state.snapshot && !first_failure && !busy ? kRetry : 5s,
                                  std::min(past_.between_snapshots, past_.keep / 4));
  next_snapshot_ = Now() + pause + (outcome ? 0s : (Now() - began) * kRestPerFailure);
  return !outcome;
}

Result<std::string> VaultKeeper::TakeSnapshot(const Replica::Loan& loan, const State& state,
                                              const std::stop_token& stop) {
  std::stop_source either;
  const std::stop_callback on_stop(stop, [&] { either.request_stop(); });
  const std::stop_callback on_recall(loan.recalled, [&] { either.request_stop(); });
  const vault::StoppableDisk::Deadline deadline(either.get_token());
  TRY(space_.Check(kLeastRoom));
  const vault::Period& period = state.recording->period;
  const SnapshotId last =
      state.snapshot && state.snapshot->proven && !state.healing ? state.snapshot->id : SnapshotId();
  const Lsn after = last.signed_copy ? last.consistent_at - 1 : last.start;
  const std::pair start(state.databases, loan.replica.standby().Status().starts);
  const SnapshotOrder order{period, after, WriterOptions(), taken_in_ == start ? taken_ : SnapshotId(),
                            [&](Lsn end) { return AwaitWal(period, end, either.get_token()); }};
  const auto snapshot = TRY(SnapshotStandby(loan.replica, order, either.get_token()));
  const bool repeats = snapshot && disk_.Exists(period.PathOf(vault::SnapshotName(snapshot->id)));
  state_.With([&](State& latest) { latest.healing &= latest.damage != state.damage; });
  if (!snapshot || repeats)
    return "The last snapshot is of the plant's latest checkpoint, so none is needed.";
  TRY(Publish(period, *snapshot, either.get_token()));
  taken_ = snapshot->id;
  taken_in_ = start;
  return fmt::format("The vault has a snapshot for the moments from {} on.",
                     FormatLsn(snapshot->id.consistent_at));
}

Result<> VaultKeeper::AwaitRecorder(const vault::Period& period,
                                    const std::function<bool(const State&)>& done,
                                    const std::stop_token& stop) const {
  do {
    const State state = state_.Get();
    if (state.full) return Fail(*state.full);
    if (!state.recording || state.recording->period.name() != period.name()) break;
    if (done(state)) return {};
  } while (Sleep(50ms, stop));
  return Fail("its WAL could not be stored");
}

Result<> VaultKeeper::AwaitWal(const vault::Period& period, Lsn end, const std::stop_token& stop) const {
  const auto stored = [end, began = Now()](const State& state) {
    return state.recording->end > end || (state.recording->end == end && state.caught_up_at >= began);
  };
  return AwaitRecorder(period, stored, stop);
}

Result<> VaultKeeper::Publish(const vault::Period& period, vault::NewSnapshot snapshot,
                              const std::stop_token& stop) {
  // A copy of the vault takes only finished files, and must have the WAL of each snapshot that it takes.
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
  if (periods.empty() || periods.back().number() <= period.number()) {
    const uint64_t close = state_.With([](State& state) { return ++state.closes_asked; });
    close_asked_.Notify();
    TRY(AwaitRecorder(
        period, [&](const State& state) { return state.closes_done >= close; }, stop));
  }
  snapshot.snapshot.summary.age = now().age;  // It serves no moment at which it was still being taken.
  TRY(snapshot.snapshot.Publish(period, snapshot.id));
  ++published_;
  const char* const of_the_plant = snapshot.id.patch ? "the plant's patch" : "the plant's base copy";
  spdlog::info("the vault has stored {} of {}", snapshot.id.signed_copy ? of_the_plant : "a snapshot",
               FormatLsn(snapshot.id.start));
  return Survey();
}

Result<> VaultKeeper::RequestSnapshot() {
  const std::lock_guard lock(outcome_);
  if (!RealDisk().ReplaceFile(config_.data_dir / kOutcomeName, ""))
    return Fail("the mirror cannot write to its data_dir", "check its disk");
  state_.With([](State& state) {
    ++state.requests;
    state.requested_at = Now();
  });
  changed_.Notify();
  return {};
}

// A request that came meanwhile needs a snapshot of its own, whose outcome then answers both.
void VaultKeeper::Answer(uint64_t requests, const Result<std::string>& outcome) {
  const std::lock_guard lock(outcome_);
  answered_ = requests;
  if (state_.Get().requests != requests) return;
  const Json answer = outcome ? Json{{"done", *outcome}}
                              : Json{{"error", outcome.error().message}, {"hint", outcome.error().hint}};
  const Path path = config_.data_dir / kOutcomeName;
  if (!RealDisk().ReplaceFile(path, Dump(answer))) std::ignore = RealDisk().Remove(path);
}

// Notes that cannot be saved only make the next start scrub sooner.
void VaultKeeper::Scrub(const std::stop_token& stop) {
  const vault::StoppableDisk::Deadline deadline(stop);
  const Duration between = config_.standby.scrub_within;
  std::optional<VaultScrubNotes> notes = VaultScrubNotes::Load(config_.data_dir);
  if (!notes) {
    // Only a new vault is known to need no scrub yet.
    const bool is_new = vault::Period::List(store_).value_or(std::vector<vault::Period>()).empty();
    notes = {is_new ? WallNow() : WallTime()};
    std::ignore = notes->Save(config_.data_dir);
  }
  const Duration rested = WallNow() - notes->rested_since;
  const bool under_way = notes->place != vault::ScrubPlace();
  state_.With([&](State& state) {
    if (notes->passed) state.scrubbed_at = Now() - rested;
    if (under_way) state.damage = notes->damage;
  });
  // Damaged files may have been put back, so they are looked for at once.
  Duration pause = under_way || !notes->damage.empty() ? 0s : between - std::min(rested, between);
  while (Sleep(std::exchange(pause, between), stop)) {
    const Result<> outcome = ScrubOnce(*notes, stop);
    if (!stop.stop_requested()) troubles_.Note("the vault is not scrubbed", outcome);
    std::ignore = notes->Save(config_.data_dir);
  }
}

Result<> VaultKeeper::ScrubOnce(VaultScrubNotes& notes, const std::stop_token& stop) {
  TRY(Open());
  const double rate =
      std::max(kScrubBytesPerSecond, static_cast<double>(space_.used()) / Seconds(kLongestScrub));
  if (notes.place == vault::ScrubPlace()) notes.damage.clear();
  vault::ScrubOptions options{.from = notes.place};
  options.reached = [&, due = Now() + kBetweenScrubNotes](const vault::ScrubPlace& place) mutable {
    notes.place = place;
    if (Now() < due) return;
    due = Now() + kBetweenScrubNotes;
    std::ignore = notes.Save(config_.data_dir);
  };
  options.pace = [&, due = Now()](uint64_t bytes) mutable {
    due = std::max(due, Now() - 1s) + FromSeconds(static_cast<double>(bytes) / rate);
    return due - Now() > 10ms ? Sleep(due - Now(), stop) : !stop.stop_requested();
  };
  options.found = [&](const Error& error, vault::DataId data) {
    if (stop.stop_requested()) return;  // The read may have been abandoned.
    notes.damage[error.Text()] = data;
    state_.With([&](State& state) {
      if (!state.damage.emplace(error.Text(), data).second) return;
      state.healing = true;
      spdlog::error("{}", error.Text());
      config_.logbook->Note("vault", error.message);
    });
  };
  TRY(vault::Scrub(store_, options));
  notes = {WallNow(), true, {}, std::move(notes.damage)};
  state_.With([&](State& state) {
    state.damage = notes.damage;
    state.scrubbed_at = Now();
  });
  return {};
}

std::optional<WallTime> VaultKeeper::until() const {
  const State state = state_.Get();
  const bool growing = state.until && state.recording && state.recording->period.name() == state.surveyed;
  return growing ? state.recording->until : state.until;
}

void VaultKeeper::Describe(Json& status) const {
  const State state = state_.Get();
  const Instant stalled_since = state.stalled_since.value_or(Now());
  status["past"] = {
      {"bytes", space_.used()},
      {"room_bytes", state.room},
      {"full", state.full.has_value()},
      {"from_ms", Milliseconds(state.from)},
      {"until_ms", Milliseconds(until())},
      {"stored_lsn", state.recording ? Json(FormatLsn(state.recording->end)) : Json()},
      {"behind_seconds", Seconds(Now() - std::min(state.caught_up_at, stalled_since))},
      {"snapshot_lsn", state.snapshot ? Json(FormatLsn(state.snapshot->id.start)) : Json()},
      {"snapshot_seconds_ago", state.snapshot ? Json(Seconds(now().age - state.snapshot->age)) : Json()},
      {"signed_copy_lsn", state.signed_copy ? Json(FormatLsn(state.signed_copy->start)) : Json()},
      {"damaged_files", state.damage.size()},
      {"scrubbed_seconds_ago", state.scrubbed_at ? Json(Seconds(Now() - *state.scrubbed_at)) : Json()}};
  if (!state.caught_up) status["owed"].push_back("vault_wal");
  if (!state.snapshot) status["owed"].push_back("vault_snapshot");
  const Json::json_pointer last_copy("/plant/base_copy/run");
  if (status.contains(last_copy) && !status[last_copy].is_null() &&
      (!state.copies_stored_until || status[last_copy] != FormatRun(*state.copies_stored_until)))
    status["owed"].push_back("vault_copy");
  const auto warn = [&](const std::string& text) { status["warnings"].push_back(text); };
  if (const std::string text = troubles_.Text(); !text.empty()) warn(text);
  if (!state.failing && Now() - stalled_since > kLongStall) {
    warn(
        "the vault is behind the plant, and cannot store the WAL that has crossed yet. Hint: it goes on once "
        "the "
        "mirror does, or after a fork once the plant's new base copy has come");
  }
  if (!state.leads_from_copy && Now() - state.without_copy_since.value_or(Now()) > kCopyPatience) {
    warn(
        "the vault has no base copy of the plant's that leads to the present, so it cannot rebuild the "
        "plant. Hint: run `pgdiode resend --copy` on the plant side, or import a copy's disks again");
  }
  if (state.recording && !state.full && state.room < space_.used() / 10)
    warn("the vault is over 90% full. Hint: give it more room, or lower past.keep_days");
  if (!state.damage.empty())
    warn(state.damage.begin()->first + (state.damage.size() > 1 ? ". `pgdiode verify` lists others" : ""));
}

}  // namespace pgdiode
