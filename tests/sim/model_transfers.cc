#include "tests/sim/model_transfers.h"

namespace pgdiode::sim {
namespace {

class ModelTransfer final : public Transfer {
 public:
  // It may add to the archive, and returns nothing until it is over.
  using Step = std::function<std::optional<Result<>>(Bytes& archive)>;

  ModelTransfer(const BuildingSite& site, Step step, const void* topic)
      : tasks_(site.world.scheduler, site.process) {
    tasks_.Start(
        [this, step = std::move(step)] {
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
  return FinishDatabase(site.disk, site.directory, branch, site.world.verifier, frames);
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

std::unique_ptr<Transfer> CopySibling(const BuildingSite& site, std::function<Result<Replica::Loan>()> lend) {
  const auto step = [site, lend = std::move(lend)](Bytes& /*archive*/) -> std::optional<Result<>> {
    const auto loan = lend();
    return loan ? Copy(site, loan->replica) : Fail(loan.error());
  };
  return std::make_unique<ModelTransfer>(site, step, nullptr);
}

}  // namespace pgdiode::sim
