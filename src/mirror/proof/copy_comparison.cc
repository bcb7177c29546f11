#include "mirror/proof/copy_comparison.h"

#include "mirror/proof/disputes.h"
#include "pagestore/copy_piece.h"
#include "pagestore/scrub_plan.h"

namespace pgdiode {
namespace {

// Above the pace at which a plant is read, so that it keeps up with a copy that no receiver can hold whole.
constexpr double kBytesPerSecond = 96e6;
constexpr Duration kPatience = 12h;  // An audit can hold replay back for long.
constexpr size_t kPieceBytes = kPagesPerPiece * kPageBytes;

class CopyComparison {
 public:
  CopyComparison(const MirrorContext& context, const OwnPages& own, RunId copy,
                 const std::function<bool(const Piece&)>& asked_for, std::optional<EarlyDigests> early,
                 const std::stop_token& stop)
      : context_(context),
        own_(own),
        asked_for_(asked_for),
        stop_(stop),
        copy_(copy),
        early_(std::move(early)) {}

  Result<CopyFindings> Run() {
    const OwnPages::Database database = TRY(own_.Describe());
    database_ = database.lineage;
    paced_ = !database.awaits_comparison;
    pgdata_ = database.pgdata;
    redo_ = database.redo;
    const CopyExtent copy = TRY(CompareAllPieces());
    if (std::exchange(early_, std::nullopt))
      spdlog::info("compared {} pieces with the plant's copy, and had to read {} of them again", pieces_,
                   pieces_read_);
    const Lsn end = copy.end;
    const RunEnds history = {{copy.log_run, end}};
    // It cannot tell which databases were dropped and made again before the copy that it grew from. A
    // sibling's manifest tells of those since.
    const bool knows = database_.built_at <= copy.start || database_.copy == copy_ ||
                       (database_.inherited && database.replayed_from < copy.start);
    if (!knows) unmatched_.clear();
    const bool needs_files = !unmatched_.empty() || (!copy.has_checksums && !findings_.pieces.empty());
    const OwnPages::Database reached =
        TRY(Await([&](const OwnPages::Database& now) -> Result<OwnPages::Database> {
          if ((needs_files ? now.redo : now.tip) < end) return Fail("it has not passed the copy's end");
          return now;
        }));
    if (SharedTo(reached.history, history) < end)
      return FailOfNoUse("it is not proven to be of this history");
    for (const auto& [piece, group] : unmatched_) TRY(LookAgain(piece, group, copy.start));
    for (auto& [piece, evidence] : findings_.pieces) {
      evidence.history = history;
      evidence.reading.torn_until = copy.has_checksums ? 0 : end;
    }
    return std::move(findings_);
  }

 private:
  Result<> Pause(Duration duration) const { return Sleep(duration, stop_) ? Result<>() : Fail("stopping"); }

  // The database in service can be closed for a while, but a staged one that cannot be had is gone.
  bool IsReplaced(const Result<OwnPages::Database>& now) const {
    return now ? now->lineage != database_ : own_.staged();
  }

  // Until `attempt` succeeds. A restart of the standby must not cost the hours that a copy takes.
  template <typename Attempt>
  std::invoke_result_t<Attempt, const OwnPages::Database&> Await(Attempt attempt) const {
    for (const Instant deadline = Now() + kPatience;; TRY(Pause(200ms))) {
      const Result<OwnPages::Database> now = own_.Describe();
      if (IsReplaced(now)) return FailOfNoUse("its database has been replaced");
      auto outcome = now ? attempt(*now) : Fail(now.error());
      if (outcome) return outcome;
      if (Now() > deadline) return FailOfNoUse(outcome.error().message);
    }
  }

  Result<CopyExtent> CompareAllPieces() {
    if (!early_ || !early_->copy || early_->copy->copy != copy_) {
      const auto on_wait = [this]() -> Result<> {
        if (IsReplaced(own_.Describe())) return FailOfNoUse("its database has been replaced");
        return {};
      };
      return ReadPlantCopy(context_, copy_, std::bind_front(&CopyComparison::Compare, this), on_wait, stop_);
    }
    for (const auto& [path, file] : early_->plant.files()) {
      for (uint32_t index = 0; index < file.pieces; ++index) {
        if (stop_.stop_requested()) return Fail("stopping");
        std::optional<PieceReading> reading = early_->plant.Find(path, index, {});
        if (!reading) return Fail("the disk has lost digests of the plant's copy", "check the disk");
        TRY(Compare({path, index * kPagesPerPiece}, std::move(*reading), {}));
      }
    }
    return *early_->copy;
  }

