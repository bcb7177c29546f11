// The names of a vault's files. docs/internals/vault-format.md describes each kind.
#pragma once

#include <functional>

#include "past/vault/vault.h"

namespace pgdiode::vault {

// A vault's directory. Copies are cheap, and share the keys.
struct Store {
  Disk* disk = nullptr;
  Path directory;
  VaultKeys keys;
  // If set, it is asked before so many bytes are written, and may refuse.
  std::function<Result<>(uint64_t)> reserve;
  // If set, it is told of each finished file, by its path within the vault.
  std::function<void(const std::string& name, const Sha256::Value& sum)> finished;
};

using DataId = uint64_t;  // Names a data file. It is random, so a name never has two contents.

// From `from` on, a period's WAL came in frames of this run and key.
struct ContextId {
  Lsn from = 0;
  RunId run = 0;
  KeyId key = 0;

  bool operator==(const ContextId&) const = default;
};

// How far a period reaches by the plant's clock.
struct PeriodEndTimes {
  WallTime latest;
  WallTime last_commit;  // The epoch if it has none.
};

// WAL files are numbered from 0, and each volume of so many has a directory and a catalogue.
inline constexpr uint32_t kFilesPerVolume = 1000;
// Ends the name of a file that is being written. Only a WAL file is ever read under such a name.
inline constexpr const char* kUnfinished = ".part";
inline constexpr std::string_view kSnapshotSuffix = ".snapshot";  // Unless it is a signed copy.

// An empty file in the vault's directory. The mirror that keeps the vault holds a lock on it.
inline constexpr const char* kLockName = "vault.lock";

// Paths within a period's directory.
std::string VolumeName(uint32_t volume);
std::string CatalogueName(uint32_t volume);
std::string WalName(uint32_t number);
std::string ContextName(const ContextId& id);
std::string SnapshotName(const SnapshotId& id);
// An empty file that outlives its snapshot only if that is lost, since expiry removes the receipt first.
std::string ReceiptName(const SnapshotId& id);
// An empty file that names the last WAL file to be finished, whose loss nothing else would show.
std::string WalReceiptName(uint32_t number);
// Empty files that show the loss of a period at either end of a vault. Expiry removes the first.
inline constexpr const char* kEarlierPeriodReceipt = "receipts/earlier-period";
inline constexpr const char* kLaterPeriodReceipt = "receipts/later-period";
// An empty file that says where an earlier period or an abandoned run ended. See earlier_histories.h.
std::string EarlierEndName(const PeriodEndTimes& end);
// While this file exists, the snapshot may hold a wrong page. See doubts.h.
std::string DoubtName(const SnapshotId& id);
std::string DataName(DataId id);
// See period_keys.h.
std::string KeyRecordName(Lsn end);
// An empty file that says that the plant has run with full_page_writes off. See doubts.h.
inline constexpr const char* kNoImagesReceipt = "receipts/no-page-images";
// An empty file that says that the database of the period before has taken this one's patch.
inline constexpr const char* kPatchFitsReceipt = "receipts/patch-fits";
// An empty file that says that the next period skips a number, for WAL that may come late.
inline constexpr const char* kFreeNumberReceipt = "receipts/free-number";

// The directory of one period. Its listings are in ascending order, and pass over names that are not ours.
class Period {
 public:
  static Result<std::vector<Period>> List(const Store& store);
  // Makes the one after the last.
  static Result<Period> Create(const Store& store);

  // A branch is a period with only WAL, which leaves another. It has no place in the order of the others, so
  // List() leaves it out, and its number is above all of theirs.
  static constexpr uint32_t kFirstBranch = 1'000'001;
  static Result<std::vector<Period>> ListBranches(const Store& store);
  static Result<std::vector<Period>> ListWithBranches(const Store& store);
  static Result<Period> CreateBranch(const Store& store);
  bool is_branch() const { return number_ >= kFirstBranch; }

  bool LeavesNumberFree() const { return disk().Exists(PathOf(kFreeNumberReceipt)); }
  // Makes the period with that number. One that an earlier call has left empty is removed first.
  Result<Period> CreateInFreeNumber() const;

  const Store& store() const { return store_; }
  Disk& disk() const { return *store_.disk; }
  uint32_t number() const { return number_; }
  const std::string& name() const { return name_; }
  Path PathOf(const std::string& file) const { return store_.directory / name_ / file; }

  Result<std::vector<uint32_t>> Volumes() const;
  Result<std::vector<uint32_t>> WalFiles(uint32_t volume) const;  // Finished or not.
  Result<std::vector<uint32_t>> WalReceipts() const;
  Result<std::vector<PeriodEndTimes>> EarlierEnds() const;
  Result<std::vector<ContextId>> Contexts() const;
  Result<std::vector<SnapshotId>> Snapshots() const;  // Without patches.
  Result<std::vector<SnapshotId>> SnapshotsAndPatches() const;
  Result<std::vector<SnapshotId>> MissingSnapshots() const;  // Only their receipts are left.
  Result<std::vector<SnapshotId>> DoubtedSnapshots() const;
  Result<std::vector<DataId>> DataFiles() const;
  Result<std::vector<Lsn>> KeyRecords() const;

  // Makes that empty file durable.
  Result<> WriteReceipt(const std::string& name) const;
  // Removes what an interrupted snapshot left. Only while none is being written.
  Result<> RemoveUnfinishedSnapshots() const;
  // Removes the period if it has neither WAL nor a snapshot, and says whether it did.
  Result<bool> RemoveIfEmpty() const;
  tl::unexpected<Error> Damaged(const std::string& file, std::string_view how) const;

 private:
  Period(Store store, uint32_t number, std::string name)
      : store_(std::move(store)), number_(number), name_(std::move(name)) {}

  static Result<Period> Make(const Store& store, uint32_t number);

  Store store_;
  uint32_t number_;
  std::string name_;
};

// Writes those that an earlier release did not, or that a crash prevented. Only while nothing expires.
Result<> WriteMissingReceipts(const std::vector<Period>& periods);

}  // namespace pgdiode::vault
