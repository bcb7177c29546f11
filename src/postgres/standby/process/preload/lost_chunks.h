// A query opens a TOAST index anew for each long value, and keeps no lock on it. So it can meet one that was
// rebuilt without the values of its snapshot, and PostgreSQL reports damage. Here that becomes a conflict.
#pragma once

namespace pgdiode {

struct ErrorWatch {  // ErrorContextCallback, from utils/elog.h.
  ErrorWatch* outer;
  void (*function)(void* argument);
  void* argument;
};

// Call these around what reads rows by the active snapshot. An error ends the watch too.
[[gnu::visibility("hidden")]] void WatchForLostChunks(ErrorWatch& watch);
[[gnu::visibility("hidden")]] void EndWatch(const ErrorWatch& watch);

}  // namespace pgdiode
