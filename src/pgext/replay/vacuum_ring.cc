#include "pgext/replay/vacuum_ring.h"

#include <utility>

#include "pgformat/format.h"

namespace pgdiode::replay {
namespace {

// The table's page that the record prunes, vacuums or freezes. Null if replay will read none.
const DecodedBkpBlock* PageToVacuum(XLogReaderState* reader) {
  if (XLogRecGetRmid(reader) != RM_HEAP2_ID || LastBlockId(*reader) < 0 ||
      (KindOf(reader) & XLOG_HEAP_OPMASK) > pg::kXlogHeap2PruneVacuumCleanup)
    return nullptr;
  const DecodedBkpBlock& block = BlockOf(*reader, 0);
  return IsReadByRedo(block) && block.forknum == MAIN_FORKNUM ? &block : nullptr;
}

// A ring lets go of a buffer that has been used twice, and replay pins a page for its image and each record.
void CountAsOneUse(Buffer buffer) {
  const BufferState state = StateOf(HeaderOf(buffer));
  if (!(state & BM_LOCKED))
    ReplaceState(HeaderOf(buffer), state, (state & ~BUF_USAGECOUNT_MASK) + BUF_USAGECOUNT_ONE);
}

}  // namespace

bool VacuumRing::FollowsLastPage(const DecodedBkpBlock& block) {
  constexpr BlockNumber kLongestStep = 8;
  BlockNumber& last = last_blocks_[FileNumberOf(FileOf(block)) % last_blocks_.size()];
  const BlockNumber step = block.blkno - std::exchange(last, block.blkno);
  return step > 0 && step <= kLongestStep;
}

void VacuumRing::ReadFor(XLogReaderState* reader) {
  constexpr int kLeastBuffers = 8 * kRings * kRingBuffers;
  const DecodedBkpBlock* const block = NBuffers >= kLeastBuffers ? PageToVacuum(reader) : nullptr;
  if (block == nullptr || !FollowsLastPage(*block)) return;
  // A page that its file lacks is left to the redo function.
  const BlockNumber blocks = smgrnblocks_cached(smgropen(FileOf(*block), kNotTemporary), MAIN_FORKNUM);
  if (blocks == InvalidBlockNumber || block->blkno >= blocks) return;

  BufferAccessStrategy& ring = rings_[reads_ % kRings];
  if (ring == nullptr) {
    MemoryContext before = MemoryContextSwitchTo(TopMemoryContext);
    ring = GetAccessStrategy(BAS_BULKWRITE);
    MemoryContextSwitchTo(before);
  }
  const int64 read_before = pgBufferUsage.shared_blks_read;
  const Buffer buffer = ReadBufferWithoutRelcache(FileOf(*block), MAIN_FORKNUM, block->blkno, RBM_NORMAL,
                                                  ring, /*permanent=*/true);
  ReleaseBuffer(buffer);
  if (pgBufferUsage.shared_blks_read == read_before) return;
  ++reads_;
  if (last_read_ != InvalidBuffer) CountAsOneUse(last_read_);
  last_read_ = buffer;
}

}  // namespace pgdiode::replay
