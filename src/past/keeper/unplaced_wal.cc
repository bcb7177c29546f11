#include "past/keeper/unplaced_wal.h"

namespace pgdiode {

Intervals UnplacedWal(const RunSummary& log, std::span<const PlacedWal> placed) {
  Intervals rest = log.held;
  Intervals reached;
  for (const PlacedWal& each : placed) {
    if (each.system_id != log.facts.system_id) continue;
    reached.add(Interval(each.wal.lower(), each.wal.upper() + 1));
    if (const auto end = each.run_ends.find(log.run); end != each.run_ends.end())
      rest -= Interval(each.wal.lower(), end->second);
  }
  Intervals unplaced;
  for (const Interval& stretch : rest) {
    if (intersects(reached, stretch)) unplaced.add(stretch);
  }
  return unplaced;
}

}  // namespace pgdiode
