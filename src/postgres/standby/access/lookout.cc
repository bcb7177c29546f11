#include "postgres/standby/access/lookout.h"

#include <algorithm>

namespace pgdiode {
namespace {

constexpr Duration kStillWithWal = 500ms;  // More than a conflict costs on a live mirror.
constexpr Duration kStillWithout = 3s;     // The plant commits each second, so this mirror may have halted.
constexpr Duration kPollInterval = 200ms;
constexpr size_t kMaxOpenTransactions = 10'000;  // Those that abort are never heard of again.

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

    if (!moved && !shared.changed) return;
    const auto forget = [&](auto& found) {
      return std::erase_if(found, [&](const auto& entry) { return entry.second <= replayed; });
    };
    const size_t forgotten =
        forget(shared.found.roles) + forget(shared.found.memberships) + forget(shared.found.rows);
    if (std::exchange(shared.changed, false) || forgotten > 0)
      published_ = std::make_shared<Revocations>(shared.found);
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
    } else {
      Sleep(kPollInterval, stop);
    }
  }
}

void Lookout::BeginAt(Lsn segment) {
  filter_.emplace(layout_, major_version_, segment, segment);
  filter_->OnSharedDelete([this](uint32_t xid, const SharedRow& row) {
    if (deleted_.size() > kMaxOpenTransactions) deleted_.erase(deleted_.begin());
    deleted_[xid].push_back(row);
  });
}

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
  std::vector<SharedRow> rows;
  for (const uint32_t xid : change.xids) {
    if (const auto own = deleted_.extract(xid))
      rows.insert(rows.end(), own.mapped().begin(), own.mapped().end());
  }
  // The grants on what is dropped go with it, and that revokes nothing. A table or the like shows in
  // pg_depend, and a database or tablespace as a row of a second shared catalog.
  const bool revokes =
      change.grants && !change.objects &&
      std::ranges::all_of(rows, [&](const SharedRow& row) { return row.file == rows[0].file; });
  shared_.With([&](Shared& shared) {
    const auto note = [&](const auto& keys, auto& found) {
      for (const auto& key : keys) found[key] = commit.end;
      shared.changed |= !keys.empty();
    };
    note(change.roles, shared.found.roles);
    note(change.memberships, shared.found.memberships);
    if (revokes) note(rows, shared.found.rows);
  });
}

}  // namespace pgdiode
