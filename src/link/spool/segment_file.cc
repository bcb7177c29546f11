#include "link/spool/segment_file.h"

#include <charconv>

#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

// Finds the frames in `bytes`, which begin at `offset` in the file, by searching for the run's id in their
// headers. So it needs neither an index nor the symbol size.
void ScanBytes(ByteView bytes, uint64_t offset, const SegmentId& id, const FrameVisitor& take) {
  Bytes run_id;
  ByteWriter(run_id).U64(id.run);
  // Skips the id's leading zero bytes. Holes read as zeros, so the search would stop at every byte of them.
  const size_t zeros = std::min(AsText(run_id).find_first_not_of('\0'), run_id.size() - 1);
  const std::string_view sought = AsText(run_id).substr(zeros);
  const size_t sought_offset = 6 + zeros;  // The id begins at byte 6 of a frame.
  for (size_t at = 0; (at = AsText(bytes).find(sought, at + sought_offset)) != std::string_view::npos;) {
    at -= sought_offset;
    const auto frame = Frame::Parse(bytes.subspan(at));
    const SymbolRange place = frame ? frame->header().place : SymbolRange{};
    if (place.segment == id && SymbolOffset(place.first, place.symbol_size) == offset + at && take(*frame)) {
      at += frame->bytes().size();
    } else {
      ++at;
    }
  }
}

}  // namespace

std::string SegmentFileName(const SegmentId& id) {
  return fmt::format("{}-{:08x}.seg", FormatRun(id.run), id.number);
}

std::optional<SegmentId> ParseSegmentFileName(const std::string& name) {
  SegmentId id;
  if (name.size() != SegmentFileName(id).size()) return std::nullopt;
  std::from_chars(name.data(), &name[16], id.run, 16);
  std::from_chars(&name[17], &name[25], id.number, 16);
  return SegmentFileName(id) == name ? std::optional(id) : std::nullopt;
}

Result<std::shared_ptr<File>> OpenToWrite(Disk& disk, const Path& path) {
  auto file = disk.Open(path, Disk::Mode::kWrite);
  const Path folder = path.parent_path();
  if (file || disk.Exists(folder) || !disk.Exists(folder.parent_path())) return file;
  TRY(disk.MakeDirectories(folder));
  return disk.Open(path, Disk::Mode::kWrite);
}

Result<std::optional<SegmentIndex>> ReadSegmentIndex(File& file, const Path& path) {
  Bytes header(kSegmentHeaderSize);
  if (!file.Read(0, header)) return std::nullopt;
  const auto content = TRY(UnwrapRecord(header, path));
  return content ? SegmentIndex::Parse(*content) : std::nullopt;
}

Result<> WriteSegmentIndex(File& file, const SegmentIndex& index) {
  const Bytes record = WrapRecord(index.Encode());
  CHECK(record.size() <= kSegmentHeaderSize);
  return file.Write(0, record);
}

std::optional<Frame> FrameAt(const SymbolRange& range, ByteView symbols) {
  auto frame = Frame::Parse(symbols);
  if (!frame) return frame;
  const SymbolRange& place = frame->header().place;
  if (place != range.Part(range.first, place.end()) || place.end() > range.end()) frame.reset();
  return frame;
}

bool CleanFrames(const SymbolRange& range, MutableBytes symbols) {
  for (uint32_t at = range.first; at < range.end();) {
    const auto frame = FrameAt(range.Part(at, range.end()), symbols);
    if (!frame) return false;
    const SymbolRange& place = frame->header().place;
    std::fill(symbols.data() + frame->bytes().size(), symbols.data() + place.bytes(), 0);
    symbols = symbols.subspan(place.bytes());
    at = place.end();
  }
  return true;
}

Result<> FindFrames(File& file, const SegmentId& id, const SegmentIndex& known, const FrameVisitor& take) {
  const uint64_t size = std::min(TRY(file.Size()), SymbolOffset(kMaxSegmentSymbols, kMaxSymbolSize));
  Intervals unknown(Interval(kSegmentHeaderSize, size));
  for (const Stretch& s : known.stretches) {
    unknown.subtract(
        Interval(SymbolOffset(s.first, known.symbol_size), SymbolOffset(s.end, known.symbol_size)));
  }
  for (const Interval& part : unknown) {
    Bytes bytes(part.upper() - part.lower());
    TRY(file.Read(part.lower(), bytes));
    ScanBytes(bytes, part.lower(), id, take);
  }
  return {};
}

Result<std::vector<FrameHeader>> ScanSegment(File& file, const SegmentId& id, const SegmentIndex& known,
                                             const Verifier& verifier) {
  std::vector<FrameHeader> found;
  TRY(FindFrames(file, id, known, [&](const Frame& frame) {
    if (!frame.SignedBy(verifier)) return false;
    found.push_back(frame.header());
    return true;
  }));
  return found;
}

}  // namespace pgdiode
