#include "pagestore/patch.h"

#include "pagestore/control_file.h"
#include "pagestore/file_name.h"
#include "pagestore/piece_writer.h"

namespace pgdiode {
namespace {

// A file that is written twice within one tick of its file system's clock keeps its stamp.
constexpr Duration kStampTick = 2s;
// From access/clog.h, which has two bits for a transaction.
constexpr int kCommitted = 1, kAborted = 2;
constexpr uint32_t kXactsPerSegment = 32 * kPageBytes * 4, kFirstNormalXid = 3;

tl::unexpected<Error> Misfit(std::string message) { return Fail(Error{std::move(message), {}, kMisfit}); }

bool IsCommitLog(const CopyPiece& piece) { return FileName::Of(piece.path).directory == kCommitLog; }

// Hints are outside the digests. A transaction that spans a fork may have ended one way here and another on
// the plant, and then hints here would show rows that the plant lacks.
Result<> CheckOutcomes(const CopyPiece& piece, ByteView own) {
  for (size_t at = 0; at < own.size(); ++at) {
    for (int shift = 0; shift < 8 && own[at] != piece.bytes[at]; shift += 2) {
      const int ours = own[at] >> shift & 3;
      if ((ours == kCommitted || ours == kAborted) && ours != (piece.bytes[at] >> shift & 3))
        return Misfit(
            fmt::format("by {}, a transaction that ended here did not end so on the plant", piece.path));
    }
  }
  return {};
}

// So a hint stays only if a file that CheckOutcomes() has seen bears it out. A page can reach the disk with a
// hint of a commit that pg_xact has only in the standby's memory.
class OwnOutcomes {
 public:
  explicit OwnOutcomes(Path pgdata) : pgdata_(std::move(pgdata)) {}

  bool operator()(ByteView page) {
    return HintsHold(
        page, [&](uint32_t xid, bool committed) { return Of(xid) == (committed ? kCommitted : kAborted); });
  }

 private:
  int Of(uint32_t xid) {
    if (xid < kFirstNormalXid) return xid == 0 ? kAborted : kCommitted;
    const auto [segment, added] = segments_.try_emplace(xid / kXactsPerSegment);
    std::string& bytes = segment->second;
    if (added) bytes = RealDisk().ReadFile(pgdata_ / SegmentOfLog(kCommitLog, segment->first)).value_or("");
    const size_t at = xid % kXactsPerSegment / 4;
    return at < bytes.size() ? static_cast<uint8_t>(bytes[at]) >> xid % 4 * 2 & 3 : 0;
  }

