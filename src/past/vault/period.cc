#include "past/vault/period.h"

#include <algorithm>
#include <charconv>

#include "base/sweep.h"

namespace pgdiode::vault {
namespace {

constexpr std::string_view kCopySuffix = ".copy", kPatchSuffix = ".patch", kBranchPrefix = "branch-";

// Takes the number that `text` begins with, or 0, and the separator after it.
uint64_t TakeNumber(std::string_view& text, int base = 16) {
  uint64_t number = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), number, base).ptr;
  text.remove_prefix(std::min<size_t>(end - text.data() + 1, text.size()));
  return number;
}

std::string PeriodName(uint32_t number, uint64_t random) {
  return fmt::format("{}{:06}-{:016x}", number >= Period::kFirstBranch ? kBranchPrefix : "", number, random);
}

// Object storage keeps no empty directory, and expiry may remove one at any moment.
Result<std::vector<std::string>> NamesIn(Disk& disk, const Path& directory) {
  auto names = disk.List(directory);
  if (!names && !disk.Exists(directory)) return std::vector<std::string>();
  return names;
}

// The ids that `parse` finds in the names of a subdirectory, if `name_of` gives those names back.
template <typename Parse, typename NameOf, typename Id = std::invoke_result_t<Parse, std::string_view>>
Result<std::vector<Id>> ListIds(const Period& period, const Path& directory, Parse parse, NameOf name_of) {
  std::vector<Id> ids;
  for (const std::string& name : TRY(NamesIn(period.disk(), period.PathOf(directory)))) {
    if (const Id id = parse(name); name_of(id) == (directory / name).native()) ids.push_back(id);
  }
  return ids;
}

template <typename NameOf>
Result<std::vector<SnapshotId>> ListSnapshotIds(const Period& period, const Path& directory, NameOf name_of) {
  const auto parse = [&](std::string_view name) {
    const bool patch = name.ends_with(kPatchSuffix);
    const bool signed_copy = patch || name.ends_with(kCopySuffix);
    return SnapshotId{period.number(), TakeNumber(name), TakeNumber(name), signed_copy, patch};
  };
  std::vector<SnapshotId> ids = TRY(ListIds(period, directory, parse, name_of));
  std::ranges::sort(ids);  // By name, a signed copy precedes a snapshot of the same positions.
  return ids;
}

}  // namespace

std::string VolumeName(uint32_t volume) { return fmt::format("wal/{:07}", volume); }

std::string CatalogueName(uint32_t volume) { return VolumeName(volume) + "/catalogue"; }

std::string WalName(uint32_t number) {
  return fmt::format("{}/{:010}.wal", VolumeName(number / kFilesPerVolume), number);
}

std::string ContextName(const ContextId& id) {
  return fmt::format("contexts/{:016x}-{:016x}-{:08x}.context", id.from, id.run, id.key);
}

std::string SnapshotName(const SnapshotId& id) {
  const std::string_view of_the_plant = id.patch ? kPatchSuffix : kCopySuffix;
  return fmt::format("snapshots/{:016x}-{:016x}{}", id.consistent_at, id.start,
                     id.signed_copy ? of_the_plant : kSnapshotSuffix);
}

std::string ReceiptName(const SnapshotId& id) { return "receipts" / Path(SnapshotName(id)).filename(); }

std::string WalReceiptName(uint32_t number) { return fmt::format("receipts/{:010}", number); }

std::string EarlierEndName(const PeriodEndTimes& end) {
  return fmt::format("receipts/{:016x}-{:016x}.ended", end.latest.time_since_epoch() / 1us,
                     end.last_commit.time_since_epoch() / 1us);
}

std::string DoubtName(const SnapshotId& id) { return "doubts" / Path(SnapshotName(id)).filename(); }

std::string DataName(DataId id) { return fmt::format("data/{:016x}.data", id); }

std::string KeyRecordName(Lsn end) { return fmt::format("keys/{:016x}.verified", end); }

Result<std::vector<Period>> Period::ListWithBranches(const Store& store) {
  std::vector<Period> periods;
  for (const std::string& name : TRY(store.disk->List(store.directory))) {
    std::string_view rest = name;
    if (rest.starts_with(kBranchPrefix)) rest.remove_prefix(kBranchPrefix.size());
    const auto number = static_cast<uint32_t>(TakeNumber(rest, 10));
    if (number == 0 || PeriodName(number, TakeNumber(rest)) != name) continue;
    if (!periods.empty() && periods.back().number() == number) {
      return Fail(fmt::format("{} and {} in {} belong to two different vaults", periods.back().name(), name,
                              store.directory.string()),
                  "give each vault a directory of its own");
    }
    periods.push_back({store, number, name});
  }
  return periods;
}

Result<std::vector<Period>> Period::List(const Store& store) {
  std::vector<Period> periods = TRY(ListWithBranches(store));
  std::erase_if(periods, std::mem_fn(&Period::is_branch));
  return periods;
}

Result<std::vector<Period>> Period::ListBranches(const Store& store) {
  std::vector<Period> periods = TRY(ListWithBranches(store));
  std::erase_if(periods, std::not_fn(&Period::is_branch));
  return periods;
}

Result<Period> Period::CreateBranch(const Store& store) {
  const std::vector<Period> earlier = TRY(ListBranches(store));
  return Make(store, earlier.empty() ? kFirstBranch : earlier.back().number() + 1);
}

Result<Period> Period::Create(const Store& store) {
  const std::vector<Period> earlier = TRY(List(store));
  if (earlier.empty()) return Make(store, 1);
  return Make(store, earlier.back().number() + (earlier.back().LeavesNumberFree() ? 2 : 1));
}

