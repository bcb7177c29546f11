// A revoked key vouches up to one position of the plant's present history, and a history that the plant has
// left may reach further. So a period records, sealed, how far each key vouched for it while it was in force.
#pragma once

#include "past/vault/period.h"

namespace pgdiode::vault {

// Thread-safe.
class PeriodKeys {
 public:
  // A record that cannot be read counts for nothing.
  explicit PeriodKeys(const Period& period);

  Verifier::Verdict Judge(const Frame& frame) const;
  bool Vouch(const Frame& frame) const { return Judge(frame) == Verifier::Verdict::kGood; }
  // The WAL of those contexts that their keys vouch for.
  Intervals VouchedWal(const std::vector<ContextId>& contexts, uint64_t system_id) const;

  // For a period whose WAL ends at `end`. It does nothing if that has been done.
  static Result<> Record(const Period& period, Lsn end);

 private:
  // Nothing for an unknown key.
  std::optional<Extent> Reach(KeyId id) const;

  Verifier verifier_;
  std::map<KeyId, Extent> verified_;
};

}  // namespace pgdiode::vault
