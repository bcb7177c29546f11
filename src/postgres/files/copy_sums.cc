#include "postgres/files/copy_sums.h"

#include "link/spool/state_file.h"
#include "postgres/files/control_file.h"
#include "postgres/files/file_name.h"
#include "postgres/files/piece_writer.h"
#include "postgres/files/take_in.h"

namespace pgdiode {

void CopySums::Note(const CopyPiece& piece, ByteView own) {
  uint32_t crc = 0;
  ByteReader carried(piece.bytes);
  for (size_t at = 0; at < piece.size(); at += kPageBytes) {
    const size_t size = std::min(kPageBytes, piece.size() - at);
    crc = Crc32c(piece.left_out[at / kPageBytes] ? own.subspan(at, size) : carried.Raw(size), crc);
  }
  pieces[{piece.path, piece.index}] = crc;
}

Bytes CopySums::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.Sized(listing ? listing->Encode() : Bytes());
  for (const auto& [place, crc] : pieces) {
    out.Text(place.first);
    out.U32(place.second);
    out.U32(crc);
  }
  return bytes;
}

bool CopySums::Merge(ByteView encoded) {
  ByteReader in(encoded);
  if (const ByteView listed = in.Sized(); !listed.empty()) {
    CopyParser parser;
    parser.Add(listed);
    std::optional<CopyRecord> record = parser.Next().value_or(std::nullopt);
    if (!record || !std::holds_alternative<CopyListing>(*record)) return false;
    listing = std::get<CopyListing>(std::move(*record));
  }
  while (!in.rest().empty()) {
    Place place{in.Text(), in.U32()};
    pieces[std::move(place)] = in.U32();
  }
  return in.ok();
}

Result<SumsFile> SumsFile::Open(const Path& path) {
  SumsFile sums;
  sums.file_ = TRY(RealDisk().Open(path, Disk::Mode::kWrite));
  TRY(RealDisk().SyncDirectory(path.parent_path()));
  const std::string content = TRY(RealDisk().ReadFile(path, UINT64_MAX));
  while (const auto record = TRY(UnwrapRecord(AsBytes(content).subspan(sums.end_), path))) {
    if (!sums.found_.Merge(*record)) return FailDamaged(path.string() + " is malformed");
    sums.end_ += record->size() + WrapRecord({}).size();
  }
  return sums;
}

Result<> SumsFile::Append(const CopySums& sums) {
  const Bytes record = WrapRecord(sums.Encode());
  TRY(file_->Write(end_, record));
  TRY(file_->Sync());
  end_ += record.size();
  return {};
}

Result<KnownTags> ProveCopy(const Path& pgdata, const CopySums& sums, KnownTags known,
                            const std::stop_token& stop) {
  if (!sums.listing) return FailDamaged("the record of what its files should hold is damaged");
  CopyListing listing = *sums.listing;
  for (const std::string& path : HiddenSegments(listing.files)) listing.files.erase(path);
  TRY(PieceWriter(pgdata).Finish(listing));

  // TakeIn() reads again the files that have no pages, so they come just before it.
  std::vector<CopyPiece> files;
  for (const auto& [path, size] : listing.files) files.push_back({path, size});
  std::stable_partition(files.begin(), files.end(),
                        [](const auto& file) { return FileName::Of(file.path).has_pages(); });
  for (CopyPiece& piece : files) {
    // No map is believed, and TakeIn() may have begun to mend them.
    const FileName::Kind kind = FileName::Of(piece.path).kind;
    if (kind == FileName::kVisibilityMap || kind == FileName::kFreeSpaceMap) continue;
    for (; piece.offset() < piece.file_bytes; ++piece.index) {
      if (stop.stop_requested()) return Fail("stopping");
      if (known.Has(piece)) continue;
      piece.bytes = TRY(ReadPlaceOf(piece, pgdata));
      const auto sum = sums.pieces.find({piece.path, piece.index});
      if (piece.bytes.size() < piece.size() || sum == sums.pieces.end() || sum->second != Crc32c(piece.bytes))
        return FailDamaged(fmt::format("MiB {} of {} has changed on this disk", piece.index, piece.path));
      known.Note(piece, {});
    }
    piece.bytes = Bytes();
  }
  return known;
}

}  // namespace pgdiode
