#include <gtest/gtest.h>

#include "past/vault/expiry.h"
#include "past/vault/scrub.h"
#include "tests/fakes/memory_disk.h"
#include "tests/formats/vault_sample.h"

namespace pgdiode::vault {
namespace {

Store LoadFixture(Disk& disk, int version) {
  const std::string fixture =
      RealDisk().ReadFile(fmt::format("{}/version-{}.vault", PGDIODE_FIXTURES, version)).value();
  for (ByteReader in(AsBytes(fixture)); !in.rest().empty();) {
    const Path path = in.Text();
    CHECK(disk.MakeDirectories(path.parent_path()) && disk.ReplaceFile(path, in.Text()));
  }
  return TestStore(disk);
}

TEST(VaultFormatTest, EveryVersionRestoresEachMoment) {
  MemoryDisk unused;
  const TestPlant plant = WriteSampleVault(unused, "vault").value();
  for (int version = 1; version <= kFormatVersion; ++version) {
    MemoryDisk disk;
    const Store store = LoadFixture(disk, version);
    const auto fail = [](const Error& error, DataId) { ADD_FAILURE() << error.message; };
    EXPECT_TRUE(Scrub(store, {.signatures = true, .found = fail}));
    EXPECT_TRUE(ReadCatalogue(Period::List(store).value().at(0), 0));

    const auto vault = Vault::Open(disk, store.directory, store.keys, Trust::kAny).value();
    const auto proven = Vault::Open(disk, store.directory, store.keys).value();
    EXPECT_EQ(vault->Spans().value().at(1).to, plant.clock + 30s);
    for (size_t commit = 1; commit < plant.commits.size(); ++commit) {
      const auto plan = std::get<RestorePlan>(vault->Find({plant.commits[commit].time}).value());
      EXPECT_EQ(plan.stop, plant.StopAfter(commit));
      EXPECT_EQ(plan.snapshot.signed_copy, commit < 4);
      EXPECT_EQ(plan.inventory, "inventory");
      const std::map<Timeline, std::string> forked{{2, plant.wal.HistoryFile(2)}};
      EXPECT_EQ(plan.histories, commit < 2 ? decltype(forked)() : forked);
      EXPECT_TRUE(plant.Check(*vault, plan));
      EXPECT_EQ(plan.proven, version > 1 || commit < 4);

      const auto sure = std::get<RestorePlan>(proven->Find({plant.commits[commit].time}).value());
      EXPECT_EQ(sure.stop, plan.stop);
      EXPECT_EQ(sure.snapshot.signed_copy, version == 1 || commit < 4);
      EXPECT_TRUE(plant.Check(*proven, sure));
    }
  }
}

TEST(VaultFormatTest, AMomentThatOnlyAnUnprovenSnapshotServesMustBeAskedFor) {
  MemoryDisk unused;
  const TestPlant plant = WriteSampleVault(unused, "vault").value();
  MemoryDisk disk;
  const Store store = LoadFixture(disk, 1);
  const Period period = Period::List(store).value().at(0);
  ASSERT_TRUE(disk.Remove(period.PathOf(SnapshotName(period.Snapshots()->front()))));
  const auto find = [&](Trust trust) {
    return Vault::Open(disk, store.directory, store.keys, trust).value()->Find({plant.commits.back().time});
  };
  EXPECT_EQ(std::get<RestoreRefusal>(find(Trust::kProven).value()).reason, RestoreRefusal::kUnproven);
  EXPECT_FALSE(std::get<RestorePlan>(find(Trust::kAny).value()).proven);

  const Path path = period.PathOf(SnapshotName(period.Snapshots()->front()));
  Bytes header = Copy(AsBytes(disk.ReadFile(path).value()).first(kFirstBlock));
  header[8] = kFormatVersion;
  FixChecksum(header);
  ASSERT_TRUE(disk.Open(path, Disk::Mode::kWrite).value()->Write(0, header));
  EXPECT_EQ(find(Trust::kProven).error().code, kVaultDamaged);
}

TEST(VaultFormatTest, AnUnprovenSnapshotTakesThePlaceOfNoSignedCopyAndDoesNotExpireEarly) {
  MemoryDisk unused;
  TestPlant plant = WriteSampleVault(unused, "vault").value();
  MemoryDisk disk;
  const Store store = LoadFixture(disk, 1);
  const Period period = Period::List(store).value().at(0);
  const Duration upgrade = plant.keeper.age;
  plant.Work(3, 1h);
  ASSERT_TRUE(plant.Record(*WalWriter::Resume(period, kSmallFiles).value()) && plant.SendCopy(period));
  ASSERT_TRUE(Expiry(store).Run(upgrade + 1h));
  EXPECT_EQ(period.Snapshots()->size(), 3);
  ASSERT_TRUE(Expiry(store).Run(upgrade + 3h));
  EXPECT_EQ(period.Snapshots()->size(), 1);
}

}  // namespace
}  // namespace pgdiode::vault
