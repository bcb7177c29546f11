#include "pagestore/alarm.h"

#include "pagestore/file_name.h"
#include "pagestore/page.h"

namespace pgdiode {

bool PageAlarm::IsValid() const {
  return FileName::Of(path).kind == FileName::kPages && !path.starts_with('/') &&
         path.find("..") == std::string::npos && index < kPagesPerSegment;
}

}  // namespace pgdiode
