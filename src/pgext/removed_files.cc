#include "pgext/removed_files.h"

#include <span>

#include "pgext/shared/shim.h"
#include "pgext/waypoints.h"

extern "C" {
#include <catalog/storage_xlog.h>
}

namespace pgdiode {
namespace {

using Relations = std::span<const RelFileLocator>;

template <typename Parsed>
Relations DroppedBy(const Parsed& record) {
#if PG_VERSION_NUM >= 160000
  return Relations(record.xlocators, record.nrels);
#else
  return Relations(record.xnodes, record.nrels);
#endif
}

Relations RelationsRemovedBy(XLogReaderState* reader) {
  if (XLogRecGetRmid(reader) == RM_SMGR_ID && KindOf(reader) == XLOG_SMGR_TRUNCATE) {
    const auto& [blocks, relation, flags] = *DataOf<xl_smgr_truncate>(reader);
    return {&relation, 1};
  }
  if (XLogRecGetRmid(reader) != RM_XACT_ID) return {};
  const uint8 kind = KindOf(reader) & XLOG_XACT_OPMASK;
  if (kind == XLOG_XACT_COMMIT || kind == XLOG_XACT_COMMIT_PREPARED) {
    xl_xact_parsed_commit commit;
    ParseCommitRecord(XLogRecGetInfo(reader), DataOf<xl_xact_commit>(reader), &commit);
    return DroppedBy(commit);
  }
  if (kind == XLOG_XACT_ABORT || kind == XLOG_XACT_ABORT_PREPARED) {
    xl_xact_parsed_abort abort;
    ParseAbortRecord(XLogRecGetInfo(reader), DataOf<xl_xact_abort>(reader), &abort);
    return DroppedBy(abort);
  }
  return {};
}

// How many forks it has logged, or -1 if the ring is full.
int64 LogLengths(WaypointBoard& board, Relations relations, XLogRecPtr record) {
  PriorImage::Lengths lengths;
  int64 count = 0;
  for (const RelFileLocator& relation : relations) {
    const auto [tablespace, database, number] = relation;
    SMgrRelation storage = smgropen(relation, kNotTemporary);
    for (uint32 fork = 0; fork <= MAX_FORKNUM; ++fork) {
      if (!smgrexists(storage, static_cast<ForkNumber>(fork))) continue;
      const BlockNumber blocks = smgrnblocks(storage, static_cast<ForkNumber>(fork));
      if (blocks == 0) continue;
      lengths[count++ % lengths.size()] = {tablespace, database, number, fork, blocks};
      if (count % lengths.size() == 0 && !board.PushLengths(lengths, record)) return -1;
    }
  }
  const std::span rest = std::span(lengths).first(count % lengths.size());
  return rest.empty() || board.PushLengths(rest, record) ? count : -1;
}

}  // namespace

void LogRemovedFiles(XLogReaderState* reader) {
  WaypointBoard* const board = LastBlockId(*reader) < 0 ? WaypointsOfMirror() : nullptr;
  const XLogRecPtr end = reader->EndRecPtr;
  if (board == nullptr || end <= board->continued_at) return;
  const WaypointBoard::State::Phase phase = board->state.load().phase;
  const Relations relations = phase != WaypointBoard::State::kOff ? RelationsRemovedBy(reader) : Relations();
  if (relations.empty()) return;
  const int64 logged = phase == WaypointBoard::State::kLogging ? LogLengths(*board, relations, end) : -1;
  if (logged == 0) return;
  if (logged > 0) board->logged_to = end;
  if (logged > 0 && SyncImages(*board)) return;
  board->Break(board->state);
  GiveUpWaypoint();
}

void RedoBrin(XLogReaderState* reader, RedoFunction redo) {
  if (!reachedConsistency && LastBlockId(*reader) >= 0 && IsReadByRedo(BlockOf(*reader, 0))) {
    const Buffer buffer = ReadBlock(BlockOf(*reader, 0), RBM_NORMAL);
    if (buffer == InvalidBuffer) return;
    ReleaseBuffer(buffer);
  }
  redo(reader);
}

}  // namespace pgdiode
