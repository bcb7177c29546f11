#include "tests/fixtures/audit_fixture.h"

using namespace pgdiode;

// An export that has been edited is never proven, and never yields WAL that was not in it.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Bytes sound = ExportOf(CutRun(1, Noise(20'000, 1), 0, 20'000, 3000));
  Bytes file = sound;
  ApplyEdits({data, size}, file);
  if (size % 3 == 1) file.resize(file.size() * data[size - 1] / 256);
  MemoryDisk disk;
  CHECK(disk.MakeDirectories("/media") && disk.ReplaceFile("/media/export", AsText(file)));
  const auto findings = VerifyNow(disk, {"/media/export"});
  CHECK((findings && findings->Faults({}).empty()) == (file == sound));
  if (findings && !findings->clusters.empty())
    CHECK(contains(Intervals(Interval(0, 20'000)), findings->clusters.at(kSystem).wal));
  return 0;
}
