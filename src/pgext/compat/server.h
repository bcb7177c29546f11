// PostgreSQL's headers, and the few names that differ between its major versions.
//
// PostgreSQL leaves a function by longjmp or exit, so no object in the extension may need a destructor.
#pragma once

// The others need this one first.
extern "C" {
#include <postgres.h>
}
#undef ENABLE_GSS  // Or libpq-be.h would need Kerberos's headers. No field that we use depends on it.

extern "C" {
#include <access/amapi.h>
#include <access/commit_ts.h>
#include <access/genam.h>
#include <access/gist_private.h>
#include <access/gistscan.h>
#include <access/heapam_xlog.h>
#include <access/multixact.h>
#include <access/nbtree.h>
#include <access/nbtxlog.h>
#include <access/parallel.h>
#include <access/relscan.h>
#include <access/spgist.h>
#include <access/subtrans.h>
#include <access/table.h>
#include <access/tableam.h>
#include <access/transam.h>
#include <access/twophase.h>
#include <access/twophase_rmgr.h>
#include <access/visibilitymap.h>
#include <access/xact.h>
#include <access/xlog.h>
#include <access/xlog_internal.h>
#include <access/xlogreader.h>
#include <access/xlogutils.h>
#include <catalog/index.h>
#include <catalog/objectaccess.h>
#include <catalog/pg_authid.h>
#include <catalog/pg_control.h>
#include <catalog/pg_database.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_statistic.h>
#include <catalog/pg_subscription.h>
#include <catalog/pg_user_mapping.h>
#include <commands/dbcommands_xlog.h>
#include <common/controldata_utils.h>
#include <common/hashfn.h>
#include <executor/executor.h>
#include <executor/instrument.h>
#include <libpq/libpq-be.h>
#include <miscadmin.h>
#include <optimizer/plancat.h>
#include <parser/analyze.h>
#include <pgstat.h>
#include <postmaster/bgwriter.h>
#include <postmaster/startup.h>
#include <storage/buf_internals.h>
#include <storage/fd.h>
#include <storage/ipc.h>
#include <storage/latch.h>
#include <storage/lock.h>
#include <storage/proc.h>
#include <storage/sinval.h>
#include <storage/standby.h>
#include <storage/sync.h>
#include <tcop/tcopprot.h>
#include <tcop/utility.h>
#include <utils/acl.h>
#include <utils/builtins.h>
#include <utils/fmgroids.h>
#include <utils/fmgrtab.h>
#include <utils/guc.h>
#include <utils/guc_tables.h>
#include <utils/inval.h>
#include <utils/lsyscache.h>
#include <utils/memutils.h>
#include <utils/plancache.h>
#include <utils/relmapper.h>
#include <utils/snapmgr.h>
#include <utils/syscache.h>
#include <utils/timestamp.h>
#include <utils/varlena.h>
#include <utils/wait_event.h>
#if PG_VERSION_NUM >= 150000
#include <access/xlogprefetcher.h>
#include <access/xlogrecovery.h>
#endif
#if PG_VERSION_NUM >= 160000
#include <utils/relfilenumbermap.h>
#else
#include <utils/relfilenodemap.h>
#endif
}

#include "pgext/compat/error_domain.h"

namespace pgdiode {

#if PG_VERSION_NUM >= 160000
inline RelFileLocator FileOf(const BufferTag& tag) { return BufTagGetRelFileLocator(&tag); }
inline auto& FileOf(DecodedBkpBlock& block) { return block.rlocator; }
inline auto& FileOf(const DecodedBkpBlock& block) { return block.rlocator; }
inline Oid FileNumberOf(const RelFileLocator& file) { return file.relNumber; }
inline Oid RelationOfFile(Oid tablespace, Oid number) { return RelidByRelfilenumber(tablespace, number); }
#else
using RelFileLocator = RelFileNode;
inline RelFileLocator FileOf(const BufferTag& tag) { return tag.rnode; }
inline auto& FileOf(DecodedBkpBlock& block) { return block.rnode; }
inline auto& FileOf(const DecodedBkpBlock& block) { return block.rnode; }
inline Oid FileNumberOf(const RelFileLocator& file) { return file.relNode; }
inline Oid RelationOfFile(Oid tablespace, Oid number) { return RelidByRelfilenode(tablespace, number); }
#endif

inline bool operator==(const RelFileLocator& one, const RelFileLocator& other) {
  return memcmp(&one, &other, sizeof one) == 0;
}

// Whether this process holds the lock in exactly that mode.
inline bool HoldsLock(const LOCKTAG& tag, LOCKMODE mode) {
#if PG_VERSION_NUM >= 170000
  return LockHeldByMe(&tag, mode, /*orstronger=*/false);
#else
  return LockHeldByMe(&tag, mode);
#endif
}

inline auto& TransactionCounters() {
#if PG_VERSION_NUM >= 170000
  return *TransamVariables;
#else
  return *ShmemVariableCache;
#endif
}

inline LOCKTAG RelationLockTag(Oid database, Oid relation) {
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, database, relation);
  return tag;
}

