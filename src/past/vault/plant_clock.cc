#include "past/vault/plant_clock.h"

#include "pgformat/decoded_record.h"

namespace pgdiode::vault {
namespace {

// A commit may wait this long for the plant's disk while beacons say that nothing was committed. It is also
// the least step that counts as a leap forward.
constexpr Duration kLongStall = 1min;
constexpr WallTime kPostgresEpoch(946'684'800s);

ClockStretch Continue(ClockStretch stretch, bool set_back, Lsn at, WallTime time, WallTime now) {
  if (set_back) return {stretch.number + 1, at, time, time};
  if (stretch.latest() == WallTime()) return {stretch.number, stretch.from, time, time};
  const bool leapt = time > std::max(stretch.latest(), now) + kLongStall;
  return leapt ? ClockStretch{stretch.number + 1, at, stretch.latest() + 1us, time} : stretch;
}

// This is the time that recovery_target_time goes by, and never that of a replication origin.
std::optional<WallTime> EndTime(const RecordHeader& header, ByteView bytes) {
  const bool prepares = header.IsXact(pg::kXlogXactPrepare);
  if (!prepares && !header.EndsTransaction()) return std::nullopt;
  const ByteView data = MainData(bytes);
  const size_t offset = prepares ? 16 : 0;  // Of prepared_at or xact_time, in access/xact.h.
  const std::optional<int64_t> micros = Leading<int64_t>(data.subspan(std::min(offset, data.size())));
  if (!micros) return std::nullopt;
  // As far as ByteWriter::Time() goes.
  constexpr int64_t kEpochMicros = kPostgresEpoch.time_since_epoch() / 1us;
  return kPostgresEpoch + std::clamp(*micros, 1 - kEpochMicros, (int64_t{1} << 52) - kEpochMicros) * 1us;
}

bool ShowsLackOfImages(const RecordHeader& header, ByteView bytes) {
  if (!header.IsCheckpoint()) return header.IsXlog(pg::kXlogFpwChange);
  const std::optional<pg::CheckPoint> checkpoint = Leading<pg::CheckPoint>(MainData(bytes));
  return checkpoint && checkpoint->full_page_writes == 0;
}

}  // namespace

ClockStretch AfterCommit(const ClockStretch& last, Lsn at, WallTime time, WallTime now) {
  const bool set_back = time < last.latest_commit - kDisorder || time < last.quiet_until - kLongStall;
  ClockStretch next = Continue(last, set_back, at, time, now);
  next.latest_commit = std::max(next.latest_commit, time);
  return next;
}

ClockStretch AfterQuiet(const ClockStretch& last, Lsn at, WallTime time, WallTime now) {
  // A commit with synchronous_commit off may have an earlier time, and not have been flushed yet.
  time -= kDisorder;
  ClockStretch next = Continue(last, time < last.quiet_until - 2 * kDisorder, at, time, now);
  next.quiet_until = std::max(next.quiet_until, time);
  return next;
}

CommitScanner::CommitScanner(const WalLayout& layout, Lsn record_end, size_t longest_record)
    : scanner_(layout, record_end - record_end % layout.page_bytes), record_end_(record_end) {
  scanner_.Gather(longest_record);  // It gathers every longer commit by itself.
}

Result<> CommitScanner::Feed(ByteView wal, const std::function<void(const Record&)>& visit) {
  return scanner_.Feed(wal, [&](const WalRecord& record) {
    if (record.end <= record_end_) return;
    const RecordHeader header{.info = record.info, .rmid = record.rmid};
    const std::optional<WallTime> ended = EndTime(header, scanner_.bytes());
    visit({std::exchange(record_end_, record.end), record.end, header.Commits() ? ended : std::nullopt, ended,
           record.xid, ShowsLackOfImages(header, scanner_.bytes()),
           header.ShutsDown() || header.IsXlog(pg::kXlogEndOfRecovery)});
  });
}

}  // namespace pgdiode::vault
