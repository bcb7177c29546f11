#include "pgformat/record_scanner.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "pgformat/commit_record.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

constexpr size_t kKeptBytes = 256 << 10;  // One record can have a gigabyte.

Lsn RoundUp(Lsn lsn, uint64_t power_of_two) { return (lsn + power_of_two - 1) & ~(power_of_two - 1); }

}  // namespace

RecordScanner::RecordScanner(const WalLayout& layout, Lsn start)
    : layout_(layout), start_(start), position_(start), record_end_(start) {
  if (!std::has_single_bit(layout.page_bytes) || !std::has_single_bit(layout.segment_bytes) ||
      layout.page_bytes <= kLongPageHeaderBytes || layout.segment_bytes < layout.page_bytes) {
    Reject(start, fmt::format("no server has pages of {} bytes in segments of {}", layout.page_bytes,
                              layout.segment_bytes));
  } else if (start % layout.page_bytes != 0) {
    Reject(start, "this is not the start of a page");
  }
}

Result<> RecordScanner::Feed(ByteView next, const OnRecord& on_record) {
  return Feed(next, [&](const WalRecord& record) {
    if (on_record) on_record(record);
  });
}

ByteView RecordScanner::TakePage(ByteView& next) {
  const size_t offset = position_ & (layout_.page_bytes - 1);
  const ByteView in_page = next.first(std::min(next.size(), layout_.page_bytes - offset));
  next = next.subspan(in_page.size());
  // The pages that follow a segment switch have no headers.
  return part_ == Part::kPadding ? in_page : TakePageHeader(in_page);
}

ByteView RecordScanner::TakePageHeader(ByteView bytes) {
  const size_t offset = position_ & (layout_.page_bytes - 1);
  const Lsn page = position_ - offset;
  const size_t size = PageHeaderBytes(layout_, page);
  if (offset >= size) return bytes;
  const size_t count = std::min(bytes.size(), size - offset);
  std::memcpy(&page_header_[offset], bytes.data(), count);
  position_ += count;
  if (offset + count == size) EnterPage(page);
  return bytes.subspan(count);
}

void RecordScanner::EnterPage(Lsn page) {
  const auto header = std::bit_cast<PageHeader>(page_header_);
  if (header.address != page) return Reject(page, "the page says that it is " + FormatLsn(header.address));
  if (PageHeaderBytes(layout_, page) == kLongPageHeaderBytes && header.layout != layout_) {
    return Reject(page, fmt::format("the segment is from system {} with {}-byte segments, not {} with {}",
                                    header.layout.system_id, header.layout.segment_bytes, layout_.system_id,
                                    layout_.segment_bytes));
  }

  if (proving_ && !IsSound(header)) return Reject(page, "the page's header is damaged");
  last_page_ = header;

  const uint32_t continued = (header.flags & pg::kXlpFirstIsContrecord) ? header.remaining_length : 0;
  const uint32_t owed = taken_ > 0 ? record_.total_length - taken_ : 0;
  if (header.flags & pg::FormatOfWalPage(header.magic).xlp_first_is_overwrite_contrecord) {
    part_ = Part::kHeader;
    taken_ = 0;
  } else if (page == start_ && continued > 0) {
    record_.total_length = continued;
    part_ = Part::kBody;
  } else if (continued != owed) {
    Reject(page, fmt::format("the page continues a record for {} bytes, but {} are due", continued, owed));
  }
}

// No CRC covers a page's header.
bool RecordScanner::IsSound(const PageHeader& header) const {
  const PageHeader& before = last_page_ ? *last_page_ : header;
  const bool first = layout_.SegmentStart(header.address) == header.address;
  return header.magic == before.magic && header.timeline >= before.timeline && header.timeline <= proving_ &&
         (header.flags & ~pg::FormatOfWalPage(header.magic).xlp_all_flags) == 0 &&
         first == ((header.flags & pg::kXlpLongHeader) != 0) &&
         (header.remaining_length == 0 || (header.flags & pg::kXlpFirstIsContrecord)) && header.padding == 0;
}

bool RecordScanner::IsSound(ByteView padded_record, size_t length) {
  const auto last_word = LoadNative<uint64_t>(padded_record, padded_record.size() - kRecordAlignment);
  const int zero_bits =
      std::endian::native == std::endian::little ? std::countl_zero(last_word) : std::countr_zero(last_word);
  return static_cast<size_t>(zero_bits) / 8 >= padded_record.size() - length &&
         RecordCrc(padded_record.first(length)) ==
             LoadNative<uint32_t>(padded_record, offsetof(RecordHeader, crc));
}

