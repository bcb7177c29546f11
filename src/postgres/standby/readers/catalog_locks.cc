#include "postgres/standby/readers/catalog_locks.h"

#include "postgres/standby/readers/replay_wait.h"

namespace pgdiode {

void CatalogLocks::Note(const WalFilter::Piece& piece) {
  if (piece.lock && piece.lock->relations.catalog) last_ = piece.record_end;
}

Result<> CatalogLocks::Tend(Connection& session, Lsn replayed) {
  Lsn last = last_;
  const Instant began = Now();
  if (last == 0 || replayed < last || began < next_look_) return {};
  const bool locked = TRY(ReplayHoldsLock(session, kFirstUserOid));
  next_look_ = Now() + 10 * (Now() - began);  // Readers can hold very many locks.
  if (!locked) last_.compare_exchange_strong(last, 0);
  return {};
}

}  // namespace pgdiode
