#include "mirror/workshop.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto notes = Workshop::Notes::Parse({data, size});
  if (!notes) return 0;
  for (const RunSummary& pass : notes->passes)
    CHECK(PassesToFetch(pass, notes->passes, {}).size() <= notes->passes.size() + 1);
  return 0;
}
