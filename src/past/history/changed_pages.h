// The pages of tables in which a stretch of WAL has added or removed rows.
#pragma once

#include <map>
#include <set>
#include <stop_token>

#include "past/vault/vault.h"
#include "pgext/shared/page_days.h"

namespace pgdiode::history {

struct ChangedPages {
  using File = std::pair<uint32_t, uint64_t>;  // A database's OID, and a relfilenode.
  enum Change : uint8_t { kAdded = 1, kDeleted = 2, kUpdatedFrom = 4, kUpdatedInto = 8 };
  // Of PageDays::kRangePages.
  struct Range {
    uint8_t changes = 0;
    uint32_t deleted = 0;  // Rows, whether or not their transactions have committed.
  };

  std::map<File, std::vector<Range>> ranges;
  std::set<uint32_t> locked;  // The OIDs of relations, as when they are altered, rewritten or dropped.
  // Whether this WAL has the last record of the earlier moment. If not, the above say nothing of the changes
  // since.
  bool continues = false;
  // For the PageDays of the later moment.
  Lsn since = 0;
  uint32_t last_record_crc = 0;
};

// The transactions of a moment.
struct OpenTransactions {
  uint32_t oldest_xid = 0;  // The next, if none is open.
  uint32_t next_xid = 0;
};

// A moment's WAL, as RestoreSource::ReadWal() gives it.
struct WalOfMoment {
  WalLayout layout;
  Lsn start = 0;  // Of its replay. The vault may have earlier WAL too.
  Lsn stop = 0;
  std::function<Result<std::optional<WalFeed::Chunk>>(Lsn)> read;
};

class LastLook;

// Reads the WAL from the moment of `earlier` on. Without that moment or that WAL, it reads from `wal.start`.
// What it tells `last_look` holds only if the result continues `earlier`.
Result<ChangedPages> FindChangedPages(const WalOfMoment& wal, const std::optional<PageDays>& earlier,
                                      const OpenTransactions& open, const std::stop_token& stop,
                                      LastLook* last_look = nullptr);

}  // namespace pgdiode::history
