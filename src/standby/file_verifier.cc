#include "standby/file_verifier.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <regex>

#include "pagestore/control_file.h"

namespace pgdiode {
namespace {

// For WAL that no receiver is known to have. One may need this long to start.
constexpr Duration kPatienceForWal = 1min;
constexpr Duration kPatienceAtStop = 3s;
constexpr Duration kAfterTrouble = 1s;
constexpr Duration kIdlePause = 250ms;  // For what readers have found, which gives no signal.
constexpr size_t kMaxAlarms = 100;      // Readers can raise as many as they like.

}  // namespace

FileVerifier::FileVerifier(const DirectoryGuard::Options& options, WalFeed& feed,
                           std::function<void()> on_damage, const std::optional<PastInstance>& past)
    : pgdata_(options.pgdata),
      scrub_within_(options.scrub_within),
      lay_out_past_(past ? past->lay_out_files : nullptr),
      tap_(feed, options.pgdata),
      feed_(past ? feed : tap_),
      on_damage_(std::move(on_damage)),
      guard_(std::make_unique<DirectoryGuard>(options, tap_)) {}

Result<> FileVerifier::Clear(const std::stop_token& stop) {
  guard_.With([&](const auto& guard) { CollectAlarms(*guard); });  // Replay dies of a bad page.
  const Shared before = shared_.Get();
  if (before.condemned) return Fail(*before.damage);
  if (lay_out_past_) {
    overlay_ = TRY(lay_out_past_());
    shared_.With([](Shared& shared) { shared.summary.checks_reads = true; });
    return {};
  }
  const auto progress = [&](std::string doing) {
    shared_.With([&](Shared& shared) { shared.checking = std::move(doing); });
  };
  Result<> cleared = guard_.With([&](const auto& guard) -> Result<> {
    std::string missing;
    for (Instant deadline;; Sleep(100ms, stop)) {
      Result<> result = guard->Clear(before.alarms, progress, stop);
      shared_.With([&](Shared& shared) { shared.summary = guard->summary(); });
      if (result || result.error().code != kWalMissing || stop.stop_requested()) return result;
      if (std::exchange(missing, result.error().message) != result.error().message || tap_.Awaits())
        deadline = Now() + kPatienceForWal;
      if (Now() > deadline) return FailDamaged(missing);
      progress(missing);
    }
  });
  progress("");
  if (!cleared) {
    if (cleared.error().code == kDamaged) NoteDamage(cleared.error().message);
    return cleared;
  }
  shared_.With([](Shared& shared) {
    shared = {.summary = std::move(shared.summary), .withheld = std::move(shared.withheld)};
  });
  return {};
}

int FileVerifier::page_map() {
  if (lay_out_past_) return overlay_;
  return guard_.With([](const auto& guard) { return guard->page_map(); });
}

void FileVerifier::Guard(std::optional<uint64_t> disk_reserve_bytes) {
  if (lay_out_past_) return;
  guard_.With([&](const auto& guard) { images_.emplace(pgdata_, guard->waypoints(), disk_reserve_bytes); });
  shared_.With([](Shared& shared) { shared.cleared = true; });
  thread_ = StartThread("standby-files", [this](const std::stop_token& stop) { Run(stop); });
}

void FileVerifier::Release() {
  if (lay_out_past_) return;
  shared_.With([](Shared& shared) { shared.cleared = shared.consistent = false; });
  thread_ = {};
  images_.reset();
  Signal done;
  const std::jthread resting = StartThread("standby-files", [&](const std::stop_token& stop) {
    const Result<> rested = guard_.With([&](const auto& guard) { return guard->Rest(stop); });
    if (!rested)
      spdlog::info("the next start will have more of its files to check: {}", rested.error().message);
    done.Notify();
  });
  done.Wait(0, Now() + kPatienceAtStop);
}

void FileVerifier::Run(const std::stop_token& stop) {
  for (std::vector<std::string> logged; !stop.stop_requested(); LogWarnings(logged)) {
    const uint64_t seen = tap_.news().count();
    const bool was_idle = IsIdle(tap_.Given());
    Instant next_check;
    const Result<Instant> next = guard_.With([&](const auto& guard) {
      Result<Instant> worked = Work(*guard, stop);
      next_check = guard->next_check();
      // After damage, `checks_reads` must not let a reader in.
      if (worked || worked.error().code != kDamaged)
        shared_.With([&](Shared& shared) { shared.summary = guard->summary(); });
      return worked;
    });
    if (!next && next.error().code == kDamaged) return NoteDamage(next.error().message);
    if (stop.stop_requested()) return;
    shared_.With([&](Shared& shared) {
      shared.trouble = next ? std::nullopt : std::optional(next.error());
      shared.has_worked = true;
    });
    const Instant due = next ? std::max(*next, Now() + 100us) : Now() + kAfterTrouble;
    if (next && was_idle && IsIdle(tap_.Given()))
      tap_.news().Wait(seen, std::min(next_check, Now() + kIdlePause), stop);
    if (Now() < due) Sleep(due - Now(), stop);
  }
}

bool FileVerifier::IsIdle(Lsn given) const {
  return shared_.With([&](const Shared& shared) {
    const DirectoryGuard::Summary& summary = shared.summary;
    return shared.consistent && shared.replayed >= given && shared.alarms.empty() && summary.checks_reads &&
           !summary.check_deferred && !summary.awaits_tags && summary.wrong_maps.empty() &&
           (!shared.withheld || *shared.withheld == summary.withheld);
  });
}

Result<Instant> FileVerifier::Work(DirectoryGuard& guard, const std::stop_token& stop) {
  if (const auto pages = shared_.With([](const Shared& shared) { return shared.withheld; }))
    TRY(guard.Withhold(*pages));
  CollectAlarms(guard);
  const std::optional<PageAlarm> alarm = shared_.With([&](Shared& shared) -> std::optional<PageAlarm> {
    if (!shared.consistent || shared.alarms.empty()) return std::nullopt;
    return *shared.alarms.begin();
  });
  if (alarm) {
    TRY(guard.Answer(*alarm, stop));
    shared_.With([&](Shared& shared) { shared.alarms.erase(*alarm); });
  }
  guard.NoteBacklog(shared_.With([](const Shared& shared) { return shared.delay.HasBacklog(Now()); }));
  return guard.Work(shared_.With([](const Shared& shared) { return shared.replayed; }), stop);
}

void FileVerifier::LogWarnings(std::vector<std::string>& logged) const {
  StandbyStatus status;
  Describe(status);
  if (status.warnings == logged) return;
  logged = std::move(status.warnings);
  if (!logged.empty()) spdlog::warn("{}", fmt::join(logged, "; "));
}

void FileVerifier::NoteDamage(const std::string& what) {
  const Error damage{"its database cannot be trusted: " + what,
                     "it builds a new one by itself; check this machine's disk, and what else writes there"};
  const bool news = shared_.With([&](Shared& shared) {
    return std::exchange(shared.damage, damage).value_or(Error{}).message != damage.message;
  });
  on_damage_();
  if (news) spdlog::error("{}", damage.Text());
}

void FileVerifier::CollectAlarms(DirectoryGuard& guard) {
  for (const PageAlarm& alarm : guard.TakeAlarms()) {
    shared_.With([&](Shared& shared) {
      if (shared.alarms.size() < kMaxAlarms) shared.alarms.insert(alarm);
    });
  }
}

void FileVerifier::NoteStatus(const StandbyStatus& status) {
  shared_.With([&](Shared& shared) {
    shared.consistent |= status.consistent;
    shared.replayed = status.replayed;
    shared.delay.Observe(status.flushed, status.replayed, Now());
  });
}

void FileVerifier::JudgeFailure() {
  const Result<> judged = guard_.With([](const auto& guard) { return guard->JudgeFailure(); });
  if (!judged && judged.error().code == kDamaged) NoteDamage(judged.error().message);
}

void FileVerifier::NoteRepeatedFailure(const std::string& complaint) {
  if (lay_out_past_) return;
  // Files that the server checks itself, and directories that are gone. Its WAL is simply streamed again.
  static const std::regex of_its_files(
      "references to invalid pages|two-phase state|checksum does not match value stored in file|replication "
      "checkpoint has wrong|backup_label|too few bytes|could not (open|access|create) .*No such file");
  if (complaint.find("pg_wal") != std::string::npos || !std::regex_search(complaint, of_its_files)) return;
  NoteDamage("the standby keeps failing with " + complaint);
  shared_.With([](Shared& shared) { shared.condemned = true; });
}

template <typename Use>
auto FileVerifier::IfChecked(Use use) {
  const auto fit = [&] {
    StandbyStatus status;
    Describe(status);
    return status.checked;
  };
  // Clear() can hold the guard for hours, and may have begun between these two looks.
  const auto unfit = [] {
    return std::invoke_result_t<Use, DirectoryGuard&>(Fail("its files are not checked"));
  };
  if (!fit()) return unfit();
  return guard_.With([&](const auto& guard) { return fit() ? use(*guard) : unfit(); });
}

Result<ByteSource> FileVerifier::Export(const std::stop_token& stop) {
  return IfChecked([&](DirectoryGuard& guard) { return guard.Export(stop); });
}

Result<std::optional<Bytes>> FileVerifier::ReadChecked(const std::string& path, uint32_t first_page, Lsn redo,
                                                       const std::stop_token& stop) {
  auto bytes =
      IfChecked([&](DirectoryGuard& guard) { return guard.ReadChecked(path, first_page, redo, stop); });
  if (!bytes && bytes.error().code == kDamaged) NoteDamage(bytes.error().message);
  return bytes;
}

void FileVerifier::Condemn(const std::string& what) {
  guard_.With([&](const auto& guard) { guard->Condemn(what); });
  NoteDamage(what);
}

WithheldPages FileVerifier::withheld() const {
  return shared_.With([](const Shared& shared) { return shared.withheld.value_or(shared.summary.withheld); });
}

void FileVerifier::Withhold(const WithheldPages& seen, const WithheldPages& pages) {
  shared_.With([&](Shared& shared) {
    if (shared.withheld.value_or(shared.summary.withheld) == seen) shared.withheld = pages;
  });
  if (pages != seen) tap_.news().Notify();
}

bool FileVerifier::WithholdCopy(Lsn record) {
  return shared_.With([&](Shared& shared) {
    if (shared.summary.check_deferred || shared.summary.awaits_tags) return false;
    const WithheldPages before = shared.withheld.value_or(shared.summary.withheld);
    if (before.empty()) return true;
    const auto traced = shared.summary.file_copies.upper_bound(record);
    if (traced == shared.summary.file_copies.end()) return false;
    const effect::Directory& copy = traced->second;
    WithheldPages& pages = shared.withheld.emplace(before);
    for (const auto& [path, set] : before) {
      if (FileName::Of(path).directory == copy.source)
        pages[copy.path + path.substr(copy.source.size())] += set;
    }
    return pages == shared.summary.withheld;
  });
}

bool FileVerifier::damaged() const {
  return shared_.With([](const Shared& shared) { return shared.damage.has_value(); });
}

DirectoryGuard::Databases FileVerifier::databases() const {
  return shared_.With([](const Shared& shared) { return shared.summary.databases; });
}

Lsn FileVerifier::ImagesFrom(Lsn until) const {
  return shared_.With([&](const Shared& shared) {
    return shared.summary.traced_to >= until ? shared.summary.images_from : until;
  });
}

std::optional<Lsn> FileVerifier::verified_from() const {
  return shared_.With([](const Shared& shared) {
    return shared.summary.checks_reads ? std::optional(shared.summary.open_from) : std::nullopt;
  });
}

std::optional<RestartCause> FileVerifier::restart_cause(bool caught_up) const {
  return shared_.With([&](const Shared& shared) {
    const bool useful =
        shared.has_worked && shared.consistent && (caught_up || !shared.summary.restart_when_current);
    return useful || shared.summary.check_deferred ? shared.summary.restart_for : std::nullopt;
  });
}

void FileVerifier::Describe(StandbyStatus& status) const {
  shared_.With([&](const Shared& shared) {
    const DirectoryGuard::Summary& summary = shared.summary;
    status.damage = shared.damage;
    status.checked = shared.cleared && !shared.damage && !shared.trouble && !summary.unproven &&
                     !summary.check_deferred && summary.forbidden.empty();
    status.unproven = summary.unproven;
    status.flags_pages = summary.flags_pages;
    status.checking = shared.checking;
    status.scrubbed_at = summary.scrubbed_at;
    status.backlog = shared.delay.HasBacklog(Now());
    status.wal_needed_from = summary.wal_needed_from;
    if (shared.damage) status.open = false;
    if (shared.trouble)
      status.warnings.push_back("its files are not being checked: " + shared.trouble->Text());
    if (!summary.forbidden.empty()) {
      status.warnings.push_back(
          fmt::format("it may not read {} of its files, such as {}. Hint: check who owns them",
                      summary.forbidden.size(), summary.forbidden.front()));
    }
    if (shared.has_worked && shared.consistent && !summary.checks_reads) {
      status.awaiting = "its pages cannot be checked yet: " +
                        (shared.trouble ? shared.trouble->Text()
                                        : "the checks have yet to follow all WAL that the standby has had");
    }
    if (shared.cleared && summary.scrubbed_at && WallNow() - *summary.scrubbed_at > scrub_within_) {
      status.warnings.emplace_back("its scrub is overdue");
    } else if (summary.scrub_late) {
      status.warnings.push_back(ScrubPlan::LateWarning("scrub"));
    }
    if (summary.unproven) {
      status.warnings.emplace_back(
          "a release before 0.4.0 built its database, which cannot be proven sound. It seeds no sibling, and "
          "serves until a new one is built. Hint: if none is being built, run `pgdiode resend --copy` on the "
          "plant");
    }
    if (!summary.wrong_maps.empty()) {
      status.warnings.push_back(
          fmt::format("index-only scans are slower until it has cleared wrong bits in {}. Hint: "
                      "if every mirror "
                      "says so, run VACUUM (DISABLE_PAGE_SKIPPING) on those tables on the plant",
                      fmt::join(summary.wrong_maps, ", ")));
    }
    if (!summary.no_waypoint.empty())
      status.warnings.push_back("it has no recent waypoint, so a crash would close it for longer: " +
                                summary.no_waypoint);
    if (!summary.mistake.empty()) {
      status.warnings.push_back(fmt::format(
          "a rebuild has shown that this is no damage, but pgdiode's mistake: {}. Hint: report it",
          summary.mistake));
    }
    // Until then, they may be pages that the copy read while they were being written.
    if (shared.consistent && !summary.rotten.empty()) {
      status.warnings.push_back(fmt::format(
          "the plant's own disk has bad pages, which readers cannot read here either: {}. Hint: repair or "
          "rewrite those relations on the plant",
          fmt::join(summary.rotten, ", ")));
    }
  });
}

}  // namespace pgdiode
