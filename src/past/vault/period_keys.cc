#include "past/vault/period_keys.h"

#include "past/vault/wal_format.h"

namespace pgdiode::vault {

PeriodKeys::PeriodKeys(const Period& period) : verifier_(period.store().keys.verifier) {
  for (const Lsn end : period.KeyRecords().value_or(std::vector<Lsn>())) {
    const auto file = SealedReader::Open(period, KeyRecordName(end));
    const Bytes record = file ? file->ReadTrailer().value_or(Bytes()) : Bytes();
    for (ByteReader in(record); in.ok() && !in.rest().empty();) {
      const KeyId key = in.U32();
      const Extent reach{in.U64(), in.U64()};
      if (in.ok()) verified_[key] = std::max(verified_[key], reach);
    }
  }
}

// No record outweighs an operator who has revoked all that a key has signed.
std::optional<Extent> PeriodKeys::Reach(KeyId id) const {
  const std::optional<Verifier::Key> key = verifier_.Find(id);
  if (!key) return std::nullopt;
  const Extent reach = key->revoked_at.value_or(Extent{UINT64_MAX, UINT64_MAX});
  return reach.lsn != 0 && verified_.contains(id) ? std::max(reach, verified_.at(id)) : reach;
}

Verifier::Verdict PeriodKeys::Judge(const Frame& frame) const {
  const Verifier::Verdict verdict = frame.Judge(verifier_);
  const bool recorded =
      verdict == Verifier::Verdict::kRevoked && frame.header().extent() <= Reach(frame.key());
  return recorded ? Verifier::Verdict::kGood : verdict;
}

Intervals PeriodKeys::VouchedWal(const std::vector<ContextId>& contexts, uint64_t system_id) const {
  Intervals vouched;
  for (size_t i = 0; i < contexts.size(); ++i) {
    const Extent next{system_id, i + 1 < contexts.size() ? contexts[i + 1].from : UINT64_MAX};
    const Extent end = std::min(next, Reach(contexts[i].key).value_or(Extent()));
    if (end.system_id == system_id && end.lsn > contexts[i].from)
      vouched.add(Interval(contexts[i].from, end.lsn));
  }
  return vouched;
}

Result<> PeriodKeys::Record(const Period& period, Lsn end) {
  const std::vector<Lsn> earlier = TRY(period.KeyRecords());
  if (std::ranges::count(earlier, end) > 0) return {};
  const PeriodKeys keys(period);
  const Extent whole{TRY(WalContext::LoadAny(period)).layout.system_id, end};
  const std::vector<ContextId> contexts = TRY(period.Contexts());
  std::map<KeyId, Extent> verified;
  for (size_t i = 0; i < contexts.size(); ++i) {
    const Extent next = i + 1 < contexts.size() ? Extent{whole.system_id, contexts[i + 1].from} : whole;
    verified[contexts[i].key] = std::min(next, keys.Reach(contexts[i].key).value_or(Extent()));
  }
  Bytes record;
  ByteWriter out(record);
  for (const auto& [key, reach] : verified) {
    out.U32(key);
    out.U64(reach.system_id);
    out.U64(reach.lsn);
  }
  TRY(TRY(SealedWriter::Create(period, KeyRecordName(end))).Finish(record));
  for (const Lsn other : earlier) TRY(period.disk().Remove(period.PathOf(KeyRecordName(other))));
  return {};
}

}  // namespace pgdiode::vault
