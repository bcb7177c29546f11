#include "tests/fixtures/cli_fixture.h"

using namespace pgdiode;

// Imports an edited export, with its checksums mended.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const ImportTarget target;
  static const Frame sound = TestRun().Next(1);
  ByteReader in({data, size});
  Bytes heading;
  ByteWriter(heading).Text("export");
  ByteWriter(heading).Text("h1");
  ApplyEdits(in.Raw(in.U8()), heading);
  Bytes frame = Copy(sound.bytes());
  ApplyEdits(in.Raw(in.U8()), frame);
  FixChecksum(frame);
  Bytes file = WrapRecord(heading);
  ByteWriter(file).Raw(frame);
  ByteWriter(file).Raw(in.rest());
  std::ignore = target.Import(file);
  return 0;
}
