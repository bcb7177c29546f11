#include "mirror/proof/own_pages.h"

#include <sys/stat.h>

#include "link/spool/state_file.h"
#include "mirror/succession.h"
#include "pagestore/control_file.h"
#include "pagestore/file_name.h"
#include "pagestore/slice_reader.h"
#include "primary/backup/backup_files.h"

namespace pgdiode {
namespace {

static_assert(Slice::kPages == kPagesPerPiece);
constexpr const char* kHeritageName = "heritage";
constexpr const char* kKeeperName = "keeper";

struct Keeper {
  std::string mirror;
  Lsn since = 0;  // Where it took the database over from another, if it did.
};

Result<Stored<Keeper>> LoadKeeper(const Path& directory) {
  const Stored<Bytes> saved = TRY(LoadBan(RealDisk(), directory / kKeeperName));
  if (!saved.content) return Stored<Keeper>{.damaged = saved.damaged};
  ByteReader in(*saved.content);
  return Stored<Keeper>{Keeper{in.Text(), in.U64()}};
}

// The first page of a file that did not come from the sibling. Nothing if that is not known.
Result<std::optional<uint64_t>> FirstNotInherited(const Path& directory, std::string_view path) {
  const Bytes saved = TRY(LoadState(RealDisk(), directory / kHeritageName)).value_or(Bytes());
  std::optional<uint64_t> pages;
  for (ByteReader in(saved); in.ok() && !in.rest().empty();) {
    const std::string file = in.Text();
    const uint64_t bytes = in.U64();
    if (file == path) return (bytes + kPageBytes - 1) / kPageBytes;
    // Replay may have made a directory that is new by copying another.
    if (FileName::Of(file).directory == FileName::Of(path).directory) pages = 0;
  }
  return pages;
}

}  // namespace

bool IsProvable(std::string_view path) { return IsMainFork(path) && IsBackupFile(path); }

uint8_t TurnOf(const Path& directory) { return static_cast<uint8_t>(1 + DatabaseNumber(directory) % 127); }

Result<> MarkInherited(const Path& directory) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const auto& [path, stamp] : TRY(ReadStamps(PgdataOf(directory)))) {
    if (!IsProvable(path)) continue;
    out.Text(path);
    out.U64(stamp.bytes);
  }
  TRY(SaveState(RealDisk(), directory / kHeritageName, bytes));
  return RealDisk().ReplaceFile(InheritedMarkOf(directory), "");
}

Result<> NoteKeeper(const Path& directory, const std::string& mirror, Lsn tip) {
  const Stored<Keeper> last = TRY(LoadKeeper(directory));
  if (last.content && last.content->mirror == mirror) return {};
  return NoteInheritedPages(directory, mirror, last.absent() ? 0 : tip);
}

Result<> NoteInheritedPages(const Path& directory, const std::string& mirror, Lsn tip) {
  if (tip != 0 && RealDisk().Exists(directory / kHeritageName))
    TRY(RealDisk().Remove(directory / kHeritageName));
  Bytes bytes;
  ByteWriter out(bytes);
  out.Text(mirror);
  out.U64(tip);
  return SaveBan(RealDisk(), directory / kKeeperName, bytes);
}

Result<OwnPages::Database> OwnPages::Describe(Replica& replica) {
  const Path pgdata = PgdataOf(replica.directory());
  const Branch branch = replica.follower().branch();
  const ControlFile control = TRY(ReadControlFile(pgdata));
  const Stored<Keeper> keeper = TRY(LoadKeeper(replica.directory()));
  if (keeper.damaged) return Fail("the record of where its pages came from is damaged");
  const Lsn taken_over = keeper.content.value_or(Keeper{}).since;
  const bool inherited = taken_over != 0 || RealDisk().Exists(InheritedMarkOf(replica.directory()));

  return Database{
      pgdata,
      branch.layout.system_id,
      {branch.copy, std::max(branch.pinned_until, taken_over), inherited, TurnOf(replica.directory())},
      EndsOfRuns(branch),
      control.redo,
      branch.tip.point.lsn,
      branch.legs.back().run,
      branch.legs.front().from};
}

Result<OwnPages::Database> OwnPages::Describe() const {
  Database database = TRY(Describe(TRY(Lend()).replica));
  const Lifecycle::Condition condition = lifecycle_.condition();
  database.halted = !staged_ && condition.stands_still;
  database.follows = condition.follows;
  database.awaits_comparison = staged_ || condition.awaits_comparison;
  return database;
}

