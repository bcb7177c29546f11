#include "ops/audit/logbook.h"
#include "tests/fakes/memory_disk.h"

using namespace pgdiode;

// Whatever the file holds, a new entry can be read back, and does not count as a change.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text = AsText({data, size});
  MemoryDisk disk;
  CHECK(disk.MakeDirectories("/data") && disk.ReplaceFile("/data/logbook", text));
  Logbook logbook(disk, "/data");
  logbook.Note("halt", std::string(text));
  CHECK(logbook.Flush());
  const Logbook::Contents after = Logbook::Parse(disk.ReadFile("/data/logbook").value());
  CHECK(after.entries.back().event == "halt" &&
        std::ranges::includes(Logbook::Parse(text).altered, after.altered));
  return 0;
}
