// Just after a draft, replay changes all of its hot pages faster than their images can be packed. It then
// only notes their buffers, and the checkpointer takes those images at the mirror's pace, before the waypoint
// counts. Such an image is newer than the waypoint, so a start's replay skips the records that it already
// has.
#pragma once

#include "pagestore/waypoint_board.h"
#include "pgext/compat/server.h"

namespace pgdiode {

// For the startup process, while the checkpointer has no draft.
void AllowLateImages();
// For the startup process, with the buffer pinned. False if it must take the image itself.
[[nodiscard]] bool OweImage(Buffer buffer);

enum class LateImages {
  kLogged,
  kPageGone,  // One was evicted or dropped meanwhile.
  kInterrupted,
};
// For the checkpointer. Once they are logged, no more can be owed for this draft.
LateImages LogLateImages(WaypointBoard& board, XLogRecPtr waypoint, bool (*must_end)());

inline PriorImage::Place PlaceOf(const BufferTag& tag) {
  const auto [tablespace, database, number] = FileOf(tag);
  return {tablespace, database, number, static_cast<uint32>(tag.forkNum), tag.blockNum};
}

}  // namespace pgdiode
