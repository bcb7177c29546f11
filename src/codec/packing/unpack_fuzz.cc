#include "codec/packing/lift.h"
#include "codec/packing/pack_wal.h"

// The input is tried as it is, as the payload inside a sound zstd frame of each method, and as what was
// lifted out with what was left.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pgdiode::ByteReader in({data, size});
  const size_t wal_size = in.U16();
  const pgdiode::Lsn start = in.U64();
  pgdiode::Bytes wrapped = pgdiode::PackPlain(in.rest());
  wrapped[0] = 1;
  pgdiode::Bytes unlifted{2};
  pgdiode::ByteWriter out(unlifted);
  out.U32(wal_size);
  out.U32(0);
  out.Raw(pgdiode::ByteView(wrapped).subspan(1));
  for (const pgdiode::ByteView packed :
       {in.rest(), pgdiode::ByteView(wrapped), pgdiode::ByteView(unlifted)}) {
    const auto wal = pgdiode::UnpackWal(packed, start, wal_size);
    CHECK(!wal || wal->size() == wal_size);
  }
  const pgdiode::ByteView coded = in.Raw(in.U16());
  pgdiode::Bytes flat(wal_size);
  std::ignore = pgdiode::packing::Restore(start % 64, coded, in.rest(), flat);
  return 0;
}
