#include "past/vault/snapshot_format.h"

#include "primary/backup/backup_files.h"

namespace pgdiode::vault {
namespace {

void WriteAddress(ByteWriter& out, const BlockAddress& address) {
  out.U64(address.file);
  out.U32(address.offset);
}

BlockAddress ReadAddress(ByteReader& in) { return {in.U64(), in.U32()}; }

}  // namespace

Bytes EncodePieceList(const PieceList& pieces) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const BlockAddress& piece : pieces) WriteAddress(out, piece);
  return bytes;
}

std::optional<PieceList> ParsePieceList(ByteView bytes) {
  ByteReader in(bytes);
  PieceList pieces;
  while (!in.rest().empty()) pieces.push_back(ReadAddress(in));
  return in.ok() ? std::optional(std::move(pieces)) : std::nullopt;
}

// The digests come last, so that the addresses compress.
Bytes PageList::Encode() const {
  Bytes encoded;
  ByteWriter out(encoded);
  out.U32(bytes);
  for (const Page& page : pages) {
    WriteAddress(out, page.address.block);
    out.U32(page.address.at);
    out.U8(page.address.kind);
  }
  for (const Page& page : pages) out.Raw(page.digest);
  return encoded;
}

std::optional<PageList> PageList::Parse(ByteView bytes) {
  ByteReader in(bytes);
  PageList list{in.U32()};
  if (list.bytes > CopyPiece::kBytes) return std::nullopt;
  list.pages.resize((list.bytes + kPageBytes - 1) / kPageBytes);
  for (Page& page : list.pages) {
    page.address = {ReadAddress(in), in.U32(), static_cast<PageAddress::Kind>(in.U8())};
    if (page.address.kind > PageAddress::kInFrameUnsummed) return std::nullopt;
  }
  for (Page& page : list.pages) in.Into(page.digest);
  return in.ok() && in.rest().empty() ? std::optional(std::move(list)) : std::nullopt;
}

Bytes SnapshotSummary::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.Span(age);
  out.U32(data.size());
  for (const auto& [id, file] : data) {
    out.U64(id);
    out.U32(file.items);
    out.Span(file.age);
  }
  for (const DataId id : frames) out.U64(id);
  return bytes;
}

std::optional<SnapshotSummary> SnapshotSummary::Parse(ByteView bytes) {
  ByteReader in(bytes);
  SnapshotSummary summary{in.Span()};
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left)
    summary.data.insert({in.U64(), {in.U32(), in.Span()}});
  while (!in.rest().empty()) summary.frames.push_back(in.U64());
  return in.ok() ? std::optional(std::move(summary)) : std::nullopt;
}

Result<SnapshotSummary> SnapshotSummary::Load(const Period& period, const SnapshotId& id) {
  const SealedReader reader = TRY(SealedReader::Open(period, SnapshotName(id)));
  std::optional<SnapshotSummary> summary = Parse(TRY(reader.ReadTrailer()));
  if (!summary) return reader.Malformed();
  return std::move(*summary);
}

Bytes SnapshotIndex::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U32(directories.size());
  for (const std::string& path : directories) out.Text(path);
  for (const auto& [path, file] : files) {
    out.Text(path);
    for (const uint64_t field : {file.stamp.inode, file.stamp.changed_ns, file.stamp.bytes}) out.U64(field);
    WriteAddress(out, file.pieces);
    out.U32(file.items.size());
    for (const auto& [id, count] : file.items) {
      out.U64(id);
      out.U32(count);
    }
  }
  return bytes;
}

std::optional<SnapshotIndex> SnapshotIndex::Parse(ByteView bytes) {
  ByteReader in(bytes);
  SnapshotIndex index;
  for (uint32_t left = in.U32(); left > 0; --left) {
    if (!IsBackupDirectory(*index.directories.insert(in.Text()).first)) return std::nullopt;
  }
  while (!in.rest().empty()) {
    const std::string path = in.Text();
    if (!IsBackupFile(path)) return std::nullopt;
    SnapshotFile& file = index.files[path] = {{in.U64(), in.U64(), in.U64()}, ReadAddress(in)};
    for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) file.items.insert({in.U64(), in.U32()});
  }
  return in.ok() ? std::optional(std::move(index)) : std::nullopt;
}

Result<Snapshot> Snapshot::Load(const Period& period, const SnapshotId& id) {
  const SealedReader reader = TRY(SealedReader::Open(period, SnapshotName(id)));
  std::optional<SnapshotIndex> index = SnapshotIndex::Parse(TRY(reader.Read(kFirstBlock)).content);
  if (!index) return reader.Malformed();
  return Snapshot{TRY(SnapshotSummary::Load(period, id)), std::move(*index)};
}

Result<> Snapshot::Publish(const Period& period, const SnapshotId& id) const {
  SealedWriter file = TRY(SealedWriter::Create(period, SnapshotName(id)));
  TRY(file.Add(index.Encode()));
  TRY(file.Finish(summary.Encode()));
  return period.WriteReceipt(ReceiptName(id));
}

Result<bool> IsProven(const Period& period, const SnapshotId& id) {
  if (period.disk().Exists(period.PathOf(DoubtName(id)))) return false;
  return id.signed_copy || TRY(SealedReader::Open(period, SnapshotName(id))).version() > 1;
}

Result<> CheckPresent(const Period& period, const SnapshotId& id) {
  const SnapshotSummary summary = TRY(SnapshotSummary::Load(period, id));
  TRY(TRY(SealedReader::Open(period, SnapshotName(id))).Read(kFirstBlock));
  for (const auto& [data, file] : summary.data) {
    if (!period.disk().Exists(period.PathOf(DataName(data))))
      return period.Damaged(DataName(data), "is missing");
  }
  return {};
}

// Expiry holds the exclusive lock while it removes the file.
Result<std::shared_ptr<File>> PinSnapshot(const Period& period, const SnapshotId& id) {
  const Path path = period.PathOf(SnapshotName(id));
  auto file = period.disk().Open(path, Disk::Mode::kRead);
  const bool taken = file && !TRY((*file)->TryLock(File::Lock::kShared));
  if (taken || !period.disk().Exists(path))
    return Fail(fmt::format("{} has just expired", path.string()), "try again");
  return file;
}

}  // namespace pgdiode::vault
