#include "postgres/wal/first_snapshot.h"

#include "postgres/wal/commit_record.h"
#include "postgres/wal/native.h"

namespace pgdiode {
namespace {

// From storage/standbydefs.h.
constexpr uint8_t kStandby = 8, kRunningTransactions = 0x10;
struct RunningTransactions {
  uint32_t count;
  uint32_t subtransactions;
  uint8_t overflowed;
  uint32_t next_xid;
  uint32_t oldest_xid;
};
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
  if (record.rmid != kStandby || (record.info & RecordHeader::kKindMask) != kRunningTransactions)
    return false;
  const ByteView data = MainData(scanner_.bytes());
  if (data.size() < sizeof(RunningTransactions)) return false;
  const auto running = LoadNative<RunningTransactions>(data, 0);
  if (running.overflowed == 0) return true;
  if (pending_next_xid_) return static_cast<int32_t>(running.oldest_xid - *pending_next_xid_) >= 0;
  pending_next_xid_ = running.next_xid;
  return false;
}

}  // namespace pgdiode
