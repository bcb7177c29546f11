#include "codec/packing/arrays.h"
#include "codec/packing/lift.h"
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

  // As flat WAL too, where a changed record is not kept from the models by its CRC.
  pgdiode::Bytes rest(wal.begin(), wal.end());
  pgdiode::Bytes coded;
  rest.resize(pgdiode::packing::Lift(0, rest.size(), rest, coded));
  pgdiode::Bytes again(wal.size());
  CHECK(pgdiode::packing::Restore(0, coded, rest, again) && pgdiode::AsText(again) == pgdiode::AsText(wal));

  size_t end = 0;
  for (const auto& array : pgdiode::packing::FindArrays(wal)) {
    CHECK(array.at >= end && array.rows > 0);
    end = array.at + array.rows * array.width;
    CHECK(end <= wal.size());
  }
  return 0;
}
