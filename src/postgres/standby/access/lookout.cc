#include "postgres/standby/access/lookout.h"

#include <algorithm>

namespace pgdiode {
namespace {

constexpr Duration kStillWithWal = 500ms;  // More than a conflict costs on a live mirror.
constexpr Duration kStillWithout = 3s;     // The plant commits each second, so this mirror may have halted.
constexpr Duration kPollInterval = 200ms;
constexpr Duration kReportDue = 5s;

size_t ForgetUpTo(std::map<uint32_t, Lsn>& found, Lsn position) {
  return std::erase_if(found, [&](const auto& entry) { return entry.second <= position; });
}

}  // namespace

Lookout::Lookout(const WalLayout& layout, int major_version, WalFeed& replayable, OpenWalAhead open)
    : layout_(layout), major_version_(major_version), replayable_(replayable) {
  if (!open) return;
  thread_ = StartThread("standby-lookout",
                        [this, open = std::move(open)](const std::stop_token& stop) { Run(open, stop); });
}

std::shared_ptr<const Revocations> Lookout::Tend(Lsn replayed) {
  const Instant now = Now();
  const bool moved = std::exchange(replayed_, replayed) != replayed;
  if (moved) moved_at_ = now;
  const bool still = now - moved_at_ > (replayable_.end().lsn > replayed ? kStillWithWal : kStillWithout);
  shared_.With([&](Shared& shared) {
    bool looking = shared.look_from.has_value();
    if (still || now >= goal_due_) {
      looking = still || (looking && replayed < goal_);
      goal_ = shared.position;
      goal_due_ = now + 1s;
    }
    shared.look_from = looking ? std::optional(layout_.SegmentStart(replayed)) : std::nullopt;

    Revocations& found = shared.found;
    shared.awaited.erase(shared.awaited.begin(), shared.awaited.upper_bound(replayed));
    const bool unreported = !shared.awaited.empty() && now > shared.awaited.begin()->second + kReportDue;
    shared.changed |= std::exchange(found.unreported, unreported) != unreported;
    if (!moved && !shared.changed) return;
    const size_t forgotten =
        ForgetUpTo(found.roles, replayed) + ForgetUpTo(found.memberships, replayed) +
        std::erase_if(found.rights, [&](const auto& entry) { return entry.second.at <= replayed; });
    if (std::exchange(shared.changed, false) || forgotten > 0)
      published_ = std::make_shared<Revocations>(found);
  });
  return published_;
}

void Lookout::Run(const OpenWalAhead& open, const std::stop_token& stop) {
  const std::unique_ptr<WalAhead> wal = open(stop);
  while (!stop.stop_requested()) {
    const std::optional<Lsn> from = shared_.With([](const Shared& shared) { return shared.look_from; });
    if (from && (!filter_ || filter_->position() < *from)) BeginAt(*from);
    if (const auto chunk = from ? wal->ReadFrom(filter_->position()) : std::nullopt) {
      Scan(*chunk);
      Note(wal->TakeRights());
    } else {
      Sleep(kPollInterval, stop);
    }
  }
}

void Lookout::BeginAt(Lsn segment) { filter_.emplace(layout_, major_version_, segment, segment); }

// After a hole or a fork, records can be found again only from the start of a segment.
void Lookout::Scan(const WalFeed::Chunk& chunk) {
  if (chunk.start != filter_->position()) {
    BeginAt(layout_.SegmentStart(chunk.start + layout_.segment_bytes - 1));
    return;
  }
  const auto pieces = filter_->Feed(chunk.bytes);
  if (!pieces || filter_->dead_end()) BeginAt(layout_.SegmentStart(chunk.start) + layout_.segment_bytes);
  if (!pieces) return;
  for (const WalFilter::Piece& piece : *pieces) {
    if (piece.commit) Note(*piece.commit);
  }
  shared_.With([&](Shared& shared) { shared.position = chunk.start + chunk.bytes.size(); });
}

void Lookout::Note(const CatalogCommit& commit) {
  const CatalogChange& change = commit.change;
  shared_.With([&](Shared& shared) {
    const auto note = [&](const auto& keys, auto& found) {
      for (const auto& key : keys) found[key] = commit.end;
      shared.changed |= !keys.empty();
    };
    note(change.roles, shared.found.roles);
    note(change.memberships, shared.found.memberships);
    // Commits that are found together are awaited as one.
    Instant found = Now();
    if (!shared.awaited.empty() && found < shared.awaited.rbegin()->second + kPollInterval)
      found = shared.awaited.extract(std::prev(shared.awaited.end())).mapped();
    shared.awaited.emplace(commit.end, found);
  });
}

void Lookout::Note(RightsReport report) {
  if (report.empty()) return;
  shared_.With([&](Shared& shared) {
    if (const auto end = report.extract(kEndOfReport)) {
      ForgetUpTo(shared.found.memberships, end.mapped().at);
      shared.awaited.erase(shared.awaited.begin(), shared.awaited.upper_bound(end.mapped().at));
    }
    for (auto& [securable, holders] : report) shared.found.rights[securable] = std::move(holders);
    shared.changed = true;
  });
}

}  // namespace pgdiode
