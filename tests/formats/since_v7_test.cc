// The formats that first stand in v7. samples_v7.cc has the values.
#include <gmock/gmock.h>

#include "cli/disk_set.h"
#include "cli/disk_writer.h"
#include "link/wire/express_report.h"
#include "pagestore/waypoint.h"
#include "pgext/shared/hub_login.h"
#include "pgformat/inventory.h"
#include "receiver/express_store.h"
#include "sender/ledger.h"
#include "site/applied_record.h"
#include "site/serial.h"
#include "tests/fakes/memory_disk.h"
#include "tests/formats/fixture_set.h"
#include "tests/formats/history_sample.h"
#include "tests/formats/patched_vault_sample.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::UnorderedElementsAre;

class SinceV7 : public ::testing::TestWithParam<std::string> {
 protected:
  Bytes Read(const Path& name) const { return Copy(AsBytes(RealDisk().ReadFile(samples / name).value())); }
  template <typename Kind>
  Kind ReadRequest(const Path& name) const {
    return std::get<Kind>(ParseRequest(Read(name)).value());
  }

  const Path root = PrivateCopy(GetParam());
  const Path samples = root / "samples/since-v7";
  const Keys keys = LoadReceiverConfig(root / "receiver.toml").value().keys;
};

TEST_P(SinceV7, LedgerOfAContestAndOfACopyOnDisks) {
  const Ledger ledger = Ledger::Load(RealDisk(), samples).value();
  EXPECT_THAT(ledger.copies.passes, ElementsAre(301));
  EXPECT_TRUE(ledger.copies.on_disks && !ledger.copies.resumable && !ledger.ordered_after &&
              !ledger.backfill);
  EXPECT_THAT(ledger.earlier_doubts, ElementsAre(307, 308));
  EXPECT_EQ(std::tie(ledger.contest.id, ledger.contest.text), std::tuple(302U, "db1 and db2"));
  ASSERT_EQ(ledger.contest.rivals.size(), 2);
  const Rival& known = ledger.contest.rivals[0];
  EXPECT_EQ(known.server, (ServerLife{{{"host", "db1"}, {"port", "5432"}}, 303}));
  EXPECT_EQ(known.history.value().system_id, 304);
  EXPECT_THAT(known.history->spans, ElementsAre(FieldsAre(1, 0, 305)));
  EXPECT_EQ(ledger.contest.rivals[1].server, (ServerLife{{{"host", "db2"}}, 306}));
  EXPECT_FALSE(ledger.contest.rivals[1].history);
}

TEST_P(SinceV7, BeaconWithMachinesAndADoubt) {
  const Beacon beacon = Beacon::Parse(Read("doubting.beacon"), keys.verifier).value();
  EXPECT_EQ(std::tuple(beacon.run, beacon.life(), beacon.machine, beacon.spare_machine),
            std::tuple(311U, 312U, 313U, 314U));
  EXPECT_THAT(beacon.doubt, FieldsAre(315, "db1 and db2", ElementsAre(316, 317)));
}

TEST_P(SinceV7, AWatchAndItsCatalog) {
  const auto watch = ReadRequest<WatchRequest>("watch.request");
  EXPECT_EQ(std::tie(watch.span, watch.seen, watch.describe.mirror), std::tuple(367us, 368U, "m1"));
  const WatchPart part = WatchPart::Parse(Read("watch.part")).value();
  EXPECT_EQ(std::tie(part.last, part.seen, part.waited), std::tuple(false, 327U, 328us));
  EXPECT_EQ(std::tie(part.catalog.disk, part.catalog.borrowed_bytes), std::tuple(321U, 322U));
  EXPECT_THAT(part.catalog.importing, ElementsAre(323));
}

// Every node keeps its roll on disk in the same form.
TEST_P(SinceV7, RollWithMachinesAndDoubts) {
  const Roll roll = WatchPart::Parse(Read("watch.part")).value().catalog.roll;
  const auto judge = [&](MachineId machine, const Beacon::Doubt& doubt) {
    return roll.Doubts({.run = 1, .plant = Beacon::Plant{.life = 2}, .machine = machine, .doubt = doubt});
  };
  EXPECT_EQ(judge(313, {}), Unproven::kOpenDoubt);
  EXPECT_EQ(judge(313, {.earlier = {326}}), Unproven::kNo);
  EXPECT_EQ(judge(314, {315, "", {326}}), Unproven::kNo);
  EXPECT_EQ(judge(314, {316, "", {326}}), Unproven::kTwoPrimaries);
  EXPECT_EQ(judge(999, {.earlier = {326}}), Unproven::kNewMachine);
  EXPECT_THAT(roll.DoubtedDespite({1, 2}), ElementsAre(324));
  EXPECT_THAT(roll.DoubtedDespite({1, 325}), ElementsAre());
}

