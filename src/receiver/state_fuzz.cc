#include "link/spool/state_file.h"
#include "tests/fixtures/receiver_fixture.h"

using namespace pgdiode;

// A receiver starts from any saved state that has a sound checksum, and from what it then saves.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ReceiverRig rig;
  CHECK(SaveState(rig.disk, "/data/state", {data, size}));
  rig.Restart();
  rig.Pass(1s);
  const Bytes saved = LoadState(rig.disk, "/data/state").value().value();
  rig.Restart();
  rig.Pass(1s);
  CHECK(LoadState(rig.disk, "/data/state").value() == saved);
  return 0;
}
