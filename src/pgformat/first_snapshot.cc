#include "pgformat/first_snapshot.h"

#include "pgformat/decoded_record.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

constexpr size_t kLongestList = 128 << 20;  // The most connections, each with 64 subtransactions, take half.

}  // namespace

FirstSnapshot::FirstSnapshot(const WalLayout& layout, Lsn redo)
    : scanner_(layout, layout.SegmentStart(redo)), redo_(redo) {
  scanner_.Gather(kLongestList);
}

Result<> FirstSnapshot::Feed(ByteView wal) {
  return scanner_.Feed(wal, [&](const WalRecord& record) { found_ = found_ || Completes(record); });
}

bool FirstSnapshot::Completes(const WalRecord& record) {
  if (record.start < redo_) return false;
  if (RecordHeader{.info = record.info, .rmid = record.rmid}.ShutsDown()) return true;
  if (record.rmid != pg::kRmStandbyId || KindOf(record.info) != pg::kXlogRunningXacts) return false;
  const ByteView data = MainData(scanner_.bytes());
  if (data.size() < sizeof(pg::XlRunningXacts)) return false;
  const auto running = LoadNative<pg::XlRunningXacts>(data, 0);
  if (running.subxid_overflow == 0) return true;
  if (pending_next_xid_) return static_cast<int32_t>(running.oldest_running_xid - *pending_next_xid_) >= 0;
  pending_next_xid_ = running.next_xid;
  return false;
}

}  // namespace pgdiode