ByteView RecordScanner::TakeRecord(ByteView bytes) {
  size_t count = 0;
  if (part_ == Part::kHeader) {
    if (taken_ == 0) record_ = {.start = position_};
    count = std::min(bytes.size(), kRecordHeaderBytes - taken_);
    std::memcpy(&header_[taken_], bytes.data(), count);
    // Alignment keeps the length on the record's first page, so it is known before the next page's header.
    record_.total_length = std::bit_cast<RecordHeader>(header_).total_length;
    taken_ += count;
    position_ += count;
    if (taken_ == kRecordHeaderBytes) ReadRecordHeader();
  }
  if (part_ == Part::kBody) {
    const size_t body = std::min<size_t>(bytes.size() - count, record_.total_length - taken_);
    if (proving_) crc_ = Crc32c(bytes.subspan(count, body), crc_);
    Keep(bytes.subspan(count, body));
    taken_ += body;
    position_ += body;
    count += body;
    if (taken_ == record_.total_length) EndBody();
  }
  if (part_ == Part::kPadding) {
    const size_t padding = std::min<uint64_t>(bytes.size() - count, record_.end - position_);
    // A crash can leave an older file's bytes after a switch.
    if (proving_ && !switches_ && std::ranges::any_of(bytes.subspan(count, padding), std::identity())) {
      Reject(position_, "the bytes between two records are damaged");
      return {};
    }
    position_ += padding;
    count += padding;
    if (position_ == record_.end) {
      record_end_ = record_.end;
      previous_start_ = record_.start;
      part_ = Part::kHeader;
      taken_ = 0;
      unreported_ = record_.start != 0;
      bytes_ = gathered_;
    }
  }
  return bytes.subspan(count);
}

void RecordScanner::ReadRecordHeader() {
  const auto header = std::bit_cast<RecordHeader>(header_);
  // A switch record can itself straddle two segments. If we began with its tail, only the zeros after that
  // tell us so, and the whole of this segment is its padding.
  const Lsn first_record = start_ + kLongPageHeaderBytes;
  if (header.total_length == 0 && record_.start > first_record &&
      record_.start < first_record + kRecordHeaderBytes) {
    record_ = {};
    return BeginPadding(true);
  }
  if (header.total_length < kRecordHeaderBytes) {
    return Reject(record_.start, fmt::format("a record claims to have {} bytes", header.total_length));
  }
  if (previous_start_ != 0 && header.previous != previous_start_) {
    return Reject(record_.start, fmt::format("a record follows the one at {}, but names {}",
                                             FormatLsn(previous_start_), FormatLsn(header.previous)));
  }
  record_.xid = header.xid;
  record_.rmid = header.rmid;
  record_.info = header.info;
  crc_ = 0;
  part_ = Part::kBody;
  gathered_.clear();
  if (gathered_.capacity() > kKeptBytes) gathered_.shrink_to_fit();
  Keep(header_);
}

void RecordScanner::Keep(ByteView part) {
  const bool wanted =
      record_.total_length <= longest_ || (longest_ > 0 && MayChangeCatalogs(record_.rmid, record_.info));
  if (record_.start != 0 && wanted) ByteWriter(gathered_).Raw(part);
}

void RecordScanner::EndBody() {
  if (proving_ && record_.start != 0 &&
      Crc32c(ByteView(header_).first(offsetof(RecordHeader, crc)), crc_) !=
          std::bit_cast<RecordHeader>(header_).crc) {
    return Reject(record_.start, "the record fails its CRC");
  }
  BeginPadding(RecordHeader{.info = record_.info, .rmid = record_.rmid}.SwitchesSegment());
}

void RecordScanner::BeginPadding(bool to_segment_end) {
  record_.end = RoundUp(position_, to_segment_end ? layout_.segment_bytes : kRecordAlignment);
  switches_ = to_segment_end;
  part_ = Part::kPadding;
}

void RecordScanner::Reject(Lsn at, std::string_view why) {
  error_ = Error{fmt::format("invalid WAL at {}: {}", FormatLsn(at), why)};
}

}  // namespace pgdiode
