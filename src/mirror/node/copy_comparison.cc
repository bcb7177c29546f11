#include "mirror/node/copy_comparison.h"

#include "mirror/disputes.h"
#include "postgres/client/tar.h"
#include "postgres/files/control_file.h"
#include "postgres/files/copy_piece.h"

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
    database_ = TRY(own_.Describe()).lineage;
    TRY(ReadArchive());
    const Branch copy = fetcher_.branch();
    const Lsn end = copy.pinned_until;
    const RunEnds history = {{copy.legs.front().run, end}};
    const bool may_be_torn = !has_checksums_ && !findings_.pieces.empty();
    const OwnPages::Database reached =
        TRY(Await([&](const OwnPages::Database& now) -> Result<OwnPages::Database> {
          if ((may_be_torn ? now.redo : now.tip) < end) return Fail("it has not passed the copy's end");
          return now;
        }));
    if (SharedTo(reached.history, history) < end) return OfNoUse("it is not proven to be of this history");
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

  // Until `attempt` succeeds. A restart of the standby must not cost the hours that a copy takes.
  template <typename Attempt>
  std::invoke_result_t<Attempt, const OwnPages::Database&> Await(Attempt attempt) const {
    for (const Instant deadline = Now() + kPatience;; TRY(Pause(200ms))) {
      const Result<OwnPages::Database> now = own_.Describe();
      if (now && now->lineage != database_) return OfNoUse("its database has been replaced");
      auto outcome = now ? attempt(*now) : Fail(now.error());
      if (outcome) return outcome;
      if (Now() > deadline) return OfNoUse(outcome.error().message);
    }
  }

  Result<ByteView> Pull() {
    while (!stop_.stop_requested()) {
      if (auto next = fetcher_.Take(Now() + 1s, stop_)) return pulled_ = std::move(*next);
      if (CannotFinish(fetcher_.copy(), fetcher_.position(), context_.sources.outlook(Now())))
        return OfNoUse("it can no longer be completed");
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
      TRY(ReadPieces(pull, [this](CopyPiece& piece, uint64_t /*position*/) {
        if (piece.left_out.any()) return Result<>(OfNoUse("it leaves pages out"));
        return piece.bytes.empty() ? Result<>()
                                   : Visit({piece.path, piece.index * kPagesPerPiece}, piece.bytes);
      }));
      return {};
    }
    TarReader tar([this] { return Pull(); });
    while (const std::optional<TarEntry> entry = TRY(tar.Next())) {
      if (entry->kind == TarEntry::Kind::kFile)
        TRY(ForEachPiece(tar, entry->path, std::bind_front(&CopyComparison::Visit, this)));
    }
    return {};
  }

  Result<> Visit(const Piece& piece, ByteView bytes) {
    if (piece.path == "global/pg_control")
      has_checksums_ = TRY(ParseControlFile(bytes, std::nullopt)).has_checksums;
    return IsMainFork(piece.path) ? Compare(piece, bytes) : Result<>();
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

  // As if no page were torn, and the history ours. Neither is known until the end.
  Result<> Compare(const Piece& piece, ByteView bytes) {
    const Instant began = Now();
    const Evidence theirs{.reading = PieceReading::Of(bytes, piece.first_block(), fetcher_.log_start())};
    PieceReading trusted = theirs.reading;
    for (std::optional<PageReading>& page : trusted.pages) {
      if (page) page->sound = true;
    }
    const Evidence ours = TRY(Await([&](const OwnPages::Database& /*now*/) { return own_.Read(piece); }));
    const Comparison found = ComparePieces(ours.reading, trusted, UINT64_MAX);
    findings_.same_pages += boost::icl::length(found.same);
    if ((!found.different.empty() || asked_for_(piece)) && findings_.pieces.size() < Disputes::kMaxPieces)
      findings_.pieces.emplace(piece, theirs);
    return Pause(began + FromSeconds(static_cast<double>(bytes.size()) / kBytesPerSecond) - Now());
  }

  const MirrorContext& context_;
  const OwnPages& own_;
  const std::function<bool(const Piece&)>& asked_for_;
  const std::stop_token& stop_;
  CopyFetcher fetcher_;
  Lineage database_;
  Bytes pulled_;
  bool has_checksums_ = false;
  CopyFindings findings_;
};

}  // namespace

Result<CopyFindings> CompareWithCopy(const MirrorContext& context, const OwnPages& own, RunId copy,
                                     const std::function<bool(const Piece&)>& asked_for,
                                     const std::stop_token& stop) {
  return CopyComparison(context, own, copy, asked_for, stop).Run();
}

}  // namespace pgdiode
