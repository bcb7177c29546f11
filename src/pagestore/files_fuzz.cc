#include "pagestore/alarm.h"
#include "pagestore/comparison.h"
#include "pagestore/control_file.h"
#include "pagestore/flat_manifest.h"
#include "pagestore/seals.h"
#include "pagestore/stamps.h"
#include "pagestore/stand_in.h"
#include "pagestore/waypoint.h"
#include "pgformat/native.h"

// Everything that is read from a standby's directory or its log.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pgdiode;
  const ByteView bytes(data, size);
  std::ignore = ParseControlFile(bytes, AsText(bytes));
  ParseStandIn(bytes, {});
  ParseWaypoint(bytes);
  PageAlarm{std::string(AsText(bytes))}.IsValid();
  FileName::Of(AsText(bytes));
  PreparedTransactions().Learn(bytes);
  if (const auto notes = CheckNotes::Parse(bytes)) CHECK(CheckNotes::Parse(notes->Encode()) == notes);

  Bytes page(bytes.begin(), bytes.end());
  page.resize(kPageBytes);
  ByteReader in(bytes);
  const ByteSource in_pieces = [&]() -> Result<Bytes> {
    const ByteView piece = in.Raw(std::min<size_t>(in.rest().size(), 50));
    return Bytes(piece.begin(), piece.end());
  };
  if (Manifest manifest; ImportFlat(in_pieces, manifest)) {
    manifest.RestoreUndo(bytes.subspan(sizeof(uint64_t)));  // Both then begin with the position.
    manifest.ForgetUndo(manifest.position() / 2);
    manifest.prepared().Files({.redo = 8}, 18);
    auto record = std::bit_cast<SealRecord>(LoadNative<std::array<uint8_t, sizeof(SealRecord)>>(page, 0));
    record.crc = record.Crc();
    ApplySealRecord(manifest, record);
    for (const std::string& path : manifest.Paths()) {
      const Slice slice{path, 0, kPageBytes, page};
      Compare(manifest, slice);
      MendTornPages(manifest, slice);
    }
  }
  if (DigestWithoutHints(page)) RestoreVisiblePage(page, 1, 8);
  return 0;
}
