#include "mirror/node/copy_comparison.h"

#include "mirror/disputes.h"
#include "postgres/client/tar.h"
#include "postgres/files/control_file.h"
#include "postgres/files/copy_piece.h"
#include "postgres/files/scrub_plan.h"

namespace pgdiode {
namespace {

// Above the pace at which a plant is read, so that it keeps up with a copy that no receiver can hold whole.
constexpr double kBytesPerSecond = 96e6;
constexpr Duration kPatience = 12h;  // An audit can hold replay back for long.
constexpr size_t kPieceBytes = kPagesPerPiece * kPageBytes;

class CopyComparison {
 public:
  CopyComparison(const MirrorContext& context, const OwnPages& own, RunId copy,
                 const std::function<bool(const Piece&)>& asked_for, const std::stop_token& stop)
      : context_(context),
        own_(own),
        asked_for_(asked_for),
        stop_(stop),
        fetcher_(copy, context.settings.verifier) {}

  Result<CopyFindings> Run() {
    const OwnPages::Database database = TRY(own_.Describe());
    database_ = database.lineage;
    paced_ = !database.awaits_comparison;
    TRY(ReadArchive());
    const Branch copy = fetcher_.branch();
    const Lsn end = copy.pinned_until;
    const RunEnds history = {{copy.legs.front().run, end}};
    // It cannot tell which databases were dropped and made again before the copy that it grew from. A
    // sibling's manifest tells of those since.
    const bool knows = database_.built_at <= fetcher_.log_start() || database_.copy == fetcher_.copy() ||
                       (database_.inherited && database.replayed_from < fetcher_.log_start());
    if (!knows) unmatched_.clear();
    const bool needs_files = !unmatched_.empty() || (!has_checksums_ && !findings_.pieces.empty());
    const OwnPages::Database reached =
        TRY(Await([&](const OwnPages::Database& now) -> Result<OwnPages::Database> {
          if ((needs_files ? now.redo : now.tip) < end) return Fail("it has not passed the copy's end");
          return now;
        }));
    if (SharedTo(reached.history, history) < end) return OfNoUse("it is not proven to be of this history");
    for (const auto& [piece, group] : unmatched_) TRY(LookAgain(piece, group));
    for (auto& [piece, evidence] : findings_.pieces) {
      evidence.history = history;
      evidence.reading.torn_until = has_checksums_ ? 0 : end;
    }
    return std::move(findings_);
  }

 private:
  static tl::unexpected<Error> OfNoUse(std::string why) {
    return Fail(Error{std::move(why), {}, kCopyOfNoUse});
  }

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
      if (IsReplaced(now)) return OfNoUse("its database has been replaced");
      auto outcome = now ? attempt(*now) : Fail(now.error());
      if (outcome) return outcome;
      if (Now() > deadline) return OfNoUse(outcome.error().message);
    }
  }

  Result<ByteView> Pull() {
    while (!stop_.stop_requested()) {
      if (auto next = fetcher_.Take(Now() + 1s, stop_)) return pulled_ = std::move(*next);
      if (fetcher_.refused()) return OfNoUse("it is not signed with a key that is accepted");
      if (CannotRead(fetcher_.copy(), fetcher_.position(), context_.sources.outlook(Now())))
        return OfNoUse("it can no longer be completed");
      if (IsReplaced(own_.Describe())) return OfNoUse("its database has been replaced");
    }
    return Fail("stopping");
  }

  Result<> ReadArchive() {
    const std::unique_ptr<Activity> pulls = context_.machine.StartPulls(fetcher_);
    const Outlook outlook = context_.sources.outlook(Now());
    const RunSummary* held = outlook.catalog.Find(fetcher_.copy());
    if (held == nullptr) return Fail("no receiver has it now");
    if (held->facts.basis.pieces) {
      const auto pull = [this]() -> Result<Bytes> { return TRY(Pull()), std::move(pulled_); };
      TRY(ReadPieces(pull, [this](CopyPiece& piece, uint64_t /*position*/) -> Result<> {
        Bytes bytes(piece.size());  // A page of zeros is compared with none.
        TRY(piece.ForEachStretch([&](size_t at, ByteView stretch) {
          std::ranges::copy(stretch, &bytes[at]);
          return Result<>();
        }));
        if (bytes.empty()) return {};
        return Visit({piece.left_out, piece.digest}, {piece.path, piece.index * kPagesPerPiece}, bytes);
      }));
      return {};
    }
    TarReader tar([this] { return Pull(); });
    while (const std::optional<TarEntry> entry = TRY(tar.Next())) {
      if (entry->kind == TarEntry::Kind::kFile)
        TRY(ForEachPiece(tar, entry->path, std::bind_front(&CopyComparison::Visit, this, PageGroup{})));
    }
    return {};
  }

