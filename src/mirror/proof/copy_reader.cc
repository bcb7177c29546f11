#include "mirror/proof/copy_reader.h"

#include "mirror/seed_order.h"
#include "pagestore/control_file.h"
#include "pagestore/copy_piece.h"
#include "primary/backup/tar.h"

namespace pgdiode {
namespace {

constexpr size_t kPieceBytes = kPagesPerPiece * kPageBytes;

class CopyReader {
 public:
  CopyReader(const MirrorContext& context, RunId copy, const OnPlantPiece& visit,
             const std::function<Result<>()>& on_wait, const std::stop_token& stop)
      : context_(context),
        visit_(visit),
        on_wait_(on_wait),
        stop_(stop),
        fetcher_(copy, context.settings.verifier) {}

  Result<CopyExtent> Run() {
    TRY(ReadArchive());
    const Branch branch = fetcher_.branch();
    return CopyExtent{fetcher_.copy(), branch.legs.front().run, fetcher_.log_start(), branch.pinned_until,
                      has_checksums_};
  }

 private:
  Result<ByteView> Pull() {
    while (!stop_.stop_requested()) {
      if (auto next = fetcher_.Take(Now() + 1s, stop_)) return pulled_ = std::move(*next);
      if (fetcher_.refused()) return FailOfNoUse("it is not signed with a key that is accepted");
      if (CannotRead(fetcher_.copy(), fetcher_.position(), context_.sources.outlook(Now())))
        return FailOfNoUse("it can no longer be completed");
      TRY(on_wait_());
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
        TRY(ForEachPiece(tar, entry->path, std::bind_front(&CopyReader::Visit, this, PageGroup{})));
    }
    return {};
  }

  Result<> Visit(const PageGroup& left_out, const Piece& piece, ByteView bytes) {
    if (piece.path == "global/pg_control")
      has_checksums_ = TRY(ParseControlFile(bytes, std::nullopt)).has_checksums;
    if (!IsMainFork(piece.path)) return {};
    return visit_(piece, PieceReading::Of(bytes, piece.first_block(), fetcher_.log_start()), left_out);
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

  const MirrorContext& context_;
  const OnPlantPiece& visit_;
  const std::function<Result<>()>& on_wait_;
  const std::stop_token& stop_;
  CopyFetcher fetcher_;
  Bytes pulled_;
  bool has_checksums_ = false;
};

}  // namespace

bool CannotRead(RunId copy, uint64_t fetched, Outlook outlook) {
  for (RunSummary& run : outlook.catalog.runs) run.facts.basis.parent = 0;
  return CannotFinish(copy, fetched, outlook);
}

Result<CopyExtent> ReadPlantCopy(const MirrorContext& context, RunId copy, const OnPlantPiece& visit,
                                 const std::function<Result<>()>& on_wait, const std::stop_token& stop) {
  return CopyReader(context, copy, visit, on_wait, stop).Run();
}

}  // namespace pgdiode
