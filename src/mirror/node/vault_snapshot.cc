#include "mirror/node/vault_snapshot.h"

#include <boost/range/adaptor/reversed.hpp>

#include "mirror/node/standby_backup.h"
#include "mirror/seeder.h"
#include "mirror/succession.h"
#include "postgres/files/slice_reader.h"

namespace pgdiode {
namespace {

constexpr Duration kRestartpointPatience = 30min;

// The last snapshot of the standby, or else the last signed copy. A snapshot that built on every new copy
// would keep them all from expiring.
Result<vault::NewSnapshot> LoadParent(const vault::Period& period) {
  std::vector<SnapshotId> ids = TRY(period.Snapshots());
  std::ranges::stable_partition(ids, &SnapshotId::signed_copy);
  for (const SnapshotId& id : boost::adaptors::reverse(ids)) {
    auto snapshot = vault::Snapshot::Load(period, id);
    if (snapshot || snapshot.error().code != kVaultDamaged)
      return vault::NewSnapshot{id, TRY(std::move(snapshot))};
  }
  return vault::NewSnapshot();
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

}  // namespace

Result<std::optional<vault::NewSnapshot>> SnapshotStandby(Replica& replica, const vault::Period& period,
                                                          Lsn after,
                                                          const vault::SnapshotWriter::Options& options,
                                                          const std::stop_token& stop) {
  const Path pgdata = PgdataOf(replica.directory());
  StandbyBackup backup = TRY(StandbyBackup::Start(replica, kRestartpointPatience, stop));
  if (backup.start() <= after) {
    TRY(backup.Stop());
    return std::nullopt;
  }
  PassPlan plan = TRY(PlanPass(pgdata, backup.start(), WallNow()));
  const WithheldPages withheld = replica.standby().withheld();
  for (auto& [path, file] : plan.files) {
    if (withheld.contains(path)) file.stamp.changed_ns = 0;
  }

  vault::NewSnapshot parent = TRY(LoadParent(period));
  vault::SnapshotWriter writer(period, std::move(parent.snapshot), options);
  SliceReader reader(pgdata);
  const auto read = [&](CopyPiece& piece) -> Result<bool> {
    if (stop.stop_requested()) return Fail("stopping");
    const Slice slice = TRY(reader.Read(piece.path, piece.index * kPagesPerPiece, SliceReader::From::kDisk));
    piece.bytes.assign(slice.bytes.begin(), slice.bytes.end());
    SpoilWithheld(withheld, piece);
    return slice.file_bytes.has_value();
  };
  CopyListing listing = TRY(vault::StorePass(plan, read, writer));
  const StandbyBackup::End end = TRY(backup.Stop());
  for (const CopyPiece& file : end.files) {
    listing.files[file.path] = file.file_bytes;
    TRY(writer.Put(file, {.bytes = file.file_bytes}));
  }
  const SnapshotId id{period.number(), std::max(end.lsn, parent.id.consistent_at), backup.start()};
  return vault::NewSnapshot{id, TRY(writer.Finish(listing))};
}

}  // namespace pgdiode