  Result<> Visit(const PageGroup& left_out, const Piece& piece, ByteView bytes) {
    if (piece.path == "global/pg_control")
      has_checksums_ = TRY(ParseControlFile(bytes, std::nullopt)).has_checksums;
    return IsMainFork(piece.path) ? Compare(piece, bytes, left_out) : Result<>();
  }

  static Result<> ForEachPiece(TarReader& tar, const std::string& path,
                               const std::function<Result<>(const Piece&, ByteView)>& visit) {
    Bytes held;
    Piece piece{path};
    for (ByteView bytes = TRY(tar.Read()); !bytes.empty(); bytes = TRY(tar.Read())) {
      ByteWriter(held).Raw(bytes);
      for (; held.size() >= kPieceBytes; piece.first_page += kPagesPerPiece) {
        TRY(visit(piece, ByteView(held).first(kPieceBytes)));
        held.erase(held.begin(), held.begin() + kPieceBytes);
      }
    }
    return held.empty() ? Result<>() : visit(piece, held);
  }

  auto ReadOwn(const Piece& piece, const PageGroup& group) const {
    return Await([&](const OwnPages::Database& /*now*/) { return own_.Read(piece, group.pages); });
  }

  // Until now, our files may only have been behind.
  Result<> LookAgain(const Piece& piece, const PageGroup& group) {
    const Instant began = Now();
    const auto [ours, digest] = TRY(ReadOwn(piece, group));
    const auto known = findings_.pieces.find(piece);
    Evidence theirs =
        known != findings_.pieces.end() ? known->second : Evidence{.reading = {fetcher_.log_start()}};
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
  Result<> Compare(const Piece& piece, ByteView bytes, const PageGroup& left_out) {
    const Instant began = Now();
    const auto [ours, digest] = TRY(ReadOwn(piece, left_out));
    Evidence theirs{.reading = PieceReading::Of(bytes, piece.first_block(), fetcher_.log_start())};
    if (left_out.pages.any() && digest == left_out.digest) {
      theirs.reading.Add(left_out, ours.reading, digest);
    } else if (left_out.pages.any()) {
      unmatched_.emplace_back(piece, left_out);
    }
    PieceReading trusted = theirs.reading;
    for (std::optional<PageReading>& page : trusted.pages) {
      if (page) page->sound = true;
    }
    const Comparison found = ComparePieces(ours.reading, trusted, UINT64_MAX);
    findings_.same_pages += boost::icl::length(found.same);
    if ((!found.different.empty() || asked_for_(piece)) && findings_.pieces.size() < Disputes::kMaxPieces)
      findings_.pieces.emplace(piece, theirs);
    return Pace(began, bytes.size());
  }

  const MirrorContext& context_;
  const OwnPages& own_;
  const std::function<bool(const Piece&)>& asked_for_;
  const std::stop_token& stop_;
  CopyFetcher fetcher_;
  Lineage database_;
  Bytes pulled_;
  bool paced_ = true;  // Not while readers wait for it.
  bool has_checksums_ = false;
  std::vector<std::pair<Piece, PageGroup>> unmatched_;
  CopyFindings findings_;
};

}  // namespace

bool CannotRead(RunId copy, uint64_t fetched, Outlook outlook) {
  for (RunSummary& run : outlook.catalog.runs) run.facts.basis.parent = 0;
  return CannotFinish(copy, fetched, outlook);
}

Result<CopyFindings> CompareWithCopy(const MirrorContext& context, const OwnPages& own, RunId copy,
                                     const std::function<bool(const Piece&)>& asked_for,
                                     const std::stop_token& stop) {
  return CopyComparison(context, own, copy, asked_for, stop).Run();
}

}  // namespace pgdiode
