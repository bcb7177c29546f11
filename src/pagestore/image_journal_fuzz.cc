#include "pagestore/image_journal.h"
#include "pgformat/native.h"
#include "tests/fakes/memory_disk.h"

// A journal of one batch, whose head is made to fit.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pgdiode;
  Bytes batch(32);
  StoreNative<uint32_t>(batch, 4, size);
  batch.insert(batch.end(), data, data + size);
  StoreNative(batch, 0, Crc32c(ByteView(batch).subspan(sizeof(uint32_t))));
  batch.insert(batch.end(), data, data + size);
  MemoryDisk disk;
  CHECK(disk.MakeDirectories("/pg_wal") &&
        disk.ReplaceFile("/pg_wal/pgdiode.images.0000000000000000", AsText(batch)));
  const ImageJournals journals = ImageJournals::Scan(disk, "/", 0);
  std::ignore = journals.ForEachImage(UINT64_MAX, [](PriorImage&) { return Result<>(); });
  for (const PriorImage::Place& fork : journals.RemovedForks(UINT64_MAX)) CHECK(fork.block > 0);
  return 0;
}
