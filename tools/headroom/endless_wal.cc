#include "tools/headroom/endless_wal.h"

#include <random>

#include "codec/packing/flat_wal.h"

namespace pgdiode::headroom {
namespace {

using packing::Align;
using packing::Field;

template <typename T>
ByteView BytesOf(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

void AddRecords(ByteView segment, Bytes& records) {
  const auto first = Field<PageHeader>(segment, 0);
  if (first.layout.segment_bytes != segment.size() || first.layout.page_bytes <= kLongPageHeaderBytes) return;
  Bytes flat(segment.size());
  const packing::Framing framing = packing::Flatten(first.layout, first.address, segment, flat);
  const ByteView body = ByteView(flat).first(framing.BodyBytes(flat.size()));
  packing::ForEachRecord(body, framing.first_record, [&](size_t at, size_t length) {
    const auto header = Field<RecordHeader>(body, at);
    const bool sound = header.crc == 0;  // Flat WAL holds the difference from the right CRC.
    if (sound && !header.SwitchesSegment()) ByteWriter(records).Raw(body.subspan(at, Align(length)));
  });
}

}  // namespace

Result<Sample> Sample::Read(const Path& directory) {
  constexpr size_t kEnough = 1 << 30;
  Sample sample;
  sample.records.reserve(2 * kEnough);  // So that growing adds nothing to the peak of memory.
  for (const std::string& name : TRY(RealDisk().List(directory))) {
    if (name.size() != EndlessWal::kLayout.FileName(1, 0).size() || sample.records.size() > kEnough) continue;
    const auto file = TRY(RealDisk().Open(directory / name, Disk::Mode::kRead));
    Bytes segment(TRY(file->Size()));
    TRY(file->Read(0, segment));
    AddRecords(segment, sample.records);
  }
  if (sample.records.empty())
    return Fail(directory.string() + " holds no WAL segments", "give a pg_wal directory");
  return sample;
}

Sample Sample::Noise(uint64_t seed) {
  constexpr RecordHeader kHeader{.total_length = 2048, .rmid = pg::kRmHeapId};
  std::mt19937_64 random(seed);
  Sample sample;
  ByteWriter out(sample.records);
  while (sample.records.size() < 128 << 20) {
    out.Raw(BytesOf(kHeader));
    while (sample.records.size() % kHeader.total_length != 0) out.Raw(BytesOf(random()));
  }
  return sample;
}

ByteView EndlessWal::Next(size_t size) {
  written_.erase(written_.begin(), written_.begin() + static_cast<ptrdiff_t>(std::exchange(taken_, 0)));
  while (written_.size() < size) WriteRecord();
  taken_ = size;
  position_ += size;
  return ByteView(written_).first(size);
}

void EndlessWal::BeginPage(size_t remaining) {
  const size_t size = PageHeaderBytes(kLayout, end());
  const PageHeader header{
      .flags = static_cast<uint16_t>((remaining > 0 ? pg::kXlpFirstIsContrecord : 0) |
                                     (size == kLongPageHeaderBytes ? pg::kXlpLongHeader : 0)),
      .timeline = 1,
      .address = end(),
      .remaining_length = static_cast<uint32_t>(remaining),
      .layout = kLayout};
  ByteWriter(written_).Raw(BytesOf(header).first(size));
}

void EndlessWal::WriteRecord() {
  if (rest_.empty()) rest_ = records_;
  if (end() % kLayout.page_bytes == 0) BeginPage(0);
  auto header = Field<RecordHeader>(rest_, 0);
  record_.assign(rest_.data(), rest_.data() + Align(header.total_length));
  rest_ = rest_.subspan(record_.size());
  header.previous = std::exchange(previous_, end());
  std::memcpy(record_.data(), &header, sizeof header);
  header.crc = RecordCrc(ByteView(record_).first(header.total_length));
  std::memcpy(record_.data(), &header, sizeof header);
  for (size_t done = 0; done < record_.size();) {
    if (end() % kLayout.page_bytes == 0) BeginPage(header.total_length - done);
    const size_t size = std::min(record_.size() - done, kLayout.page_bytes - end() % kLayout.page_bytes);
    ByteWriter(written_).Raw(ByteView(record_).subspan(done, size));
    done += size;
  }
}

}  // namespace pgdiode::headroom
