#include "base/thread.h"

#include <spdlog/spdlog.h>

namespace pgdiode {

Error NoThread(const std::system_error& error) {
  return {"cannot start a thread: " + error.code().message(),
          "raise the limit on tasks, such as TasksMax or ulimit -u"};
}

void WarnOfNoThread(const std::system_error& error) { spdlog::warn("{}", NoThread(error).Text()); }

}  // namespace pgdiode