TEST_P(SinceV7, AnExpressReportOnTheFibreAndOnTheChannel) {
  EXPECT_EQ(ReadRequest<ExpressRequest>("express.request").after, 341);
  const ExpressReply reply = ExpressReply::Parse(Read("express.reply")).value();
  EXPECT_EQ(reply.cursor, 342);
  PacketOpener opener(*keys.link);
  ExpressStore store(keys.verifier, kStart);
  ASSERT_TRUE(store.Add(opener.Open(Read("express.packet")).value(), kStart));

  const auto of = [](char kind) { return static_cast<Securable::Kind>(kind); };
  const auto right = [](char kind, uint32_t part, Oid role) {
    return Right{static_cast<Right::Kind>(kind), part, role};
  };
  for (const Bytes& bytes : {reply.reports.at(0), store.Answer({}).reports.at(0)}) {
    const ExpressReport report = ExpressReport::Parse(bytes, keys.verifier).value();
    EXPECT_EQ(report.name, (SegmentId{331, 332}));
    EXPECT_EQ(report.entries,
              (RightsReport{{{0, of('v'), 333}, {334, {right('r', 335, 336)}}},
                            {{5, of('X'), 16390}, {337, {right('r', 16390, 'r')}}},
                            {{5, of('O'), 4096}, {338, {right('o', 339, 340), right('e', 1, 2)}}}}));
  }
}

TEST_P(SinceV7, InventoryWithFormatsAndTheTimeOfAChange) {
  EXPECT_EQ(ParseInventory(AsText(Read("inventory"))).value(),
            (Inventory{.all_packages = true,
                       .format_digests = {{"de_DE", "343"}},
                       .settings_changed_after = 344,
                       .settings_changed_by = 345}));
}

TEST_P(SinceV7, AnUnfinishedCopyOnDisks) {
  const DiskLabel label{351, 1, 2, {{1, 351, 0}, {1, 352, 0}}};
  SenderConfig sender = LoadSenderConfig(root / "sender.toml").value();
  sender.data_dir = samples;
  EXPECT_EQ(DiskWriter::Open(sender, {samples / "disk"}, {}).value()->label(), label);

  DiskSet disks =
      DiskSet::Open({samples / "disk"}, keys.verifier, KeyFile::Read(keys.file).value().export_keys())
          .value();
  EXPECT_EQ(disks.last(), label);
  ASSERT_EQ(disks.offer().runs.size(), 2);
  for (const RunId pass : {351, 352})
    EXPECT_EQ(AsText(disks.Read({pass}).value().at(0).Open().value().content), fmt::format("pass {}", pass));
}

TEST_P(SinceV7, ALeaseAndItsPart) {
  const auto lease = ReadRequest<FetchRequest>("lease.request");
  EXPECT_EQ(std::tie(lease.run, lease.waiting_until, lease.builder, lease.mode, lease.linger),
            std::tuple(361U, 362U, "m1", FetchRequest::Mode::kOnward, 363us));
  const auto [part, frames] = ReplyPart::Parse(Read("lease.part")).value();
  EXPECT_EQ(std::tie(part.last, part.backlog, part.held_to), std::tuple(false, true, 364U));
  EXPECT_THAT(part.timing.value(), FieldsAre(365us, 366us));
  EXPECT_EQ(AsText(frames.at(0).Open().value().content), "pass 361");
}

TEST_P(SinceV7, ASiblingSaysWhichPagesItTakes) {
  EXPECT_TRUE(ReadRequest<SeedRequest>("seed.request").takes_unflagged_pages);
  EXPECT_FALSE(
      ReadRequest<SeedRequest>(Path(PGDIODE_FIXTURES) / "v6/samples/seed.request").takes_unflagged_pages);
}