  Path pgdata_;
  std::map<uint32_t, std::string> segments_;
};

CopySource SourceOf(const std::shared_ptr<File>& file) {
  return [file, at = uint64_t{0}]() mutable -> Result<Bytes> {
    Bytes bytes(std::min<uint64_t>(4 * CopyPiece::kBytes, TRY(file->Size()) - at));
    TRY(file->Read(std::exchange(at, at + bytes.size()), bytes));
    return bytes;
  };
}

}  // namespace

Result<CheckedPatch> CheckedPatch::Store(const CopySource& source, const Path& pgdata, const Path& file) {
  CheckedPatch patch;
  patch.pgdata_ = pgdata;
  patch.file_ = file;
  TRY(patch.known_.SpillTo(file.parent_path()));
  const uint64_t recent_ns = (WallNow() - kStampTick).time_since_epoch() / 1ns;
  patch.settled_ = TRY(ReadStamps(pgdata));
  std::erase_if(patch.settled_, [&](const auto& stamp) { return stamp.second.changed_ns >= recent_ns; });

  TRY(RealDisk().Remove(file));
  const auto out = TRY(RealDisk().Open(file, Disk::Mode::kWrite));
  uint64_t size = 0;
  const auto append = [&](const Bytes& record) {
    patch.crc_ = Crc32c(record, patch.crc_);
    return out->Write(std::exchange(size, size + record.size()), record);
  };
  OwnOutcomes outcomes(pgdata);
  Bytes control;
  std::string label;
  patch.sums_.listing = TRY(ReadPieces(source, [&](CopyPiece& piece, uint64_t /*position*/) -> Result<> {
    if (piece.path == "global/pg_control") control = piece.bytes;
    if (piece.path == "backup_label") label = AsText(piece.bytes);
    if (IsCommitLog(piece)) TRY(CheckOutcomes(piece, TRY(ReadPlaceOf(piece, pgdata))));
    const Bytes own = TRY(SettlePiece(piece, pgdata, std::ref(outcomes), CopyPiece::Flags::kMayLack));
    TRY(append(piece.Encode()));
    // What is read again for a new checksum must be held against the sums afterwards.
    if (piece.retouched.none()) patch.known_.Note(piece, own);
    piece.Retouch(own);
    patch.sums_.Note(piece, own);
    return {};
  }));
  patch.redo_ = ParseControlFile(control, label).value_or(ControlFile{}).redo;
  patch.listing_at_ = size;
  TRY(append(patch.sums_.listing->Encode()));
  TRY(out->Sync());
  TRY(RealDisk().SyncDirectory(file.parent_path()));
  return patch;
}

Result<KnownTags> CheckedPatch::Confirm(Lsn start) {
  if (const Lsn reach = TRY(ReadControlFile(pgdata_)).reach; reach > start)
    return Misfit(
        fmt::format("it begins at {}, and replay here has reached {}", FormatLsn(start), FormatLsn(reach)));
  const auto file = TRY(RealDisk().Open(file_, Disk::Mode::kWrite));
  uint32_t crc = 0;
  const CopySource stored = SourceOf(file);
  for (Bytes bytes; !(bytes = TRY(stored())).empty();) crc = Crc32c(bytes, crc);
  if (crc != crc_) return FailDamaged(file_.string() + " has changed on this disk");

  OwnOutcomes outcomes(pgdata_);
  const FileStamps now = TRY(ReadStamps(pgdata_));
  const auto unchanged = [&](const std::string& path) {
    return settled_.contains(path) && now.contains(path) && settled_.at(path) == now.at(path);
  };
  Bytes amended;  // Pieces that retouch more pages now. They go last, and so prevail.
  const auto check = [&](CopyPiece& piece, uint64_t /*position*/) -> Result<> {
    if (unchanged(piece.path) || (piece.left_out.none() && !IsCommitLog(piece))) return {};
    known_.Forget(piece.path);
    const Bytes own = TRY(ReadPlaceOf(piece, pgdata_));
    if (IsCommitLog(piece)) return CheckOutcomes(piece, own);
    const PieceMap retouched = piece.retouched;
    TRY(piece.Settle(own, std::ref(outcomes), CopyPiece::Flags::kMayLack));
    if (piece.retouched != retouched) ByteWriter(amended).Raw(piece.Encode());
    piece.Retouch(own);
    sums_.Note(piece, own);
    return {};
  };
  const CopyListing listing = TRY(ReadPieces(SourceOf(file), check));
  if (!amended.empty()) {
    ByteWriter(amended).Raw(listing.Encode());
    TRY(file->Write(listing_at_, amended));
    TRY(file->Sync());
  }
  return std::move(known_);
}

Result<> ApplyPatch(const Path& file, const Path& pgdata, const std::stop_token& stop) {
  if (!RealDisk().Exists(file)) return FailDamaged(file.string() + " is missing");
  PieceWriter writer(pgdata);
  const auto put = [&](CopyPiece& piece, uint64_t /*position*/) -> Result<> {
    if (stop.stop_requested()) return Fail("stopping");
    if (piece.retouched.any()) {
      Bytes own = TRY(ReadPlaceOf(piece, pgdata));
      own.resize(piece.size());  // The sums will find a file that has been cut short.
      piece.Retouch(own);
    }
    return writer.Put(piece);
  };
  return writer.Finish(TRY(ReadPieces(SourceOf(TRY(RealDisk().Open(file, Disk::Mode::kRead))), put)));
}

Result<VisiblePages> ReadVisiblePages(const Path& file) {
  VisiblePages visible;
  const auto note = [&](CopyPiece& piece, uint64_t /*position*/) -> Result<> {
    if (piece.all_visible.none() || piece.index >= kPagesPerSegment / kPagesPerPiece) return {};
    std::vector<PieceMap>& pieces = visible[piece.path];
    pieces.resize(std::max<size_t>(pieces.size(), piece.index + 1));
    pieces[piece.index] = piece.all_visible;
    return {};
  };
  TRY(ReadPieces(SourceOf(TRY(RealDisk().Open(file, Disk::Mode::kRead))), note));
  return visible;
}

}  // namespace pgdiode
