// The numbers and structures of PostgreSQL's WAL that are the same in every supported major version that has
// them. versions.h has those that differ. The extension's build checks both files against each version's
// headers, in pgext/format_check.cc.
//
// The names are PostgreSQL's: XLOG_HEAP_INSERT is kXlogHeapInsert, and xl_heap_insert is XlHeapInsert. A
// structure ends with the last field that pgdiode reads.
#pragma once

#include <array>
#include <cstdint>

namespace pgdiode::pg {

// access/rmgrlist.h and access/rmgr.h.
inline constexpr uint8_t kRmXlogId = 0, kRmXactId = 1, kRmSmgrId = 2, kRmClogId = 3, kRmDbaseId = 4,
                         kRmTblspcId = 5, kRmMultixactId = 6, kRmRelmapId = 7, kRmStandbyId = 8,
                         kRmHeap2Id = 9, kRmHeapId = 10, kRmBtreeId = 11, kRmHashId = 12, kRmGinId = 13,
                         kRmSeqId = 15, kRmBrinId = 17, kRmCommitTsId = 18, kRmGenericId = 20,
                         kRmLogicalmsgId = 21, kRmMinCustomId = 128;

// access/xlog_internal.h.
inline constexpr uint16_t kXlpFirstIsContrecord = 1, kXlpLongHeader = 2;
struct XlParameterChange {
  std::array<int32_t, 5> limits;
  int32_t wal_level;
  uint8_t wal_log_hints;
  uint8_t track_commit_timestamp;
};

// access/xlogrecord.h.
inline constexpr uint8_t kXlrRmgrInfoMask = 0xF0, kXlrMaxBlockId = 32;
inline constexpr uint8_t kXlrBlockIdDataShort = 255, kXlrBlockIdDataLong = 254, kXlrBlockIdOrigin = 253,
                         kXlrBlockIdToplevelXid = 252;
inline constexpr uint8_t kBkpblockForkMask = 0x0F, kBkpblockHasImage = 0x10, kBkpblockHasData = 0x20,
                         kBkpblockWillInit = 0x40, kBkpblockSameRel = 0x80, kBkpimageHasHole = 0x01;

// common/relpath.h, catalog/pg_tablespace.h and storage/relfilelocator.h.
inline constexpr uint32_t kMainForknum = 0, kInitForknum = 3, kDefaultTablespaceOid = 1663,
                          kGlobalTablespaceOid = 1664;
struct RelFileLocator {
  uint32_t tablespace;
  uint32_t database;
  uint32_t number;
};

// catalog/pg_control.h and access/xlog.h.
inline constexpr uint8_t kXlogCheckpointShutdown = 0x00, kXlogCheckpointOnline = 0x10, kXlogSwitch = 0x40,
                         kXlogBackupEnd = 0x50, kXlogParameterChange = 0x60, kXlogFpwChange = 0x80,
                         kXlogEndOfRecovery = 0x90, kXlogFpi = 0xB0;
inline constexpr int32_t kWalLevelMinimal = 0;
inline constexpr uint32_t kDbShutdownedInRecovery = 2, kDbInArchiveRecovery = 5;
struct CheckPoint {
  uint64_t redo;
  uint32_t timeline;
  uint32_t previous_timeline;
  uint8_t full_page_writes;
};
struct ControlFileData {
  uint64_t system_identifier;
  uint32_t pg_control_version;
  uint32_t catalog_version_no;
  uint32_t state;
  int64_t time;
  uint64_t checkpoint;
  CheckPoint checkpoint_copy;
};

// access/xact.h.
inline constexpr uint8_t kXlogXactOpmask = 0x70, kXlogXactCommit = 0x00, kXlogXactPrepare = 0x10,
                         kXlogXactAbort = 0x20, kXlogXactCommitPrepared = 0x30, kXlogXactAbortPrepared = 0x40,
                         kXlogXactHasInfo = 0x80;
inline constexpr uint32_t kXactXinfoHasDbinfo = 1, kXactXinfoHasSubxacts = 2,
                          kXactXinfoHasRelfilelocators = 4, kXactXinfoHasInvals = 8,
                          kXactXinfoHasTwophase = 16, kXactXinfoHasOrigin = 32,
                          kXactXinfoHasDroppedStats = 256;
struct XlXactPrepare {
  uint32_t magic;
  uint32_t total_len;
  uint32_t xid;
};

// storage/sinval.h and utils/syscache.h. A message's id is a system cache's number, or else negative.
inline constexpr int8_t kSharedInvalRelcacheId = -2, kSharedInvalSnapshotId = -5, kAttnum = 7,
                        kAuthMemMemRole = 8, kAuthOid = 11;
struct SharedInvalidationMessage {
  int8_t id;
  uint32_t database;
  uint32_t key;  // The hash of a cached row's key, or a relation's OID.
  uint32_t unused;
};

// catalog/storage_xlog.h.
inline constexpr uint8_t kXlogSmgrCreate = 0x10, kXlogSmgrTruncate = 0x20;
inline constexpr uint32_t kSmgrTruncateHeap = 1;
struct XlSmgrCreate {
  RelFileLocator rlocator;
  uint32_t fork;
};
struct XlSmgrTruncate {
  uint32_t blkno;
  RelFileLocator rlocator;
  uint32_t flags;
};

// access/slru.h, access/clog.h and access/commit_ts.h.
inline constexpr uint32_t kSlruPagesPerSegment = 32;
inline constexpr uint8_t kClogZeropage = 0x00, kClogTruncate = 0x10, kCommitTsZeropage = 0x00,
                         kCommitTsTruncate = 0x10;
inline constexpr uint8_t kTransactionStatusCommitted = 1, kTransactionStatusAborted = 2;

// access/multixact.h.
inline constexpr uint8_t kXlogMultixactZeroOffPage = 0x00, kXlogMultixactZeroMemPage = 0x10,
                         kXlogMultixactCreateId = 0x20, kXlogMultixactTruncateId = 0x30;
struct MultiXactMember {
  uint32_t xid;
  uint32_t status;
};

// commands/dbcommands_xlog.h, commands/tablespace.h and utils/relmapper.h.
inline constexpr uint8_t kXlogDbaseCreateFileCopy = 0x00, kXlogTblspcCreate = 0x00;
struct XlDbaseCreateFileCopyRec {
  uint32_t db_id;
  uint32_t tablespace_id;
  uint32_t src_db_id;
  uint32_t src_tablespace_id;
};
struct XlDbaseCreateWalLogRec {
  uint32_t db_id;
  uint32_t tablespace_id;
};
struct XlDbaseDropRec {
  uint32_t db_id;
  uint32_t ntablespaces;  // Their OIDs follow.
};
struct XlTblspcCreateRec {
  uint32_t ts_id;  // Its path follows.
};
struct XlRelmapUpdate {
  uint32_t dbid;
  uint32_t tsid;
  uint32_t nbytes;  // The file's content follows.
};

// storage/standbydefs.h and storage/lockdefs.h.
inline constexpr uint8_t kXlogStandbyLock = 0x00, kXlogRunningXacts = 0x10;
struct XlStandbyLock {
  uint32_t xid;
  uint32_t database;
  uint32_t relation;
};
struct XlRunningXacts {
  uint32_t xcnt;
  uint32_t subxcnt;
  uint8_t subxid_overflow;
  uint32_t next_xid;
  uint32_t oldest_running_xid;
};

// access/heapam_xlog.h. Format::prune_sets_visible says which versions have kXlogHeap2Visible or
// kXlhpVmAllVisible.
inline constexpr uint8_t kXlogHeapOpmask = 0x70, kXlogHeapInsert = 0x00, kXlogHeapDelete = 0x10,
                         kXlogHeapUpdate = 0x20, kXlogHeapHotUpdate = 0x40, kXlogHeapInplace = 0x70,
                         kXlogHeapInitPage = 0x80;
inline constexpr uint8_t kXlogHeap2PruneOnAccess = 0x10, kXlogHeap2PruneVacuumCleanup = 0x30,
                         kXlogHeap2Visible = 0x40, kXlogHeap2MultiInsert = 0x50;
inline constexpr uint8_t kXlhInsertAllVisibleCleared = 0x01, kXlhInsertAllFrozenSet = 0x20,
                         kXlhDeleteAllVisibleCleared = 0x01, kXlhUpdateOldAllVisibleCleared = 0x01,
                         kXlhUpdateNewAllVisibleCleared = 0x02, kXlhUpdatePrefixFromOld = 0x20,
                         kXlhUpdateSuffixFromOld = 0x40;
inline constexpr uint16_t kXlhpHasFreezePlans = 0x10, kXlhpHasRedirections = 0x20, kXlhpHasDeadItems = 0x40,
                          kXlhpHasNowUnusedItems = 0x80, kXlhpVmAllVisible = 0x100;
struct [[gnu::packed]] XlHeapInsert {
  uint16_t offnum;
  uint8_t flags;
};
struct XlHeapMultiInsert {
  uint8_t flags;
};
struct XlHeapDelete {
  uint32_t xmax;
  uint16_t offnum;
  uint8_t infobits_set;
  uint8_t flags;
};
struct [[gnu::packed]] XlHeapUpdate {
  uint32_t old_xmax;
  uint16_t old_offnum;
  uint8_t old_infobits_set;
  uint8_t flags;
  uint32_t new_xmax;
  uint16_t new_offnum;
};
struct XlHeapPrune {
  uint16_t flags;
};

// access/nbtxlog.h, access/hash_xlog.h, access/ginxlog.h, access/brin_xlog.h and access/brin_tuple.h.
inline constexpr uint8_t kXlogBtreeInsertLeaf = 0x00;
inline constexpr uint8_t kXlogHashSplitComplete = 0x60, kXlogHashMovePageContents = 0x70,
                         kXlogHashSqueezePage = 0x80, kXlogHashDelete = 0x90;
inline constexpr uint8_t kXlogGinCreatePtree = 0x10, kXlogGinSplit = 0x30, kXlogGinDeletePage = 0x50,
                         kXlogGinInsertListpage = 0x70;
inline constexpr uint8_t kXlogBrinOpmask = 0x70, kXlogBrinInsert = 0x10, kXlogBrinUpdate = 0x20,
                         kXlogBrinSamepageUpdate = 0x30, kBrinPlaceholderMask = 0x40;
struct XlHashSqueezePage {
  uint32_t prevblkno;
  uint32_t nextblkno;
  uint16_t ntups;
  uint8_t is_prim_bucket_same_wrt;
  uint8_t is_prev_bucket_same_wrt;
};
struct GinxlogDeletePage {
  uint16_t parent_offset;
  uint32_t right_link;
  uint32_t delete_xid;
};
struct XlBrinInsert {
  uint32_t heap_block;
  uint32_t pages_per_range;
};

// PostgreSQL keeps the rest out of its headers, so the build cannot check them. They are part of its files'
// formats, which no minor release changes.

// clog.c, commit_ts.c and multixact.c. Members lie in groups of four status bytes and four transaction IDs.
inline constexpr uint32_t kClogXactsPerPage = 32768, kCommitTsXactsPerPage = 819,
                          kMultixactMembersPerPage = 1636;
// twophase.c.
struct TwoPhaseRecordOnDisk {
  uint32_t len;
  uint8_t rmid;
  uint16_t info;
};

}  // namespace pgdiode::pg
