#include "past/keeper/vault_snapshot.h"

#include <boost/range/adaptor/reversed.hpp>

#include "base/units.h"
#include "mirror/lending/standby_backup.h"
#include "mirror/seeder.h"
#include "mirror/succession.h"
#include "pagestore/control_file.h"
#include "pagestore/slice_reader.h"

namespace pgdiode {
namespace {

constexpr Duration kRestartpointPatience = 30min;

// The last proven snapshot of the standby, or else the last signed copy. A snapshot that built on every new
// copy would keep them all from expiring.
Result<vault::NewSnapshot> LoadParent(const vault::Period& period) {
  std::vector<SnapshotId> ids = TRY(period.Snapshots());
  std::stable_partition(ids.begin(), ids.end(), std::mem_fn(&SnapshotId::signed_copy));
  for (const SnapshotId& id : boost::adaptors::reverse(ids)) {
    const Result<bool> proven = vault::IsProven(period, id);
    if (proven && !*proven) continue;
    auto snapshot = proven ? vault::Snapshot::Load(period, id) : Fail(proven.error());
    if (snapshot || !IsDamage(snapshot.error())) return vault::NewSnapshot{id, TRY(std::move(snapshot))};
  }
  return vault::NewSnapshot();
}

// A restore has no page map, so whatever a lost write could spoil is compared with the mirror's now.
Result<bool> ReadPiece(Standby& standby, SliceReader& reader, Lsn redo, CopyPiece& piece,
                       const std::stop_token& stop) {
  const uint32_t first_page = piece.index * kPagesPerPiece;
  const FileName::Kind kind = FileName::Of(piece.path).kind;
  if (kind == FileName::kOther || kind == FileName::kFreeSpaceMap) {
    const Slice slice = TRY(reader.Read(piece.path, first_page, SliceReader::From::kDisk));
    piece.bytes.assign(slice.bytes.begin(), slice.bytes.end());
    return slice.file_bytes.has_value();
  }
  std::optional<Bytes> bytes = TRY(standby.ReadChecked(piece.path, first_page, redo, stop));
  if (bytes) piece.bytes = std::move(*bytes);
  return bytes.has_value();
}

// A query of the past that needs such a page must fail, as one of the present does.
void SpoilWithheld(const WithheldPages& withheld, CopyPiece& piece) {
  const auto pages = withheld.find(piece.path);
  if (pages == withheld.end()) return;
  for (size_t page = 0; page < piece.bytes.size() / kPageBytes; ++page) {
    if (Holds(pages->second, uint64_t{piece.index} * kPagesPerPiece + page))
      std::fill_n(&piece.bytes[page * kPageBytes], kPageBytes, 0xFF);
  }
}

// Nothing if it is quicker to read the changed files than the WAL, or if the WAL cannot be read.
std::optional<vault::ChangedPieces> FindChanges(Replica& replica, const SnapshotOrder& order,
                                                const vault::NewSnapshot& parent, const PassPlan& plan,
                                                Lsn start, const std::stop_token& stop) {
  uint64_t bytes = 0;
  for (const auto& [path, old] : parent.snapshot.index.files) {
    const auto file = plan.files.find(path);
    if (file != plan.files.end() && (old.stamp.changed_ns == 0 || file->second.stamp != old.stamp))
      bytes += old.stamp.bytes;
  }
  if (parent.id != order.same_start || start - parent.id.start >= bytes || !order.await_wal(start))
    return std::nullopt;
  auto changed = [&]() -> Result<vault::ChangedPieces> {
    const int major_version = TRY(ParseInventory(replica.follower().inventory())).version / 10000;
    EffectReader effects(major_version, TRY(ReadControlFile(PgdataOf(replica.directory()))).catalog_version);
    const auto wal = TRY(vault::PeriodWal::Open(order.period));
    return vault::ChangedPieces::Between(*wal, parent.id.start, start, effects, stop);
  }();
  return changed ? std::optional(std::move(*changed)) : std::nullopt;
}

// Returns how far replay must get before the files are a database. `replayed` is how far the standby had got
// once they were read. PostgreSQL's own end of the backup covers only pages, and not the files that replay
// removes with a database. Fails if the files break the rule of FileCopies.
Result<Lsn> FindEnd(const SnapshotOrder& order, Lsn start, Lsn replayed, const std::stop_token& stop) {
  TRY(order.await_wal(replayed));
  const auto wal = TRY(vault::PeriodWal::Open(order.period));
  const Lsn limit = std::clamp(ReachFrom(wal->held(), replayed - 1), replayed, replayed + CopyPiece::kBytes);
  Lsn end = replayed;
  Lsn last_end = start;
  bool copies = false;
  const auto note = [&](const WalRecord& record, ByteView /*whole*/) {
    // The standby may have been in the middle of the record after `replayed`.
    if (std::exchange(last_end, record.end) > replayed || record.rmid != pg::kRmDbaseId) return;
    end = std::max(end, record.end);
    copies |= CopiesFiles(record.rmid, record.info);
  };
  TRY(wal->ForEachRecord(start, limit, note, stop));
  if (!copies) return end;
  return Fail(Error{"the plant created or moved a database by copying its files while the snapshot was taken",
                    "try again", kCopiedFiles});
}

}  // namespace

Result<std::optional<vault::NewSnapshot>> SnapshotStandby(Replica& replica, const SnapshotOrder& order,
                                                          const std::stop_token& stop) {
  const Path pgdata = PgdataOf(replica.directory());
  StandbyBackup backup = TRY(StandbyBackup::Start(replica, kRestartpointPatience, stop));
  if (backup.start() <= order.after) {
    TRY(backup.Stop());
    return std::nullopt;
  }
  PassPlan plan = TRY(PlanPass(pgdata, backup.start(), WallNow()));
  // Without a stamp, a file is read in full now and the next time. A map can be found wrong without changing.
  const WithheldPages withheld = replica.standby().withheld();
  for (auto& [path, file] : plan.files) {
    if (withheld.contains(path) || FileName::Of(path).kind == FileName::kVisibilityMap)
      file.stamp = {.bytes = file.bytes};
  }

  vault::NewSnapshot parent = TRY(LoadParent(order.period));
  const std::optional<vault::ChangedPieces> changed =
      FindChanges(replica, order, parent, plan, backup.start(), stop);
  vault::SnapshotWriter writer(order.period, std::move(parent.snapshot), backup.start(), order.options);
  SliceReader reader(pgdata);
  uint64_t bytes_read = 0;
  const auto read = [&](CopyPiece& piece) -> Result<bool> {
    const Instant began = Now();
    const bool present = TRY(ReadPiece(replica.standby(), reader, backup.start(), piece, stop));
    SpoilWithheld(withheld, piece);
    bytes_read += piece.bytes.size();
    if (replica.standby().Status().backlog) Sleep(Now() - began, stop);  // Replay needs the disk.
    if (stop.stop_requested()) return Fail("stopping");
    return present;
  };
  CopyListing listing = TRY(vault::StorePass(plan, changed ? &*changed : nullptr, read, writer));
  const StandbyBackup::End end = TRY(backup.Stop());
  const Lsn replayed = std::max({end.lsn, TRY(backup.Replayed()), parent.id.consistent_at});
  for (const CopyPiece& file : end.files) {
    listing.files[file.path] = file.file_bytes;
    TRY(writer.Put(file, {.bytes = file.file_bytes}));
  }
  const SnapshotId id{order.period.number(), TRY(FindEnd(order, backup.start(), replayed, stop)),
                      backup.start()};
  vault::NewSnapshot made{id, TRY(writer.Finish(listing))};
  spdlog::info("read {} of the database for a snapshot", FormatBytes(static_cast<double>(bytes_read)));
  return made;
}

}  // namespace pgdiode
