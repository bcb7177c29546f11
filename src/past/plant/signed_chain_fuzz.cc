#include "link/spool/export_file.h"
#include "link/wire/copy_basis.h"
#include "past/plant/signed_chain.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/mirror_fixture.h"

using namespace pgdiode;

namespace {

// A base copy of two frames, and then the WAL of two runs that cut it differently.
struct Sample {
  Sample() {
    const Lsn start = plant.wal().begin();
    const Lsn consistent_at = plant.Commit();
    const Interval wal(start, plant.Fill(3000));
    const FrameBody body({.segment_bytes = plant.layout().segment_bytes,
                          .page_bytes = plant.layout().page_bytes,
                          .log_run = 1,
                          .consistent_at = consistent_at},
                         Bytes(10));
    for (const FrameKind kind : {FrameKind::kCopy, FrameKind::kCopyEnd}) {
      const SymbolRange place{{77, 0}, 0, body.Symbols(kMinSymbolSize), kMinSymbolSize};
      FrameHeader header{kind, place, kSystem, 10 * frames.size(), 10 * frames.size() + 10, kNoon, start, 1};
      CopyBasis{.pieces = true}.PutIn(header);
      frames.push_back(Frame::Sign(header, body, PlantSigner()));
    }
    for (const Frame& frame : CutLog(plant.wal(), {.run = 1}, wal, 900)) frames.push_back(frame);
    SignedChain whole(PlantVerifier());
    for (const Frame& frame : frames) CHECK(whole.Add(frame));
    CHECK(whole.consistent());
    for (const Frame& frame : CutLog(plant.wal(), {.run = 2}, wal, 700)) frames.push_back(frame);
  }

  FakePlant plant;
  std::vector<Frame> frames;
};

}  // namespace

// The media of `restore --for-plant`. The input chooses the frames, edits each, may have the plant's key sign
// an edited one, and last edits the sealed file. The chain gives only WAL that the plant wrote.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Sample sample;
  ByteReader in({data, size});
  ExportWriter writer("h1", TestKey(9), TestKey(10));
  Bytes file = writer.heading();
  bool key_misused = false;
  for (int left = in.U8() % 16; left > 0; --left) {
    Bytes bytes = Copy(sample.frames[in.U8() % sample.frames.size()].bytes());
    const uint8_t how = in.U8();
    ApplyEdits(in.Raw(how % 16), bytes);
    FixChecksum(bytes);
    std::optional<Frame> frame = Frame::Parse(bytes);
    if (!frame) continue;
    if (how >= 128) {
      frame = Frame::Sign(frame->header(), FrameBody(*frame), PlantSigner());
      key_misused = true;
    }
    ByteWriter(file).Raw(writer.Add(*frame));
  }
  ByteWriter(file).Raw(writer.End());
  ApplyEdits(in.rest(), file);

  MemoryDisk disk;
  CHECK(disk.MakeDirectories("/media") && disk.ReplaceFile("/media/export", AsText(file)));
  Result<ExportReader> reader = ExportReader::Open(disk, "/media/export", "h1", TestKey(9));
  if (!reader) return 0;
  SignedChain chain(PlantVerifier());
  while (const std::optional<Frame> frame = reader->Next().value()) {
    const Result<Bytes> added = chain.Add(*frame);
    if (!added || frame->header().kind != FrameKind::kLog || key_misused) continue;
    CHECK(*added == Copy(sample.plant.wal().Read(chain.end() - added->size(), chain.end())));
  }
  return 0;
}