Result<FileStamps> OwnPages::ListMainForks() const {
  FileStamps files = TRY(ReadStamps(TRY(Describe()).pgdata));
  std::erase_if(files, [](const auto& file) { return !IsProvable(file.first) || file.second.bytes == 0; });
  return files;
}

Result<WallTime> OwnPages::KeptSince() const {
  const Path keeper = TRY(Lend()).replica.directory() / kKeeperName;
  struct stat file {};
  if (stat(keeper.c_str(), &file) != 0) return FailErrno("cannot examine " + keeper.string());
  return WallTime(std::chrono::seconds(file.st_mtime));
}

bool OwnPages::ReplayHasBacklog() const {
  const Result<Replica::Loan> loan = Lend();
  return loan && loan->replica.standby().Status().backlog;
}

Result<std::pair<Evidence, std::optional<PageDigest>>> OwnPages::Read(const Piece& piece,
                                                                      const PieceMap& group) const {
  // A sibling may have chosen it.
  if (!IsProvable(piece.path) || piece.first_page >= kPagesPerSegment ||
      piece.first_page % kPagesPerPiece != 0) {
    return Fail("that is no piece of a table or an index");
  }
  const Replica::Loan loan = TRY(Lend());
  Database database = TRY(Describe(loan.replica));  // First, so that the file has all up to its redo point.
  // A page that a sibling's copy has torn fails its checksum, and is compared with none.
  if (!database.readable() && !staged_ && !lifecycle_.condition().awaits_comparison)
    return Fail("it has made no restartpoint since its copy ended");
  SliceReader reader(database.pgdata);
  const Slice slice = TRY(reader.Read(piece.path, piece.first_page, SliceReader::From::kDisk));
  PieceReading reading = PieceReading::Of(slice.bytes, piece.first_block(), database.redo);
  // Only of these does the LSN not tell where they came from.
  const auto is_vacuumed = [&](const std::optional<PageReading>& page) {
    return page && page->all_visible && page->lsn > database.lineage.built_at;
  };
  if (database.lineage.inherited && std::ranges::any_of(reading.pages, is_vacuumed)) {
    const auto first = TRY(FirstNotInherited(loan.replica.directory(), piece.path));
    for (size_t index = 0; first && index < reading.pages.size(); ++index) {
      std::optional<PageReading>& page = reading.pages[index];
      if (is_vacuumed(page)) page->replayed = piece.first_page + index >= *first;
    }
  }
  Lsn newest = 0;
  for (const std::optional<PageReading>& page : reading.pages)
    newest = std::max(newest, page && page->sound ? page->lsn : 0);
  reading.images_from = loan.replica.standby().ImagesFrom(newest);
  reading.NoteDatabaseMadeAt(TRY(loan.replica.standby().DatabaseMadeAt(piece.path, database.redo)));
  return std::pair(Evidence{.lineage = database.lineage,
                            .history = std::move(database.history),
                            .reading = std::move(reading),
                            .replayed_from = database.lineage.inherited ? database.replayed_from : 0},
                   DigestPiece(slice.bytes, piece.first_block(), group));
}

Result<> OwnPages::Condemn(const Lineage& which, const std::string& why) const {
  const Replica::Loan loan = TRY(Lend());
  if (TRY(Describe(loan.replica)).lineage != which) return Fail("its database has been replaced");
  loan.replica.standby().Condemn(why);
  return {};
}

Result<> OwnPages::Withhold(const Lineage& which,
                            const std::function<WithheldPages(const WithheldPages&)>& choose) const {
  const Replica::Loan loan = TRY(Lend());
  if (TRY(Describe(loan.replica)).lineage != which) return Fail("its database has been replaced");
  const WithheldPages seen = loan.replica.standby().withheld();
  loan.replica.standby().Withhold(seen, choose(seen));
  return {};
}

Result<> OwnPages::NoteCompared(const Lineage& which, const WithheldPages& withheld) const {
  const Replica::Loan loan = TRY(Lend());
  const Database database = TRY(Describe(loan.replica));
  if (database.lineage != which) return Fail("its database has been replaced");
  if (!withheld.empty() && TRY(LoadWithheld(database.pgdata)) != withheld)
    return Fail("its standby has yet to withhold them");
  return loan.replica.NoteCompared();
}

}  // namespace pgdiode
