#include "pagestore/copy_piece.h"

#include "base/text/quote.h"
#include "pagestore/control_file.h"
#include "pagestore/file_name.h"
#include "primary/backup/backup_files.h"

namespace pgdiode {
namespace {

enum class Kind : uint8_t { kPiece = 1, kListing = 2 };
constexpr uint8_t kLeavesOut = 1, kUnsummed = 2, kRetouches = 4;
constexpr size_t kHeadBytes = 5;
constexpr size_t kMaxPieceRecord = CopyPiece::kBytes + 1024;
constexpr size_t kMaxListingRecord = 128 << 20;  // Three million files.
constexpr uint64_t kMaxFileBytes = uint64_t{1} << 40;
// Positions below this are not the WAL's: an index that is built without WAL counts its own.
constexpr Lsn kFirstRealLsn = 1000;

template <typename Span>
Span PageOf(Span piece, size_t page) {
  return piece.subspan(page * kPageBytes, kPageBytes);
}

Bytes Record(Kind kind, ByteView fields, ByteView rest = {}) {
  Bytes record;
  record.reserve(kHeadBytes + fields.size() + rest.size());
  ByteWriter out(record);
  out.U8(static_cast<uint8_t>(kind));
  out.U32(fields.size() + rest.size());
  out.Raw(fields);
  out.Raw(rest);
  return record;
}

void WriteMap(ByteWriter& out, const PieceMap& map) {
  out.U64((map >> 64).to_ullong());
  out.U64((map << 64 >> 64).to_ullong());
}

PieceMap ReadMap(ByteReader& in) {
  const PieceMap high(in.U64());
  return high << 64 | PieceMap(in.U64());
}

tl::unexpected<Error> Foreign(std::string_view path) {
  return FailDamaged(
      fmt::format("the base copy holds {}, which does not belong in one", Quoted(path.substr(0, 200))));
}

Result<CopyRecord> ParsePiece(ByteReader in) {
  CopyPiece piece{in.Text(), in.U64(), in.U32()};
  const uint8_t flags = in.U8();
  piece.unsummed = (flags & kUnsummed) != 0;
  if ((flags & kLeavesOut) != 0) {
    piece.left_out = ReadMap(in);
    piece.all_visible = ReadMap(in);
    in.Into(piece.digest);
  }
  if ((flags & kRetouches) != 0) piece.retouched = ReadMap(in) & piece.left_out;
  if (!IsBackupFile(piece.path)) return Foreign(piece.path);
  const bool placed =
      piece.file_bytes <= kMaxFileBytes && (piece.index == 0 || piece.offset() < piece.file_bytes);
  if (!in.ok() || !placed || (piece.left_out >> piece.size() / kPageBytes).any() ||
      (piece.left_out.any() && !IsMainFork(piece.path)) ||
      in.rest().size() + piece.left_out.count() * kPageBytes != piece.size()) {
    return FailDamaged(fmt::format("a piece of {} in the base copy is malformed", piece.path));
  }
  ByteWriter(piece.bytes).Raw(in.rest());
  return piece;
}

Result<CopyRecord> ParseListing(ByteReader in) {
  CopyListing listing;
  for (uint32_t left = in.U32(); left > 0; --left) {
    const std::string path = in.Text();
    if (!IsBackupDirectory(path)) return Foreign(path);
    listing.directories.insert(path);
  }
  while (!in.rest().empty()) {
    const std::string path = in.Text();
    if (!IsBackupFile(path)) return Foreign(path);
    listing.files[path] = in.U64();
  }
  if (!in.ok() || !listing.files.contains("global/pg_control") || !listing.files.contains("backup_label"))
    return FailDamaged("the base copy is incomplete: it must list backup_label and global/pg_control");
  return listing;
}

}  // namespace

uint32_t CopyPiece::first_block() const {
  return FileName::Of(path).segment * kPagesPerSegment + index * kPagesPerPiece;
}

void CopyPiece::LeaveOutBefore(Lsn base) {
  if (base == 0 || !IsMainFork(path)) return;
  const uint32_t first = first_block();
  std::array<uint8_t, kPageBytes> masked;
  for (uint32_t i = 0; i < bytes.size() / kPageBytes; ++i) {
    const ByteView page = PageOf(ByteView(bytes), i);
    // The reader gives its own page a checksum, which must not hide that the plant's is bad.
    left_out[i] = PageLsn(page) > kFirstRealLsn && PageLsn(page) < base &&
                  MaskPage(page, first + i, masked) &&
                  (!HasChecksum(page) || StateOfPage(page, first + i) == PageState::kSound);
    all_visible[i] = left_out[i] && IsAllVisible(page);
  }
  if (left_out.none()) return;
  digest = DigestPiece(bytes, first, left_out).value_or(PageDigest{});
  Bytes rest;
  for (size_t at = 0; at < bytes.size(); at += kPageBytes) {
    if (!left_out[at / kPageBytes])
      ByteWriter(rest).Raw(ByteView(bytes).subspan(at, std::min(kPageBytes, bytes.size() - at)));
  }
  bytes = std::move(rest);
}

Result<> CopyPiece::CheckAgainst(ByteView own) const {
  if (left_out.none() || DigestPiece(own, first_block(), left_out) == digest) return {};
  return Fail(
      Error{fmt::format("it builds on pages in MiB {} of {} that differ here", index, path), {}, kMisfit});
}

Result<> CopyPiece::Settle(ByteView own, const std::function<bool(ByteView)>& trusts_hints, Flags flags) {
  TRY(CheckAgainst(own));
  const uint32_t first = first_block();
  if (unsummed && FileName::Of(path).has_pages()) {
    for (uint32_t i = 0, carried = 0; i < size() / kPageBytes; ++i) {
      if (!left_out[i]) SetChecksum(PageOf(MutableBytes(bytes), carried++), first + i);
    }
  }
  for (uint32_t i = 0; i < kPagesPerPiece; ++i) {
    if (!left_out[i]) continue;
    const ByteView old = PageOf(own, i);
    if (HasChecksum(old) && StateOfPage(old, first + i) != PageState::kSound)
      return Fail(Error{fmt::format("block {} of {} fails its checksum here", first + i, path), {}, kMisfit});
    const bool flag_fits = IsAllVisible(old) ? all_visible[i] : !all_visible[i] || flags == Flags::kMayLack;
    if (!HasChecksum(old) || !flag_fits || !trusts_hints(old)) retouched.set(i);
  }
  return {};
}

void CopyPiece::Retouch(ByteView own) {
  if (retouched.none()) return;
  ByteReader carried(bytes);
  Bytes more;
  std::array<uint8_t, kPageBytes> page;
  for (uint32_t i = 0; i * kPageBytes < size(); ++i) {
    if (!left_out[i]) ByteWriter(more).Raw(carried.Raw(std::min(kPageBytes, carried.rest().size())));
    if (!retouched[i]) continue;
    std::ranges::copy(PageOf(own, i), page.begin());
    ForgetHints(page);
    SetAllVisible(page, all_visible[i]);
    SetChecksum(page, first_block() + i);
    ByteWriter(more).Raw(page);
  }
  bytes = std::move(more);
  left_out &= ~std::exchange(retouched, {});
}

Result<> CopyPiece::ForEachStretch(const std::function<Result<>(size_t, ByteView)>& visit) const {
  ByteReader in(bytes);
  for (size_t page = 0; !in.rest().empty();) {
    while (left_out[page]) ++page;
    const size_t first = page;
    while (page < kPagesPerPiece && !left_out[page]) ++page;
    TRY(visit(first * kPageBytes, in.Raw(std::min((page - first) * kPageBytes, in.rest().size()))));
  }
  return {};
}

Bytes CopyPiece::Encode() const {
  Bytes fields;
  ByteWriter out(fields);
  out.Text(path);
  out.U64(file_bytes);
  out.U32(index);
  out.U8((left_out.any() ? kLeavesOut : 0) | (unsummed ? kUnsummed : 0) | (retouched.any() ? kRetouches : 0));
  if (left_out.any()) {
    WriteMap(out, left_out);
    WriteMap(out, all_visible);
    out.Raw(digest);
  }
  if (retouched.any()) WriteMap(out, retouched);
  return Record(Kind::kPiece, fields, bytes);
}

Bytes CopyListing::Encode() const {
  Bytes fields;
  ByteWriter out(fields);
  out.U32(directories.size());
  for (const std::string& path : directories) out.Text(path);
  for (const auto& [path, size] : files) {
    out.Text(path);
    out.U64(size);
  }
  return Record(Kind::kListing, fields);
}

void CopyParser::Add(ByteView bytes) {
  held_.erase(held_.begin(), held_.begin() + static_cast<ptrdiff_t>(std::exchange(used_, 0)));
  ByteWriter(held_).Raw(bytes);
}

Result<std::optional<CopyRecord>> CopyParser::Next() {
  ByteReader in(ByteView(held_).subspan(used_));
  const auto kind = static_cast<Kind>(in.U8());
  const size_t size = in.U32();
  if (!in.ok()) return std::nullopt;
  if ((kind != Kind::kPiece && kind != Kind::kListing) ||
      size > (kind == Kind::kPiece ? kMaxPieceRecord : kMaxListingRecord)) {
    return FailDamaged(
        fmt::format("the base copy has a record of unknown kind or size at byte {}", position_));
  }
  const ByteReader body(in.Raw(size));
  if (!in.ok()) return std::nullopt;
  used_ += kHeadBytes + size;
  position_ += kHeadBytes + size;
  return TRY(kind == Kind::kPiece ? ParsePiece(body) : ParseListing(body));
}

Result<CopyListing> ReadPieces(const CopySource& source,
                               const std::function<Result<>(CopyPiece&, uint64_t)>& visit) {
  CopyParser parser;
  for (Bytes bytes; !(bytes = TRY(source())).empty();) {
    parser.Add(bytes);
    while (std::optional<CopyRecord> record = TRY(parser.Next())) {
      if (auto* piece = std::get_if<CopyPiece>(&*record)) {
        TRY(visit(*piece, parser.position()));
        continue;
      }
      while (!TRY(source()).empty()) {
      }
      return std::get<CopyListing>(std::move(*record));
    }
  }
  return FailDamaged("the base copy ends before its listing");
}

}  // namespace pgdiode
