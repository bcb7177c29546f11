#include "link/spool/state_file.h"
#include "pagestore/comparison.h"
#include "pagestore/page_map_file.h"
#include "tests/fakes/memory_disk.h"

// A page map whose root or catalog holds anything under the right checksums, and any pgdiode.manifest. What
// loads can be compared with, saved and loaded again.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pgdiode;
  ByteReader in({data, size});
  const uint8_t part = in.U8() % 4;
  const ByteView bytes = in.Raw(std::min(in.rest().size(), BlockFile::kMaxRootBytes));
  const Path pgdata = "/pgdata";
  MemoryDisk disk;
  CHECK(disk.MakeDirectories(pgdata));

  const BlockCache::Ptr blocks = BlockCache::Make();
  blocks->Attach({disk.Open(pgdata / kPageMapName, Disk::Mode::kWrite).value(), kPageMapName});
  Bytes batch;
  ByteWriter(batch).Sized(bytes);
  const PagedArray<uint8_t> catalog(*blocks, batch);
  CHECK(blocks->Flush());
  Bytes root = {0};
  ByteWriter out(root);
  catalog.bytes().Encode(out);
  CHECK(blocks->file()->Commit(part == 1 ? bytes : root));
  Bytes records;  // Their checksums hold.
  for (ByteReader contents(bytes); !contents.rest().empty();) {
    const size_t length = contents.U16();
    ByteWriter(records).Raw(WrapRecord(contents.Raw(std::min(length, contents.rest().size()))));
  }
  if (part >= 2) CHECK(disk.ReplaceFile(pgdata / "pgdiode.manifest", AsText(part == 2 ? bytes : records)));

  PageMapFile file(disk, pgdata);
  Result<Manifest> manifest = file.Load(BlockCache::Make(1));
  if (!manifest) return 0;
  const Bytes page(kPageBytes);
  for (const std::string& path : manifest->Paths()) Compare(*manifest, {path, 0, kPageBytes, page});
  manifest->Unlearn("base/1/1", 1);
  if (manifest->blocks().Check()) CHECK(file.Save(*manifest) && file.Load());
  return 0;
}
