#include "codec/packing/arrays.h"
#include "codec/packing/pack_wal.h"

// PackWal() would hide a mistake by falling back on zstd alone, so this goes beneath it too.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pgdiode::ByteReader in({data, size});
  const pgdiode::WalLayout layout{.page_bytes = 32U << in.U8() % 12};
  const pgdiode::Lsn start = in.U64();
  const pgdiode::ByteView wal = in.rest();

  const pgdiode::Bytes packed = PackWal(layout, start, wal, pgdiode::Effort::kHard);
  CHECK(packed.size() <= pgdiode::PackedBound(wal.size()));
  for (const pgdiode::Bytes& each : {packed, PackAsTables(layout, start, wal).value(),
                                     PackAsTables(layout, start, wal, pgdiode::Effort::kHard).value()}) {
    CHECK(pgdiode::AsText(pgdiode::UnpackWal(each, start, wal.size()).value()) == pgdiode::AsText(wal));
  }

  size_t end = 0;
  for (const auto& array : pgdiode::packing::FindArrays(wal)) {
    CHECK(array.at >= end && array.rows > 0);
    end = array.at + array.rows * array.width;
    CHECK(end <= wal.size());
  }
  return 0;
}
