#include "tests/sim/model_transfers.h"

#include "link/spool/state_file.h"
#include "mirror/page_repair.h"
#include "pagestore/control_file.h"
#include "pagestore/sibling_pass.h"
#include "tests/sim/model_files.h"

namespace pgdiode::sim {
namespace {

class ModelTransfer final : public Transfer {
 public:
  // It may add to the archive, and returns nothing until it is over.
  using Step = std::function<std::optional<Result<>>(Bytes& archive)>;

  ModelTransfer(const BuildingSite& site, Step step, const void* topic)
      : tasks_(site.world.scheduler, site.process) {
    tasks_.Start(
        [this, step = std::move(step)]() mutable {
          if (!outcome_) outcome_ = step(archive_);
          return Scheduler::kNever;
        },
        topic);
  }

  std::optional<Result<>> outcome() const override { return outcome_; }
  uint64_t bytes() const override { return archive_.size(); }

 private:
  Bytes archive_;
  std::optional<Result<>> outcome_;
  Tasks tasks_;
};

Result<> Finish(const BuildingSite& site, Database database, const Branch& branch,
                const std::function<Result<std::vector<Frame>>()>& frames = {}) {
  TRY(site.disk.MakeDirectories(PgdataOf(site.directory)));
  site.database = std::move(database);
  if (!frames) return FinishDatabase(site.disk, site.directory, branch);
  TRY(Origin::Of(branch).Save(site.disk, PgdataOf(site.directory)));
  return Follower::Create(site.disk, site.directory, branch, site.world.verifier, frames);
}

Result<> Unpack(const BuildingSite& site, const Bytes& archive, const Branch& branch) {
  World& world = site.world;
  const uint64_t number = ByteReader(archive).U64();
  if (number < world.truth.backups.size()) {
    const Truth::Backup& backup = world.truth.backups[number];
    Bytes padded = backup.archive;
    padded.resize(std::max(padded.size(), archive.size()));
    if (archive == padded && backup.end.lsn != 0) {
      return Finish(site,
                    {.copy_end = backup.end,
                     .start = world.plan.layout.SegmentStart(backup.start),
                     .history = backup.end.history},
                    branch);
    }
  }
  if (number == UINT64_MAX) world.Misled("it built from the clone's copy: {}", FormatRun(branch.copy));
  world.Violation("a base copy is not what the plant made: {}", FormatRun(branch.copy));
  return Fail("it is wrong");
}

// A real mirror's checks find rot later. Here a record's checksum stands in for them.
Result<Bytes> LoadFile(Disk& disk, const Workshop& workshop, const std::string& path) {
  const auto saved = TRY(LoadState(disk, workshop.pgdata() / Path(path).filename()));
  return saved ? Result<Bytes>(*saved) : FailDamaged(path + " is lost");
}

Result<> PutPiece(const BuildingSite& site, const Workshop& workshop, const CopyPiece& piece) {
  Bytes file;
  if (piece.left_out.any()) {
    file = TRY(LoadFile(site.disk, workshop, piece.path));
    if (!piece.CheckAgainst(file)) site.world.Violation("a later pass does not fit: {}", piece.path);
    ++site.world.rare[Rare::kBuiltOnEarlierPass];
  }
  file.resize(piece.size());
  TRY(piece.ForEachStretch([&](size_t at, ByteView bytes) {
    std::ranges::copy(bytes, &file[at]);
    return Result<>();
  }));
  TRY(site.disk.MakeDirectories(workshop.pgdata()));
  TRY(site.disk.SyncDirectory(workshop.pgdata().parent_path()));
  return SaveState(site.disk, workshop.pgdata() / Path(piece.path).filename(), file);
}

// Returns whether the listing has come.
Result<bool> PutPieces(const BuildingSite& site, const Workshop& workshop, const CopyFetcher& fetcher,
                       CopyParser& parser) {
  while (const std::optional<CopyRecord> record = TRY(parser.Next())) {
    const auto* piece = std::get_if<CopyPiece>(&*record);
    if (piece == nullptr) return true;
    TRY(PutPiece(site, workshop, *piece));
    Workshop::Notes notes = TRY(workshop.Load());
    AddPasses(fetcher.PassesAfter(parser.position()), notes.passes);
    TRY(workshop.Save(notes));
  }
  return false;
}

Result<> Deliver(const BuildingSite& site, const Workshop& workshop) {
  const std::optional<Branch> branch = TRY(workshop.Load()).branch;
  if (!branch) return FailDamaged("the notes of its progress are lost");
  Bytes archive;
  for (size_t number = 0; archive.size() < site.world.plan.copy_bytes; ++number)
    ByteWriter(archive).Raw(TRY(LoadFile(site.disk, workshop, PathOfFile(number))));
  TRY(workshop.Clear());
  return Unpack(site, archive, *branch);
}

Result<> Copy(const BuildingSite& site, Replica& sibling) {
  const auto& standby = dynamic_cast<ModelStandby&>(sibling.standby());
  // A real standby that stops ends the copies that are being taken of it.
  if (!standby.Status().consistent) return Fail("its standby is not running");
  const Moment end = standby.replayed();
  const WalHistory& wal = site.world.plant.histories()[end.history];
  const Lsn start = standby.database().restart_point;
  const auto branch =
      Branch::Parse(sibling.Offshoot(SpanHolding(wal.timelines(), start).timeline, start, end.lsn).Encode());
  if (!branch) return Fail("it no longer knows where the WAL for its copy came from");
  spdlog::info("copying a sibling, from {} to {}", FormatLsn(start), FormatLsn(end.lsn));
  ++site.world.rare[Rare::kSeededFromSibling];
  std::vector<Frame> all;
  TRY(sibling.SendFrames(*branch, [&](const std::vector<Frame>& frames) {
    all.insert(all.end(), frames.begin(), frames.end());
    return Result<>();
  }));
  return Finish(site, {.copy_end = end, .start = wal.layout().SegmentStart(start), .history = end.history},
                *branch, [&] { return std::exchange(all, {}); });
}

// Damage to an even page stands for the kinds that only another database cures.
Result<> Repair(const BuildingSite& site, Replica& replica, Replica& sibling) {
  Database& database = site.database;
  const auto& standby = dynamic_cast<ModelStandby&>(sibling.standby());
  if (!database.damaged || database.damaged_page % 2 == 0) return Fail("the damage is not to a page");
  if (const Database& theirs = standby.database(); theirs.damaged) {
    if (theirs.damaged_page % 2 == 0) return Fail("its own damage may reach to any page");
    if (theirs.restart_point < database.restart_point) return Fail("it is damaged too, and further behind");
  }
  if (standby.replayed().lsn < database.restart_point) return Fail("it has yet to replay so far");
  const Branch branch = replica.follower().branch();
  TRY(CheckRepairSource(branch, sibling.follower().branch()));
  TRY(replica.follower().Sync());

  CopyPiece piece = StandbyFile(1, standby.replayed().lsn);
  Bytes own = StandbyFile(1, database.restart_point).bytes;
  for (uint32_t page = 0; page < 2; ++page) {
    for (Bytes* file : {&piece.bytes, &own})
      SetChecksum(MutableBytes(*file).subspan(page * kPageBytes, kPageBytes), page);
  }
  own.back() ^= 1;
  KeepPagesForRepair(piece, PageVersions(own, 0), database.restart_point);
  if (!piece.left_out[0]) site.world.Violation("a repair took a page that was sound: {}", piece.path);
  if (piece.bytes.empty()) return Fail("it has no better pages");
  // Replay must reach that moment, in that history, before anybody reads.
  if (standby.replayed().lsn > branch.tip.point.lsn)
    site.world.Violation("a repair took a page from beyond the WAL: {}", FormatLsn(standby.replayed().lsn));
  if (standby.replayed().lsn <= database.end() &&
      !site.world.truth.Includes({database.history, database.end()}, standby.replayed()))
    site.world.Violation("a repair took a page of another history: {}", FormatLsn(standby.replayed().lsn));
  if (standby.replayed().lsn > database.copy_end.lsn) database.copy_end = standby.replayed();
  database.repaired = true;
  ++site.world.rare[Rare::kRepairedFromSibling];
  return {};
}

class SiblingTransfer final : public Transfer {
 public:
  SiblingTransfer(const BuildingSite& site, const Workshop& workshop, std::string sibling,
                  std::function<Result<Replica::Loan>()> lend)
      : site_(site),
        workshop_(workshop),
        sibling_(std::move(sibling)),
        lend_(std::move(lend)),
        tasks_(site.world.scheduler, site.process) {
    tasks_.Start([this] {
      const Duration pause = site_.world.plan.sibling_piece_time;
      while (!outcome_) {
        const Result<bool> done = Step();
        if (!done || *done) outcome_ = done ? Result<>() : Fail(done.error());
        if (!outcome_ && pause > 0s) return site_.world.now() + pause;
      }
      return Scheduler::kNever;
    });
  }

