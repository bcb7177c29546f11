#include "base/result.h"
#include "link/spool/disk_label.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto label = DiskLabel::Parse({data, size})) {
    CHECK(DiskLabel::Parse(label->Encode()) == label);
    std::ignore = label->DiskOf(label->copy, 0);
  }
  return 0;
}
