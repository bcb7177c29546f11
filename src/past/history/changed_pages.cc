#include "past/history/changed_pages.h"

#include "past/history/last_look.h"

namespace pgdiode::history {
namespace {

constexpr size_t kLongestRecord = 1 << 20;  // One that changes rows has a few pages at most.

bool Precedes(uint32_t xid, uint32_t other) { return static_cast<int32_t>(xid - other) < 0; }

uint8_t ChangeOf(const WalRecord& record, ByteView whole) {
  const uint8_t operation = record.info & pg::kXlogHeapOpmask;
  if (record.rmid == pg::kRmHeap2Id) return operation == pg::kXlogHeap2MultiInsert ? ChangedPages::kAdded : 0;
  if (record.rmid != pg::kRmHeapId) return 0;
  if (operation == pg::kXlogHeapInsert) return ChangedPages::kAdded;
  if (operation == pg::kXlogHeapDelete) {
    const auto deletion = Leading<pg::XlHeapDelete>(MainData(whole));
    return deletion && (deletion->flags & PageDays::kPartitionMove) != 0 ? ChangedPages::kUpdatedFrom
                                                                         : ChangedPages::kDeleted;
  }
  const bool updates = operation == pg::kXlogHeapUpdate || operation == pg::kXlogHeapHotUpdate;
  return updates ? ChangedPages::kUpdatedFrom | ChangedPages::kUpdatedInto : 0;
}

class PageNoter {
 public:
  PageNoter(const std::optional<PageDays>& earlier, const OpenTransactions& open,
            LastLook* last_look = nullptr)
      : earlier_(earlier),
        open_(open),
        last_look_(last_look),
        began_before_the_open_(open.oldest_xid == open.next_xid) {}

  Result<ChangedPages> Read(const WalOfMoment& wal, const std::stop_token& stop) {
    RecordScanner scanner(wal.layout, wal.layout.SegmentStart(earlier_ ? earlier_->since : wal.start));
    scanner.Gather(kLongestRecord);
    while (const auto chunk = TRY(wal.read(scanner.position()))) {
      if (stop.stop_requested()) return Fail("it was interrupted");
      if (!format_ && chunk->bytes.size() >= sizeof(uint16_t))
        format_ = &pg::FormatOfWalPage(LoadNative<uint16_t>(chunk->bytes, 0));
      bool sound = true;
      TRY(scanner.Feed(chunk->bytes,
                       [&](const WalRecord& record) { sound &= Note(record, scanner.bytes()); }));
      if (!sound) return Fail("the vault has a malformed record before " + FormatLsn(scanner.position()));
    }
    if (began_before_the_open_ || found_.continues) found_.since = std::min(first_open_write_, last_record_);
    return std::move(found_);
  }

 private:
  bool Note(const WalRecord& record, ByteView whole) {
    last_record_ = record.start;
    const Lsn before = std::exchange(last_end_, record.end);
    found_.last_record_crc = whole.empty() ? 0 : LoadNative<RecordHeader>(whole, 0).crc;
    if (earlier_ && record.end == earlier_->end_of_wal)
      found_.continues = found_.last_record_crc == earlier_->last_record_crc;
    if (record.rmid == pg::kRmStandbyId && KindOf(record.info) == pg::kXlogRunningXacts) {
      const auto running = Leading<pg::XlRunningXacts>(MainData(whole));
      began_before_the_open_ |= running && !Precedes(open_.oldest_xid, running->next_xid);
    }
    if (record.rmid == pg::kRmStandbyId && KindOf(record.info) == pg::kXlogStandbyLock && found_.continues) {
      ByteReader in(MainData(whole));
      for (uint32_t locks = ReadNative(in); locks > 0 && in.ok(); --locks) {
        const auto lock = ReadNative<pg::XlStandbyLock>(in);
        found_.locked.insert(lock.relation);
        if (last_look_ != nullptr) last_look_->NoteLock(before, lock.xid, lock.relation);
      }
    }
    const uint8_t change = ChangeOf(record, whole);
    if (change == 0 || (earlier_ && record.start < earlier_->since)) return true;
    if (!Precedes(record.xid, open_.oldest_xid))
      first_open_write_ = std::min(first_open_write_, record.start);
    if (!decoded_.Decode(whole, format_->bkpimage)) return false;
    if (last_look_ != nullptr) last_look_->NoteRows(record, before, change, decoded_);
    for (const BlockReference& block : decoded_) {
      if (block.fork() != pg::kMainForknum) continue;
      std::vector<ChangedPages::Range>& ranges = found_.ranges[{block.relation[1], block.relation[2]}];
      const size_t range = block.block / PageDays::kRangePages;
      if (range >= ranges.size()) ranges.resize(range + 1);
      // An UPDATE's first block has the new version, and the old one too unless there is a second.
      const bool has_two = (change & ChangedPages::kUpdatedInto) != 0 && decoded_.Find(1) != nullptr;
      ranges[range].changes |= !has_two        ? change
                               : block.id == 0 ? uint8_t{ChangedPages::kUpdatedInto}
                                               : uint8_t{ChangedPages::kUpdatedFrom};
      if (change == ChangedPages::kDeleted && ranges[range].deleted < UINT32_MAX) ++ranges[range].deleted;
    }
    return true;
  }

  const std::optional<PageDays> earlier_;
  const OpenTransactions open_;
  LastLook* const last_look_;
  bool began_before_the_open_;  // No open transaction wrote before this WAL.
  const pg::Format* format_ = nullptr;
  DecodedRecord decoded_;
  Lsn first_open_write_ = UINT64_MAX;
  Lsn last_record_ = 0;
  Lsn last_end_ = 0;
  ChangedPages found_;
};

}  // namespace

Result<ChangedPages> FindChangedPages(const WalOfMoment& wal, const std::optional<PageDays>& earlier,
                                      const OpenTransactions& open, const std::stop_token& stop,
                                      LastLook* last_look) {
  if (earlier && earlier->since > 0 && earlier->end_of_wal <= wal.stop) {
    if (Result<ChangedPages> found = PageNoter(earlier, open, last_look).Read(wal, stop);
        found && found->continues)
      return found;
  }
  return PageNoter(std::nullopt, open).Read(wal, stop);
}

}  // namespace pgdiode::history
