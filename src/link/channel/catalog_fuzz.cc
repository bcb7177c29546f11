#include "link/channel/messages.h"
#include "link/plants/health.h"
#include "tests/fixtures/wire_fixture.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto part = WatchPart::Parse({data, size})) CHECK(WatchPart::Parse(part->Encode()));
  auto catalog = Catalog::Parse({data, size});
  if (!catalog) return 0;
  CHECK(Catalog::Parse(catalog->Encode())->Encode() == catalog->Encode());
  for (const RunSummary& run : catalog->runs) {
    run.CompleteCopy();
    Holds(HeldLog(catalog->runs, run.facts.system_id), run.facts.log_start);
  }
  static const Bytes sound = TestBeacon(1, 1).Sign(PlantSigner());
  catalog->beacons.resize(1);
  catalog->beacons[0].beacon = sound;
  BeaconTracker tracker(PlantVerifier(), 5s);
  catalog->OfferBeacons(tracker, kStart, kNoon);
  CHECK(Staleness(tracker.latest(), kStart) ||
        std::max(catalog->beacons[0].age, catalog->beacons[0].held_up) <= 1500ms);
  return 0;
}
