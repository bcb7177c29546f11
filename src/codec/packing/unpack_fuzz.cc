#include "codec/packing/pack_wal.h"

// The input is tried as it is, and as the payload inside a sound zstd frame.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pgdiode::ByteReader in({data, size});
  const size_t wal_size = in.U16();
  const pgdiode::Lsn start = in.U64();
  pgdiode::Bytes wrapped = pgdiode::PackPlain(in.rest());
  wrapped[0] = 1;
  for (const pgdiode::ByteView packed : {in.rest(), pgdiode::ByteView(wrapped)}) {
    const auto wal = pgdiode::UnpackWal(packed, start, wal_size);
    CHECK(!wal || wal->size() == wal_size);
  }
  return 0;
}
