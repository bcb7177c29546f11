#include "postgres/files/copy_sums.h"

#include "link/spool/state_file.h"
#include "postgres/files/control_file.h"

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

}  // namespace pgdiode