  // Our early reading of the piece, if its file has not changed since and no page differs from the plant's.
  std::optional<PieceReading> EarlyMatch(const Piece& piece, const PieceReading& plants) const {
    if (!early_ || !IsProvable(piece.path)) return std::nullopt;
    const std::optional<FileStamp> stamp = ReadStamp(pgdata_ / piece.path).value_or(std::nullopt);
    auto ours =
        stamp ? early_->own.Find(piece.path, piece.first_page / kPagesPerPiece, *stamp) : std::nullopt;
    if (!ours) return std::nullopt;
    for (size_t index = 0; index < std::min(ours->pages.size(), plants.pages.size()); ++index) {
      const std::optional<PageReading>& our = ours->pages[index];
      const std::optional<PageReading>& their = plants.pages[index];
      if (our && their && our->digest != their->digest) return std::nullopt;
    }
    ours->complete_to = redo_;
    return ours;
  }

  auto ReadOwn(const Piece& piece, const PageGroup& group) const {
    return Await([&](const OwnPages::Database& /*now*/) { return own_.Read(piece, group.pages); });
  }

  // Until now, our files may only have been behind.
  Result<> LookAgain(const Piece& piece, const PageGroup& group, Lsn copy_start) {
    const Instant began = Now();
    const auto [ours, digest] = TRY(ReadOwn(piece, group));
    const auto known = findings_.pieces.find(piece);
    Evidence theirs = known != findings_.pieces.end() ? known->second : Evidence{.reading = {copy_start}};
    const bool differs = theirs.reading.Add(group, ours.reading, digest);
    if (digest == group.digest) findings_.same_pages += group.pages.count();
    if (known != findings_.pieces.end() || (differs && findings_.pieces.size() < Disputes::kMaxPieces))
      findings_.pieces[piece] = std::move(theirs);
    return Pace(began, kPieceBytes);
  }

  Result<> Pace(Instant began, size_t bytes) const {
    if (!paced_) return {};
    const double pace = kBytesPerSecond * (own_.ReplayHasBacklog() ? ScrubPlan::kShareInBacklog : 1);
    return Pause(began + FromSeconds(static_cast<double>(bytes) / pace) - Now());
  }

  // As if no page were torn, and the history ours. Neither is known until the end.
  Result<> Compare(const Piece& piece, PieceReading plants, const PageGroup& left_out) {
    const Instant began = Now();
    Evidence theirs{.reading = std::move(plants)};
    ++pieces_;
    std::optional<PieceReading> ours =
        left_out.pages.none() ? EarlyMatch(piece, theirs.reading) : std::nullopt;
    if (!ours) {
      ++pieces_read_;
      auto [read, digest] = TRY(ReadOwn(piece, left_out));
      ours = std::move(read.reading);
      if (left_out.pages.any() && digest == left_out.digest) {
        theirs.reading.Add(left_out, *ours, digest);
      } else if (left_out.pages.any()) {
        unmatched_.emplace_back(piece, left_out);
      }
    }
    PieceReading trusted = theirs.reading;
    for (std::optional<PageReading>& page : trusted.pages) {
      if (page) page->sound = true;
    }
    const Comparison found = ComparePieces(*ours, trusted, UINT64_MAX);
    findings_.same_pages += boost::icl::length(found.same);
    if ((!found.different.empty() || asked_for_(piece)) && findings_.pieces.size() < Disputes::kMaxPieces)
      findings_.pieces.emplace(piece, theirs);
    return Pace(began, trusted.pages.size() * kPageBytes);
  }

  const MirrorContext& context_;
  const OwnPages& own_;
  const std::function<bool(const Piece&)>& asked_for_;
  const std::stop_token& stop_;
  const RunId copy_;
  std::optional<EarlyDigests> early_;
  Lineage database_;
  Path pgdata_;
  Lsn redo_ = 0;
  bool paced_ = true;  // Not while readers wait for it.
  uint64_t pieces_ = 0;
  uint64_t pieces_read_ = 0;
  std::vector<std::pair<Piece, PageGroup>> unmatched_;
  CopyFindings findings_;
};

}  // namespace

Result<CopyFindings> CompareWithCopy(const MirrorContext& context, const OwnPages& own, RunId copy,
                                     const std::function<bool(const Piece&)>& asked_for,
                                     std::optional<EarlyDigests> early, const std::stop_token& stop) {
  return CopyComparison(context, own, copy, asked_for, std::move(early), stop).Run();
}

}  // namespace pgdiode
