#include "link/spool/export_file.h"

#include "base/text/quote.h"
#include "codec/coding/reed_solomon.h"
#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr std::string_view kUnsealedKind = "export";
constexpr std::string_view kKind = "sealed export";
constexpr size_t kMaxFrameBytes = size_t{kMaxReedSolomonSymbols} * kMaxSymbolSize;
constexpr size_t kEntryHeaderBytes = 16;  // Its number, its size, and a checksum of both.
constexpr size_t kMaxEntryBytes = kEntryHeaderBytes + kMaxFrameBytes + Aead::kTagSize;
constexpr size_t kWindowBytes = 2 << 20;

Bytes Heading(const std::string& historian, const Secret& key, const Secret& salt, ByteView label) {
  Bytes heading;
  ByteWriter out(heading);
  out.Text(kKind);
  out.Text(historian);
  out.U32(key.Tag());
  out.Raw(salt.bytes());
  out.Raw(label);
  return heading;
}

Secret KeyOfFile(const Secret& key, ByteView heading) { return key.Derive("pgdiode export file", heading); }

}  // namespace

ExportWriter::ExportWriter(const std::string& historian, const Secret& key, const Secret& salt,
                           ByteView label)
    : heading_(WrapRecord(Heading(historian, key, salt, label))),
      aead_(KeyOfFile(key, Heading(historian, key, salt, label))) {}

Bytes ExportWriter::Seal(ByteView plain) {
  Bytes entry;
  ByteWriter out(entry);
  out.U64(entries_);
  out.U32(plain.size());
  out.U32(Crc32c(entry));
  entry.resize(kEntryHeaderBytes + plain.size() + Aead::kTagSize);
  aead_.Seal(entries_++, ByteView(entry).first(kEntryHeaderBytes), plain,
             MutableBytes(entry).subspan(kEntryHeaderBytes));
  return entry;
}

ExportEntries::ExportEntries(const std::optional<Secret>& key) {
  if (key) aead_.emplace(*key);
}

std::optional<ExportEntries::Entry> ExportEntries::Parse(ByteView bytes) {
  if (!aead_) {
    if (bytes.size() == 1 && bytes[0] == 0) return Entry{1};
    auto frame = Frame::Parse(bytes);
    return frame ? std::optional(Entry{frame->bytes().size(), std::move(frame)}) : std::nullopt;
  }
  ByteReader in(bytes);
  const uint64_t number = in.U64();
  const uint32_t size = in.U32();
  const uint32_t checksum = in.U32();
  // The checksum makes a search through damage cheap.
  if (!in.ok() || size > kMaxFrameBytes ||
      checksum != Crc32c(bytes.first(kEntryHeaderBytes - sizeof checksum)))
    return std::nullopt;
  const ByteView sealed = in.Raw(size + Aead::kTagSize);
  Bytes plain(size);
  if (!in.ok() || !aead_->Open(number, bytes.first(kEntryHeaderBytes), sealed, plain)) return std::nullopt;
  Entry entry{kEntryHeaderBytes + sealed.size(), Frame::Parse(plain)};
  return entry.frame || size == 0 ? std::optional(std::move(entry)) : std::nullopt;
}

Result<ExportReader> ExportReader::Open(Disk& disk, const Path& path, const std::string& historian,
                                        const KeyRing& keys) {
  const auto file = TRY(disk.Open(path, Disk::Mode::kRead));
  ExportReader reader(file, TRY(file->Size()));
  const ByteView heading = TRY(UnwrapRecord(TRY(reader.Rest()), path)).value_or(ByteView());
  ByteReader in(heading);
  const std::string kind = in.Text();
  if (kind != kKind && kind != kUnsealedKind)
    return Fail(Error{path.string() + " is not a pgdiode export, or its start is damaged", {}, kNoHeading});
  if (const std::string named = in.Text(); named != historian) {
    return Fail(fmt::format(R"({} is of historian {}, and the keys are those of "{}")", path.string(),
                            Quoted(named), historian),
                "use that historian's key file or receiver");
  }
  if (kind == kKind) {
    const auto key = keys.Find(in.U32());
    if (!key) {
      return Fail(
          path.string() + " is sealed under a key that this key file lacks",
          "enrol the plant's latest key if it has a new one. `pgdiode keys reissue` writes the auditors' "
          "and mirrors' files again from the receivers'");
    }
    reader.entries_ = ExportEntries(reader.key_ = KeyOfFile(*key, heading));
    in.Raw(Secret::kSize);
    ByteWriter(reader.label_).Raw(in.rest());
  }
  reader.offset_ = WrapRecord(heading).size();
  return reader;
}

Result<ByteView> ExportReader::Rest() {
  if (std::min(offset_ + kMaxEntryBytes, size_) > window_start_ + window_.size()) {
    window_start_ = offset_;
    window_.resize(std::min<uint64_t>(kWindowBytes, size_ - offset_));
    TRY(file_->Read(offset_, window_));
  }
  return ByteView(window_).subspan(offset_ - window_start_);
}

Result<std::optional<Frame>> ExportReader::Next() {
  auto entry = entries_.Parse(TRY(Rest()));
  at_end_ = entry && !entry->frame && offset_ + entry->size == size_;
  if (!entry || !entry->frame) return std::nullopt;
  offset_ += entry->size;
  return std::move(entry->frame);
}

}  // namespace pgdiode
