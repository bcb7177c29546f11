#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "pgformat/record_scanner.h"
#include "standby/feed/omissions.h"
#include "standby/feed/wal_records.h"
#include "standby/feed/whole_tables.h"

namespace pgdiode {

// The first file that a transaction made for a relation, or after it had locked that relation.
struct FileUnderLock {
  Moment created;
  uint32_t number = 0;
};

// A record after which an older transaction on the standby could get wrong rows, with no error.
struct Rebuild {
  Lsn after = 0;  // The end of the record before it.
  Lsn end = 0;
  Lsn safe_from = 0;                // It is no use to wait for a transaction that began once replay was here.
  uint32_t database = 0;            // Or kAnyDatabase.
  bool plans = false;               // An older one need not even have a snapshot, since its plans go stale.
  uint32_t must_see = 0;            // The last transaction to commit before `safe_from`.
  uint32_t latest = 0;              // And before this record. Both are `author` if the old rows go with it.
  uint32_t author = 0;              // The one that commits with it.
  std::vector<uint32_t> relations;  // Only who opens one of these has anything to fear. Empty for any.
  uint32_t tablespace = 0;  // If it is set, this is an Omission, and the relation is its file's number.
  // For some of `relations`. A table's writers were locked out when that file was made. So were the writers
  // of an index's table, if the file is that index's.
  std::map<uint32_t, FileUnderLock> locked_out;
  bool only_copies = false;  // It replaces files, and each new one holds the same rows as the old.
  // The tablespace of each file that may lack rows, by its number. A later command can give such a file to an
  // index with another OID.
  std::map<uint32_t, uint32_t> files;
  bool only_new_indexes = false;  // Those are all it has built. Only who scans one has anything to fear.
};

// Finds those records. Most are commits. When the plant builds a table or an index anew, it leaves out the
// rows that none of its own readers can see. Its CONCURRENTLY commands wait for its own readers between their
// steps. The WAL has no conflict for either, so they are told by what their transaction creates, locks and
// invalidates:
//   - a file that is neither a sequence's, nor a new table's, nor a new index's on a table that is new or
//     has lost no row;
//   - a change to an index that it has not locked;
//   - the second step of a concurrent detach, whose first only marks the parent.
// A commit that gives a table a file that is no copy of the old one also misleads a snapshot that was taken
// while the plant had the table locked. The others are what OmissionFinder finds. It does no I/O.
class RebuildFinder {
 public:
  explicit RebuildFinder(int major_version)
      : format_(pg::FormatOf(major_version)), omissions_(major_version), whole_(major_version) {}

  // Whether Note() needs such a record, though it is none that MayMatter().
  bool Heeds(uint8_t rmid, uint8_t info) const {
    return omissions_.Heeds(rmid, info) || WholeTables::Heeds(rmid, info);
  }

  // Takes the WAL's records in order. Any stretch of them may come again. `bytes` may be empty if it is huge.
  std::optional<Rebuild> Note(const WalRecord& record, ByteView bytes, Lsn after);

 private:
  struct File {
    uint32_t tablespace = 0;
    uint32_t database = 0;
    Moment created;
    bool sequence = false;
    bool copied = false;   // It is written in whole pages, whose rows keep their writers' IDs.
    bool dropped = false;  // By the same commit.
  };
  struct Deeds {
    bool partial = false;  // It may have begun before the first record that Note() had.
    Lsn first_lock = UINT64_MAX;
    std::set<uint32_t> locks;           // By OID.
    std::map<uint32_t, Lsn> locked_at;  // Those of `locks` whose taking Note() has had.
    std::map<uint32_t, File> files;     // By number, which for a new relation is its OID.
  };
  class Invalidations;

  std::optional<Rebuild> Find(const WalRecord& record, ByteView bytes, Lsn after);
  std::optional<Rebuild> FindAtEnd(const WalRecord& record, ByteView bytes, Lsn after);
  Deeds Conclude(uint32_t xid, const TransactionEnd& end, std::optional<Moment> committed);
  std::optional<Rebuild> Judge(const Deeds& deeds, const TransactionEnd& end, Moment after, Moment at);
  std::map<uint32_t, Moment> RebuiltFiles(const Deeds& deeds, const TransactionEnd& end,
                                          const Invalidations& invalid) const;
  static std::map<uint32_t, FileUnderLock> WhenLockedOut(const Deeds& deeds, const TransactionEnd& end);
  static bool HasOnlyCopies(const Deeds& deeds, const Invalidations& invalid);
  static bool LocksOnlyCatalogs(const Deeds& deeds);
  void ForgetOlderMarks();
  void NoteRunning(ByteView bytes);
  void NotePages(const WalRecord& record, ByteView bytes);

  const pg::Format& format_;
  OmissionFinder omissions_;
  WholeTables whole_;
  Lsn seen_ = 0;
  std::optional<uint32_t> seen_from_;  // Note() has had every record of this transaction and of later ones.
  bool all_seen_ = false;              // The earlier ones have ended.
  uint32_t latest_ = 0;                // The last transaction to commit.
  std::map<uint32_t, Deeds> open_;  // By transaction or subtransaction. 0 has files that came before an ID.
  // Tables that may have a detach pending, and since when. By database and OID, since clones share OIDs.
  std::map<std::pair<uint32_t, uint32_t>, Moment> marked_;
  Moment forgotten_mark_;  // The latest that `marked_` had no room for. It counts for any table that is not
                           // there.
  std::map<Lsn, Rebuild> found_;  // The last ones, by their end.
};

}  // namespace pgdiode
