#include "past/vault/signed_history.h"

#include "past/vault/signed_copy.h"

namespace pgdiode::vault {

Result<SignedHistory> SignedHistory::Open(const Store& store) {
  std::vector<Period> periods = TRY(Period::List(store));
  std::vector<SnapshotId> copies;
  for (;; periods.pop_back()) {
    if (periods.empty()) return Fail(store.directory.string() + " holds no signed base copy");
    copies = TRY(periods.back().Snapshots());
    std::erase_if(copies, [](const SnapshotId& id) { return !id.signed_copy; });
    if (!copies.empty()) break;
  }
  SignedHistory history;
  history.copy_ = copies.back();
  history.pin_ = TRY(PinSnapshot(periods.back(), history.copy_));
  history.wal_ = TRY(PeriodWal::Open(periods.back()));
  const Lsn start =
      TRY(history.wal_->ContextAt(history.copy_.start)).layout.SegmentStart(history.copy_.start);
  history.range_ = Interval(start, history.wal_->total()->end);
  return history;
}

Result<> SignedHistory::ForEachFrame(const std::function<Result<>(const Frame&)>& visit) const {
  const auto checked = [&](const Frame& frame) -> Result<> {
    if (frame.SignedBy(wal_->period().store().keys.verifier)) return visit(frame);
    return Fail(fmt::format("key {} does not vouch for the vault's frames", FormatKeyId(frame.key())),
                "`pgdiode verify` says why");
  };
  TRY(ForEachCopyFrame(wal_->period(), copy_, checked));
  for (Lsn at = range_.lower(); at < std::max(range_.upper(), copy_.consistent_at);) {
    const auto frame = TRY(wal_->FrameHolding(at));
    TRY(checked(*frame));
    at = frame->header().end;
  }
  return {};
}

}  // namespace pgdiode::vault
