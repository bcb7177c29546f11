// The history in v7's vault. The test goes through it again in memory, to know what must come out.
#pragma once

#include "past/vault/period_keys.h"
#include "tests/fixtures/vault_fixture.h"

namespace pgdiode::vault {

inline Bytes SamplePatch(const TestPlant& plant) { return CopyBytes({}, ListingOf(plant.files)); }

// A period that has ended, and one of another run that begins with a patch.
inline Result<TestPlant> WritePatchedVault(const Store& store) {
  TestPlant plant;
  auto writer = plant.Begin(store, plant.wal.begin());
  plant.Work(1);
  TRY(plant.Record(*writer));
  TRY(plant.SendCopy(writer->period()));
  plant.Work(3);
  TRY(plant.Record(*writer));
  TRY(writer->Close(plant.keeper));
  TRY(PeriodKeys::Record(writer->period(), writer->end()));
  TRY(writer->period().WriteReceipt(kNoImagesReceipt));

  const Lsn since = plant.wal.RecordEnd();
  plant.Work(200);
  plant.run = {.run = 2};
  writer = plant.Begin(store, plant.commits.back().after);
  TRY(plant.Record(*writer));
  const Period& period = writer->period();
  SignedCopyWriter patch(period, {{.run = 78, .since = since}}, {plant.keeper.age});
  for (const Frame& frame :
       CopyFrames(78, {.pieces = true, .since = since}, SamplePatch(plant), plant.NextId(period, true)))
    TRY(patch.Add(frame));
  TRY(plant.Publish(period, patch.stored().value()));
  plant.Work(2);
  TRY(plant.Record(*writer));
  TRY(period.WriteReceipt(kPatchFitsReceipt));
  return plant;
}

}  // namespace pgdiode::vault
