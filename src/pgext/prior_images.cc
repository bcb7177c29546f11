#include "pgext/prior_images.h"

#include <algorithm>
#include <bitset>

#include "pgext/late_images.h"
#include "pgext/shared/shim.h"
#include "pgext/visible_records.h"

namespace pgdiode {
namespace {

// Neighbouring pages that need no image any more. Forgetting one costs only a look at its buffer.
struct CoveredPages {
  static constexpr BlockNumber kPages = 256;
  static constexpr size_t kPlaces = 1 << 14;

  PriorImage::Place first;
  uint32 round;  // Counts calls of LogImagesSince().
  std::bitset<kPages> covered;
};

struct {
  WaypointBoard* board = nullptr;  // Null while no images are kept.
  XLogRecPtr waypoint = 0;
  XLogRecPtr after = 0;
  uint64 owes_from = 0;
  uint32 round = 0;
  CoveredPages* covered = nullptr;
  uint64 called_at_image = 0;
  XLogRecPtr called_at = 0;
} images;

CoveredPages& CoveredPagesAround(PriorImage::Place place) {
  const uint32 group = place.block / CoveredPages::kPages;
  place.block = group * CoveredPages::kPages;
  CoveredPages& pages = images.covered[(((place.number + place.fork * 7919) * 0x9E3779B1U >> 16) + group) %
                                       CoveredPages::kPlaces];
  if (pages.round != images.round || pages.first != place) pages = {place, images.round};
  return pages;
}

// The waypoint on the disk must not need the page's image, since that one cannot wait.
bool MayOweImage(const DecodedBkpBlock& block, XLogRecPtr lsn) {
  const WaypointBoard& board = *images.board;
  // It stays so for this draft, or the ring would never be empty and would come to take all of its memory.
  if (board.head - board.tail >= images.owes_from) images.owes_from = 0;
  return images.owes_from == 0 && block.forknum == MAIN_FORKNUM &&
         (lsn > board.needed_from || board.needed_from == images.waypoint);
}

// False if the ring is full.
bool LogImage(const DecodedBkpBlock& block, const PriorImage::Place& place, XLogRecPtr record) {
  // As the redo functions read them.
  const ReadBufferMode mode = block.forknum == VISIBILITYMAP_FORKNUM ? RBM_ZERO_ON_ERROR : RBM_NORMAL_NO_LOG;
  const Buffer buffer = ReadBlock(block, mode);
  if (buffer == InvalidBuffer) return true;
  LockBuffer(buffer, BUFFER_LOCK_SHARE);
  const XLogRecPtr lsn = page_layout::LsnOf(PageOf(buffer));
  const bool kept = lsn > images.waypoint || (MayOweImage(block, lsn) && OweImage(buffer)) ||
                    images.board->Push(place, record, PageOf(buffer));
  UnlockReleaseBuffer(buffer);
  return kept;
}

}  // namespace

void LogImagesSince(WaypointBoard& board, XLogRecPtr waypoint, XLogRecPtr logged_to, uint64 owes_from) {
  if (images.covered == nullptr) {
    images.covered = static_cast<CoveredPages*>(
        MemoryContextAllocZero(TopMemoryContext, CoveredPages::kPlaces * sizeof(CoveredPages)));
    board.capacity =
        std::clamp<uint32>(NBuffers / 4, WaypointBoard::kMostImages / 8, WaypointBoard::kMostImages);
  }
  images.board = &board, images.waypoint = waypoint, images.after = logged_to;
  images.owes_from = std::min<uint64>(owes_from, board.capacity / 2);
  ++images.round;
  board.journal = logged_to;
}

void LogPriorImages(XLogReaderState* reader) {
  const XLogRecPtr end = reader->EndRecPtr;
  if (images.board == nullptr || end <= images.after) return;
  WaypointBoard& board = *images.board;
  for (int id = 0; id <= LastBlockId(*reader); ++id) {
    const DecodedBkpBlock& block = BlockOf(*reader, id);
    if (!block.in_use) continue;
    const auto [tablespace, database, number] = FileOf(block);
    const PriorImage::Place place{tablespace, database, number, static_cast<uint32>(block.forknum),
                                  block.blkno};
    auto covered = CoveredPagesAround(place).covered[block.blkno % CoveredPages::kPages];
    if (covered || (id == kTableBlockOfVisible && SetsOnlyMapBit(reader))) continue;
    covered = true;
    if (!IsReadByRedo(block)) continue;
    const WaypointBoard::State state = board.state;
    if (state.phase == WaypointBoard::State::kLogging && LogImage(block, place, end)) continue;
    if (state.phase == WaypointBoard::State::kLogging) {
      ereport(LOG,
              errmsg_internal("replay changes pages faster than their images can be saved, so it gives up "
                              "its waypoint"),
              errhidecontext(true));
    }
    board.Break(state);
    images.board = nullptr;
    return;
  }
  board.logged_to.store(end, std::memory_order_release);

  constexpr XLogRecPtr kWalBetweenCalls = 2 << 20;
  const uint64 head = board.head.load(std::memory_order_relaxed);
  if (head - images.called_at_image < WaypointBoard::kBatchImages &&
      end - images.called_at < kWalBetweenCalls)
    return;
  images.called_at_image = head, images.called_at = end;
  ++board.calls;
  AnnounceChange(board.calls);
}

}  // namespace pgdiode
