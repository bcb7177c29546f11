#include "link/wire/frame.h"

#include "codec/coding/reed_solomon.h"
#include "codec/packing/aside.h"

namespace pgdiode {
namespace {

constexpr uint8_t kVersion = 1;
constexpr std::string_view kPurpose = "pgdiode frame";
constexpr size_t kChecksumSize = 4;
constexpr size_t kOverhead = Frame::kHeaderSize + kSignatureSize + kChecksumSize;
constexpr size_t kMaxNotes = 1 << 20;

uint32_t SymbolsFor(size_t bytes, uint32_t symbol_size) { return (bytes + symbol_size - 1) / symbol_size; }

Bytes PackNotes(const FrameNotes& notes) {
  if (notes == FrameNotes{}) return {};
  Bytes plain;
  ByteWriter out(plain);
  out.Text(notes.history);
  out.Text(notes.inventory);
  out.U32(notes.segment_bytes);
  out.U32(notes.page_bytes);
  out.U64(notes.log_run);
  out.U64(notes.consistent_at);
  if (notes.earlier) out.Raw(*notes.earlier);
  Bytes packed;
  ByteWriter(packed).U32(plain.size());
  ByteWriter(packed).Raw(PackPlain(plain));
  if (!notes.rights.empty()) AppendAside(packed, notes.rights);
  return packed;
}

Result<FrameNotes> UnpackNotes(ByteView packed) {
  if (packed.empty()) return FrameNotes{};
  ByteReader sized(packed);
  const size_t size = sized.U32();
  if (size > kMaxNotes) return Fail("a frame's notes have an impossible size");
  const Bytes plain = TRY(UnpackWal(sized.rest(), 0, size));
  ByteReader in(plain);
  FrameNotes notes{in.Text(), in.Text(), in.U32(), in.U32(), in.U64(), in.U64()};
  if (!in.rest().empty()) in.Into(notes.earlier.emplace());
  if (!in.ok()) return Fail("a frame's notes are cut short");
  ByteWriter(notes.rights).Raw(FindAside(sized.rest()));
  return notes;
}

struct Envelope {
  FrameHeader header;
  size_t size;
};

std::optional<Envelope> ReadEnvelope(ByteView bytes) {
  ByteReader in(bytes);
  if (in.U8() != kVersion) return std::nullopt;
  FrameHeader header{static_cast<FrameKind>(in.U8())};
  const size_t size = in.U32();
  header.place = SymbolRange::Read(in);
  header.system_id = in.U64();
  header.start = in.U64();
  header.time = in.Time();
  header.mark = in.U64();
  const LogPoint point = LogPoint::Read(in);
  header.timeline = point.timeline;
  header.end = point.lsn;
  header.digest = point.digest;
  if (!in.ok() || header.kind < FrameKind::kLog || header.kind > FrameKind::kCopyEnd ||
      !header.place.Valid() || header.place.count > kMaxReedSolomonSymbols || size < kOverhead ||
      SymbolsFor(size, header.place.symbol_size) != header.place.count || header.end <= header.start ||
      header.end - header.start > kMaxFrameContent) {
    return std::nullopt;
  }
  return Envelope{header, size};
}

}  // namespace

FrameBody::FrameBody(const FrameNotes& notes, ByteView content)
    : FrameBody(notes, content.size(), PackPlain(content)) {}

FrameBody::FrameBody(const FrameNotes& notes, const WalLayout& layout, Lsn start, ByteView wal, Effort effort)
    : FrameBody(notes, wal.size(), PackWal(layout, start, wal, effort)) {}

FrameBody::FrameBody(const FrameNotes& notes, size_t content_size, ByteView packed)
    : content_size_(content_size) {
  CHECK(content_size <= kMaxFrameContent);
  ByteWriter out(bytes_);
  out.Sized(PackNotes(notes));
  out.Raw(packed);
}

FrameBody::FrameBody(const Frame& frame)
    : content_size_(frame.header().end - frame.header().start),
      bytes_(frame.body().begin(), frame.body().end()) {}

FrameBody FrameBody::With(const FrameNotes& notes) const {
  ByteReader in(bytes_);
  in.Sized();
  return {notes, content_size_, in.rest()};
}

uint32_t FrameBody::Symbols(uint32_t symbol_size) const {
  return SymbolsFor(kOverhead + bytes_.size(), symbol_size);
}

Frame Frame::Sign(const FrameHeader& header, const FrameBody& body, const Signer& signer) {
  CHECK(header.place.count == body.Symbols(header.place.symbol_size));
  Bytes bytes;
  bytes.reserve(header.place.bytes());
  ByteWriter out(bytes);
  out.U8(kVersion);
  out.U8(static_cast<uint8_t>(header.kind));
  out.U32(kOverhead + body.bytes().size());
  header.place.Write(out);
  out.U64(header.system_id);
  out.U64(header.start);
  out.Time(header.time);
  out.U64(header.mark);
  header.point().Write(out);
  CHECK(bytes.size() == kHeaderSize);
  out.Raw(body.bytes());
  signer.Sign(kPurpose, bytes);
  out.U32(Crc32c(bytes));
  return {header, std::move(bytes)};
}

std::optional<FrameHeader> Frame::Peek(ByteView bytes) {
  const auto envelope = ReadEnvelope(bytes);
  return envelope ? std::optional(envelope->header) : std::nullopt;
}

std::optional<Frame> Frame::Parse(ByteView bytes) {
  const auto envelope = ReadEnvelope(bytes);
  if (!envelope || envelope->size > bytes.size()) return std::nullopt;
  bytes = bytes.first(envelope->size);
  if (Crc32c(bytes.first(bytes.size() - kChecksumSize)) != ByteReader(bytes.last(kChecksumSize)).U32()) {
    return std::nullopt;
  }
  return Frame(envelope->header, Bytes(bytes.begin(), bytes.end()));
}

Verifier::Verdict Frame::Judge(const Verifier& verifier) const {
  return verifier.Judge(kPurpose, bytes().first(bytes_.size() - kChecksumSize), header_.extent());
}

KeyId Frame::key() const { return Verifier::ClaimedKey(bytes().first(bytes_.size() - kChecksumSize)); }

Bytes Frame::Padded() const {
  Bytes padded(header_.place.bytes());
  std::copy(bytes_.begin(), bytes_.end(), padded.begin());
  return padded;
}

ByteView Frame::body() const { return bytes().subspan(kHeaderSize, bytes_.size() - kOverhead); }

Result<Frame::Opened> Frame::Open() const {
  ByteReader in(body());
  Opened opened;
  opened.notes = TRY(UnpackNotes(in.Sized()));
  opened.content = TRY(UnpackWal(in.rest(), header_.start, header_.end - header_.start));
  return opened;
}

Result<FrameNotes> Frame::Notes() const { return UnpackNotes(ByteReader(body()).Sized()); }

}  // namespace pgdiode
