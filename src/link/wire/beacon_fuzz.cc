#include "link/plants/health.h"
#include "tests/fixtures/wire_fixture.h"

using namespace pgdiode;

// The input is signed, so that it reaches the parser.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Bytes bytes(data, data + size);
  PlantSigner().Sign("pgdiode beacon", bytes);
  BeaconTracker tracker(PlantVerifier(), 5s);
  if (tracker.Offer(bytes, kStart, kNoon) != BeaconTracker::Outcome::kNew) return 0;
  Staleness(tracker.latest(), kStart + 1s);
  const Bytes again = tracker.latest()->beacon.Sign(PlantSigner());
  if (tracker.latest()->beacon.doubt.earlier.size() > Beacon::Doubt::kMostEarlier)
    return 0;  // No sender does.
  CHECK(again.size() <= kMinSymbolSize);
  CHECK(tracker.Offer(again, kStart, kNoon) == BeaconTracker::Outcome::kOld);
  return 0;
}
