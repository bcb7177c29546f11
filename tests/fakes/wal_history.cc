#include "tests/fakes/wal_history.h"

#include <cstring>

#include "pgformat/versions.h"

namespace pgdiode {

WalHistory::WalHistory(const WalLayout& layout) : layout_(layout) {}

template <typename T>
void WalHistory::Put(T value) {
  ByteWriter(bytes_).Raw({reinterpret_cast<const uint8_t*>(&value), sizeof value});
}

void WalHistory::BeginPage(uint32_t remaining) {
  const Lsn page = end();
  const bool first = layout_.SegmentStart(page) == page;
  Put(pg::kFormat15.xlog_page_magic);
  Put<uint16_t>((remaining > 0 ? pg::kXlpFirstIsContrecord : 0) | (first ? pg::kXlpLongHeader : 0) |
                (std::exchange(unfinished_, false) ? pg::kFormat15.xlp_first_is_overwrite_contrecord : 0));
  Put(timeline());
  Put(page);
  Put(remaining);
  Put<uint32_t>(0);
  if (!first) return;
  Put(layout_.system_id);
  Put(layout_.segment_bytes);
  Put(layout_.page_bytes);
}

void WalHistory::Append(uint8_t rmid, ByteView payload, uint8_t info) {
  RecordHeader header{.total_length = static_cast<uint32_t>(sizeof header + payload.size()),
                      .previous = records_.empty() ? 0 : records_.back().start,
                      .info = info,
                      .rmid = rmid};
  header.crc =
      Crc32c({reinterpret_cast<const uint8_t*>(&header), offsetof(RecordHeader, crc)}, Crc32c(payload));
  if (end() % layout_.page_bytes == 0) BeginPage(0);
  const Lsn start = end();
  uint32_t remaining = header.total_length;
  for (ByteView part : {ByteView(reinterpret_cast<const uint8_t*>(&header), sizeof header), payload}) {
    while (!part.empty()) {
      if (end() % layout_.page_bytes == 0) BeginPage(remaining);
      const size_t size = std::min<size_t>(part.size(), layout_.page_bytes - end() % layout_.page_bytes);
      ByteWriter(bytes_).Raw(part.first(size));
      part = part.subspan(size);
      remaining -= size;
    }
  }
  const size_t unit = header.SwitchesSegment() ? layout_.segment_bytes : kRecordAlignment;
  bytes_.resize((bytes_.size() + unit - 1) / unit * unit);
  records_.push_back({start, end(), header.EndsTransaction(), header.ShutsDown()});
}

void WalHistory::SwitchSegment() { Append(kXlog, {}, pg::kXlogSwitch); }

void WalHistory::AppendUnfinished(ByteView payload) {
  const Lsn before = end();
  const bool was_unfinished = unfinished_;
  Append(kHeap, payload);
  records_.pop_back();
  const Lsn page = (end() - 1) - (end() - 1) % layout_.page_bytes;
  unfinished_ = was_unfinished || page > before;
  bytes_.resize(std::max(page, before) - begin());
}

size_t WalHistory::RecordsUpTo(Lsn lsn) const {
  return std::partition_point(records_.begin(), records_.end(),
                              [&](const Record& record) { return record.end <= lsn; }) -
         records_.begin();
}

Lsn WalHistory::RecordEnd(Lsn lsn) const {
  const size_t count = RecordsUpTo(lsn);
  return count == 0 ? begin() : records_[count - 1].end;
}

Lsn WalHistory::AnchorSegment(Lsn lsn) const {
  for (size_t i = RecordsUpTo(lsn); i-- > 0;) {
    const Lsn segment = layout_.SegmentStart(records_[i].start);
    if (records_[i].commits && segment == layout_.SegmentStart(records_[i].end - 1)) return segment;
  }
  return begin();
}

LogPoint WalHistory::PointAt(Lsn lsn) const {
  const Lsn from = AnchorSegment(layout_.SegmentStart(lsn - 1));
  LogHasher hasher(layout_, from, {});
  hasher.Add(Read(from, std::max(from, lsn)));
  return hasher.point(SpanHolding(timelines_, lsn - 1).timeline);
}

WalHistory WalHistory::Fork(Lsn lsn, Timeline timeline) const {
  WalHistory fork = *this;
  fork.records_.resize(RecordsUpTo(lsn));
  fork.bytes_.resize(RecordEnd(lsn) - begin());
  fork.unfinished_ = false;
  while (fork.timelines_.back().begin > fork.end()) fork.timelines_.pop_back();
  fork.timelines_.back().end = TimelineSpan::kOpen;
  if (timeline > fork.timeline()) {
    fork.timelines_.back().end = fork.end();
    fork.timelines_.push_back({timeline, fork.end()});
  }
  return fork;
}

void WalHistory::Retime(Lsn lsn, uint64_t time) {
  for (const Record& record : std::span(records_).subspan(RecordsUpTo(lsn))) {
    if (!record.commits && !record.shuts_down) continue;
    WalRecord whole{.start = record.start};
    std::memcpy(&whole.total_length, &bytes_[record.start - begin()], sizeof whole.total_length);
    Bytes joined;
    ForEachPart(layout_, whole, [&](Lsn at, size_t size) { ByteWriter(joined).Raw(Read(at, at + size)); });
    std::memcpy(&joined[kRecordHeaderBytes], &time,
                std::min(sizeof time, joined.size() - kRecordHeaderBytes));
    const uint32_t crc = RecordCrc(joined);
    std::memcpy(&joined[offsetof(RecordHeader, crc)], &crc, sizeof crc);
    ByteReader changed(joined);
    ForEachPart(layout_, whole,
                [&](Lsn at, size_t size) { std::ranges::copy(changed.Raw(size), &bytes_[at - begin()]); });
  }
}

ByteView WalHistory::Read(Lsn from, Lsn to) const {
  CHECK(begin() <= from && from <= to && to <= end());
  return ByteView(bytes_).subspan(from - begin(), to - from);
}

bool WalHistory::Holds(Lsn from, ByteView wal) const {
  if (from < begin() || from + wal.size() > end()) return false;
  return wal.empty() || std::memcmp(&bytes_[from - begin()], wal.data(), wal.size()) == 0;
}

std::string WalHistory::HistoryFile(Timeline timeline) const {
  std::string file;
  for (const TimelineSpan& span : timelines_) {
    if (span.timeline >= timeline) break;
    file += fmt::format("{}\t{}\tno recovery target specified\n", span.timeline, FormatLsn(span.end));
  }
  return file;
}

}  // namespace pgdiode
