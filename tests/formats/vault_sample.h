// The history in the vault fixtures. The test goes through it again in memory, to know what must come out.
#pragma once

#include "past/vault/period_wal.h"
#include "tests/fixtures/vault_fixture.h"

namespace pgdiode::vault {

// It leaves a file of every kind, and the last WAL file unfinished.
inline Result<TestPlant> WriteSampleVault(Disk& disk, const Path& directory) {
  TestPlant plant;
  const auto writer = plant.Begin(TestStore(disk, directory), plant.wal.begin());
  const Period& period = writer->period();
  plant.Work(2);
  TRY(plant.Record(*writer));
  TRY(plant.SendCopy(period));

  plant.wal = plant.wal.Fork(plant.wal.end(), 2);
  plant.Work(3);
  Bytes& rows = plant.files["base/5/16391"] = Bytes(kPageBytes);
  StoreNative<std::array<uint16_t, 3>>(rows, 12, {24 + 4 * 20, kPageBytes - 20 * 32, kPageBytes});
  for (size_t row = 0; row < 20; ++row) {
    StoreNative<uint32_t>(rows, 24 + 4 * row, 30 << 17);
    StoreNative<uint64_t>(rows, kPageBytes - 32 * (row + 1), row * 1001);
  }
  TRY(plant.Record(*writer));
  TRY(plant.TakeSnapshot(period));
  TRY(writer->Close(plant.keeper));

  plant.clock -= 1h;
  plant.Work(2);
  TRY(plant.Record(*writer));
  writer->NoteQuiet(plant.wal.end(), plant.clock + 31s, plant.keeper);
  TRY(writer->Sync(plant.keeper));
  WalEntries files;
  for (const uint32_t file : {0, 1}) files.push_back({file, TRY(WalFile::Open(period, file))->summary()});
  TRY(WriteCatalogue(period, 0, files));
  return plant;
}

}  // namespace pgdiode::vault