  std::optional<Result<>> outcome() const override { return outcome_; }
  uint64_t bytes() const override { return bytes_; }

 private:
  static constexpr size_t kFiles = 6;

  Result<> Begin(Lsn redo) {
    if (workshop_.sibling() != sibling_) TRY(workshop_.Clear());
    TRY(workshop_.Make());
    TRY(workshop_.NoteSibling(sibling_));
    record_.emplace(TRY(PassRecord::Load(site_.disk, workshop_.root())));
    site_.world.rare[Rare::kSiblingCopyResumed] += !record_->held().empty();
    PassPlan plan;
    for (size_t number = 0; number < kFiles; ++number) {
      const CopyPiece file = StandbyFile(number, redo);
      plan.files[file.path] = {{number, Crc32c(file.bytes), file.file_bytes}, redo, file.file_bytes};
      files_[file.path] = file.bytes;
    }
    TRY(record_->Begin(plan.files));
    const auto read = [&](CopyPiece& piece) -> Result<bool> {
      return piece.bytes = files_.at(piece.path), true;
    };
    const auto send = [&](const CopyPiece& piece) -> Result<> {
      return wire_.Add(piece.Encode()), Result<>();
    };
    TRY(SendPass(plan, record_->held(), read, send));
    return {};
  }

  // Returns whether the copy is complete.
  Result<bool> Step() {
    const Replica::Loan loan = TRY(lend_());
    const auto& standby = dynamic_cast<ModelStandby&>(loan.replica.standby());
    if (!record_) TRY(Begin(standby.database().restart_point));
    if (const std::optional<CopyRecord> next = TRY(wire_.Next())) {
      const auto& piece = std::get<CopyPiece>(*next);
      bytes_ = wire_.position();
      TRY(PutPiece(site_, workshop_, piece));
      TRY(record_->Advance(piece));
      // Few faults fall into a copy by chance, so the first pass of a slow one always breaks halfway.
      if (site_.world.plan.sibling_piece_time > 0s && record_->held().empty() &&
          piece.path == StandbyFile(kFiles / 2, 0).path)
        return Fail("the connection broke");
      return false;
    }
    for (const auto& [path, bytes] : files_) {
      if (TRY(LoadFile(site_.disk, workshop_, path)) != bytes)
        site_.world.Violation("the passes of a sibling's copy do not add up: {}", path);
    }
    TRY(workshop_.Clear());
    TRY(Copy(site_, loan.replica));
    return true;
  }

