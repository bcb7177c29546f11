#pragma once

#include <atomic>

#include "postgres/client/connection.h"
#include "postgres/standby/feed/wal_filter.h"

namespace pgdiode {

// Knows whether replay may hold the plant's lock on a catalog, as during VACUUM FULL or REINDEX. Any query or
// login of our own can then wait for a commit that has yet to be sent, so no WAL may wait for its answer.
class CatalogLocks {
 public:
  // Call just before the piece is sent. For any thread, like held().
  void Note(const WalFilter::Piece& piece);
  bool held() const { return last_ != 0; }

  // Call often. It finds out when they have been released.
  Result<> Tend(Connection& session, Lsn replayed);

 private:
  std::atomic<Lsn> last_ = 0;  // The end of the last piece that takes one.
  Instant next_look_;
};

}  // namespace pgdiode
