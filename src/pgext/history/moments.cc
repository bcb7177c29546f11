#include "pgext/history/moments.h"

#include "pgext/shared/bulletin_page.h"
#include "pgext/shared/shim.h"

namespace pgdiode::kept {
namespace {

using Moment = HistoryIndex::Moment;

ServedHistory Served() {
  ServedHistory::Text text{};
  if (BulletinPage* const bulletin = BulletinOfMirror())
    bulletin->history.Read([&](const ServedHistory::Text& posted) { text = posted; });
  return ServedHistory::Parse(text.data());
}

bool IsAmong(const ServedHistory& served, const Moment& moment) {
  const auto has_it = [&](const ServedHistory::Leg& leg) {
    return leg.run == moment.run && leg.end >= moment.lsn;
  };
  return moment.run != 0 && (served.legs[0].run == moment.run || std::ranges::any_of(served.legs, has_it));
}

// Whether a transaction that had begun by that moment has committed since the snapshot.
bool LacksCommit(const SnapshotData& snapshot, const Moment& moment) {
  const uint64 next = U64FromFullTransactionId(ReadNextFullTransactionId());
  const auto end = static_cast<TransactionId>(moment.xid);
  if (moment.xid == 0 || moment.xid > next || next - moment.xid > INT32_MAX / 2 ||
      TransactionIdPrecedesOrEquals(end, snapshot.xmin))
    return false;
  const auto has_committed = [&](TransactionId xid) {
    return TransactionIdPrecedes(xid, end) && TransactionIdDidCommit(xid);
  };
  // A standby lists all running transactions there.
  if (std::ranges::any_of(std::span(snapshot.subxip, snapshot.subxcnt), has_committed)) return true;
  for (TransactionId xid = snapshot.xmax; TransactionIdPrecedes(xid, end);) {
    if (has_committed(xid)) return true;
    TransactionIdAdvance(xid);
  }
  return false;
}

}  // namespace

int64 PlantsClock() {
  FmgrInfo function;
  fmgr_info(F_PG_LAST_XACT_REPLAY_TIMESTAMP, &function);
  FunctionCallInfoBaseData call{.flinfo = &function};
  const Datum replayed = FunctionCallInvoke(&call);
  return (call.isnull ? GetCurrentTimestamp() : DatumGetTimestampTz(replayed)) + kEpochMicros;
}

bool IsOfServedHistory(const Moment& moment) { return moment.run == 0 || IsAmong(Served(), moment); }

void KeepToSnapshot(HistoryIndex& index, int64 plant_keeps) {
  const ServedHistory served = Served();
  const XLogRecPtr replayed = GetXLogReplayRecPtr(nullptr);
  const int64 clock = PlantsClock();
  const auto is_unseen = [&](const Moment& moment) {
    // Positions compare only within one history. Any other either came before this mirror's, as after a
    // reseed, or comes after it, and the last commits of the two tell which.
    const bool reached = IsAmong(served, moment)
                             ? moment.lsn <= replayed
                             : moment.time <= clock || (moment.run == 0 && moment.lsn <= replayed);
    return !reached || (ActiveSnapshotSet() && LacksCommit(*GetActiveSnapshot(), moment));
  };
  bool any = is_unseen(index.moment);
  for (const HistoryIndex::Entry& entry : index.entries()) {
    if (is_unseen(entry.moment)) As<HistoryIndex::Entry>(&entry)->unseen = 1;
    any |= entry.unseen != 0 && entry.from < index.cut;
  }
  if (any) index.cut = std::min(index.cut, (clock - plant_keeps + index.day - 1) / index.day * index.day);
}

}  // namespace pgdiode::kept