  const BuildingSite site_;
  const Workshop& workshop_;
  const std::string sibling_;
  const std::function<Result<Replica::Loan>()> lend_;
  std::optional<PassRecord> record_;
  std::map<std::string, Bytes> files_;  // The sibling's.
  CopyParser wire_;
  uint64_t bytes_ = 0;
  std::optional<Result<>> outcome_;
  Tasks tasks_;
};

}  // namespace

std::unique_ptr<Transfer> UnpackCopy(const BuildingSite& site, CopyFetcher& fetcher) {
  spdlog::info("fetching base copy {}", FormatRun(fetcher.copy()));
  const auto step = [site, &fetcher](Bytes& archive) -> std::optional<Result<>> {
    while (const auto piece = fetcher.Take({}, {})) {
      if (piece->empty()) return Unpack(site, archive, fetcher.branch());
      ByteWriter(archive).Raw(*piece);
    }
    return std::nullopt;
  };
  return std::make_unique<ModelTransfer>(site, step, static_cast<FrameSink*>(&fetcher));
}

std::unique_ptr<Transfer> Assemble(const BuildingSite& site, const Workshop& workshop, CopyFetcher& fetcher) {
  spdlog::info("fetching the pieces of base copy {}", FormatRun(fetcher.copy()));
  site.world.rare[Rare::kBuildResumed] += !fetcher.PassesAfter(0).front().held.empty();
  const auto step = [site, &workshop, &fetcher, parser = CopyParser(),
                     listed = false](Bytes& fetched) mutable -> std::optional<Result<>> {
    while (const auto stretch = fetcher.Take({}, {})) {
      if (stretch->empty()) return workshop.Save({.branch = fetcher.branch()});
      ByteWriter(fetched).Raw(*stretch);
      parser.Add(*stretch);
      const Result<bool> put = listed ? true : PutPieces(site, workshop, fetcher, parser);
      if (!put) return Fail(put.error());
      listed = *put;
    }
    return std::nullopt;
  };
  return std::make_unique<ModelTransfer>(site, step, static_cast<FrameSink*>(&fetcher));
}

std::unique_ptr<Transfer> FinishAssembly(const BuildingSite& site, const Workshop& workshop) {
  const auto step = [site, &workshop](Bytes& /*archive*/) { return std::optional(Deliver(site, workshop)); };
  return std::make_unique<ModelTransfer>(site, step, nullptr);
}

std::unique_ptr<Transfer> CopySibling(const BuildingSite& site, const Workshop& workshop,
                                      const std::string& sibling,
                                      std::function<Result<Replica::Loan>()> lend) {
  return std::make_unique<SiblingTransfer>(site, workshop, sibling, std::move(lend));
}

std::unique_ptr<Transfer> RepairFromSibling(const BuildingSite& site, Replica& replica,
                                            std::function<Result<Replica::Loan>()> lend) {
  const auto step = [site, &replica, lend = std::move(lend)](Bytes& /*archive*/) -> std::optional<Result<>> {
    const auto loan = lend();
    return loan ? Repair(site, replica, loan->replica) : Fail(loan.error());
  };
  return std::make_unique<ModelTransfer>(site, step, nullptr);
}

}  // namespace pgdiode::sim