TEST_P(SinceV7, ARoutesLogin) {
  const std::string options(AsText(Read("route.login")));
  std::array<std::array<char, 127>, 5> words{};
  int length = 0;
  ASSERT_EQ(sscanf(options.c_str(), kHubOptionsToScan, words[0].data(), words[1].data(), words[2].data(),
                   words[3].data(), words[4].data(), &length),
            5);
  EXPECT_EQ(words[0].data(), fmt::format("{}{}{}{}", kRoutedSession, kStrictRoute, kPastRoute, kLoggedRoute));
  EXPECT_EQ(fmt::format("{} {} {} {}", words[1].data(), words[2].data(), words[3].data(), words[4].data()),
            "00000369 61 62 63");
  EXPECT_EQ(options.substr(length), "-c jit=off");
}

// A start does without a waypoint of another version, and never misreads one.
TEST_P(SinceV7, AWaypointAndItsJournal) {
  const std::optional<Waypoint> waypoint = Waypoint::Read(RealDisk(), samples / "pgdata");
  const auto version = LoadNative<uint32_t>(Read(Path("pgdata") / kWaypointPath), sizeof(uint32_t));
  ASSERT_EQ(waypoint.has_value(), version == WaypointHeader::kVersion);
  if (!waypoint) return;
  EXPECT_THAT(waypoint->header, FieldsAre(::testing::_, version, 392, 400, 376, 410));
  std::vector<std::pair<PriorImage::Place, Lsn>> images;
  EXPECT_TRUE(waypoint->journals.ForEachImage(UINT64_MAX, [&](PriorImage& image) {
    images.emplace_back(image.place, page_layout::LsnOf(image.page.data()));
    return Result<>();
  }));
  EXPECT_THAT(images, UnorderedElementsAre(FieldsAre(FieldsAre(1663, 5, 16384, 0, 372), 371),
                                           FieldsAre(FieldsAre(1663, 5, 16384, 2, 373), 371)));
}

TEST_P(SinceV7, AVaultsPatchAndItsReceipt) {
  MemoryDisk memory;
  const vault::TestPlant plant = vault::WritePatchedVault(vault::TestStore(memory)).value();
  const auto opened = Vault::Open(RealDisk(), samples / "vault", vault::TestVaultKeys()).value();
  EXPECT_EQ(opened->Spans().value().back().period, 2);
  const auto plan = std::get<RestorePlan>(opened->Find({plant.clock}).value());
  ASSERT_TRUE(plan.snapshot.patch && plan.basis);
  EXPECT_EQ(plan.stop, plant.commits.back().end);
  EXPECT_TRUE(plant.Check(*opened, *plan.basis));
  Bytes patch;
  EXPECT_TRUE(opened->ReadPatch(plan.snapshot, [&](ByteView bytes) {
    ByteWriter(patch).Raw(bytes);
    return Result<>();
  }));
  EXPECT_EQ(patch, vault::SamplePatch(plant));
}

TEST_P(SinceV7, WhatAPeriodRecordsOfItsKeysAndItsWal) {
  vault::Store store = vault::TestStore(RealDisk(), samples / "vault");
  store.keys.verifier = Verifier("h1", {{PlantSigner().public_key(), Extent{kSystem, 1}}});
  const vault::Period period = vault::Period::List(store).value().at(0);
  const std::vector<vault::ContextId> contexts = period.Contexts().value();
  EXPECT_EQ(vault::PeriodKeys(period).VouchedWal(contexts, kSystem),
            Intervals(Interval(contexts.at(0).from, period.KeyRecords().value().at(0))));
  EXPECT_TRUE(RealDisk().Exists(period.PathOf(vault::kNoImagesReceipt)));
}

TEST_P(SinceV7, AHistorysHeadShowsThatItsListIsLost) {
  const history::Config config{samples / "history", samples / "history.heads"};
  EXPECT_TRUE(history::Shelf::Open(config, "readings").value().list().CheckFits(history::sample::Readings()));
  ASSERT_TRUE(RealDisk().ReplaceFile(history::ListPath(config.directory, "readings"), ""));
  EXPECT_FALSE(history::Shelf::Open(config, "readings"));
}

TEST_P(SinceV7, ASiteFilesSerial) {
  EXPECT_EQ(SerialOf(std::string(AsText(Read("site.toml")))), 381);
  EXPECT_EQ(AppliedRecord::Load({.state_dir = samples / "site"}).serial, 381);
}

INSTANTIATE_TEST_SUITE_P(Pinned, SinceV7, ::testing::ValuesIn(Versions("samples/since-v7")),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace pgdiode
