// Checks pgformat/format.h, and this major version's table in pgformat/versions.h, against the
// server's headers. It adds no code to the extension.
#include "pgext/compat/server.h"
#include "pgformat/format.h"
#include "pgformat/versions.h"

extern "C" {
#include <access/brin_tuple.h>
#include <access/brin_xlog.h>
#include <access/clog.h>
#include <access/ginxlog.h>
#include <access/hash_xlog.h>
#include <access/multixact.h>
#include <access/slru.h>
#include <catalog/pg_tablespace_d.h>
#include <catalog/storage_xlog.h>
#include <commands/tablespace.h>
#include <utils/relmapper.h>
}

#define SAME_FIELD(Ours, our_field, Theirs, their_field)                          \
  static_assert(offsetof(pg::Ours, our_field) == offsetof(Theirs, their_field) && \
                sizeof(pg::Ours::our_field) == sizeof(Theirs::their_field))

namespace pgdiode::format_check {
// NOLINTBEGIN(misc-redundant-expression)

constexpr const pg::Format& kFormat = pg::FormatOf(PG_MAJORVERSION_NUM);
static_assert(kFormat.major == PG_MAJORVERSION_NUM);
static_assert(kFormat.xlog_page_magic == XLOG_PAGE_MAGIC);
static_assert(kFormat.xlp_first_is_overwrite_contrecord == XLP_FIRST_IS_OVERWRITE_CONTRECORD);
static_assert(kFormat.xlp_all_flags == XLP_ALL_FLAGS);
static_assert(kFormat.bkpimage.apply == BKPIMAGE_APPLY);
static_assert(kFormat.xlog_dbase_drop == XLOG_DBASE_DROP);
static_assert(kFormat.multixact_offset_bytes == sizeof(MultiXactOffset));
static_assert(offsetof(xl_multixact_create, moff) == sizeof(MultiXactOffset));
static_assert(offsetof(xl_multixact_create, members) == 2 * sizeof(MultiXactOffset) + sizeof(int32));

static_assert(kFormat.control.version == PG_CONTROL_VERSION);
static_assert(kFormat.control.next_xid == offsetof(ControlFileData, checkPointCopy.nextXid));
static_assert(kFormat.control.min_recovery_point == offsetof(ControlFileData, minRecoveryPoint));
static_assert(kFormat.control.min_recovery_point + sizeof(XLogRecPtr) ==
              offsetof(ControlFileData, minRecoveryPointTLI));
static_assert(kFormat.control.backup_start_point == offsetof(ControlFileData, backupStartPoint));
static_assert(kFormat.control.backup_end_point == offsetof(ControlFileData, backupEndPoint));
static_assert(kFormat.control.track_commit_timestamp == offsetof(ControlFileData, track_commit_timestamp));
static_assert(kFormat.control.blcksz == offsetof(ControlFileData, blcksz));
static_assert(kFormat.control.relseg_size == offsetof(ControlFileData, relseg_size));
static_assert(kFormat.control.data_checksum_version == offsetof(ControlFileData, data_checksum_version));
static_assert(kFormat.control.crc == offsetof(ControlFileData, crc));

static_assert(kFormat.syscache.indexrelid == INDEXRELID);
static_assert(kFormat.syscache.langoid == LANGOID);
static_assert(kFormat.syscache.procoid == PROCOID);
static_assert(kFormat.syscache.relnamensp == RELNAMENSP);
static_assert(kFormat.syscache.reloid == RELOID);
static_assert(kFormat.syscache.statextdatastxoid == STATEXTDATASTXOID);
static_assert(kFormat.syscache.statrelattinh == STATRELATTINH);

static_assert(pg::kRmXlogId == RM_XLOG_ID);
static_assert(pg::kRmXactId == RM_XACT_ID);
static_assert(pg::kRmSmgrId == RM_SMGR_ID);
static_assert(pg::kRmClogId == RM_CLOG_ID);
static_assert(pg::kRmDbaseId == RM_DBASE_ID);
static_assert(pg::kRmTblspcId == RM_TBLSPC_ID);
static_assert(pg::kRmMultixactId == RM_MULTIXACT_ID);
static_assert(pg::kRmRelmapId == RM_RELMAP_ID);
static_assert(pg::kRmStandbyId == RM_STANDBY_ID);
static_assert(pg::kRmHeap2Id == RM_HEAP2_ID);
static_assert(pg::kRmHeapId == RM_HEAP_ID);
static_assert(pg::kRmBtreeId == RM_BTREE_ID);
static_assert(pg::kRmHashId == RM_HASH_ID);
static_assert(pg::kRmGinId == RM_GIN_ID);
static_assert(pg::kRmSeqId == RM_SEQ_ID);
static_assert(pg::kRmBrinId == RM_BRIN_ID);
static_assert(pg::kRmCommitTsId == RM_COMMIT_TS_ID);
static_assert(pg::kRmGenericId == RM_GENERIC_ID);
static_assert(pg::kRmLogicalmsgId == RM_LOGICALMSG_ID);

static_assert(pg::kXlpFirstIsContrecord == XLP_FIRST_IS_CONTRECORD);
static_assert(pg::kXlpLongHeader == XLP_LONG_HEADER);
SAME_FIELD(XlParameterChange, wal_level, xl_parameter_change, wal_level);
SAME_FIELD(XlParameterChange, wal_log_hints, xl_parameter_change, wal_log_hints);
SAME_FIELD(XlParameterChange, track_commit_timestamp, xl_parameter_change, track_commit_timestamp);

static_assert(pg::kXlrRmgrInfoMask == XLR_RMGR_INFO_MASK);
static_assert(pg::kXlrMaxBlockId == XLR_MAX_BLOCK_ID);
static_assert(pg::kXlrBlockIdDataShort == XLR_BLOCK_ID_DATA_SHORT);
static_assert(pg::kXlrBlockIdDataLong == XLR_BLOCK_ID_DATA_LONG);
static_assert(pg::kXlrBlockIdOrigin == XLR_BLOCK_ID_ORIGIN);
static_assert(pg::kXlrBlockIdToplevelXid == XLR_BLOCK_ID_TOPLEVEL_XID);
static_assert(pg::kBkpblockForkMask == BKPBLOCK_FORK_MASK);
static_assert(pg::kBkpblockHasImage == BKPBLOCK_HAS_IMAGE);
static_assert(pg::kBkpblockHasData == BKPBLOCK_HAS_DATA);
static_assert(pg::kBkpblockWillInit == BKPBLOCK_WILL_INIT);
static_assert(pg::kBkpblockSameRel == BKPBLOCK_SAME_REL);
static_assert(pg::kBkpimageHasHole == BKPIMAGE_HAS_HOLE);

static_assert(pg::kMainForknum == MAIN_FORKNUM);
static_assert(pg::kInitForknum == INIT_FORKNUM);
static_assert(pg::kDefaultTablespaceOid == DEFAULTTABLESPACE_OID);
static_assert(pg::kGlobalTablespaceOid == GLOBALTABLESPACE_OID);

static_assert(pg::kXlogCheckpointShutdown == XLOG_CHECKPOINT_SHUTDOWN);
static_assert(pg::kXlogCheckpointOnline == XLOG_CHECKPOINT_ONLINE);
static_assert(pg::kXlogSwitch == XLOG_SWITCH);
static_assert(pg::kXlogBackupEnd == XLOG_BACKUP_END);
static_assert(pg::kXlogParameterChange == XLOG_PARAMETER_CHANGE);
static_assert(pg::kXlogFpwChange == XLOG_FPW_CHANGE);
static_assert(pg::kXlogEndOfRecovery == XLOG_END_OF_RECOVERY);
static_assert(pg::kXlogFpi == XLOG_FPI);
static_assert(pg::kWalLevelMinimal == WAL_LEVEL_MINIMAL);
static_assert(pg::kDbShutdownedInRecovery == DB_SHUTDOWNED_IN_RECOVERY);
static_assert(pg::kDbInArchiveRecovery == DB_IN_ARCHIVE_RECOVERY);
SAME_FIELD(CheckPoint, redo, CheckPoint, redo);
SAME_FIELD(CheckPoint, timeline, CheckPoint, ThisTimeLineID);
SAME_FIELD(CheckPoint, previous_timeline, CheckPoint, PrevTimeLineID);
SAME_FIELD(CheckPoint, full_page_writes, CheckPoint, fullPageWrites);
SAME_FIELD(ControlFileData, system_identifier, ControlFileData, system_identifier);
SAME_FIELD(ControlFileData, pg_control_version, ControlFileData, pg_control_version);
SAME_FIELD(ControlFileData, catalog_version_no, ControlFileData, catalog_version_no);
SAME_FIELD(ControlFileData, state, ControlFileData, state);
SAME_FIELD(ControlFileData, time, ControlFileData, time);
SAME_FIELD(ControlFileData, checkpoint, ControlFileData, checkPoint);
static_assert(offsetof(pg::ControlFileData, checkpoint_copy) == offsetof(ControlFileData, checkPointCopy));

static_assert(pg::kXlogXactOpmask == XLOG_XACT_OPMASK);
static_assert(pg::kXlogXactCommit == XLOG_XACT_COMMIT);
static_assert(pg::kXlogXactPrepare == XLOG_XACT_PREPARE);
static_assert(pg::kXlogXactAbort == XLOG_XACT_ABORT);
static_assert(pg::kXlogXactCommitPrepared == XLOG_XACT_COMMIT_PREPARED);
static_assert(pg::kXlogXactAbortPrepared == XLOG_XACT_ABORT_PREPARED);
static_assert(pg::kXlogXactHasInfo == XLOG_XACT_HAS_INFO);
static_assert(pg::kXactXinfoHasDbinfo == XACT_XINFO_HAS_DBINFO);
static_assert(pg::kXactXinfoHasSubxacts == XACT_XINFO_HAS_SUBXACTS);
static_assert(pg::kXactXinfoHasInvals == XACT_XINFO_HAS_INVALS);
static_assert(pg::kXactXinfoHasTwophase == XACT_XINFO_HAS_TWOPHASE);
static_assert(pg::kXactXinfoHasOrigin == XACT_XINFO_HAS_ORIGIN);
SAME_FIELD(XlXactPrepare, magic, xl_xact_prepare, magic);
SAME_FIELD(XlXactPrepare, total_len, xl_xact_prepare, total_len);
SAME_FIELD(XlXactPrepare, xid, xl_xact_prepare, xid);

static_assert(pg::kSharedInvalRelcacheId == SHAREDINVALRELCACHE_ID);
static_assert(pg::kSharedInvalSnapshotId == SHAREDINVALSNAPSHOT_ID);
static_assert(pg::kAttnum == ATTNUM);
static_assert(pg::kAuthMemMemRole == AUTHMEMMEMROLE);
static_assert(pg::kAuthOid == AUTHOID);
SAME_FIELD(SharedInvalidationMessage, id, SharedInvalidationMessage, id);
SAME_FIELD(SharedInvalidationMessage, database, SharedInvalidationMessage, cc.dbId);
SAME_FIELD(SharedInvalidationMessage, key, SharedInvalidationMessage, cc.hashValue);

static_assert(pg::kXlogSmgrCreate == XLOG_SMGR_CREATE);
static_assert(pg::kXlogSmgrTruncate == XLOG_SMGR_TRUNCATE);
static_assert(pg::kSmgrTruncateHeap == SMGR_TRUNCATE_HEAP);
SAME_FIELD(XlSmgrCreate, fork, xl_smgr_create, forkNum);
SAME_FIELD(XlSmgrTruncate, blkno, xl_smgr_truncate, blkno);
SAME_FIELD(XlSmgrTruncate, flags, xl_smgr_truncate, flags);

static_assert(pg::kSlruPagesPerSegment == SLRU_PAGES_PER_SEGMENT);
static_assert(pg::kClogZeropage == CLOG_ZEROPAGE);
static_assert(pg::kClogTruncate == CLOG_TRUNCATE);
static_assert(pg::kCommitTsZeropage == COMMIT_TS_ZEROPAGE);
static_assert(pg::kCommitTsTruncate == COMMIT_TS_TRUNCATE);
static_assert(pg::kTransactionStatusCommitted == TRANSACTION_STATUS_COMMITTED);
static_assert(pg::kTransactionStatusAborted == TRANSACTION_STATUS_ABORTED);

static_assert(pg::kXlogMultixactZeroOffPage == XLOG_MULTIXACT_ZERO_OFF_PAGE);
static_assert(pg::kXlogMultixactZeroMemPage == XLOG_MULTIXACT_ZERO_MEM_PAGE);
static_assert(pg::kXlogMultixactCreateId == XLOG_MULTIXACT_CREATE_ID);
static_assert(pg::kXlogMultixactTruncateId == XLOG_MULTIXACT_TRUNCATE_ID);
SAME_FIELD(MultiXactMember, xid, MultiXactMember, xid);
SAME_FIELD(MultiXactMember, status, MultiXactMember, status);

static_assert(pg::kXlogTblspcCreate == XLOG_TBLSPC_CREATE);
SAME_FIELD(XlDbaseDropRec, db_id, xl_dbase_drop_rec, db_id);
SAME_FIELD(XlDbaseDropRec, ntablespaces, xl_dbase_drop_rec, ntablespaces);
SAME_FIELD(XlTblspcCreateRec, ts_id, xl_tblspc_create_rec, ts_id);
SAME_FIELD(XlRelmapUpdate, dbid, xl_relmap_update, dbid);
SAME_FIELD(XlRelmapUpdate, tsid, xl_relmap_update, tsid);
SAME_FIELD(XlRelmapUpdate, nbytes, xl_relmap_update, nbytes);

static_assert(pg::kXlogStandbyLock == XLOG_STANDBY_LOCK);
static_assert(pg::kXlogRunningXacts == XLOG_RUNNING_XACTS);
SAME_FIELD(XlStandbyLock, xid, xl_standby_lock, xid);
SAME_FIELD(XlStandbyLock, database, xl_standby_lock, dbOid);
SAME_FIELD(XlStandbyLock, relation, xl_standby_lock, relOid);
SAME_FIELD(XlRunningXacts, xcnt, xl_running_xacts, xcnt);
SAME_FIELD(XlRunningXacts, subxcnt, xl_running_xacts, subxcnt);
SAME_FIELD(XlRunningXacts, subxid_overflow, xl_running_xacts, subxid_overflow);
SAME_FIELD(XlRunningXacts, next_xid, xl_running_xacts, nextXid);
SAME_FIELD(XlRunningXacts, oldest_running_xid, xl_running_xacts, oldestRunningXid);

static_assert(pg::kXlogHeapOpmask == XLOG_HEAP_OPMASK);
static_assert(pg::kXlogHeapInsert == XLOG_HEAP_INSERT);
static_assert(pg::kXlogHeapDelete == XLOG_HEAP_DELETE);
static_assert(pg::kXlogHeapUpdate == XLOG_HEAP_UPDATE);
static_assert(pg::kXlogHeapHotUpdate == XLOG_HEAP_HOT_UPDATE);
static_assert(pg::kXlogHeapInplace == XLOG_HEAP_INPLACE);
static_assert(pg::kXlogHeapInitPage == XLOG_HEAP_INIT_PAGE);
static_assert(pg::kXlogHeap2MultiInsert == XLOG_HEAP2_MULTI_INSERT);
static_assert(pg::kXlhInsertAllVisibleCleared == XLH_INSERT_ALL_VISIBLE_CLEARED);
static_assert(pg::kXlhInsertAllFrozenSet == XLH_INSERT_ALL_FROZEN_SET);
static_assert(pg::kXlhDeleteAllVisibleCleared == XLH_DELETE_ALL_VISIBLE_CLEARED);
static_assert(pg::kXlhUpdateOldAllVisibleCleared == XLH_UPDATE_OLD_ALL_VISIBLE_CLEARED);
static_assert(pg::kXlhUpdateNewAllVisibleCleared == XLH_UPDATE_NEW_ALL_VISIBLE_CLEARED);
static_assert(pg::kXlhUpdatePrefixFromOld == XLH_UPDATE_PREFIX_FROM_OLD);
static_assert(pg::kXlhUpdateSuffixFromOld == XLH_UPDATE_SUFFIX_FROM_OLD);
SAME_FIELD(XlHeapInsert, offnum, xl_heap_insert, offnum);
SAME_FIELD(XlHeapInsert, flags, xl_heap_insert, flags);
SAME_FIELD(XlHeapMultiInsert, flags, xl_heap_multi_insert, flags);
SAME_FIELD(XlHeapDelete, xmax, xl_heap_delete, xmax);
SAME_FIELD(XlHeapDelete, offnum, xl_heap_delete, offnum);
SAME_FIELD(XlHeapDelete, infobits_set, xl_heap_delete, infobits_set);
SAME_FIELD(XlHeapDelete, flags, xl_heap_delete, flags);
SAME_FIELD(XlHeapUpdate, old_xmax, xl_heap_update, old_xmax);
SAME_FIELD(XlHeapUpdate, old_offnum, xl_heap_update, old_offnum);
SAME_FIELD(XlHeapUpdate, old_infobits_set, xl_heap_update, old_infobits_set);
SAME_FIELD(XlHeapUpdate, flags, xl_heap_update, flags);
SAME_FIELD(XlHeapUpdate, new_xmax, xl_heap_update, new_xmax);
SAME_FIELD(XlHeapUpdate, new_offnum, xl_heap_update, new_offnum);

static_assert(pg::kXlogBtreeInsertLeaf == XLOG_BTREE_INSERT_LEAF);
static_assert(pg::kXlogHashSplitComplete == XLOG_HASH_SPLIT_COMPLETE);
static_assert(pg::kXlogHashMovePageContents == XLOG_HASH_MOVE_PAGE_CONTENTS);
static_assert(pg::kXlogHashSqueezePage == XLOG_HASH_SQUEEZE_PAGE);
static_assert(pg::kXlogHashDelete == XLOG_HASH_DELETE);
static_assert(pg::kXlogGinCreatePtree == XLOG_GIN_CREATE_PTREE);
static_assert(pg::kXlogGinSplit == XLOG_GIN_SPLIT);
static_assert(pg::kXlogGinDeletePage == XLOG_GIN_DELETE_PAGE);
static_assert(pg::kXlogGinInsertListpage == XLOG_GIN_INSERT_LISTPAGE);
static_assert(pg::kXlogBrinOpmask == XLOG_BRIN_OPMASK);
static_assert(pg::kXlogBrinInsert == XLOG_BRIN_INSERT);
static_assert(pg::kXlogBrinUpdate == XLOG_BRIN_UPDATE);
static_assert(pg::kXlogBrinSamepageUpdate == XLOG_BRIN_SAMEPAGE_UPDATE);
static_assert(pg::kBrinPlaceholderMask == BRIN_PLACEHOLDER_MASK);
SAME_FIELD(XlHashSqueezePage, prevblkno, xl_hash_squeeze_page, prevblkno);
SAME_FIELD(XlHashSqueezePage, nextblkno, xl_hash_squeeze_page, nextblkno);
SAME_FIELD(XlHashSqueezePage, ntups, xl_hash_squeeze_page, ntups);
SAME_FIELD(XlHashSqueezePage, is_prim_bucket_same_wrt, xl_hash_squeeze_page, is_prim_bucket_same_wrt);
SAME_FIELD(XlHashSqueezePage, is_prev_bucket_same_wrt, xl_hash_squeeze_page, is_prev_bucket_same_wrt);
SAME_FIELD(GinxlogDeletePage, parent_offset, ginxlogDeletePage, parentOffset);
SAME_FIELD(GinxlogDeletePage, right_link, ginxlogDeletePage, rightLink);
SAME_FIELD(GinxlogDeletePage, delete_xid, ginxlogDeletePage, deleteXid);
SAME_FIELD(XlBrinInsert, heap_block, xl_brin_insert, heapBlk);
SAME_FIELD(XlBrinInsert, pages_per_range, xl_brin_insert, pagesPerRange);

static_assert(sizeof(pg::RelFileLocator) == sizeof(RelFileLocator));
static_assert(sizeof(pg::SharedInvalidationMessage) == sizeof(SharedInvalidationMessage));
SAME_FIELD(SharedInvalidationMessage, key, SharedInvalidationMessage, rc.relId);
SAME_FIELD(SharedInvalidationMessage, key, SharedInvalidationMessage, sn.relId);
static_assert(sizeof(pg::MultiXactMember) == sizeof(MultiXactMember));
static_assert(sizeof(pg::XlStandbyLock) == sizeof(xl_standby_lock));
static_assert(sizeof(pg::XlDbaseDropRec) == offsetof(xl_dbase_drop_rec, tablespace_ids));
static_assert(sizeof(pg::XlTblspcCreateRec) == offsetof(xl_tblspc_create_rec, ts_path));
static_assert(sizeof(pg::XlRelmapUpdate) == offsetof(xl_relmap_update, data));
static_assert(sizeof(pg::XlHeapInsert) == SizeOfHeapInsert && sizeof(pg::XlHeapUpdate) == SizeOfHeapUpdate);

#if PG_VERSION_NUM >= 150000
static_assert(pg::kRmMinCustomId == RM_MIN_CUSTOM_ID);
static_assert(pg::kXactXinfoHasDroppedStats == XACT_XINFO_HAS_DROPPED_STATS);
static_assert(pg::kXlogDbaseCreateFileCopy == XLOG_DBASE_CREATE_FILE_COPY);
SAME_FIELD(XlDbaseCreateFileCopyRec, db_id, xl_dbase_create_file_copy_rec, db_id);
SAME_FIELD(XlDbaseCreateFileCopyRec, tablespace_id, xl_dbase_create_file_copy_rec, tablespace_id);
SAME_FIELD(XlDbaseCreateFileCopyRec, src_db_id, xl_dbase_create_file_copy_rec, src_db_id);
SAME_FIELD(XlDbaseCreateFileCopyRec, src_tablespace_id, xl_dbase_create_file_copy_rec, src_tablespace_id);
SAME_FIELD(XlDbaseCreateWalLogRec, db_id, xl_dbase_create_wal_log_rec, db_id);
SAME_FIELD(XlDbaseCreateWalLogRec, tablespace_id, xl_dbase_create_wal_log_rec, tablespace_id);
static_assert(kFormat.bkpimage.compress_pglz == BKPIMAGE_COMPRESS_PGLZ);
static_assert(kFormat.bkpimage.compress_lz4 == BKPIMAGE_COMPRESS_LZ4);
static_assert(kFormat.bkpimage.compress_zstd == BKPIMAGE_COMPRESS_ZSTD);
static_assert(kFormat.xl_xact_stats_item_bytes == sizeof(xl_xact_stats_item));
#else
static_assert(kFormat.bkpimage.compress_pglz == BKPIMAGE_IS_COMPRESSED);
static_assert(pg::kXlogDbaseCreateFileCopy == XLOG_DBASE_CREATE);
SAME_FIELD(XlDbaseCreateFileCopyRec, src_db_id, xl_dbase_create_rec, src_db_id);
#endif

#if PG_VERSION_NUM >= 160000
static_assert(pg::kXactXinfoHasRelfilelocators == XACT_XINFO_HAS_RELFILELOCATORS);
#else
static_assert(pg::kXactXinfoHasRelfilelocators == XACT_XINFO_HAS_RELFILENODES);
#endif

#if PG_VERSION_NUM >= 170000
static_assert(pg::kXlogHeap2PruneOnAccess == XLOG_HEAP2_PRUNE_ON_ACCESS);
static_assert(pg::kXlogHeap2PruneVacuumCleanup == XLOG_HEAP2_PRUNE_VACUUM_CLEANUP);
static_assert(pg::kXlhpHasFreezePlans == XLHP_HAS_FREEZE_PLANS);
static_assert(pg::kXlhpHasRedirections == XLHP_HAS_REDIRECTIONS);
static_assert(pg::kXlhpHasDeadItems == XLHP_HAS_DEAD_ITEMS);
static_assert(pg::kXlhpHasNowUnusedItems == XLHP_HAS_NOW_UNUSED_ITEMS);
#endif

#if PG_VERSION_NUM >= 190000
static_assert(pg::kXlhpVmAllVisible == XLHP_VM_ALL_VISIBLE);
SAME_FIELD(XlHeapPrune, flags, xl_heap_prune, flags);
static_assert(kFormat.prune_sets_visible);
static_assert(!kFormat.multixact_truncate_has_ranges);
static_assert(offsetof(xl_multixact_truncate, oldestMulti) == 4 &&
              offsetof(xl_multixact_truncate, oldestOffset) == 8);
#else
static_assert(pg::kXlogHeap2Visible == XLOG_HEAP2_VISIBLE);
static_assert(!kFormat.prune_sets_visible);
static_assert(kFormat.multixact_truncate_has_ranges);
static_assert(offsetof(xl_multixact_truncate, endTruncOff) == 8 &&
              offsetof(xl_multixact_truncate, endTruncMemb) == 16);
#endif

// NOLINTEND(misc-redundant-expression)
}  // namespace pgdiode::format_check
