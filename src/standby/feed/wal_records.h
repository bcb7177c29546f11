// The kinds of WAL record that the mirror looks into. Each function takes a whole record, from its own
// header on, without page headers.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "pgformat/commit_record.h"

namespace pgdiode {

// False for the resource managers of tables and indexes, which write nearly all records and none of those
// below.
inline bool MayMatter(uint8_t rmid) { return rmid <= pg::kRmStandbyId || rmid == pg::kRmSeqId; }

// What a commit changes in the catalogs. A commit record lists the cache entries that sessions must forget,
// each as a hash of the row's key.
struct CatalogChange {
  std::set<uint32_t> roles;        // Of pg_authid rows, by OID.
  std::set<uint32_t> memberships;  // Of pg_auth_members rows, by member, role and (from 16) grantor.
  std::set<uint32_t> others;       // With HashOid() of each relation whose definition or rights may change.
  bool unknown = false;            // It may change anything.
  bool databases = false;          // It may create, alter or drop one.
  bool grants = false;             // It changes who owns or has been granted something, in pg_shdepend.
  bool settings = false;           // It changes what is set for a role or a database.
  bool languages = false;
  size_t functions = 0;  // How many times it writes a row of pg_proc.
  bool drops_files = false;
  bool like_vacuum = false;  // From DefinitionChanges.
  uint32_t database = 0;     // In which it ran.
};

// The hash of a catalog key made of one OID. No two OIDs share one.
uint32_t HashOid(uint32_t oid);
// Whether the change creates or drops the table or sequence whose OID has this hash.
bool CreatesOrDrops(const CatalogChange& change, uint32_t table);

// Nothing if the commit lists no catalog rows.
std::optional<CatalogChange> ParseCommit(ByteView record, int major_version);

// Whether replay takes exclusive locks on tables for such a record.
bool TakesLocks(uint8_t rmid, uint8_t info);
inline constexpr uint32_t kFirstUserOid = 16384;
NativeArray<pg::XlStandbyLock> ListLocks(ByteView record);
struct LockedRelations {
  uint32_t first_database = 0;
  uint32_t first = 0;    // Only a checkpoint's record lists more, which were all locked before.
  bool catalog = false;  // One of them may be a catalog, or the index of one.
};
LockedRelations ParseLocks(ByteView record);
// At most how many entries replay needs in the table of locks, for a record of this length.
uint32_t LockEntries(uint8_t rmid, uint8_t info, uint32_t length);

// If the record creates the main file of a relation that is logged.
std::optional<pg::RelFileLocator> CreatedFile(uint8_t rmid, uint8_t info, ByteView record);

// Whether a record that CopiesFiles() moves a database to another tablespace.
bool MovesDatabase(ByteView record);

// A shutdown checkpoint or the end of a recovery.
bool BeginsRun(uint8_t rmid, uint8_t info);

bool ChangesParameters(uint8_t rmid, uint8_t info);
// Whether such a record announces wal_level = minimal.
bool LowersWalLevel(ByteView record);

// A record that bears on whether a file copy can be replayed. See FileCopies.
struct Landmark {
  enum class Kind { kFileCopy, kCheckpoint, kBackupEnd };
  Kind kind = Kind::kFileCopy;
  Lsn start = 0;
  Lsn end = 0;
  Lsn began = 0;  // The checkpoint's redo point, or the backup's start.
};
std::optional<Landmark::Kind> LandmarkKind(uint8_t rmid, uint8_t info);
// For a checkpoint or the end of a backup. 0 if the record is malformed.
Lsn WhereItBegan(ByteView record);

bool CreatesTablespace(uint8_t rmid, uint8_t info);
std::string TablespacePath(ByteView record);
uint32_t TablespaceOid(ByteView record);  // Zero if the record is malformed.
// Empties the record's path, which asks for a plain directory in pg_tblspc, and corrects its CRC. The result
// depends on neither the old CRC nor the path's first byte. Returns false if the record is malformed.
bool MakeTablespaceInPlace(MutableBytes record);

}  // namespace pgdiode
