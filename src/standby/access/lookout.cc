#include "standby/access/lookout.h"

#include <algorithm>

#include "standby/access/other_cluster.h"
#include "standby/access/withdrawals.h"
#include "standby/process/spell.h"

namespace pgdiode {
namespace {

constexpr Duration kStillWithWal = 500ms;  // More than a conflict costs on a live mirror.
constexpr Duration kStillWithout = 3s;     // The plant commits each second, so this mirror may have halted.
constexpr Duration kPollInterval = 200ms;
constexpr Duration kIdleInterval = 500ms;
constexpr Duration kReplayDue = 3s;
constexpr Duration kReportDue = 5s;
constexpr Duration kRepairDue = 5s;
// A report bears a position that the plant may not have flushed yet.
constexpr Duration kFlushDue = 1s;
// So much is read again on both sides of a hole, for the records that cross its ends.
constexpr Lsn kOverlap = WalFilter::kMaxHeldBytes;
constexpr size_t kMostUpdates = 100'000;
constexpr Lsn kNothingReplayed = kOfEarlierHistory - 1;

size_t ForgetUpTo(auto& found, Lsn position) {
  return std::erase_if(found, [&](const auto& entry) { return entry.second <= position; });
}

void ForgetBeyond(auto& found, Lsn position) {
  std::erase_if(found, [&](const auto& entry) { return entry.second > position; });
}

void ForgetKeysBeyond(auto& found, Lsn position) { found.erase(found.upper_bound(position), found.end()); }

}  // namespace

Lookout::Lookout(const WalLayout& layout, int major_version, WalFeed& replayable, OpenWalAhead open,
                 const std::optional<OtherHistory>& other)
    : layout_(layout), major_version_(major_version), replayable_(replayable), other_(other) {
  shared_.With([&](Shared& shared) { shared.found.of_other_history = other.has_value(); });
  if (!open) {
    shared_.With([](Shared& shared) { shared.changed = shared.found.looked = true; });
    return;
  }
  thread_ = StartThread("standby-lookout",
                        [this, open = std::move(open)](const std::stop_token& stop) { Run(open, stop); });
}

// A new version may be a mere renewal, so the WAL gets a moment to tell.
void Lookout::Shared::JudgeVersions(Instant now) {
  std::set<Oid> unverified;
  const Lsn judged = alterations.empty() ? unbroken : std::min(unbroken, alterations.begin()->first - 1);
  std::erase_if(versions, [&](const auto& entry) {
    const auto& [role, heard] = entry;
    const auto version = found.rights.find({0, Securable::kRoleVersion, role});
    if (version == found.rights.end()) return true;
    const bool due = at_gap || (role != kPublic && now > heard + kReplayDue);
    if (found.unverified.contains(role) ? version->second.at > judged : due && version->second.at > unbroken)
      unverified.insert(role);
    return false;
  });
  changed |= std::exchange(found.unverified, unverified) != unverified;
}

// In another history, every role's version is compared with the standby's. But where the WAL has told what
// became of a role, its version from before that WAL is enough.
Revocations Lookout::Shared::Publish() const {
  Revocations published = found;
  if (!found.of_other_history) return published;
  const bool other_cluster = IsOfAnotherCluster(found.rights);
  if (!other_cluster) {
    // What the plant has lost, and not dropped, stays open so that it can be dumped.
    std::erase_if(published.rights, [](const auto& entry) { return TellsOfDrops(entry.first); });
    published.rights.merge(DropsIn(found.rights));
  }
  for (auto& [securable, holders] : published.rights) {
    if (securable.kind != Securable::kRoleVersion || (securable.oid == kPublic && !other_cluster)) continue;
    const bool verified = published.unverified.insert(securable.oid).second && !other_cluster;
    if (verified && first_versions.contains(securable)) holders.rights = first_versions.at(securable).rights;
  }
  return published;
}

void Lookout::Shared::NoteFirstVersion(const Securable& securable, const Holders& holders) {
  if (securable.kind == Securable::kRoleVersion && origin &&
      (holders.at <= *origin || !first_versions.contains(securable)))
    first_versions[securable] = holders;
}

Lsn Lookout::OwnEnd() { return other_ ? kNothingReplayed : replayable_.end().lsn; }

std::shared_ptr<const Revocations> Lookout::Tend(Lsn replayed) {
  if (other_) replayed = kNothingReplayed;
  const Instant now = Now();
  const bool moved = std::exchange(replayed_, replayed) != replayed;
  if (moved) moved_at_ = now;
  // The first round after a quiet time begins as new WAL is sent, so one sight of such WAL means nothing.
  const bool behind = OwnEnd() > replayed;
  const bool stays_behind = std::exchange(behind_, behind) && behind;
  const bool still = now - moved_at_ > (stays_behind ? kStillWithWal : kStillWithout);
  shared_.With([&](Shared& shared) {
    shared.replayed = replayed;
    bool looking = shared.look_from.has_value();
    if (still || now >= goal_due_) {
      looking = still || (looking && replayed < goal_);
      goal_ = shared.position;
      goal_due_ = now + 1s;
    }
    looking |= !shared.found.looked || other_;
    if (looking && !shared.look_from) begun_.Notify();
    shared.look_from = looking ? std::optional(replayed) : std::nullopt;

    Revocations& found = shared.found;
    std::erase_if(shared.alterations, [&](const auto& entry) {
      const auto& [found_at, roles] = entry.second;
      if (now < std::min(found_at, moved_at_) + kReplayDue) return false;
      for (const uint32_t role : roles) found.roles[role] = std::max(found.roles[role], entry.first);
      return shared.changed = true;
    });
    shared.JudgeVersions(now);
    shared.awaited.erase(shared.awaited.begin(), shared.awaited.upper_bound(replayed));
    const bool unreported = !shared.awaited.empty() && now > shared.awaited.begin()->second + kReportDue;
    shared.changed |= std::exchange(found.unreported, unreported) != unreported;
    if (!moved && !shared.changed) return;
    found.role_updates.erase(found.role_updates.begin(), found.role_updates.upper_bound(replayed));
    const size_t forgotten =
        ForgetUpTo(found.dropped, replayed) + ForgetUpTo(found.roles, replayed) +
        ForgetUpTo(found.memberships, replayed) +
        std::erase_if(found.rights, [&](const auto& entry) { return entry.second.at <= replayed; });
    if (std::exchange(shared.changed, false) || forgotten > 0) {
      published_ = std::make_shared<Revocations>(shared.Publish());
      shared.unsaved = other_ ? std::make_shared<Revocations>(found) : published_;
      if (!looking) begun_.Notify();  // To save it.
    }
  });
  return published_;
}

void Lookout::Run(const OpenWalAhead& open, const std::stop_token& stop) {
  const std::unique_ptr<WalAhead> wal = open(other_, stop);
  Note(wal->TakeRights());
  shared_.With([](Shared& shared) {
    for (const auto& version : shared.versions) shared.found.unverified.insert(version.first);
  });
  Spell holed;
  Spell failing;
  bool begun = false;
  while (!stop.stop_requested()) {
    const uint64_t seen = begun_.count();
    const std::optional<Lsn> from = shared_.With([](const Shared& shared) { return shared.look_from; });
    TakeReports(*wal);
    // With no receiver there is nothing to learn, and the mirror must open all the same.
    const Intervals held = from ? wal->Survey().value_or(Intervals()) : Intervals();
    if (other_ && !held.empty() && !begun) {
      begun = true;
      read_ += Interval(0, held.begin()->lower());
      shared_.With([&](Shared& shared) { shared.origin = held.begin()->lower(); });
    }
    const bool whole = !from || Read(*wal, held, *from, stop);
    failing.Set(!whole);
    // The mirror's own spool may have what no receiver has any more.
    const Lsn beyond = std::max(from.value_or(0), OwnEnd());
    const bool has_hole = from && NextAbove(read_, ReachFrom(read_, beyond));
    holed.Set(has_hole);
    const bool at_gap = has_hole && wal->IsLost(ReachFrom(read_, beyond));
    NoteUnbroken();
    shared_.With([&](Shared& shared) {
      shared.at_gap = at_gap;
      const bool hole = holed.Over(kRepairDue);
      shared.changed |= std::exchange(shared.found.hole, hole) != hole;
      if (from && (whole || failing.Over(kRepairDue)))
        shared.changed |= !std::exchange(shared.found.looked, true);
    });
    const bool ahead = other_ || ForgetAbandoned(*wal);
    Save(*wal);
    begun_.Wait(seen, Now() + (from || ahead ? kPollInterval : kIdleInterval), stop);
  }
  Save(*wal);
}

bool Lookout::Read(WalAhead& wal, const Intervals& held, Lsn from, const std::stop_token& stop) {
  read_ += Interval(0, from);
  bool whole = true;
  for (const Interval& stretch : held - read_) {
    const Interval around = *held.find(stretch.lower());
    if (!filter_ || next_ != stretch.lower())
      BeginAt(std::max(around.lower(), stretch.lower() - std::min(stretch.lower(), kOverlap)));
    while (next_ < std::min(around.upper(), stretch.upper() + kOverlap) && !stop.stop_requested()) {
      const auto replayed = shared_.With([](const Shared& shared) { return shared.look_from; });
      if (!replayed) return whole;
      if (*replayed > next_ + 2 * kOverlap) {
        BeginAt(*replayed - kOverlap);
        continue;
      }
      const std::optional<WalFeed::Chunk> chunk = wal.ReadFrom(next_);
      whole &= chunk.has_value();
      if (!chunk) break;
      next_ += chunk->bytes.size();
      if (!other_ || other_->system_id == layout_.system_id) Scan(*chunk);
      TakeReports(wal);
      read_ += Interval(chunk->start, next_);
      NoteUnbroken();
    }
  }
  return whole;
}

// If the plant's WAL ends before what was read here earlier, the plant has lost that, and replay will never
// get to it.
bool Lookout::ForgetAbandoned(WalAhead& wal) {
  const Lsn furthest = shared_.With([](const Shared& shared) {
    Lsn most = shared.position;
    for (const auto& [securable, holders] : shared.found.rights) most = std::max(most, holders.at);
    for (const auto& [role, at] : shared.found.roles) most = std::max(most, at);
    return most;
  });
  if (std::exchange(furthest_, furthest) != furthest) furthest_at_ = Now();
  const Lsn own = replayable_.end().lsn;
  if (furthest <= own) return false;
  const Lsn end = std::max(own, wal.PlantsEnd(furthest_at_ + kFlushDue).value_or(furthest));
  if (end >= furthest) return true;

  wal.Abandon(end);
  read_.clear();  // The plant's new WAL has the same positions.
  filter_.reset();
  shared_.With([&](Shared& shared) {
    Revocations& found = shared.found;
    std::erase_if(found.rights, [&](const auto& entry) { return entry.second.at > end; });
    ForgetBeyond(found.roles, end);
    ForgetBeyond(found.memberships, end);
    ForgetBeyond(found.dropped, end);
    ForgetKeysBeyond(found.role_updates, end);
    ForgetKeysBeyond(shared.awaited, end);
    ForgetKeysBeyond(shared.alterations, end);
    shared.position = std::min(shared.position, end);
    shared.unbroken = 0;
    shared.reported = std::min(shared.reported, own);
    shared.changed = true;
  });
  return true;
}

void Lookout::NoteUnbroken() {
  shared_.With([&](Shared& shared) { shared.unbroken = ReachFrom(read_, shared.replayed); });
}

void Lookout::Save(WalAhead& wal) {
  const auto found = shared_.With([](Shared& shared) { return std::exchange(shared.unsaved, {}); });
  if (!found) return;
  RightsReport notes = found->rights;
  // A start takes it for a gap.
  if (!found->unverified.contains(kPublic) && !IsOfAnotherCluster(notes)) notes.erase(kAllRoleVersions);
  for (const auto& [role, at] : found->roles) notes[{0, Securable::kAltered, role}].at = at;
  wal.Remember(notes);
}

// Records can be found only from a page's header on.
void Lookout::BeginAt(Lsn lsn) {
  next_ = lsn;
  updates_.clear();
  const Lsn page = (lsn + layout_.page_bytes - 1) / layout_.page_bytes * layout_.page_bytes;
  filter_.emplace(layout_, major_version_, page, page);
}

void Lookout::Scan(const WalFeed::Chunk& chunk) {
  const Lsn end = chunk.start + chunk.bytes.size();
  while (filter_->position() < end) {
    const Lsn at = filter_->position();
    const Lsn until = std::min(end, at - at % layout_.page_bytes + layout_.page_bytes);
    const auto pieces = filter_->Feed(ByteView(chunk.bytes).subspan(at - chunk.start, until - at),
                                      [&](const WalRecord& record, ByteView whole) { Note(record, whole); });
    // As at a fork.
    if (!pieces || filter_->dead_end()) {
      BeginAt(until);
      next_ = end;
      continue;
    }
    for (const WalFilter::Piece& piece : *pieces) {
      if (piece.commit) Note(*piece.commit);
    }
  }
  shared_.With([&](Shared& shared) { shared.position = std::max(shared.position, end); });
}

void Lookout::Note(const WalRecord& record, ByteView whole) {
  // If pg_authid moves to another file, an update of the old one must not stand for a later one.
  if (record.rmid == pg::kRmRelmapId) updates_.clear();
  if (record.rmid != pg::kRmHeapId) return;
  if (auto update = ParseSharedRowUpdate(record.info, whole, major_version_))
    updates_.emplace(record.end, std::move(*update));
  if (updates_.size() > kMostUpdates) updates_.erase(updates_.begin());
}

// What is read late, or again, must not undo what is known.
void Lookout::Note(const CatalogCommit& commit) {
  const CatalogChange& change = commit.change;
  std::vector<std::pair<uint32_t, uint32_t>> dropped;
  // Only a table with a grant is in an outline, so most temporary ones need not be remembered.
  if (change.drops_files && change.grants) {
    for (const uint32_t table : change.others) {
      if (CreatesOrDrops(change, table)) dropped.emplace_back(change.database, table);
    }
  }
  std::vector<SharedRowUpdate> updates;
  while (!change.roles.empty() && !updates_.empty() && updates_.begin()->first < commit.end)
    updates.push_back(std::move(updates_.extract(updates_.begin()).mapped()));
  shared_.With([&](Shared& shared) {
    if (!updates.empty()) shared.found.role_updates.try_emplace(commit.end, std::move(updates));
    const auto note = [&](const auto& keys, auto& found) {
      for (const auto& key : keys) found[key] = std::max(found[key], commit.end);
      shared.changed |= !keys.empty();
    };
    if (!shared.found.looked) {
      note(change.roles, shared.found.roles);
    } else if (!change.roles.empty()) {
      shared.alterations.try_emplace(commit.end, Now(), change.roles);
    }
    note(dropped, shared.found.dropped);
    if (commit.end <= shared.reported) return;
    note(change.memberships, shared.found.memberships);
    // Commits that are found together are awaited as one.
    Instant found = Now();
    if (!shared.awaited.empty() && shared.awaited.rbegin()->first >= commit.end) return;
    if (!shared.awaited.empty() && found < shared.awaited.rbegin()->second + kPollInterval)
      found = shared.awaited.extract(std::prev(shared.awaited.end())).mapped();
    shared.awaited.emplace(commit.end, found);
  });
}

void Lookout::TakeReports(WalAhead& wal) {
  Note(wal.TakeRights());
  const Lsn replayed = shared_.With([](const Shared& shared) { return shared.replayed; });
  if (replayed == 0) return;
  for (RightsReport& report : wal.TakeExpressReports(replayed)) Note(std::move(report));
}

void Lookout::Note(RightsReport report) {
  if (report.empty()) return;
  shared_.With([&](Shared& shared) {
    if (const auto end = report.extract(kEndOfReport)) {
      shared.reported = std::max(shared.reported, end.mapped().at);
      ForgetUpTo(shared.found.memberships, end.mapped().at);
      shared.awaited.erase(shared.awaited.begin(), shared.awaited.upper_bound(end.mapped().at));
    }
    for (auto& [securable, holders] : report) {
      if (securable.kind == Securable::kAltered) {
        shared.found.roles[securable.oid] = holders.at;
        continue;
      }
      if (other_) shared.NoteFirstVersion(securable, holders);
      Holders& known = shared.found.rights[securable];
      KeepFirstSight(known, holders);
      if (securable.kind == Securable::kRoleVersion && holders.at > known.at)
        shared.versions[securable.oid] = shared.found.looked ? Now() : Instant();
      if (holders.at >= known.at) std::swap(known, holders);
      if (holders.at > shared.replayed) known.KeepDroppedColumns(holders);
    }
    shared.changed = true;
  });
}

}  // namespace pgdiode
