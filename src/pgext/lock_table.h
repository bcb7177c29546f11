// Works out the room in PostgreSQL's lock table, without taking a lock.
//
// The table is two hashes. Each grows into the spare shared memory and never gives any back, so it has room
// up to the most entries that it has held, and then for its share of what is still spare.
#pragma once

#include <cstdint>

namespace pgdiode {

// Call in the postmaster, once shared memory exists.
void AttachLockTable();

// A lower bound. It stays close to the truth if it is also called whenever a process finds the table full.
uint64_t MeasureLockRoom();

// A nap for replay, when it has found the table full. Meanwhile the mirror sees that there is no room.
void AwaitLockRoom(int microseconds);

}  // namespace pgdiode
