#include "pgext/late_images.h"

#include <sys/mman.h>

#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

// The postmaster maps it as it loads the extension, so all of the server's processes share it. Only the
// places in use take memory.
struct OwedImages {
  static constexpr uint32 kOpen = 1U << 31;
  struct Page {
    BufferTag tag;
    Buffer buffer;
  };

  std::atomic<uint32> count;  // With kOpen while replay may add one.
  std::array<Page, 1 << 22> pages;
};
OwedImages* const owed_images = static_cast<OwedImages*>(mmap(
    nullptr, sizeof(OwedImages), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));

bool AwaitRoomForLateImage(WaypointBoard& board, bool (*must_end)()) {
  for (int round = 0;; ++round) {
    const uint32 tail = board.late_tail;
    if (board.late_head - tail < board.late_ring.size()) return true;
    if (must_end() || MirrorHasDied() || (round >= 10 && MirrorIsSilent())) return false;
    ++board.calls;
    AnnounceChange(board.calls);
    AbsorbSyncRequests();
    AwaitChange(board.late_tail, tail, 100);
  }
}

}  // namespace

void AllowLateImages() {
  if (owed_images != MAP_FAILED) owed_images->count = OwedImages::kOpen;
}

bool OweImage(Buffer buffer) {
  uint32 count = owed_images != MAP_FAILED ? owed_images->count.load() : 0;
  const uint32 next = count & ~OwedImages::kOpen;
  if (next == count || next == owed_images->pages.size()) return false;
  owed_images->pages[next] = {HeaderOf(buffer)->tag, buffer};
  return owed_images->count.compare_exchange_strong(count, count + 1);
}

LateImages LogLateImages(WaypointBoard& board, XLogRecPtr waypoint, bool (*must_end)()) {
  if (owed_images == MAP_FAILED) return LateImages::kLogged;
  for (uint32 done = 0;; ++done) {
    if (uint32 open = done | OwedImages::kOpen; owed_images->count.compare_exchange_strong(open, done))
      return LateImages::kLogged;
    if (!AwaitRoomForLateImage(board, must_end)) return LateImages::kInterrupted;
    const auto& [tag, buffer] = owed_images->pages[done];
    if (!ReadRecentBuffer(FileOf(tag), tag.forkNum, tag.blockNum, buffer)) return LateImages::kPageGone;
    LockBuffer(buffer, BUFFER_LOCK_SHARE);
    board.PushLate(PlaceOf(tag), waypoint, PageOf(buffer));
    UnlockReleaseBuffer(buffer);
  }
}

}  // namespace pgdiode
