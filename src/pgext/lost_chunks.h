// A query opens a TOAST index anew for each long value, and keeps no lock on it. So it can meet one that was
// rebuilt without the values of its snapshot, and PostgreSQL reports damage. Here that becomes a conflict.
#pragma once

#include <cstdint>

namespace pgdiode {

struct ErrorWatch {  // It begins as ErrorContextCallback, from utils/elog.h.
  ErrorWatch* outer;
  void (*function)(void* argument);
  void* argument;
  void* snapshot;
  int64_t transaction_start;  // A procedure that commits frees `snapshot`.
};

// Call these around what reads rows by the active snapshot. An error ends the watch too.
[[gnu::visibility("hidden")]] void WatchForLostChunks(ErrorWatch& watch);
[[gnu::visibility("hidden")]] void EndWatch(const ErrorWatch& watch);

}  // namespace pgdiode
