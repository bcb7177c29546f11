#include "base/result.h"
#include "codec/packing/aside.h"
#include "codec/packing/pack_wal.h"
#include "link/wire/rights_pieces.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pgdiode;
  FindAside({data, size});
  RightsAssembler assembler;
  assembler.Add({data, size});

  // The same bytes as the content of a sound piece.
  const Bytes packed = PackPlain({data, size});
  Bytes piece;
  ByteWriter out(piece);
  out.U8(1);
  out.U32(size);
  out.U32(Crc32c(packed));
  out.U32(0);
  out.Raw(packed);
  const std::optional<RightsReport> report = assembler.Add(piece);
  if (!report) return 0;
  std::optional<RightsReport> again;
  for (const Bytes& next : CutIntoPieces(*report)) again = assembler.Add(next);
  CHECK(again == report);
  return 0;
}
