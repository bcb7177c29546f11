#pragma once

#include <list>

#include "tests/sim/mirror_checker.h"

namespace pgdiode::sim {

// Follows the manual, but only where the Truth says that the system cannot get out by itself. So a mirror
// that should have caught up alone, and did not, gets no help.
class Operator {
 public:
  Operator(World& world, Site& site, std::list<MirrorChecker>& checkers);

 private:
  enum class Need { kNothing, kCopy, kReseed, kOverrule };

  Need NeedOf(const MirrorHost& mirror, const MirrorChecker& checker) const;
  std::vector<RunSummary> Reaches(const ReceiverHost& host, Lsn from) const;
  bool Obtainable(const MirrorHost::Serving& replica) const;
  bool CopyComing() const;
  void NamePlant();
  void Visit();

  World& world_;
  Site& site_;
  std::list<MirrorChecker>& checkers_;
  std::vector<std::pair<Need, int>> needs_;  // Of each mirror, and on how many visits in a row.
  int visits_to_two_plants_ = 0;
  Tasks tasks_;
};

}  // namespace pgdiode::sim
