#include "pagestore/copy_sums.h"

#include "link/spool/state_file.h"
#include "pagestore/control_file.h"

namespace pgdiode {

void PieceSums::Set(const std::string& path, uint32_t index, uint32_t crc) {
  Group& group = groups_[{path, index - index % kGroupPieces}];
  group.known[index % kGroupPieces] = true;
  group.crcs[index % kGroupPieces] = crc;
}

std::optional<uint32_t> PieceSums::Find(const std::string& path, uint32_t index) const {
  const auto found = groups_.find({path, index - index % kGroupPieces});
  if (found == groups_.end() || !found->second.known[index % kGroupPieces]) return std::nullopt;
  return found->second.crcs[index % kGroupPieces];
}

void CopySums::Note(const CopyPiece& piece, ByteView own) {
  uint32_t crc = 0;
  ByteReader carried(piece.bytes);
  for (size_t at = 0; at < piece.size(); at += kPageBytes) {
    const size_t size = std::min(kPageBytes, piece.size() - at);
    crc = Crc32c(piece.left_out[at / kPageBytes] ? own.subspan(at, size) : carried.Raw(size), crc);
  }
  pieces.Set(piece.path, piece.index, crc);
}

Bytes CopySums::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.Sized(listing ? listing->Encode() : Bytes());
  pieces.ForEach([&](const std::string& path, uint32_t index, uint32_t crc) {
    out.Text(path);
    out.U32(index);
    out.U32(crc);
  });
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
    const std::string path = in.Text();
    const uint32_t index = in.U32();
    pieces.Set(path, index, in.U32());
  }
  return in.ok();
}

Result<SumsFile> SumsFile::Open(const Path& path) {
  SumsFile sums;
  sums.file_ = TRY(RealDisk().Open(path, Disk::Mode::kWrite));
  TRY(RealDisk().SyncDirectory(path.parent_path()));
  for (;;) {
    const std::optional<uint64_t> end = TRY(FindRecordEnd(*sums.file_, sums.end_));
    Bytes bytes(end.value_or(sums.end_) - sums.end_);
    TRY(sums.file_->Read(sums.end_, bytes));
    const std::optional<ByteView> record = TRY(UnwrapRecord(bytes, path));
    if (!record) return sums;
    if (!sums.found_.Merge(*record)) return FailDamaged(path.string() + " is malformed");
    sums.end_ += bytes.size();
  }
}

Result<> SumsFile::WriteRecord(const CopySums& sums) {
  const Bytes record = WrapRecord(sums.Encode());
  TRY(file_->Write(end_, record));
  end_ += record.size();
  return {};
}

Result<> SumsFile::Append(const CopySums& sums) {
  constexpr uint32_t kRecordPieces = 1 << 16;  // A record is in memory whole.
  CopySums part;
  uint64_t count = 0;
  Result<> written;
  sums.pieces.ForEach([&](const std::string& path, uint32_t index, uint32_t crc) {
    part.pieces.Set(path, index, crc);
    if (++count % kRecordPieces == 0 && written) written = WriteRecord(std::exchange(part, {}));
  });
  TRY(written);
  part.listing = sums.listing;
  TRY(WriteRecord(part));
  return file_->Sync();
}

}  // namespace pgdiode
