#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"
#include "pgformat/headers.h"

namespace pgdiode {

struct WalRecord {
  Lsn start = 0;
  Lsn end = 0;                // As RecordScanner::record_end().
  uint32_t total_length = 0;  // With the record's own header, but without page headers or padding.
  uint32_t xid = 0;
  uint8_t rmid = 0;  // The resource manager.
  uint8_t info = 0;

  bool operator==(const WalRecord&) const = default;
};

// Calls `visit(position, size)` for each stretch of the record's bytes between page headers.
template <typename Visit>
void ForEachPart(const WalLayout& layout, const WalRecord& record, Visit visit) {
  Lsn at = record.start;
  for (size_t left = record.total_length; left > 0;) {
    if (at % layout.page_bytes == 0) at += PageHeaderBytes(layout, at);
    const size_t size = std::min<size_t>(left, layout.page_bytes - at % layout.page_bytes);
    visit(at, size);
    at += size;
    left -= size;
  }
}

// Finds where records end in the WAL of a 64-bit server with this machine's byte order. It checks that the
// headers of pages and records fit together, and after Prove() all the rest. Until Gather(), a copy is a
// cheap snapshot.
class RecordScanner {
 public:
  using OnRecord = std::function<void(const WalRecord&)>;

  // `start` is the first byte of a page. Unless it is a segment's, the padding after a switch fails Feed().
  RecordScanner(const WalLayout& layout, Lsn start);

  // From the first call on, which must precede Feed(), rot fails it too: a record's CRC, or any byte between
  // records that is not as a server writes it. No page may be of a later timeline than `timeline`.
  void Prove(Timeline timeline) { proving_ = timeline; }

  // Call before Feed(), for the sake of bytes(). A commit may be longer, since it says last what it changes.
  void Gather(size_t longest_record) { longest_ = longest_record; }

  // Takes the bytes at position(), cut anywhere, and reports each record that they complete. Two kinds are
  // never reported: one that began before `start`, and one that a crash left unfinished.
  // Fails if the bytes are not this cluster's WAL at this position. So does every later call.
  template <typename Visit>
  Result<> Feed(ByteView next, Visit&& on_record);
  Result<> Feed(ByteView next, const OnRecord& on_record = {});
  // While a record is being reported: the whole of it, without page headers. Only one that straddles two
  // pages or two calls is copied for this, and it is empty if it is longer than Gather() allows.
  ByteView bytes() const { return bytes_; }

  // The end of what has been fed.
  Lsn position() const { return position_; }
  // The end of the last complete record, even one that began before `start`, as pg_last_wal_replay_lsn()
  // gives it after replay. A record is complete once its padding has been fed, which for a segment switch is
  // the rest of the segment. So this is never beyond position(). It is `start` until a record ends.
  Lsn record_end() const { return record_end_; }
  // Whether only padding is left of the record at position().
  bool in_padding() const { return part_ == Part::kPadding; }

 private:
  enum class Part { kHeader, kBody, kPadding };

  // Cuts off the bytes of one page, and returns those after its header.
  ByteView TakePage(ByteView& next);
  // Each takes what it can of `bytes`, which lie within one page, and returns the rest.
  ByteView TakePageHeader(ByteView bytes);
  template <typename Visit>
  ByteView TakeWholeRecords(ByteView bytes, Visit& on_record);
  ByteView TakeRecord(ByteView bytes);

  void EnterPage(Lsn page);
  bool IsSound(const PageHeader& header) const;
  static bool IsSound(ByteView padded_record, size_t length);
  void ReadRecordHeader();
  void Keep(ByteView part);
  void EndBody();
  void BeginPadding(bool to_segment_end);
  void Reject(Lsn at, std::string_view why);

  WalLayout layout_;
  Lsn start_;
  Lsn position_;
  Lsn record_end_;
  std::optional<Error> error_;
  std::array<uint8_t, kLongPageHeaderBytes> page_header_{};
  std::optional<Timeline> proving_;
  std::optional<PageHeader> last_page_;

  // The record at position_. Its start is 0 if it began before start_.
  WalRecord record_;
  Part part_ = Part::kHeader;
  uint32_t taken_ = 0;     // Of record_.total_length.
  uint32_t crc_ = 0;       // Of the body so far.
  bool switches_ = false;  // The padding is the rest of the segment.
  std::array<uint8_t, kRecordHeaderBytes> header_{};
  Lsn previous_start_ = 0;   // Of the last complete record, or 0 if unknown.
  bool unreported_ = false;  // TakeRecord() has completed it.

  size_t longest_ = 0;
  Bytes gathered_;
  ByteView bytes_;
};

template <typename Visit>
Result<> RecordScanner::Feed(ByteView next, Visit&& on_record) {
  while (!next.empty() && !error_) {
    for (ByteView in_page = TakePage(next); !in_page.empty() && !error_;) {
      if (part_ == Part::kHeader && taken_ == 0) in_page = TakeWholeRecords(in_page, on_record);
      if (!in_page.empty()) in_page = TakeRecord(in_page);
      if (std::exchange(unreported_, false)) on_record(std::as_const(record_));
    }
  }
  if (error_) return Fail(*error_);
  return {};
}

// All but one in a hundred records lie within a page. Whatever is unusual or wrong is left to TakeRecord().
template <typename Visit>
ByteView RecordScanner::TakeWholeRecords(ByteView bytes, Visit& on_record) {
  for (RecordHeader header{}; bytes.size() >= sizeof header;) {
    std::memcpy(&header, bytes.data(), sizeof header);
    const size_t padded = (size_t{header.total_length} + kRecordAlignment - 1) & ~(kRecordAlignment - 1);
    if (header.total_length < sizeof header || padded > bytes.size() || header.previous != previous_start_ ||
        header.SwitchesSegment() || (proving_ && !IsSound(bytes.first(padded), header.total_length)))
      break;
    const WalRecord record{position_,  position_ + padded, header.total_length,
                           header.xid, header.rmid,        header.info};
    previous_start_ = record.start;
    record_end_ = position_ = record.end;
    bytes_ = bytes.first(header.total_length);
    bytes = bytes.subspan(padded);
    on_record(record);
  }
  return bytes;
}

}  // namespace pgdiode
