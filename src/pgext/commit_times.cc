// A start takes the range of known commit times from its checkpoint. If pg_control already says that the
// plant keeps none, replay passes over the record that switched them off, and the range outlives its files.
// Once they are on again, a query for an older commit would fail or get a time, where the plant answers NULL.
#include "replayed_records.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
extern "C" {
[[gnu::weak]] uint64_t ReadNextFullTransactionId();
[[gnu::weak]] void AdvanceOldestCommitTsXid(uint32_t xid);
}

namespace pgdiode {
namespace {

// From catalog/pg_control.h and access/xlog_internal.h.
constexpr uint8_t kParameterChange = 0x60;
constexpr size_t kKeepsTimes = 25;

Redo* xlog_redo = nullptr;
bool switched_off = false;

void RedoXlog(const void* reader) {
  xlog_redo(reader);
  const auto [kind, data] = RecordOf(reader);
  if (kind != kParameterChange) return;
  const bool on = reinterpret_cast<const uint8_t*>(data)[kKeepsTimes] != 0;
  // In any other case, PostgreSQL has just begun the range there itself.
  if (std::exchange(switched_off, !on) && on)
    AdvanceOldestCommitTsXid(static_cast<uint32_t>(ReadNextFullTransactionId()));
}

[[gnu::constructor]] void WatchCommitTimes() {
  if (&AdvanceOldestCommitTsXid != nullptr) xlog_redo = WrapRedo(kXlog, RedoXlog);
}

}  // namespace
}  // namespace pgdiode
