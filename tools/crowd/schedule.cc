#include "tools/crowd/schedule.h"

#include <sstream>

namespace pgdiode::crowd {

Result<Schedule> Schedule::Read(const Path& file, Instant start) {
  std::istringstream lines(TRY(RealDisk().ReadFile(file)));
  Schedule schedule;
  Lsn end = 0;
  for (double seconds = 0; lines >> end >> seconds;)
    schedule.commits.push_back({end, start + FromSeconds(seconds)});
  if (!lines.eof() || schedule.commits.empty()) return Fail(file.string() + " is no schedule of commits");
  return schedule;
}

}  // namespace pgdiode::crowd
