#include "past/vault/reference.h"

#include "past/vault/choice.h"
#include "past/vault/snapshot_format.h"

namespace pgdiode::vault {

Result<std::optional<RestorePlan>> FindReference(const Period& period, RestorePlan plan) {
  if (plan.snapshot.signed_copy || plan.periods.size() > 1) return std::nullopt;
  const auto wal = TRY(PeriodWal::Open(period));
  const std::vector<Cover> all = TRY(FindCovers(wal, /*vouched=*/true, Trust::kProven));
  const std::vector<const Cover*> covers = CoversOf(all, plan.stop);
  if (covers.empty()) return std::nullopt;
  std::optional<SnapshotId> best;
  for (const SnapshotId& id : TRY(period.Snapshots())) {
    if (id.consistent_at > plan.stop || id.start < covers.front()->wal_from) continue;
    if (id.signed_copy || (!best && id < plan.snapshot && TRY(IsProven(period, id)))) best = id;
  }
  if (!best) return std::nullopt;
  plan.snapshot = *best;
  plan.first_timeline = TRY(wal->ContextAt(best->start)).timeline;
  plan.proven = true;
  return plan;
}

}  // namespace pgdiode::vault
