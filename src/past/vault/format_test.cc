#include <gtest/gtest.h>

#include "past/vault/scrub.h"
#include "tests/fakes/memory_disk.h"
#include "tests/formats/vault_sample.h"

namespace pgdiode::vault {
namespace {

TEST(VaultFormatTest, EveryVersionRestoresEachMoment) {
  MemoryDisk unused;
  const TestPlant plant = WriteSampleVault(unused, "vault").value();
  for (int version = 1; version <= kFormatVersion; ++version) {
    const std::string fixture =
        RealDisk().ReadFile(fmt::format("{}/version-{}.vault", PGDIODE_FIXTURES, version)).value();
    MemoryDisk disk;
    for (ByteReader in(AsBytes(fixture)); !in.rest().empty();) {
      const Path path = in.Text();
      ASSERT_TRUE(disk.MakeDirectories(path.parent_path()) && disk.ReplaceFile(path, in.Text()));
    }
    const Store store = TestStore(disk);
    const auto fail = [](const Error& error, DataId) { ADD_FAILURE() << error.message; };
    EXPECT_TRUE(Scrub(store, {.signatures = true, .found = fail}));
    EXPECT_TRUE(ReadCatalogue(Period::List(store).value().at(0), 0));

    const auto vault = Vault::Open(disk, store.directory, store.keys).value();
    EXPECT_EQ(vault->Spans().value().at(1).to, plant.clock + 30s);
    for (size_t commit = 1; commit < plant.commits.size(); ++commit) {
      const auto plan = std::get<RestorePlan>(vault->Find({plant.commits[commit].time}).value());
      EXPECT_EQ(plan.stop, plant.StopAfter(commit));
      EXPECT_EQ(plan.snapshot.signed_copy, commit < 4);
      EXPECT_EQ(plan.inventory, "inventory");
      EXPECT_EQ(plan.histories.at(2), plant.wal.HistoryFile(2));
      EXPECT_TRUE(plant.Check(*vault, plan));
    }
  }
}

}  // namespace
}  // namespace pgdiode::vault
