#include "link/spool/segment_index.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto index = SegmentIndex::Parse({data, size});
  if (!index) return 0;
  for (const Stretch& stretch : index->stretches) CHECK(index->Holds(stretch.first, stretch.end));
  CHECK(index->Symbols().size() <= kMaxSegmentSymbols);
  CHECK(SegmentIndex::Parse(index->Encode())->Encode() == index->Encode());
  return 0;
}
