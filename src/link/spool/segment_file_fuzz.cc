#include <spdlog/spdlog.h>

#include "link/spool/spool.h"
#include "link/spool/state_file.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

using namespace pgdiode;

// Opens a spool whose one file has an edited index, with a sound checksum, and edited frames. Nothing may
// come out of it that did not go in.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  static const std::vector<Frame> frames = TestRun().Several(4, 2);
  static const TestBlock block(frames);
  const SegmentId id = block.range.segment;
  ByteReader in({data, size});
  ParseSegmentFileName(std::string(AsText(in.rest())));

  SegmentIndex index;
  for (const Frame& frame : frames) {
    if (in.U8() % 2 == 0) index.Add(frame.header());
  }
  Bytes header = index.Encode();
  ApplyEdits(in.Raw(in.U8()), header);
  Bytes file = WrapRecord(header);
  file.resize(kSegmentHeaderSize);
  Bytes symbols = block.source;
  symbols.resize(symbols.size() - in.U16() % symbols.size());
  ApplyEdits(in.rest(), symbols);
  ByteWriter(file).Raw(symbols);

  MemoryDisk disk;
  CHECK(disk.ReplaceFile(SegmentFileName(id), AsText(file)));
  const auto spool = Spool::Open(disk, "", PlantVerifier()).value();
  Spool::Cursor cursor;
  for (const Frame& frame : frames) {
    const auto read = spool->Read(id.run, frame.header().start, cursor).value();
    CHECK(!read || AsText(read->bytes()) == AsText(frame.bytes()));
  }
  spool->ScrubNext();
  CHECK(spool->Sync());
  for (const SegmentId& held : spool->Segments(id.run)) CHECK(spool->Drop(held));
  CHECK(spool->bytes() == 0);
  return 0;
}
