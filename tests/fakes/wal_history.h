#pragma once

#include "base/bytes.h"
#include "link/wire/log_digest.h"
#include "primary/timeline_history.h"

namespace pgdiode {

// One history of a database cluster's WAL, with PostgreSQL's page and record headers and made-up payloads.
// It only grows. A fork is a copy.
class WalHistory {
 public:
  static constexpr uint8_t kXlog = pg::kRmXlogId, kTransaction = pg::kRmXactId,
                           kHeap = pg::kRmHeapId;  // Resource managers.

  // It begins at the second segment, as after initdb.
  explicit WalHistory(const WalLayout& layout);

  void Append(uint8_t rmid, ByteView payload, uint8_t info = 0);
  // As pg_switch_wal().
  void SwitchSegment();
  // Writes the record only as far as the last page boundary inside it, if there is one. The next record
  // abandons it, as after a crash.
  void AppendUnfinished(ByteView payload);
  // The history up to the last record end at or before `lsn`, on `timeline` from there if that is a newer
  // one.
  WalHistory Fork(Lsn lsn, Timeline timeline) const;

  // Gives each commit and shutdown after `lsn` another time. All else stays as it is, byte for byte.
  void Retime(Lsn lsn, uint64_t time);

  const WalLayout& layout() const { return layout_; }
  Lsn begin() const { return layout_.segment_bytes; }
  Lsn end() const { return begin() + bytes_.size(); }
  // Valid until the history grows.
  ByteView Read(Lsn from, Lsn to) const;
  bool Holds(Lsn from, ByteView wal) const;

  // The end of the last complete record at or before `lsn`, or begin().
  Lsn RecordEnd(Lsn lsn = UINT64_MAX) const;

  // With all that can be known of its anchor.
  LogPoint PointAt(Lsn lsn) const;
  // Where the segment begins that has the last commit before `lsn` to count as an anchor, or else begin().
  Lsn AnchorSegment(Lsn lsn) const;

  const std::vector<TimelineSpan>& timelines() const { return timelines_; }
  Timeline timeline() const { return timelines_.back().timeline; }
  std::string HistoryFile(Timeline timeline) const;

 private:
  struct Record {
    Lsn start;
    Lsn end;
    bool commits;
    bool shuts_down;
  };

  template <typename T>
  void Put(T value);
  void BeginPage(uint32_t remaining);
  size_t RecordsUpTo(Lsn lsn) const;

  WalLayout layout_;
  Bytes bytes_;
  std::vector<Record> records_;
  std::vector<TimelineSpan> timelines_{{1}};
  bool unfinished_ = false;
};

}  // namespace pgdiode
