#include "pagestore/flat_manifest.h"

#include "link/spool/state_file.h"
#include "pagestore/control_file.h"

namespace pgdiode {
namespace {

constexpr size_t kPieceBytes = 1 << 20;
// Of one file's entry, or of the head with all prepared transactions.
constexpr size_t kMaxEntryBytes = INT32_MAX;

// Fails with kDamaged, in place of ending, unless the bytes take their CRC from `crc` to `expected`.
ByteSource ReadRange(const std::shared_ptr<File>& file, uint64_t from, uint64_t to, uint32_t crc,
                     uint32_t expected) {
  return [=]() mutable -> Result<Bytes> {
    if (from == to && crc != expected) return FailDamaged("the manifest fails its checksum");
    Bytes piece(std::min<uint64_t>(kPieceBytes, to - from));
    TRY(file->Read(from, piece));
    from += piece.size();
    crc = Crc32c(piece, crc);
    return piece;
  };
}

Result<bool> IsWhole(const ByteSource& range) {
  Result<Bytes> piece = range();
  while (piece && !piece->empty()) piece = range();
  if (!piece && piece.error().code != kDamaged) return Fail(piece.error());
  return piece.has_value();
}

}  // namespace

Result<ByteSource> ExportFlat(const Manifest& manifest, Disk& disk, const Path& directory) {
  const std::shared_ptr<File> file = TRY(OpenScratchFile(disk, directory));
  Bytes bytes;
  ByteWriter out(bytes);
  uint64_t size = 0;
  uint32_t crc = 0;
  manifest.EncodeHead(out);
  for (const std::string& path : manifest.Paths()) {
    manifest.EncodeEntry(out, path, Expectation::Encoding::kFlat);
    TRY(manifest.blocks().Check());
    if (bytes.size() < kPieceBytes) continue;
    TRY(file->Write(std::exchange(size, size + bytes.size()), bytes));
    crc = Crc32c(bytes, crc);
    bytes.clear();
  }
  TRY(file->Write(size, bytes));
  return ReadRange(file, 0, size + bytes.size(), 0, Crc32c(bytes, crc));
}

Result<> ImportFlat(const ByteSource& source, Manifest& manifest) {
  Bytes unparsed;
  for (bool has_head = false, ended = false; !ended;) {
    // An entry has no length, so one that is cut short is parsed again with twice the bytes.
    for (const size_t before = unparsed.size(); !ended && unparsed.size() <= 2 * before;) {
      const Bytes piece = TRY(source());
      ended = piece.empty();
      ByteWriter(unparsed).Raw(piece);
    }
    ByteReader in(unparsed);
    ByteView rest = unparsed;
    while (has_head ? !rest.empty() && manifest.MergeEntry(in, Expectation::Encoding::kFlat)
                    : manifest.MergeHead(in)) {
      has_head = true;
      rest = in.rest();
    }
    if (!has_head || !rest.empty()) {
      if (ended || in.ok() || rest.size() > kMaxEntryBytes) return FailDamaged("the manifest is malformed");
    }
    unparsed = Bytes(rest.begin(), rest.end());
    TRY(manifest.blocks().Trim());
  }
  return {};
}

Result<> ReadManifestFile(Disk& disk, const Path& path, Manifest& manifest) {
  const std::shared_ptr<File> file = TRY(disk.Open(path, Disk::Mode::kRead));
  // A record is a magic number with a version, a length, the content and a CRC.
  const Bytes empty = WrapRecord({});
  const ByteView magic = ByteView(empty).first(empty.size() - 2 * sizeof(uint32_t));
  Bytes head(magic.size() + sizeof(uint32_t));
  Bytes crc(sizeof(uint32_t));
  uint64_t at = 0;
  while (const std::optional<uint64_t> record_end = TRY(FindRecordEnd(*file, at))) {
    TRY(file->Read(at, head));
    if (!AsText(head).starts_with(AsText(magic))) break;
    const uint64_t end = *record_end - crc.size();
    TRY(file->Read(end, crc));
    const auto content = [&] {
      return ReadRange(file, at + head.size(), end, Crc32c(head), ByteReader(crc).U32());
    };
    if (!TRY(IsWhole(content()))) break;
    TRY(ImportFlat(content(), manifest));
    at = *record_end;
  }
  if (at == 0) return FailDamaged(path.filename().string() + " is damaged, so nothing can be checked");
  return {};
}

}  // namespace pgdiode
