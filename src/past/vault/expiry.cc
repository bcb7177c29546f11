#include "past/vault/expiry.h"

#include <boost/range/adaptor/reversed.hpp>

#include "past/vault/period_wal.h"

namespace pgdiode::vault {
namespace {

constexpr Duration kBetweenCopies = 7 * 24h;

bool HasSignedCopy(const std::map<SnapshotId, Duration>& ages) {
  return std::ranges::any_of(ages, [](const auto& entry) { return entry.first.signed_copy; });
}

// Removes the WAL and the contexts from before the segment that holds `start`.
Result<> TrimWal(const Period& period, Lsn start) {
  const auto wal = TRY(PeriodWal::Open(period));
  const Lsn keep = TRY(wal->ContextAt(start)).layout.SegmentStart(start);
  const uint32_t first = TRY(wal->FileHolding(keep));
  const ContextId first_context = TRY(wal->BlockHolding(keep)).context;
  for (const uint32_t volume : TRY(period.Volumes())) {
    if (volume < first / kFilesPerVolume) TRY(period.disk().Remove(period.PathOf(VolumeName(volume))));
  }
  for (const uint32_t number : TRY(period.WalFiles(first / kFilesPerVolume))) {
    if (number < first) TRY(period.disk().Remove(period.PathOf(WalName(number))));
  }
  for (const ContextId& context : TRY(period.Contexts())) {
    if (context.from < first_context.from) TRY(period.disk().Remove(period.PathOf(ContextName(context))));
  }
  return {};
}

Result<bool> EndedBefore(const Period& period, Duration since) {
  const auto wal = TRY(PeriodWal::Open(period));
  return !wal->total() || wal->total()->age <= since;
}

}  // namespace

std::vector<SnapshotId> ExpiredSnapshots(const std::map<SnapshotId, Duration>& ages, Duration since) {
  SnapshotId first_needed;
  SnapshotId newest_copy;
  for (const auto& [id, age] : ages) {
    if (age <= since || id == ages.begin()->first) first_needed = id;
    if (id.signed_copy) newest_copy = id;
  }
  std::vector<SnapshotId> expired;
  std::optional<Duration> last_copy;
  for (const auto& [id, age] : ages) {
    const bool too_soon = id.signed_copy && last_copy && age - *last_copy < kBetweenCopies;
    if (id != newest_copy && (id < first_needed || too_soon)) {
      expired.push_back(id);
    } else if (id.signed_copy) {
      last_copy = age;
    }
  }
  return expired;
}

Result<> Expiry::Count(const Period& period, Census& census) {
  const std::vector<SnapshotId> present = TRY(period.Snapshots());
  const auto is_gone = [&](const auto& entry) { return !std::ranges::binary_search(present, entry.first); };
  if (std::ranges::any_of(census.ages, is_gone)) census = {};
  const std::vector<SnapshotId> missing = TRY(period.MissingSnapshots());
  census.damaged = {missing.begin(), missing.end()};
  for (const SnapshotId& id : present) {
    if (census.ages.contains(id)) continue;
    auto loaded = SnapshotSummary::Load(period, id);
    if (!loaded && loaded.error().code == kVaultDamaged) {
      census.damaged.insert(id);
      continue;
    }
    const SnapshotSummary summary = TRY(std::move(loaded));
    census.ages[id] = summary.age;
    for (const auto& [data, file] : summary.data) ++census.users[data];
  }
  return {};
}

// A snapshot that a restore has pinned stays.
Result<> Expiry::RemoveSnapshot(const Period& period, const SnapshotId& id, Census& census) {
  const Path path = period.PathOf(SnapshotName(id));
  std::shared_ptr<File> file;
  if (period.disk().Exists(path)) {
    file = TRY(period.disk().Open(path, Disk::Mode::kWrite));  // As NFS needs.
    if (!TRY(file->TryLock(File::Lock::kExclusive))) return {};
  }
  if (const Path receipt = period.PathOf(ReceiptName(id)); period.disk().Exists(receipt.parent_path())) {
    TRY(period.disk().Remove(receipt));
    TRY(period.disk().SyncDirectory(receipt.parent_path()));
  }
  // If it has rotted since it was counted, its data files stay until the next start.
  const SnapshotSummary summary = SnapshotSummary::Load(period, id).value_or(SnapshotSummary());
  TRY(period.disk().Remove(path));
  census.damaged.erase(id);
  if (census.ages.erase(id) == 0) return {};
  for (const auto& [data, unused] : summary.data) {
    if (--census.users[data] == 0) census.users.erase(data);
  }
  return {};
}

// A power cut must not bring back a snapshot whose data or WAL is gone.
Result<> Expiry::Trim(const Period& period, const std::vector<SnapshotId>& expired, Census& census) {
  TRY(period.RemoveUnfinishedSnapshots());
  for (const SnapshotId& id : expired) TRY(RemoveSnapshot(period, id, census));
  if (const Path directory = period.PathOf(SnapshotName({})).parent_path(); period.disk().Exists(directory))
    TRY(period.disk().SyncDirectory(directory));
  if (!census.damaged.empty()) return {};
  for (const DataId data : TRY(period.DataFiles())) {
    if (!census.users.contains(data)) TRY(period.disk().Remove(period.PathOf(DataName(data))));
  }
  return {};
}

// A period goes whole once it has left the window, unless it has the last snapshot or the last signed copy.
Result<> Expiry::Run(Duration since) {
  const std::vector<Period> periods = TRY(Period::List(store_));
  bool later_snapshot = false;
  bool later_copy = false;
  for (const Period& period : boost::adaptors::reverse(periods)) {
    Census& census = censuses_[period.name()];
    TRY(Count(period, census));
    const bool whole =
        later_snapshot && (later_copy || !HasSignedCopy(census.ages)) && TRY(EndedBefore(period, since));
    std::vector<SnapshotId> expired = whole ? TRY(period.Snapshots()) : ExpiredSnapshots(census.ages, since);
    const auto is_old = [&](const auto& entry) { return entry.second <= since; };
    for (const SnapshotId& id : census.damaged) {
      if (!whole && std::any_of(census.ages.upper_bound(id), census.ages.end(), is_old))
        expired.push_back(id);
    }
    TRY(Trim(period, expired, census));
    later_snapshot |= !census.ages.empty();
    later_copy |= HasSignedCopy(census.ages);

    // Until a snapshot is old, earlier WAL stays for a signed copy that may yet be stored.
    std::vector<SnapshotId> left = TRY(period.Snapshots());
    if (!whole) left.insert(left.end(), census.damaged.begin(), census.damaged.end());
    if (whole && left.empty()) {
      TRY(period.disk().Remove(store_.directory / period.name()));
      censuses_.erase(period.name());
    } else if (!left.empty() && std::ranges::any_of(census.ages, is_old)) {
      const Result<> trimmed = TrimWal(period, std::ranges::min(left, {}, &SnapshotId::start).start);
      if (!trimmed && trimmed.error().code != kVaultDamaged) return trimmed;
    }
  }
  return {};
}

Result<uint64_t> PeriodBytes(const Period& period) {
  const auto wal = TRY(PeriodWal::Open(period));
  uint64_t bytes = wal->total() ? wal->total()->bytes : 0;
  const auto add = [&](const std::string& name) {
    // It may have expired since it was listed.
    if (const auto file = period.disk().Open(period.PathOf(name), Disk::Mode::kRead))
      bytes += (*file)->Size().value_or(0);
  };
  for (const ContextId& id : TRY(period.Contexts())) add(ContextName(id));
  for (const SnapshotId& id : TRY(period.Snapshots())) add(SnapshotName(id));
  for (const DataId id : TRY(period.DataFiles())) add(DataName(id));
  return bytes;
}

}  // namespace pgdiode::vault
