#include "link/spool/state_file.h"
#include "tests/fixtures/wire_fixture.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input(data, size);
  std::ignore = UnwrapRecord(input, "state");
  Bytes record = WrapRecord(input);
  CHECK(AsText(UnwrapRecord(record, "state").value().value()) == AsText(input));
  ApplyEdits(input, record);
  FixChecksum(record);
  const auto content = UnwrapRecord(record, "state");
  CHECK(!content || !*content || WrapRecord(**content).size() <= record.size());
  return 0;
}
