#include "mirror/seeder.h"

#include "base/units.h"
#include "mirror/follower.h"
#include "mirror/succession.h"

namespace pgdiode {
namespace {

constexpr Duration kLogInterval = 10s;
constexpr Duration kStalledAfter = 1s;
constexpr Duration kShunAfterFailure = 2s;
constexpr Duration kShunAfterHalt = 1min;

// Zero if unknown.
uint64_t EstimatedSize(RunId copy, const Outlook& outlook) {
  const RunSummary* held = outlook.catalog.Find(copy);
  if (held && held->facts.copy_size > 0) return held->facts.copy_size;
  return outlook.heard && outlook.heard->beacon.copy.run == copy ? outlook.heard->beacon.copy.estimated_bytes
                                                                 : 0;
}

}  // namespace

Result<> FinishDatabase(Disk& disk, const Path& directory, const Branch& branch, const Verifier& verifier,
                        const std::function<Result<std::vector<Frame>>()>& frames) {
  TRY(Origin::Of(branch).Save(disk, PgdataOf(directory)));
  // The branch is written last. It is what makes the directory a database.
  return frames ? Follower::Create(disk, directory, branch, verifier, frames)
                : Follower::Create(disk, directory, branch);
}

void Seeder::Build(const Path& directory, bool must_lead_on) {
  if (directory_) return;
  directory_ = directory;
  must_lead_on_ = must_lead_on;
  tried_.clear();
  TryNext();
}

bool Seeder::Step() {
  if (attempt_) {
    if (const auto outcome = Watch()) Conclude(*outcome);
  }
  if (directory_ && !attempt_) TryNext();
  return directory_.has_value();
}

void Seeder::Cancel() {
  attempt_.reset();
  directory_.reset();
  context_.troubles.Set("building", "");
}

void Seeder::RejectLast(const Health& dead_end) {
  const std::string damage =
      dead_end.cause == kDamageCause ? dead_end.reason.substr(dead_end.reason.find(':') + 1) : "";
  repeats_ = std::exchange(last_damage_, damage) == damage && !damage.empty() ? repeats_ + 1 : 0;
  if (last_source_.empty()) return;
  // A sibling's next copy may differ, and WAL that was missing may turn up.
  const bool for_good = dead_end.needs_newer_copy && last_kind_ == SeedSource::Kind::kCopy;
  // Damage that keeps coming back is likely to lie in the source, but a bad disk may yet be replaced.
  const Duration pause = kShunAfterHalt * (1 << std::clamp(2 * (repeats_ - 2), 0, 10));
  shunned_until_[std::exchange(last_source_, "")] =
      for_good ? Instant::max() : context_.machine.now() + pause;
}

// An attempt can take long, so the order is worked out again after each.
void Seeder::TryNext() {
  Machine& machine = context_.machine;
  const MirrorSettings& settings = context_.settings;
  const Instant now = machine.now();
  const Outlook outlook = context_.sources.outlook(now).For(0);
  std::erase_if(shunned_until_, [&](const auto& shunned) { return shunned.second <= now; });
  for (const SeedSource& source :
       SeedOrder(outlook, settings.siblings.size(), must_lead_on_, settings.quick_replay)) {
    const bool copy = source.kind == SeedSource::Kind::kCopy;
    const std::string name =
        copy ? "base copy " + FormatRun(source.id) : "sibling " + settings.siblings[source.id];
    if (shunned_until_.contains(name) || std::count(tried_.begin(), tried_.end(), source) > 0) continue;
    tried_.push_back(source);
    last_source_ = name;
    last_kind_ = source.kind;
    progress_.With([&](Progress& progress) {
      progress = {progress.doing.empty() ? "starting to build" : progress.doing, 0,
                  copy ? EstimatedSize(source.id, outlook) : 0};
    });
    Attempt& attempt = attempt_.emplace(Attempt{.advanced_at = now, .logged_at = now});
    Result<> cleared = machine.disk().Remove(*directory_);
    if (cleared) cleared = machine.disk().MakeDirectories(*directory_);
    if (!cleared) return Conclude(cleared);
    if (copy) {
      attempt.fetcher = std::make_unique<CopyFetcher>(source.id, settings.verifier);
      attempt.pulls = machine.StartPulls(*attempt.fetcher);
    }
    attempt.transfer = copy ? machine.UnpackCopy(*attempt.fetcher, *directory_)
                            : machine.CopySibling(source.id, *directory_);
    return;
  }
  tried_.clear();
  if (outlook.plants == Plants::kTwo)
    return progress_.Set({"waiting for an operator to name one of two plants"});
  progress_.Set(
      {"waiting for a base copy that is whole and whose WAL is held. Hint: if the plant is not "
       "sending one, run `pgdiode resend --copy` there"});
}

std::optional<Result<>> Seeder::Watch() {
  Attempt& attempt = *attempt_;
  const Instant now = context_.machine.now();
  auto outcome = attempt.transfer->outcome();
  if (const uint64_t bytes = attempt.transfer->bytes(); std::exchange(attempt.bytes, bytes) != bytes) {
    attempt.advanced_at = now;
    const Progress latest{"building a database from " + last_source_, bytes, progress().estimated_bytes};
    progress_.Set(latest);
    if (now - attempt.logged_at >= kLogInterval) {
      attempt.logged_at = now;
      spdlog::info("{}: {}", latest.doing, FormatProgress(latest.bytes, latest.estimated_bytes));
    }
  }
  if (outcome || !attempt.fetcher || now - attempt.advanced_at < kStalledAfter) return outcome;
  const CopyFetcher& fetcher = *attempt.fetcher;
  if (fetcher.ended() || !CannotFinish(fetcher.copy(), fetcher.position(), context_.sources.outlook(now)))
    return std::nullopt;
  return Fail(fmt::format("it can no longer be completed, after {} MB", fetcher.position() / 1'000'000),
              "if the plant does not send another by itself, run `pgdiode resend --copy` there");
}

void Seeder::Conclude(const Result<>& outcome) {
  Machine& machine = context_.machine;
  const uint64_t bytes = attempt_->bytes;
  attempt_.reset();
  if (outcome) {
    spdlog::info("built a database from {}: {} MB", last_source_, bytes / 1'000'000);
    machine.Log("build", fmt::format("{} was built from {}", directory_->filename().string(), last_source_),
                false);
    return Cancel();
  }
  // A sibling that is down, or is itself empty, is no news.
  if (bytes > 0 || outcome.error().code == kDiskFull)
    context_.troubles.Set("building", last_source_ + ": " + outcome.error().Text());
  std::ignore = machine.disk().Remove(*directory_);
  shunned_until_[last_source_] = machine.now() + kShunAfterFailure;
}

}  // namespace pgdiode
