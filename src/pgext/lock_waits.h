#pragma once

namespace pgdiode::replay {

// Replay dies if it finds the table of locks full, and a reader can fill that at any moment. From this call
// on, it waits a while instead, in which the mirror disconnects that reader.
void WaitForRoomForLocks();

}  // namespace pgdiode::replay
