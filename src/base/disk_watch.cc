#include "base/disk_watch.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace pgdiode {

uint64_t CompletedWrites(const std::string& path) {
  struct stat info {};
  if (stat(path.c_str(), &info) != 0) return 0;
  std::ifstream counters(fmt::format("/sys/dev/block/{}:{}/stat", major(info.st_dev), minor(info.st_dev)));
  constexpr int kFieldOfWrites = 5;
  uint64_t value = 0;
  for (int field = 0; field < kFieldOfWrites; ++field) counters >> value;
  return value;
}

}  // namespace pgdiode