inline BufferDesc* HeaderOf(Buffer buffer) { return GetBufferDescriptor(buffer - 1); }
inline char* PageOf(Buffer buffer) { return BufferBlocks + static_cast<size_t>(buffer - 1) * BLCKSZ; }

#if PG_VERSION_NUM >= 190000
using BufferState = uint64;
inline BufferState StateOf(BufferDesc* header) { return pg_atomic_read_u64(&header->state); }
inline bool ReplaceState(BufferDesc* header, BufferState expected, BufferState state) {
  return pg_atomic_compare_exchange_u64(&header->state, &expected, state);
}
// As the callbacks of two-phase commit take it.
inline FullTransactionId TwoPhaseIdOf(TransactionId xid) {
  return FullTransactionIdFromAllowableAt(ReadNextFullTransactionId(), xid);
}
inline constexpr int kCheckpointFast = CHECKPOINT_FAST;
#else
using BufferState = uint32;
inline BufferState StateOf(BufferDesc* header) { return pg_atomic_read_u32(&header->state); }
inline bool ReplaceState(BufferDesc* header, BufferState expected, BufferState state) {
  return pg_atomic_compare_exchange_u32(&header->state, &expected, state);
}
inline TransactionId TwoPhaseIdOf(TransactionId xid) { return xid; }
inline constexpr int kCheckpointFast = CHECKPOINT_IMMEDIATE;
#endif

// A resource manager's function that replays the reader's current record.
using RedoFunction = void (*)(XLogReaderState*);
inline uint8 KindOf(XLogReaderState* reader) { return XLogRecGetInfo(reader) & ~XLR_INFO_MASK; }
template <typename Record>
Record* DataOf(XLogReaderState* reader) {
  return reinterpret_cast<Record*>(XLogRecGetData(reader));
}

#if PG_VERSION_NUM >= 150000
inline int LastBlockId(const XLogReaderState& reader) { return reader.record->max_block_id; }
inline const DecodedBkpBlock& BlockOf(const XLogReaderState& reader, int id) {
  return reader.record->blocks[id];
}
#else
inline int LastBlockId(const XLogReaderState& reader) { return reader.max_block_id; }
inline const DecodedBkpBlock& BlockOf(const XLogReaderState& reader, int id) { return reader.blocks[id]; }
#endif

inline constexpr int kNotTemporary = -1;  // For smgropen().

// Whether the record builds on the page as it is, and does not give it whole.
inline bool IsReadByRedo(const DecodedBkpBlock& block) {
  return block.in_use && !block.apply_image && !(block.flags & BKPBLOCK_WILL_INIT);
}
inline Buffer ReadBlock(const DecodedBkpBlock& block, ReadBufferMode mode) {
#if PG_VERSION_NUM >= 150000
  return XLogReadBufferExtended(FileOf(block), block.forknum, block.blkno, mode, InvalidBuffer);
#else
  return XLogReadBufferExtended(FileOf(block), block.forknum, block.blkno, mode);
#endif
}

// The mirror's own sessions come by a Unix-domain socket, and readers by TCP.
inline bool IsReader() { return MyProcPort != nullptr && MyProcPort->laddr.addr.ss_family != AF_UNIX; }
inline bool IsOwnSession() { return MyProcPort != nullptr && !IsReader(); }

}  // namespace pgdiode
