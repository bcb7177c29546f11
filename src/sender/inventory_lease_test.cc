#include "sender/inventory_lease.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

constexpr Instant kStart = Instant() + 1h;

TEST(InventoryLease, ThePlantIsNotHeardUntilTheLogCarriesTheFirstInventory) {
  InventoryLease lease(kStart);
  EXPECT_LT(lease.Limit(kStart + 1s), kStart);
  lease.Renew(kStart + 1s, kStart + 2s);
  EXPECT_LT(lease.Limit(kStart + 1500ms), kStart);
  EXPECT_EQ(lease.Limit(kStart + 1min), kStart + 1s + InventoryLease::kInterval);
}

TEST(InventoryLease, APlantThatHasReloadedIsNeverHeardLaterThanItsSettingsWereSeen) {
  InventoryLease lease(kStart);
  lease.Renew(kStart, kStart);
  lease.Extend(kStart + 800ms);
  lease.Renew(kStart + 1s, kStart + 2s);
  lease.NoteReload(kStart + 700ms, kStart + 1100ms);
  EXPECT_EQ(lease.Limit(kStart + 500ms), kStart + 500ms);
  EXPECT_EQ(lease.Limit(kStart + 1500ms), kStart + 800ms);
  EXPECT_EQ(lease.Limit(kStart + 1min), kStart + 1s);
}

TEST(InventoryLease, AReloadTakesBackNoDateFromBeforeIt) {
  for (const Instant committed : {kStart + 1100ms, kStart + 2s}) {
    InventoryLease lease(kStart - 1s);
    lease.Renew(kStart + 900ms, kStart + 900ms);
    lease.Renew(kStart + 1s, committed);
    const Instant heard = kStart + 1800ms;
    EXPECT_EQ(lease.Limit(heard), heard);
    lease.NoteReload(heard, kStart + 1900ms);
    EXPECT_EQ(lease.Limit(heard), heard);
    EXPECT_EQ(lease.Limit(kStart + 1min), heard);
  }
}

}  // namespace
}  // namespace pgdiode
