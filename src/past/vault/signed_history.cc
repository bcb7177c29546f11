#include "past/vault/signed_history.h"

#include "past/vault/signed_copy.h"

namespace pgdiode::vault {
namespace {

Result<> CheckSignature(const PeriodKeys& keys, const Frame& frame) {
  if (keys.Vouch(frame)) return {};
  return Fail(fmt::format("key {} does not vouch for the vault's frames", FormatKeyId(frame.key())),
              "`pgdiode verify` says why");
}

}  // namespace

Result<PinnedCopy> PinnedCopy::Open(const Period& period, const SnapshotId& id) {
  std::shared_ptr<File> pin = TRY(PinSnapshot(period, id));
  return PinnedCopy(period, id, std::move(pin));
}

Result<> PinnedCopy::ForEachFrame(const std::function<Result<>(const Frame&)>& visit) const {
  const PeriodKeys keys(period_);
  return ForEachCopyFrame(period_, id_, [&](const Frame& frame) -> Result<> {
    TRY(CheckSignature(keys, frame));
    return visit(frame);
  });
}

Result<Frame> SignedFrameHolding(PeriodWal& wal, Lsn lsn) {
  const auto frame = TRY(wal.FrameHolding(lsn));
  TRY(CheckSignature(wal.keys(), *frame));
  return *frame;
}

}  // namespace pgdiode::vault
