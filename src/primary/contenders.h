// Which of several servers that take writes may be the plant. It does no I/O.
#pragma once

#include "primary/server_probe.h"

namespace pgdiode {

// The end of the WAL that a sender has shipped. Blank if it has shipped none.
struct Shipped {
  uint64_t system_id = 0;
  Timeline timeline = 0;
  Lsn lsn = 0;

  // Whether that is of an earlier timeline, or of a cluster that was made earlier.
  bool IsNewerThan(const ServerHistory& history) const;
  // Whether that leads through this WAL, to judge by its timelines.
  bool LiesOn(const ServerHistory& history) const;
};

// A server that takes writes.
struct Contender {
  ServerLife server;
  std::optional<ServerHistory> history;  // Unless it could not be read.
  Lsn flushed = 0;
  // As StoppedAt() and MayCommit(). They cost the server something, so they are asked only if it matters.
  std::function<bool(Lsn)> stopped_at = [](Lsn) { return false; };
  std::function<bool()> may_commit = [] { return true; };

  bool Has(const Shipped& shipped) const;
  bool IsOlderThan(const Contender& other) const;
};

// Leaves out each that is proven to have been deposed by another. A newer timeline alone is no proof, since a
// standby may be promoted for a drill.
std::vector<Contender> DropDeposed(std::vector<Contender> contenders, const Shipped& shipped);

}  // namespace pgdiode
