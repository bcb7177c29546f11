#include "sender/wal_files.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fakes/wal_history.h"
#include "tests/fixtures/wire_fixture.h"

using namespace pgdiode;

namespace {

constexpr WalLayout kLayout{.system_id = kSystem, .segment_bytes = 1 << 20};
constexpr Lsn kFrom = 2 * Lsn{kLayout.segment_bytes};

WalHistory MakeWal() {
  WalHistory wal(kLayout);
  wal.SwitchSegment();
  for (size_t bytes = 1; bytes < 20'000; bytes *= 3) wal.Append(WalHistory::kHeap, Bytes(bytes, 7));
  wal.Append(WalHistory::kTransaction, Bytes(8, 7));
  return wal;
}

}  // namespace

// Exports from a directory of edited WAL files, with any history file. Frames must follow one another.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const WalHistory wal = MakeWal();
  ByteReader in({data, size});
  MemoryDisk disk;
  const ByteView history = in.Raw(in.U8());
  if (!history.empty()) CHECK(disk.ReplaceFile("00000002.history", AsText(history)));
  for (const Lsn start : {wal.begin(), kFrom}) {
    Bytes bytes = Copy(wal.Read(start, start == kFrom ? wal.end() : start + 128));
    ApplyEdits(in.Raw(in.U8()), bytes);
    const auto file = disk.Open(kLayout.FileName(1, start), Disk::Mode::kWrite).value();
    CHECK(file->Write(0, bytes) && file->Write(kLayout.segment_bytes - 1, Bytes(1)));
  }
  const ShippedLog shipped{kSystem,
                           1U + in.U8() % 2U,
                           [](Lsn from) -> Result<std::optional<LogPoint>> {
                             return from <= wal.end() ? std::optional(wal.PointAt(wal.end())) : std::nullopt;
                           },
                           {},
                           true};
  std::optional<Lsn> next;
  std::ignore =
      FrameWalFiles(disk, "", Interval(kFrom, kFrom + 1 + in.U16()), shipped,
                    RunWriter(1, {kMinSymbolSize, 4}, PlantSigner()), kNoon, [&](const Frame& frame) {
                      CHECK(next.value_or(frame.header().start) == frame.header().start);
                      next = frame.header().end;
                      return Result<>();
                    });
  return 0;
}
