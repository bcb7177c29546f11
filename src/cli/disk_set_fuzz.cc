#include "tests/fixtures/disks_fixture.h"

using namespace pgdiode;

// Opens sealed and signed parts whose passes, positions and numbers make no sense, and reads what is offered.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static TestDisks disks;
  CHECK(RealDisk().Remove(disks.site.path() / "disk"));
  disks.label = {};
  ByteReader in({data, std::min<size_t>(size, 48)});
  const auto position = [&] { return uint64_t{in.U8()} % 8 * 500; };
  while (in.rest().size() >= 6) {
    const uint8_t flags = in.U8();
    disks.label.part -= flags >> 6 & 1;
    disks.label.part += flags >> 7;
    const RunId pass = in.U8() % 4;
    const CopyBasis basis{true, RunId{in.U8()} % 4, position()};
    const uint64_t from = position();
    disks.Write("disk", pass, basis, from, from + position(), (flags & 1) != 0, (flags & 2) != 0);
  }
  Result<DiskSet> set = disks.Open({"disk"});
  if (!set) return 0;
  for (const RunSummary& pass : set->offer().runs) {
    for (uint64_t from = 0; from < 8000; from += 700) {
      const auto frames = set->Read({pass.run, from});
      CHECK(!frames || (!frames->empty() && frames->front().header().start <= from));
    }
  }
  return 0;
}
