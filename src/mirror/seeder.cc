#include "mirror/seeder.h"

#include "base/units.h"
#include "mirror/succession.h"
#include "pagestore/control_file.h"
#include "pagestore/copy_piece.h"

namespace pgdiode {
namespace {

constexpr Duration kLogInterval = 10s;
constexpr Duration kStalledAfter = 1s;
constexpr Duration kFirstAnswers = 3s;  // After a start, for the receivers to say what they hold.
constexpr Duration kLookElsewhereAfter = 10s;
constexpr Duration kShunAfterFailure = 2s;
constexpr Duration kShunAfterHalt = 1min;
constexpr Duration kLongestWaitForSibling = 5min;
constexpr uint64_t kSpareBytes = 1'000'000'000;  // For the WAL that both databases take meanwhile.
constexpr uint64_t kLastBytes = 32 << 20;        // More than is written between two looks at the disk.
constexpr Lsn kSearchStep = 16 << 20;
constexpr const char* kNoNews = "no news";  // An Error::code: it goes on from what it has.
constexpr const char* kRoomHint = "make room, or run `pgdiode reseed --cancel`";

uint64_t BytesOf(const std::vector<RunSummary>& passes) {
  uint64_t bytes = 0;
  for (const RunSummary& pass : passes) bytes += ReachFrom(pass.held, 0);
  return bytes;
}

// Zero if unknown.
uint64_t EstimatedSize(RunId copy, const Outlook& outlook) {
  const RunSummary* held = outlook.catalog.Find(copy);
  if (held && held->facts.is_patch()) return held->held.empty() ? 0 : held->held.rbegin()->upper();
  if (held && held->facts.copy_size > 0) {
    uint64_t bytes = held->facts.copy_size;
    for (const EarlierPass& pass : EarlierPasses(*held, outlook.catalog.runs)) bytes += pass.bytes;
    return bytes;
  }
  return outlook.heard && outlook.heard->beacon.copy.run == copy ? outlook.heard->beacon.copy.estimated_bytes
                                                                 : 0;
}

}  // namespace

Result<> FinishDatabase(Disk& disk, const Path& directory, const Branch& branch) {
  TRY(Origin::Of(branch).Save(disk, PgdataOf(directory)));
  // The branch is written last. It is what makes the directory a database.
  return Follower::Create(disk, directory, branch);
}

void Seeder::Build(const Path& directory, bool must_lead_on, const std::optional<Path>& beside) {
  if (directory_) return;
  beside_bytes_ = beside ? std::optional(context_.machine.SizeOf(PgdataOf(*beside))) : std::nullopt;
  directory_ = directory;
  must_lead_on_ = must_lead_on;
  tried_.clear();
  TryNext();
}

void Seeder::SetPatient(std::optional<Patient> patient) {
  if (!patient || !patient_ || patient->checking || patient->replayed != patient_->replayed)
    patient_moved_at_ = context_.machine.now();
  patient_ = std::move(patient);
}

bool Seeder::Step() {
  if (attempt_) {
    if (const auto outcome = Watch()) Conclude(*outcome);
  }
  if (directory_ && !attempt_) TryNext();
  return directory_.has_value();
}

void Seeder::Stop() {
  attempt_.reset();
  directory_.reset();
  successor_.reset();
}

void Seeder::Cancel() {
  Stop();
  sibling_awaited_until_ = {};
  if (context_.troubles.Note("progress", workshop_.Clear()))
    context_.troubles.Note("progress", sibling_workshop_.Clear());
  context_.troubles.Set("building", "");
  context_.troubles.Set("room", "");
}

void Seeder::RejectLast(const Health& dead_end) {
  const std::string damage =
      dead_end.cause == kDamageCause ? dead_end.reason.substr(dead_end.reason.find(':') + 1) : "";
  repeats_ = std::exchange(last_damage_, damage) == damage && !damage.empty() ? repeats_ + 1 : 0;
  if (last_source_.empty()) return;
  // A sibling's next copy may differ, and WAL that was missing may turn up.
  const bool for_good = dead_end.needs_newer_copy && last_kind_ != SeedSource::Kind::kSibling;
  // Damage that keeps coming back is likely to lie in the source, but a bad disk may yet be replaced.
  const Duration pause = kShunAfterHalt * (1 << std::clamp(2 * (repeats_ - 2), 0, 10));
  shunned_until_[std::exchange(last_source_, "")] =
      for_good ? Instant::max() : context_.machine.now() + pause;
}

// What has been fetched of `passes` counts as held, whether or not a receiver still has it.
Outlook Seeder::OutlookWith(const std::vector<RunSummary>& passes) const {
  Outlook outlook = context_.sources.OutlookOfBranches(context_.machine.now());
  AddPasses(passes, outlook.catalog.runs);
  return outlook;
}

std::vector<SeedSource> Seeder::OrderOf(const Outlook& outlook) const {
  return SeedOrder(outlook, context_.settings.siblings.size(), must_lead_on_, context_.settings.quick_replay);
}

// A full disk would halt the database in service. A patch needs room only for what has changed.
Result<> Seeder::CheckRoom(const SeedSource& source, const Outlook& outlook,
                           const Workshop::Notes& notes) const {
  if (!beside_bytes_) return {};
  uint64_t size =
      source.kind == SeedSource::Kind::kSibling ? *beside_bytes_ : EstimatedSize(source.id, outlook);
  // An old copy grows by the WAL since, up to what the database is now.
  if (source.kind == SeedSource::Kind::kCopy)
    size =
        std::max(size, std::min(*beside_bytes_, size + WalSince(*outlook.catalog.Find(source.id), outlook)));
  const uint64_t needed = size + std::min(size, kSpareBytes);
  uint64_t room = context_.machine.FreeBytes();
  // These two give way as the disk fills.
  if (room < needed) room += context_.waiting_wal.bytes();
  if (const auto lent = outlook.borrowed.find(context_.machine.DiskId());
      room < needed && lent != outlook.borrowed.end())
    room += lent->second;
  if (room < needed && source.kind == SeedSource::Kind::kCopy && !notes.passes.empty())
    room += context_.machine.SizeOf(workshop_.pgdata());
  if (room < needed) room += context_.machine.SizeOf(sibling_workshop_.pgdata());
  if (room >= needed) return {};
  return Fail(fmt::format("a new database needs {} beside the old one, and the disk has {} to spare",
                          FormatBytes(static_cast<double>(needed)), FormatBytes(static_cast<double>(room))),
              kRoomHint);
}

Result<> Seeder::CheckRoomLeft() const {
  if (context_.machine.FreeBytes() >= kLastBytes) return {};
  return Fail(Error{"the disk has no room for it beside the old database", kRoomHint, kDiskFull});
}

Result<> Seeder::Start(const SeedSource& source, const std::vector<RunSummary>& passes) {
  Machine& machine = context_.machine;
  Attempt& attempt = *attempt_;
  TRY(machine.disk().Remove(*directory_));
  if (source.kind == SeedSource::Kind::kSibling) {
    attempt.transfer = machine.CopySibling(source.id, sibling_workshop_, *directory_);
    return {};
  }
  const bool in_workshop = !passes.empty() && passes.back().facts.basis.pieces;
  if (in_workshop && passes.front().held.empty()) TRY(workshop_.Clear());
  TRY(in_workshop ? workshop_.Make() : machine.disk().MakeDirectories(*directory_));
  attempt.wal_from = passes.back().facts.log_start;
  attempt.fetcher = std::make_unique<CopyFetcher>(passes, context_.settings.verifier, context_.settings.name);
  attempt.pulls = machine.StartPulls(*attempt.fetcher);
  if (source.kind == SeedSource::Kind::kPatch) {
    std::unique_ptr<PatchCheck> check = machine.CheckPatch(workshop_, *attempt.fetcher, *patient_);
    attempt.check = check.get();
    attempt.transfer = std::move(check);
  } else {
    attempt.transfer = in_workshop ? machine.Assemble(workshop_, *attempt.fetcher)
                                   : machine.UnpackCopy(*attempt.fetcher, *directory_);
  }
  return {};
}

std::string Seeder::NameOf(const SeedSource& source) const {
  return source.kind == SeedSource::Kind::kSibling ? "sibling " + context_.settings.siblings[source.id]
                                                   : "base copy " + FormatRun(source.id);
}

// Only the sibling that sent the workshop's pieces can tell which of its files have changed since.
void Seeder::PreferBegunSibling(std::vector<SeedSource>& order) const {
  const std::string begun = sibling_workshop_.sibling();
  const auto is_sibling = [](const SeedSource& source) { return source.kind == SeedSource::Kind::kSibling; };
  const auto found = std::ranges::find_if(order, [&](const SeedSource& source) {
    return is_sibling(source) && context_.settings.siblings[source.id] == begun;
  });
  if (found == order.end()) return;
  if (context_.machine.now() < sibling_awaited_until_) {
    order = {SeedSource(*found)};
  } else {
    std::rotate(std::ranges::find_if(order, is_sibling), found, found + 1);
  }
}

// An attempt can take long, so the order is worked out again after each.
void Seeder::TryNext() {
  Machine& machine = context_.machine;
  const Instant now = machine.now();
  std::erase_if(shunned_until_, [&](const auto& shunned) { return shunned.second <= now; });
  // A disk that fails for a moment must not cost what the workshop holds.
  const Result<Workshop::Notes> notes = workshop_.Load();
  if (!context_.troubles.Note("progress", notes)) return;
  successor_ = workshop_.Stocked(*notes) && notes->in_service ? notes->branch : std::nullopt;
  if (workshop_.Stocked(*notes)) {
    last_source_ = "base copy " + FormatRun(notes->branch->copy);
    last_kind_ = SeedSource::Kind::kCopy;
    if (shunned_until_.contains(last_source_)) return;
    progress_.With([&](Progress& progress) { progress.doing = "finishing a database from " + last_source_; });
    attempt_.emplace(Attempt{.finishing = true, .logged_at = now, .wal_from = notes->branch->tip.point.lsn});
    if (const Result<> cleared = machine.disk().Remove(*directory_); !cleared) return Conclude(cleared);
    attempt_->transfer = machine.Finish(workshop_, *directory_);
    return;
  }

  const Outlook outlook = OutlookWith(notes->passes).For(0);
  if (now - started_ < kFirstAnswers && !outlook.silent.empty())
    return progress_.Set({"asking the receivers for a base copy"});
  std::vector<SeedSource> order;
  if (patient_) order = PatchOrder(outlook, patient_->system_id, patient_->tip);
  if (!order.empty() && !patient_->ready) {
    if (now - patient_moved_at_ < kLookElsewhereAfter)
      return progress_.Set({"it has a patch, and waits until it has replayed up to the gap"});
    order.clear();  // At a gap, no WAL will come to free a replay that stands still.
  }
  std::ranges::copy(OrderOf(outlook), std::back_inserter(order));
  for (const SeedSource& source : order) {
    if (source.kind == SeedSource::Kind::kCopy &&
        ProspectOf(*outlook.catalog.Find(source.id), outlook) == Prospect::kReady)
      ready_copies_.insert(source.id);
  }
  PreferBegunSibling(order);
  Result<> room;
  for (const SeedSource& source : order) {
    const bool copy = source.kind != SeedSource::Kind::kSibling;
    const std::string name = NameOf(source);
    if (shunned_until_.contains(name)) continue;
    if (Result<> fits = CheckRoom(source, outlook, *notes); !fits) {
      room = std::move(fits);
      continue;
    }
    std::vector<RunSummary> passes;
    if (copy) passes = PassesToFetch(*outlook.catalog.Find(source.id), outlook.catalog.runs, notes->passes);
    if ((copy && passes.empty()) || std::count(tried_.begin(), tried_.end(), source) > 0) continue;
    tried_.push_back(source);
    context_.troubles.Note("room", room);
    last_source_ = name;
    last_kind_ = source.kind;
    const uint64_t kept = copy && !passes.front().held.empty() ? BytesOf(notes->passes) : 0;
    if (kept > 0) spdlog::info("going on with {}: {} MB are here already", name, kept / 1'000'000);
    progress_.With([&](Progress& progress) {
      progress = {progress.doing.empty() ? "starting to build" : progress.doing, kept,
                  copy ? EstimatedSize(source.id, outlook) : 0};
    });
    attempt_.emplace(Attempt{.kept_bytes = kept, .began_at = now, .advanced_at = now, .logged_at = now});
    if (const Result<> started = Start(source, passes); !started) Conclude(started);
    return;
  }
  tried_.clear();
  context_.troubles.Note("room", room);
  if (!room) return progress_.Set({"it does not begin, because " + room.error().Text()});
  if (outlook.plants == Plants::kTwo)
    return progress_.Set({"waiting for an operator to name one of two plants"});
  if (const auto lacking = WalThatAnImportLacks(outlook)) return progress_.Set({*lacking});
  progress_.Set({fmt::format(
      "waiting for a base copy that is whole and whose WAL is held. Hint: if none is on its way, "
      "over the link or on disks, run `pgdiode resend --copy` on the plant{}",
      patient_ ? fmt::format(", or `pgdiode resend --since {}` for a patch",
                             FormatLsn(machine.RestartPoint(patient_->pgdata)))
               : "")});
}

// Once the files are patched there is no way back. So the WAL that makes them consistent and lets readers
// in must be on this disk, and there must be room to replay it.
Result<bool> Seeder::ReadyPatch() {
  Attempt& attempt = *attempt_;
  Machine& machine = context_.machine;
  const Branch branch = attempt.fetcher->branch();
  if (!attempt.snapshot) attempt.snapshot.emplace(branch.layout, attempt.check->redo());
  FirstSnapshot& snapshot = *attempt.snapshot;
  // All of it may be for new pages.
  if (machine.FreeBytes() <
      attempt.bytes + (std::max(branch.pinned_until, snapshot.position()) - branch.tip.point.lsn))
    return Fail(Error{"the disk has no room to apply it", kRoomHint, kDiskFull});
  if (!attempt.wal) {
    TRY(Follower::Create(machine.disk(), workshop_.root(), branch));
    attempt.wal = TRY(Follower::Open(machine.disk(), workshop_.root(), context_.settings.verifier));
    if (!attempt.wal) return FailDamaged("its branch cannot be read back");
    attempt.pulls = machine.StartPulls(*attempt.wal);
  }
  attempt.wal->LimitAhead(machine.FreeBytes());
  const Lsn searched = snapshot.position();
  while (!snapshot.found() && snapshot.position() < searched + kSearchStep) {
    const auto chunk = TRY(attempt.wal->Read(snapshot.position(), Instant(), {}));
    if (!chunk) break;
    TRY(snapshot.Feed(chunk->bytes));
  }
  if (snapshot.position() > searched) return false;  // The room is checked again first.
  const LogView log = attempt.wal->view();
  const Lsn tip = log.tip.point.lsn;
  if (tip >= branch.pinned_until && snapshot.found() && !log.lost) {
    attempt.pulls.reset();
    TRY(attempt.wal->Sync());
    return true;
  }
  // It fetches only so far ahead of its reader.
  if (snapshot.found()) TRY(attempt.wal->Read(tip, Instant(), {}));
  if (!snapshot.found() && snapshot.position() >= branch.pinned_until) {
    progress_.With([](Progress& progress) {
      progress.doing =
          "it has a patch, and waits for a transaction with over 64 subtransactions to end on the plant";
    });
  }
  const Outlook outlook = OutlookWith(attempt.fetcher->PassesAfter(attempt.fetcher->position()));
  const RunSummary* run = outlook.catalog.Find(log.run);
  const bool may_come = outlook.answering == 0 || (run != nullptr && Holds(run->held, tip)) ||
                        ProspectOf(*outlook.catalog.Find(branch.copy), outlook) > Prospect::kDeadEnd;
  if (may_come && log.foreign.empty()) return false;
  return Fail("its WAL can no longer be had");
}

Result<> Seeder::TakePatient(bool in_service, const std::function<Result<>()>& before) {
  if (const Result<> confirmed = attempt_->check->Confirm(); !confirmed) {
    Conclude(confirmed);
    Stop();
    return {};
  }
  const Branch branch = attempt_->wal->branch();
  const Patient patient = *std::exchange(patient_, std::nullopt);
  Stop();
  const std::string text = fmt::format("{} patches the database in place, from {} to {}", last_source_,
                                       FormatLsn(patient.tip), FormatLsn(branch.pinned_until));
  spdlog::info("{}", text);
  context_.machine.Log("reseed", text, true);
  TRY(before());
  return workshop_.TakeForPatching(patient.pgdata, branch, in_service);
}

void Seeder::NoteProgress() {
  Attempt& attempt = *attempt_;
  const Instant now = context_.machine.now();
  const uint64_t bytes = attempt.transfer->bytes();
  const std::optional<Transfer::Stage> stage = attempt.transfer->stage();
  if (bytes == attempt.bytes && stage == attempt.stage) return;
  // The disk need not hold a sibling's pieces beside the plant's.
  if (attempt.fetcher && attempt.bytes == 0) std::ignore = sibling_workshop_.Clear();
  attempt.bytes = bytes;
  attempt.stage = stage;
  attempt.advanced_at = now;
  const Progress latest{
      (stage && stage->checking ? "checking the files from " : "building a database from ") + last_source_,
      stage ? stage->bytes : attempt.kept_bytes + bytes,
      stage ? stage->total_bytes : progress().estimated_bytes};
  progress_.Set(latest);
  if (now - attempt.logged_at < kLogInterval) return;
  attempt.logged_at = now;
  spdlog::info("{}: {}", latest.doing, FormatProgress(latest.bytes, latest.estimated_bytes));
}

// Disks can arrive while a copy creeps over the link. Each whole copy gets one such turn.
bool Seeder::IsOvertaken(const CopyFetcher& fetcher) {
  const Outlook outlook = OutlookWith(fetcher.PassesAfter(fetcher.position())).For(0);
  const RunSummary* own = outlook.catalog.Find(fetcher.copy());
  if (!own || ProspectOf(*own, outlook) != Prospect::kArriving) return false;
  const std::vector<SeedSource> order = OrderOf(outlook);
  const auto best = std::ranges::find(order, SeedSource::Kind::kCopy, &SeedSource::kind);
  return best != order.end() && ProspectOf(*outlook.catalog.Find(best->id), outlook) == Prospect::kReady &&
         ready_copies_.insert(best->id).second;
}

std::optional<Result<>> Seeder::Watch() {
  Attempt& attempt = *attempt_;
  const Instant now = context_.machine.now();
  auto outcome = attempt.transfer->outcome();
  NoteProgress();
  if (beside_bytes_ && !attempt.finishing) {
    if (Result<> room = CheckRoomLeft(); !room) return room;
  }
  if (outcome && *outcome && attempt.check) {
    const Result<bool> ready = ReadyPatch();
    if (!ready) return Fail(ready.error());
    attempt.patch_is_ready = *ready;
    return patient_ ? std::nullopt
                    : std::optional<Result<>>(Fail("the database is no longer halted at a gap"));
  }
  if (!outcome && attempt.fetcher && !attempt.check && now >= attempt.compare_at) {
    attempt.compare_at = now + kStalledAfter;
    if (IsOvertaken(*attempt.fetcher)) return Fail(Error{"a whole copy has come meanwhile", {}, kNoNews});
  }
  if (outcome || !attempt.fetcher || now - attempt.advanced_at < kStalledAfter) return outcome;
  const CopyFetcher& fetcher = *attempt.fetcher;
  const Outlook outlook = OutlookWith(fetcher.PassesAfter(fetcher.position()));
  if (fetcher.ended()) return std::nullopt;
  const auto is_another = [&](const SeedSource& source) {
    return source != SeedSource{SeedSource::Kind::kCopy, fetcher.copy()};
  };
  if (fetcher.refused() && std::ranges::any_of(OrderOf(outlook.For(0)), is_another))
    return Fail(Error{"it is not signed with a key that is accepted", {}, kNoNews});
  // Its pieces stay in the workshop, so a look at the sources before it costs nothing.
  if (!attempt.check && fetcher.basis().pieces && fetcher.position() == attempt.bytes &&
      now - attempt.advanced_at >= kLookElsewhereAfter) {
    const std::vector<SeedSource> order = OrderOf(outlook.For(0));
    if (!order.empty() && is_another(order.front()))
      return Fail(Error{"nothing more of it has come", {}, kNoNews});
  }
  if (!CannotFinish(fetcher.copy(), 0, outlook)) return std::nullopt;
  // The plant may have gone on in another pass, which its first frame will tell.
  const Beacon::Copy sending = outlook.heard ? outlook.heard->beacon.copy : Beacon::Copy{};
  const RunSummary* next = outlook.catalog.Find(sending.run);
  const bool known = next != nullptr && next->facts.is_copy;
  if (fetcher.basis().pieces && !known && sending.estimated_bytes > 0 && sending.first_held == 0)
    return std::nullopt;
  // The plant has given it up for one that the link does not carry, or has yet to begin.
  const bool replaced = sending.owed && !known && sending.run != fetcher.copy();
  const bool goes_on = replaced || std::ranges::any_of(outlook.catalog.runs, [&](const RunSummary& later) {
                         return later.facts.is_copy && later.facts.basis.parent == fetcher.copy();
                       });
  return Fail(Error{fmt::format("it can no longer be completed, after {} MB", fetcher.position() / 1'000'000),
                    "if the plant neither sends nor exports another, run `pgdiode resend --copy` there",
                    goes_on ? kNoNews : ""});
}

void Seeder::Conclude(const Result<>& outcome) {
  Machine& machine = context_.machine;
  const uint64_t bytes = attempt_->bytes;
  const bool finishing = attempt_->finishing;
  const bool assembled = attempt_->fetcher && attempt_->fetcher->basis().pieces;
  // Those that failed before a long wait for a copy may work by now.
  if (attempt_->fetcher && machine.now() - attempt_->began_at >= kLookElsewhereAfter) tried_.clear();
  const Duration took = attempt_->advanced_at - attempt_->began_at;
  attempt_.reset();
  if (outcome && assembled) return;  // The workshop is stocked, and finishing it is the next attempt.
  if (outcome) {
    spdlog::info("built a database from {}: {} MB", last_source_, progress().bytes / 1'000'000);
    machine.Log("build", fmt::format("{} was built from {}", directory_->filename().string(), last_source_),
                false);
    return Cancel();
  }
  const std::string& code = outcome.error().code;
  const bool for_good = (assembled || finishing) && (code == kMisfit || code == kDamaged);
  // A sibling that is down, or is itself empty, is no news.
  if ((bytes > 0 && code != kNoNews) || finishing || for_good || code == kDiskFull || code == kOldSibling) {
    const Error error = WithHint(outcome, for_good ? "run `pgdiode resend --copy` on the plant" : "").error();
    context_.troubles.Set("building", last_source_ + ": " + error.Text());
  }
  if (!finishing) std::ignore = machine.disk().Remove(*directory_);
  // What fills a disk may be what halts the database in service.
  if (for_good || (code == kDiskFull && !finishing && (beside_bytes_ || !assembled)))
    std::ignore = workshop_.Clear();
  if (code == kDiskFull ||
      (last_kind_ == SeedSource::Kind::kSibling && (code == kMisfit || code == kDamaged))) {
    std::ignore = sibling_workshop_.Clear();
  } else if (last_kind_ == SeedSource::Kind::kSibling && bytes > 0 && code != kRefusedWal) {
    // Waiting as long as the pieces took to come at most doubles what a sibling that stays away costs.
    sibling_awaited_until_ = machine.now() + kShunAfterFailure + std::min(took, kLongestWaitForSibling);
  }
  // A sibling's WAL is refused only after its whole database has been copied.
  const Duration rest =
      code == kRefusedWal || (code == kDiskFull && beside_bytes_) ? kShunAfterHalt : kShunAfterFailure;
  // The first damage may be this disk's, so only a second is held against the copy.
  const bool retry = for_good && (code == kDamaged || last_kind_ == SeedSource::Kind::kCopy) &&
                     once_damaged_.insert(last_source_).second;
  shunned_until_[last_source_] = for_good && !retry ? Instant::max() : machine.now() + rest;
}

}  // namespace pgdiode
