#include "past/vault/expiry.h"

#include <boost/range/adaptor/reversed.hpp>

#include "past/vault/data_files.h"
#include "past/vault/earlier_histories.h"

namespace pgdiode::vault {
namespace {

constexpr Duration kBetweenCopies = 7 * 24h;

// Those that have left the window. One that follows a young one is young too, whatever age it gives.
std::vector<SnapshotId> OldSnapshots(const std::map<SnapshotId, Duration>& ages, Duration since) {
  std::vector<SnapshotId> old;
  for (const auto& [id, age] : ages) {
    if (age > since) break;
    old.push_back(id);
  }
  return old;
}

bool IsFit(const Period& period, const std::set<DataId>& damaged, const SnapshotId& id) {
  if (id.patch || !IsProven(period, id).value_or(false) || !CheckPresent(period, id)) return false;
  const Result<SnapshotSummary> summary = SnapshotSummary::Load(period, id);
  return summary && std::ranges::none_of(damaged, [&](DataId data) { return summary->data.contains(data); });
}

Result<> RemoveReceipt(const Period& period, const std::string& name) {
  const Path receipt = period.PathOf(name);
  if (!period.disk().Exists(receipt.parent_path())) return {};
  TRY(period.disk().Remove(receipt));
  return period.disk().SyncDirectory(receipt.parent_path());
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

Result<std::vector<Cover>> AllCovers(const Store& store) {
  std::vector<Cover> covers;
  for (const Period& period : TRY(Period::ListWithBranches(store))) {
    std::ranges::move(
        TRY(FindCovers(TRY(PeriodWal::Open(period)), /*vouched=*/false, Trust::kProven, covers)),
        std::back_inserter(covers));
  }
  return covers;
}

// The snapshots of earlier periods from which the first moments of the `young` ones are restored.
Result<std::set<SnapshotId>> Stems(const Store& store, const std::set<uint32_t>& young,
                                   const std::set<DataId>& damaged) {
  std::set<SnapshotId> stems;
  if (young.empty()) return stems;
  for (const Cover& cover : TRY(AllCovers(store))) {
    for (const Cover* later = &cover; young.contains(cover.span.period) && later->stem;
         later = later->stem->cover.get()) {
      if (later->stem->patch) stems.insert(*later->stem->patch);
      const Period& period = later->stem->cover->wal->period();
      const std::vector<SnapshotId> snapshots = TRY(period.Snapshots());
      const auto stem = std::find_if(snapshots.rbegin(), snapshots.rend(), [&](const SnapshotId& id) {
        return id.consistent_at <= later->stem->at && IsFit(period, damaged, id);
      });
      if (stem == snapshots.rend()) continue;
      stems.insert(*stem);
      break;
    }
  }
  return stems;
}

// An old branch goes once its stem has, so a restore's pin on that keeps the branch too.
Result<> RemoveBranchesWithoutStems(const Store& store, const std::vector<Period>& old) {
  if (old.empty()) return {};
  const std::vector<Cover> covers = TRY(AllCovers(store));
  for (const Period& branch : old) {
    if (std::ranges::none_of(covers,
                             [&](const Cover& cover) { return cover.span.period == branch.number(); }))
      TRY(store.disk->Remove(store.directory / branch.name()));
  }
  return {};
}

// Later periods still need to know which times are not theirs.
Result<> RemovePeriod(const Period& period, const Period& next) {
  std::vector<PeriodEndTimes> ends = TRY(period.EarlierEnds());
  if (const std::optional<PeriodEndTimes> end = EndOf(*TRY(PeriodWal::Open(period)))) ends.push_back(*end);
  for (const PeriodEndTimes& end : ends) TRY(next.WriteReceipt(EarlierEndName(end)));
  TRY(RemoveReceipt(next, kEarlierPeriodReceipt));
  return period.disk().Remove(period.store().directory / period.name());
}

}  // namespace

std::vector<SnapshotId> ExpiredSnapshots(const std::map<SnapshotId, Duration>& ages,
                                         const std::set<SnapshotId>& damaged, Duration since,
                                         const std::function<bool(const SnapshotId&)>& is_fit) {
  SnapshotId last_old;
  SnapshotId last_old_and_fit;
  for (const SnapshotId& id : OldSnapshots(ages, since)) {
    last_old = id;
    if (is_fit(id)) last_old_and_fit = id;
  }
  std::set<SnapshotId> fit_copies;
  for (const auto& [id, age] : ages) {
    if (id.signed_copy && is_fit(id)) fit_copies.insert(id);
  }
  const auto has_later_copy = [&](const SnapshotId& id) {
    return fit_copies.upper_bound(id) != fit_copies.end();
  };

  std::vector<SnapshotId> expired;
  std::optional<Duration> last_copy;
  for (const auto& [id, age] : ages) {
    const bool too_soon = last_copy && age - *last_copy < kBetweenCopies;
    if (id.signed_copy ? has_later_copy(id) && (id < last_old_and_fit || too_soon)
                       : id < last_old && id != last_old_and_fit) {
      expired.push_back(id);
    } else if (fit_copies.contains(id)) {
      last_copy = age;
    }
  }
  for (const SnapshotId& id : damaged) {
    if (id < last_old_and_fit && (!id.signed_copy || has_later_copy(id))) expired.push_back(id);
  }
  return expired;
}

std::vector<SnapshotId> Expiry::Census::All() const {
  std::vector<SnapshotId> all(damaged.begin(), damaged.end());
  for (const auto& [id, age] : ages) all.push_back(id);
  return all;
}

Result<> Expiry::Count(const Period& period, Census& census) {
  const std::vector<SnapshotId> present = TRY(period.SnapshotsAndPatches());
  const auto is_gone = [&](const auto& entry) { return !std::ranges::binary_search(present, entry.first); };
  if (std::ranges::any_of(census.ages, is_gone)) census = {};
  const std::vector<SnapshotId> missing = TRY(period.MissingSnapshots());
  census.damaged = {missing.begin(), missing.end()};
  for (const SnapshotId& id : present) {
    if (census.ages.contains(id)) continue;
    const Result<SnapshotSummary> summary = SnapshotSummary::Load(period, id);
    if (!summary) {
      census.damaged.insert(id);
      continue;
    }
    census.ages[id] = summary->age;
    for (const auto& [data, file] : summary->data) ++census.users[data];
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
  TRY(RemoveReceipt(period, ReceiptName(id)));
  // If it has rotted since it was counted, its data files stay until the next start.
  const SnapshotSummary summary = SnapshotSummary::Load(period, id).value_or(SnapshotSummary());
  TRY(period.disk().Remove(path));
  if (const Path doubt = period.PathOf(DoubtName(id)); period.disk().Exists(doubt)) {
    TRY(period.disk().SyncDirectory(path.parent_path()));
    TRY(period.disk().Remove(doubt));
  }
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
  // A damaged signed copy may stay for good, so it holds back only the files that can be its own.
  if (!std::ranges::all_of(census.damaged, &SnapshotId::signed_copy)) return {};
  for (const DataId data : TRY(period.DataFiles())) {
    if (!census.users.contains(data) && (census.damaged.empty() || IsOfStandby(period, data)))
      TRY(period.disk().Remove(period.PathOf(DataName(data))));
  }
  return {};
}

// Nothing is old that follows a period which reaches into the window.
Result<size_t> Expiry::CountPeriodsThatMayBeOld(const std::vector<Period>& periods, Duration since) {
  size_t count = periods.size();
  for (size_t i = 0; i + 1 < periods.size(); ++i) {
    const auto& ages = censuses_[periods[i].name()].ages;
    const auto wal = TRY(PeriodWal::Open(periods[i]));
    if (OldSnapshots(ages, since).size() < ages.size() || (wal->total() && wal->total()->age > since))
      count = std::min(count, i + 1);
    if (readable_) readable_ = wal->CheckUnbroken();
  }
  return count;
}

// A period goes whole once it has left the window, unless it has the last snapshot or the last signed copy.
// Only a later period can prove that it has, since its own last files may be damaged or missing.
Result<> Expiry::Run(Duration since, const std::set<DataId>& damaged) {
  const std::vector<Period> periods = TRY(Period::List(store_));
  readable_ = {};
  for (const Period& period : periods) TRY(Count(period, censuses_[period.name()]));
  const size_t may_be_old = TRY(CountPeriodsThatMayBeOld(periods, since));
  // The window needs no stem of a period that has an old and fit snapshot, or of any before that.
  size_t young = may_be_old;
  for (; young > 0; --young) {
    const Period& period = periods[young - 1];
    const auto is_fit = [&](const SnapshotId& id) { return IsFit(period, damaged, id); };
    const std::vector<SnapshotId> old = OldSnapshots(censuses_[period.name()].ages, since);
    if (std::any_of(old.rbegin(), old.rend(), is_fit)) break;
  }
  std::set<uint32_t> need_stems;
  for (size_t i = std::max<size_t>(young, 1); i < periods.size(); ++i) need_stems.insert(periods[i].number());
  std::vector<Period> old_branches;
  for (const Period& branch : TRY(Period::ListBranches(store_))) {
    if (TRY(PeriodAge(branch)) > since) {
      need_stems.insert(branch.number());
    } else {
      old_branches.push_back(branch);
    }
  }
  const std::set<SnapshotId> stems = TRY(Stems(store_, need_stems, damaged));
  size_t next = periods.size();  // The first later period that stays.
  bool later_old = false;
  bool later_snapshot = false;
  bool later_copy = false;
  for (size_t i = periods.size(); i-- > 0;) {
    const Period& period = periods[i];
    const Duration limit = i < may_be_old ? since : Duration::min();
    const auto is_fit = [&](const SnapshotId& id) { return IsFit(period, damaged, id); };
    Census& census = censuses_[period.name()];
    const bool whole = later_old && later_snapshot &&
                       (later_copy || std::ranges::none_of(census.All(), &SnapshotId::signed_copy));
    const bool has_old = !OldSnapshots(census.ages, limit).empty();
    std::vector<SnapshotId> expired =
        whole ? census.All() : ExpiredSnapshots(census.ages, census.damaged, limit, is_fit);
    std::erase_if(expired, [&](const SnapshotId& id) { return stems.contains(id); });
    TRY(Trim(period, expired, census));
    later_old |= has_old;
    for (const auto& [id, age] : boost::adaptors::reverse(census.ages)) {
      later_snapshot = later_snapshot || is_fit(id);
      later_copy = later_copy || (id.signed_copy && is_fit(id));
    }
    if (readable_ && !census.damaged.empty()) readable_ = CheckPresent(period, *census.damaged.begin());

    // Until a snapshot is old, earlier WAL stays for a signed copy that may yet be stored.
    const std::vector<SnapshotId> left = census.All();
    const bool leads_to_stem = !stems.empty() && stems.begin()->period <= period.number();
    if (whole && left.empty() && !leads_to_stem) {
      TRY(RemovePeriod(period, periods[next]));
      censuses_.erase(period.name());
      continue;
    }
    next = i;
    // A stem needs the WAL of the periods that it leads through.
    if (!left.empty() && has_old && (stems.empty() || stems.begin()->period >= period.number())) {
      const Result<> trimmed = TrimWal(period, std::ranges::min(left, {}, &SnapshotId::start).start);
      if (!trimmed && !IsDamage(trimmed.error())) return trimmed;
    }
  }
  return RemoveBranchesWithoutStems(store_, old_branches);
}

Result<Duration> PeriodAge(const Period& period) {
  Duration age = TRY(PeriodWal::Open(period))->total().value_or(WalSummary()).age;
  for (const SnapshotId& id : TRY(period.SnapshotsAndPatches()))
    age = std::max(age, SnapshotSummary::Load(period, id).value_or(SnapshotSummary()).age);
  return age;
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
  for (const SnapshotId& id : TRY(period.SnapshotsAndPatches())) add(SnapshotName(id));
  for (const DataId id : TRY(period.DataFiles())) add(DataName(id));
  return bytes;
}

}  // namespace pgdiode::vault
