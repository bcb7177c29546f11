// A waypoint is a stand-in checkpoint that a running standby makes every few seconds, and that outlasts a
// power cut. Replay drafts it, and the checkpointer completes it. docs/internals/waypoints.md has the
// argument.
#pragma once

#include "pagestore/waypoint_board.h"
#include "pgext/replay_state.h"
#include "pgext/stand_in.h"

namespace pgdiode {

struct WaypointFile {
  WaypointHeader header;
  CheckpointRecord last_checkpoint;
  TimestampTz last_commit;
  ReplayState state;
};
static_assert(offsetof(WaypointFile, state) + sizeof(ReplayState) == sizeof(WaypointFile));

// Null in a server that no mirror has started.
WaypointBoard* WaypointsOfMirror();

// For the startup process.
// Call before the first record is replayed. It goes on with the images for the waypoint that the mirror has
// kept.
void KeepWaypoint();
// Call after each record of RM_XACT_ID is replayed.
void DraftWaypointIfDue(XLogReaderState* reader);
// Call before a record that no waypoint may be replayed across.
void GiveUpWaypoint();

// Call as it exits. A draft is then left as it is.
void NoteStopForWaypoints();

// Whether a power cut would find one, or would have until the mirror died.
bool HasWaypointAtStop();

// Call before any process waits. Returns whether the checkpointer has worked in place of waiting.
bool TendWaypoint();

// Call before any directory is opened. After a crash, PostgreSQL would sync every file before it replays. If
// the board `owes_sync`, the checkpointer does that instead, before it first relies on the files.
void PostponeSyncAtStart(const char* directory);
void SyncWhatIsOwed();

}  // namespace pgdiode
