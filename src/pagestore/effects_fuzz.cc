#include "pagestore/comparison.h"
#include "pagestore/page_map_file.h"
#include "tests/fakes/memory_disk.h"

// Whatever a record says, the manifest stays one that can be stored, read back and compared with.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pgdiode;
  for (const int major_version : {14, 18}) {
    MemoryDisk disk;
    Manifest manifest;
    const auto apply = [&](const Effect& effect) { manifest.Apply(effect, 8); };
    std::ignore = EffectReader(major_version, 1).Read({data, size}, apply);
    manifest.Advance(8);
    const std::vector<std::string> paths = manifest.Paths();
    if (!paths.empty()) Compare(manifest, {.path = paths.front()});
    manifest.Settle(8);
    PageMapFile file(disk, "/pgdata");
    CHECK(disk.MakeDirectories("/pgdata") && file.Create(manifest) && file.Save(manifest) && file.Load());
  }
  return 0;
}