Result<Period> Period::CreateInFreeNumber() const {
  for (const Period& other : TRY(List(store_))) {
    if (other.number() == number_ + 1 && !TRY(other.RemoveIfEmpty()))
      return other.Damaged(WalName(0), "cannot be read");
  }
  return Make(store_, number_ + 1);
}

Result<Period> Period::Make(const Store& store, uint32_t number) {
  Period period(store, number, PeriodName(number, RandomNumber()));
  TRY(store.disk->MakeDirectories(store.directory / period.name()));
  return period;
}

Result<std::vector<uint32_t>> Period::Volumes() const {
  const auto parse = [](std::string_view name) { return static_cast<uint32_t>(TakeNumber(name, 10)); };
  return ListIds(*this, "wal", parse, VolumeName);
}

Result<std::vector<uint32_t>> Period::WalFiles(uint32_t volume) const {
  std::vector<uint32_t> numbers;
  for (const std::string& name : TRY(NamesIn(disk(), PathOf(VolumeName(volume))))) {
    std::string_view rest = name;
    const auto number = static_cast<uint32_t>(TakeNumber(rest, 10));
    const std::string path = VolumeName(volume) + '/' + name;
    const bool ours = path == WalName(number) || path == WalName(number) + kUnfinished;
    if (ours && (numbers.empty() || numbers.back() != number)) numbers.push_back(number);
  }
  return numbers;
}

Result<std::vector<uint32_t>> Period::WalReceipts() const {
  const auto parse = [](std::string_view name) { return static_cast<uint32_t>(TakeNumber(name, 10)); };
  return ListIds(*this, "receipts", parse, WalReceiptName);
}

Result<std::vector<PeriodEndTimes>> Period::EarlierEnds() const {
  const auto parse = [](std::string_view name) {
    // A larger number would overflow, and is no name of ours.
    const auto time = [&] {
      return WallTime(static_cast<int64_t>(TakeNumber(name) % (uint64_t{1} << 52)) * 1us);
    };
    return PeriodEndTimes{time(), time()};
  };
  return ListIds(*this, "receipts", parse, EarlierEndName);
}

Result<std::vector<ContextId>> Period::Contexts() const {
  const auto parse = [](std::string_view name) {
    return ContextId{TakeNumber(name), TakeNumber(name), static_cast<KeyId>(TakeNumber(name))};
  };
  return ListIds(*this, "contexts", parse, ContextName);
}

Result<std::vector<SnapshotId>> Period::Snapshots() const {
  std::vector<SnapshotId> ids = TRY(SnapshotsAndPatches());
  std::erase_if(ids, std::mem_fn(&SnapshotId::patch));
  return ids;
}

Result<std::vector<SnapshotId>> Period::SnapshotsAndPatches() const {
  return ListSnapshotIds(*this, "snapshots", SnapshotName);
}

Result<std::vector<SnapshotId>> Period::MissingSnapshots() const {
  std::vector<SnapshotId> ids = TRY(ListSnapshotIds(*this, "receipts", ReceiptName));
  const std::vector<SnapshotId> present = TRY(SnapshotsAndPatches());
  // One may have expired between the two listings.
  std::erase_if(ids, [&](const SnapshotId& id) {
    return std::ranges::binary_search(present, id) || !disk().Exists(PathOf(ReceiptName(id)));
  });
  return ids;
}

Result<std::vector<SnapshotId>> Period::DoubtedSnapshots() const {
  return ListSnapshotIds(*this, "doubts", DoubtName);
}

Result<std::vector<DataId>> Period::DataFiles() const {
  const auto parse = [](std::string_view name) { return TakeNumber(name); };
  return ListIds(*this, "data", parse, DataName);
}

Result<std::vector<Lsn>> Period::KeyRecords() const {
  const auto parse = [](std::string_view name) { return TakeNumber(name); };
  return ListIds(*this, "keys", parse, KeyRecordName);
}

Result<> Period::WriteReceipt(const std::string& name) const {
  const Path receipt = PathOf(name);
  TRY(disk().MakeDirectories(receipt.parent_path()));
  TRY(disk().Open(receipt, Disk::Mode::kWrite));
  return disk().SyncDirectory(receipt.parent_path());
}

Result<> Period::RemoveUnfinishedSnapshots() const {
  static const std::regex draft(R"([0-9a-f]{16}(\.data|-[0-9a-f]{16}\.(snapshot|copy|patch))\.part)");
  for (const char* directory : {"snapshots", "data"}) TRY(Sweep(disk(), PathOf(directory), draft));
  return {};
}

Result<bool> Period::RemoveIfEmpty() const {
  for (const uint32_t volume : TRY(Volumes())) {
    if (!TRY(WalFiles(volume)).empty()) return false;
  }
  if (!TRY(SnapshotsAndPatches()).empty()) return false;
  TRY(disk().Remove(store_.directory / name_));
  return true;
}

tl::unexpected<Error> Period::Damaged(const std::string& file, std::string_view how) const {
  return Fail(Error{fmt::format("the vault's file {} {}", PathOf(file).string(), how),
                    "put that file back from a copy of the vault", kVaultDamaged});
}

Result<> WriteMissingReceipts(const std::vector<Period>& periods) {
  for (const Period& period : periods) {
    std::vector<std::string> names;
    if (&period != &periods.front()) names.emplace_back(kEarlierPeriodReceipt);
    if (&period != &periods.back()) names.emplace_back(kLaterPeriodReceipt);
    for (const SnapshotId& id : TRY(period.SnapshotsAndPatches())) names.push_back(ReceiptName(id));
    for (const std::string& name : names) {
      if (!period.disk().Exists(period.PathOf(name))) TRY(period.WriteReceipt(name));
    }
  }
  return {};
}

}  // namespace pgdiode::vault
