#include "sender/handover.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using pgdiode::Handover;
  const auto handover = Handover::In("# pgdiode handover 1: " + std::string(pgdiode::AsText({data, size})));
  if (handover) CHECK(Handover::In(handover->Comment()).value().Comment() == handover->Comment());
  return 0;
}
