#include "codec/packing/lift.h"

#include "codec/packing/inserts.h"
#include "codec/packing/leaves.h"

namespace pgdiode::packing {
namespace {

constexpr size_t kMinLeafRecordBytes = 160;

using Leaves = boost::container::static_vector<Leaf, 2 * (pg::kXlrMaxBlockId + 1)>;

// A record without its leaves is a shorter record, with new padding.
Leaves FindLeaves(ByteView padded, size_t length) {
  Leaves leaves;
  if (length < kMinLeafRecordBytes) return leaves;
  const uint8_t rmid = padded[offsetof(RecordHeader, rmid)];
  if ((rmid != pg::kRmBtreeId && rmid != pg::kRmXlogId) ||
      std::ranges::any_of(padded.subspan(length), std::identity())) {
    return leaves;
  }
  DecodedRecord parts;
  if (!SplitRecord(padded.first(length), parts)) return leaves;
  for (const BlockReference& block : parts) {
    if (const auto leaf = FindLeafInImage(parts.ImageOf(block))) leaves.push_back(*leaf);
    if (const auto leaf = FindLeafInData(parts.DataOf(block))) leaves.push_back(*leaf);
  }
  return leaves;
}

// Writes from the front of a buffer. It may read from further on in the same one.
class Filler {
 public:
  explicit Filler(MutableBytes bytes) : bytes_(bytes) {}

  size_t size() const { return size_; }
  MutableBytes room() const { return bytes_.subspan(size_); }
  ByteView Since(size_t start) const { return bytes_.subspan(start, size_ - start); }
  void Skip(size_t count) { size_ += count; }

  // These two return false, and write nothing, if there is no room.
  bool Add(ByteView more) {
    if (more.size() > room().size()) return false;
    if (!more.empty()) std::memmove(room().data(), more.data(), more.size());
    Skip(more.size());
    return true;
  }
  // Sets the length of the record that began at `start`, and pads it.
  bool EndRecord(size_t start) {
    const size_t length = size_ - start;
    if (length < kRecordHeaderBytes) return false;
    Store<uint32_t>(&bytes_[start], length);
    constexpr std::array<uint8_t, kRecordAlignment> kZeros{};
    return Add(ByteView(kZeros).first(Align(length) - length));
  }

 private:
  MutableBytes bytes_;
  size_t size_ = 0;
};

struct Models {
  explicit Models(size_t wal_bytes) : inserts(wal_bytes) {}

  InsertModel inserts;
  LeafModel leaves;
  Number gap;  // The record's bytes before a leaf.
  Flag another_leaf;
};

void LiftLeaves(Encoder& coder, Models& models, ByteView record, const Leaves& leaves, Filler& rest) {
  const size_t start = rest.size();
  for (const Leaf& leaf : leaves) {
    const size_t gap = models.gap.Code(coder, leaf.bytes.data() - record.data());
    models.leaves.Encode(coder, leaf);
    coder.Code(models.another_leaf, &leaf != &leaves.back());
    rest.Add(record.first(gap));
    record = record.subspan(gap + leaf.bytes.size());
  }
  rest.Add(record);
  rest.EndRecord(start);
}

bool RestoreLeaves(Decoder& coder, Models& models, ByteView record, Filler& flat) {
  const size_t start = flat.size();
  ByteReader in(record);
  do {
    if (!flat.Add(in.Raw(models.gap.Code(coder, 0)))) return false;
    const std::optional<size_t> size = models.leaves.Decode(coder, flat.room());
    if (!size) return false;
    flat.Skip(*size);
  } while (coder.Code(models.another_leaf, false));
  return in.ok() && flat.Add(in.rest()) && flat.EndRecord(start);
}

bool RestoreRecord(Decoder& coder, Models& models, Insert& insert, ByteReader& rest, Filler& flat) {
  const uint32_t kind = models.inserts.DecodeKind(coder);
  if (kind != InsertModel::kKept && kind != InsertModel::kHasLeaves) {
    if (!models.inserts.Decode(coder, kind, insert) || insert.PaddedSize() > flat.room().size()) return false;
    insert.Write(flat.room().data());
    flat.Skip(insert.PaddedSize());
    return true;
  }
  const size_t length = Field<uint32_t>(rest.rest(), 0);
  const ByteView padded = rest.Raw(Align(length));
  if (length < kRecordHeaderBytes || !rest.ok()) return false;
  if (kind == InsertModel::kHasLeaves) return RestoreLeaves(coder, models, padded.first(length), flat);
  models.inserts.Note(padded.first(length));
  return flat.Add(padded);
}

}  // namespace

size_t Lift(size_t first_record, size_t body_bytes, MutableBytes flat, Bytes& coded) {
  Encoder coder;
  Models models(flat.size());
  Filler rest(flat);
  size_t end = std::min(first_record, flat.size());
  rest.Skip(end);
  uint32_t records = 0;
  ForEachRecord(flat.first(body_bytes), first_record, [&](size_t at, size_t length) {
    const ByteView padded = flat.subspan(at, Align(length));
    end = at + padded.size();
    ++records;
    if (auto insert = Insert::Read(padded); insert && models.inserts.Encode(coder, *insert)) return;
    const Leaves leaves = FindLeaves(padded, length);
    models.inserts.EncodeKind(coder, leaves.empty() ? InsertModel::kKept : InsertModel::kHasLeaves);
    if (!leaves.empty()) return LiftLeaves(coder, models, padded.first(length), leaves, rest);
    const size_t start = rest.size();
    rest.Add(padded);
    models.inserts.Note(rest.Since(start).first(length));
  });
  rest.Add(flat.subspan(end));
  ByteWriter(coded).U32(records);
  std::move(coder).Finish(coded);
  return rest.size();
}

Result<> Restore(size_t first_record, ByteView coded, ByteView rest, MutableBytes flat) {
  ByteReader head(coded);
  const uint32_t records = head.U32();
  Decoder coder(head.rest());
  Models models(flat.size());
  ByteReader in(rest);
  Filler out(flat);
  out.Add(in.Raw(std::min(first_record, flat.size())));
  Insert insert;
  for (uint32_t record = 0; record < records; ++record) {
    if (!RestoreRecord(coder, models, insert, in, out))
      return Fail(fmt::format("record {} cannot be restored", record));
  }
  if (!in.ok() || !out.Add(in.rest()) || out.size() != flat.size()) {
    return Fail(fmt::format("its records do not add up to {} bytes", flat.size()));
  }
  return {};
}

}  // namespace pgdiode::packing
