#pragma once

#include <map>

#include "pgformat/record_scanner.h"
#include "pgformat/versions.h"

namespace pgdiode {

// Tells which commits may change what a query in their database means, by the cache invalidations that they
// list. PostgreSQL reads its catalogs as they are now, and not by a transaction's snapshot. So does an
// extension that keeps a table's layout in tables of its own, as TimescaleDB does, and it announces each
// change by invalidating a relation. So any invalidation counts, except those of shared catalogs and those
// of ANALYZE. It does no I/O.
class DefinitionChanges {
 public:
  explicit DefinitionChanges(int major_version) : format_(pg::FormatOf(major_version)) {}

  // Takes every record, in order.
  void Note(const WalRecord& record) {
    if (record.rmid == pg::kRmHeapId && (record.info & pg::kXlogHeapOpmask) == pg::kXlogHeapInplace)
      NoteUpdateInPlace(record.xid);
  }
  struct Verdict {
    bool definitions = true;  // Also if the commit is malformed, or if Note() missed a part of its ANALYZE.
    // It updates in place, and lists nothing but what VACUUM and ANALYZE do. The counts need not agree, since
    // a VACUUM gets its transaction ID only when it truncates.
    bool like_vacuum = false;
  };
  // `commit` is a whole record.
  Verdict Judge(const WalRecord& record, ByteView commit);

 private:
  void NoteUpdateInPlace(uint32_t xid);

  const pg::Format& format_;
  std::map<uint32_t, int> updates_in_place_;  // By transaction.
};

}  // namespace pgdiode
