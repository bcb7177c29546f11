// PostgreSQL's internal headers, and the few names that differ between 15 and 18.
//
// PostgreSQL leaves a function by longjmp or exit, so nothing in this directory may need a destructor.
#pragma once

// The others need this one first.
extern "C" {
#include <postgres.h>
}

extern "C" {
#include <access/heapam_xlog.h>
#include <access/nbtxlog.h>
#include <access/xlog_internal.h>
#include <access/xlogprefetcher.h>
#include <access/xlogreader.h>
#include <catalog/pg_control.h>
#include <executor/instrument.h>
#include <miscadmin.h>
#include <storage/buf_internals.h>
#include <utils/guc.h>
#include <utils/memutils.h>
}

namespace pgdiode::replay {

#if PG_VERSION_NUM >= 160000
inline auto& FileOf(auto& block) { return block.rlocator; }
inline uint32 FileNumberOf(const DecodedBkpBlock& block) { return block.rlocator.relNumber; }
inline uint32 FileNumberOf(const BufferTag& tag) { return tag.relNumber; }
inline void SetTag(BufferTag& tag, const DecodedBkpBlock& block) {
  InitBufferTag(&tag, &block.rlocator, block.forknum, block.blkno);
}
#else
inline auto& FileOf(auto& block) { return block.rnode; }
inline uint32 FileNumberOf(const DecodedBkpBlock& block) { return block.rnode.relNode; }
inline uint32 FileNumberOf(const BufferTag& tag) { return tag.rnode.relNode; }
inline void SetTag(BufferTag& tag, const DecodedBkpBlock& block) {
  INIT_BUFFERTAG(tag, block.rnode, block.forknum, block.blkno);
}
#endif

inline BufferDesc* HeaderOf(Buffer buffer) { return GetBufferDescriptor(buffer - 1); }
inline char* PageOf(Buffer buffer) { return BufferBlocks + static_cast<size_t>(buffer - 1) * BLCKSZ; }

}  // namespace pgdiode::replay
