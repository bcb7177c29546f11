// The formats that first stand in v6. samples_v6.cc has the values.
#include <gmock/gmock.h>

#include "base/fd.h"
#include "hub/node/hub_node.h"
#include "hub/node/known_members.h"
#include "link/channel/messages.h"
#include "link/wire/unknown_hash.h"
#include "mirror/succession.h"
#include "pagestore/comparison.h"
#include "pagestore/page_map_file.h"
#include "past/keeper/vault_scrub_notes.h"
#include "past/keeper/vault_witness.h"
#include "pgext/log_sink.h"
#include "pgformat/inventory.h"
#include "pgformat/native.h"
#include "primary/slots/slot_owner.h"
#include "sender/ledger.h"
#include "site/delivery.h"
#include "tests/fixtures/site_sample.h"
#include "tests/fixtures/wire_fixture.h"
#include "tests/formats/fixture_set.h"
#include "tests/formats/vault_sample.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

class SinceV6 : public ::testing::TestWithParam<std::string> {
 protected:
  std::string Read(const Path& name) const { return RealDisk().ReadFile(samples / name).value(); }

  const Path root = PrivateCopy(GetParam());
  const Path samples = root / "samples/since-v6";
};

TEST_P(SinceV6, ASlotThatAFormerKeyMarkedIsTheSendersOwn) {
  const WalLayout layout;
  const SlotOwner owner = SlotOwner::Load(RealDisk(), samples, {200});
  EXPECT_TRUE(owner.Unmarked(layout, "slot", 202 << 2 | 1));
  EXPECT_FALSE(owner.Unmarked(layout, "slot", 203 << 2 | 1));
}

TEST_P(SinceV6, LedgerOfAnOrderedCopy) {
  EXPECT_EQ(Ledger::Load(RealDisk(), samples).value().ordered_after, kNoon);
}

TEST_P(SinceV6, InventoryWithDigestsPackagesAndZones) {
  EXPECT_EQ(ParseInventory(Read("inventory")).value(),
            (Inventory{.collation_digests = {{"5a19658396b3079d", "502e50493dadf0e9"}},
                       .extension_packages = {{"postgis", "3.4.2"}},
                       .unusual_zones = {"Europe/Newtown"}}));
}

TEST_P(SinceV6, FirstFrameOfABackfill) {
  const Frame frame = Frame::Parse(AsBytes(Read("backfill.frame"))).value();
  EXPECT_EQ(frame.header().digest, (LogDigest{kUnknownHash, {205}}));
}

TEST_P(SinceV6, AReceiversHistory) {
  EXPECT_TRUE(std::holds_alternative<HistoryRequest>(ParseRequest(AsBytes(Read("history.request"))).value()));
  EXPECT_THAT(ParseRunIds(AsBytes(Read("history.reply"))).value(), ElementsAre(211, 212));
}

TEST_P(SinceV6, AFetchThatOnlyLooks) {
  const auto fetch = std::get<FetchRequest>(ParseRequest(AsBytes(Read("scouting.request"))).value());
  EXPECT_EQ(std::tie(fetch.run, fetch.forwarded, fetch.scouting), std::tuple(132U, false, true));
}

TEST_P(SinceV6, NotesOfAFork) {
  const MirrorNotes notes = MirrorNotes::Load(RealDisk(), samples).value();
  EXPECT_EQ(notes.order, (ReseedOrder{ReseedOrder::kOnlyForGap, 213, true}));
  EXPECT_EQ(notes.descent, (Descent{214, true}));
  EXPECT_EQ(MirrorNotes::Load(RealDisk(), samples / "forked").value().descent, (Descent{215, true, kNoon}));
}

TEST_P(SinceV6, AVaultsReceiptsDoubtsAndWitness) {
  const auto periods = vault::Period::List(vault::TestStore(RealDisk(), samples / "vault")).value();
  EXPECT_THAT(periods.at(0).WalReceipts().value(), ElementsAre(0));
  EXPECT_THAT(periods[0].DoubtedSnapshots().value(), ElementsAre(periods[0].Snapshots().value().at(1)));
  Logbook logbook(RealDisk(), samples);
  EXPECT_FALSE(VaultWitness(samples, logbook).Check({}, ""));
  EXPECT_TRUE(VaultWitness(samples, logbook).Check(periods, ""));
}

TEST_P(SinceV6, TagAndSealOfAnUnloggedPage) {
  PageMapFile file(RealDisk(), samples);
  Manifest manifest = file.Load().value();
  Bytes page(kPageBytes);
  const Slice slice{"base/1/7", 0, page.size(), page};
  MakeBlankPage(page, 0);
  for (uint32_t value = 1; value == 1 || StateOfPage(page, 0) != PageState::kSound; ++value)
    StoreNative(page, 4096, value);
  EXPECT_EQ(Compare(manifest, slice), "base/1/7 has changed under the same checksum at page 0");
  page.back() = 1;
  SetChecksum(page, 0);
  EXPECT_EQ(Compare(manifest, slice), "base/1/7 is not as the plant's WAL left it at page 0");
  MakeBlankPage(page, 0);
  EXPECT_EQ(Compare(manifest, slice), std::nullopt);
}

TEST_P(SinceV6, AScrubUnderWay) {
  const VaultScrubNotes notes = VaultScrubNotes::Load(samples).value();
  EXPECT_EQ(std::tie(notes.rested_since, notes.passed), std::tuple(WallTime(221s), true));
  EXPECT_EQ(notes.place, vault::ScrubPlace(222, true, 223));
  EXPECT_THAT(notes.damage, ElementsAre(Pair("a wrong seal", 224)));
}

TEST_P(SinceV6, LoginsThatTheLogRefused) {
  const Fd backlog(open((samples / "log-backlog").c_str(), O_RDWR | O_CLOEXEC));
  const Fd log(open((samples / "log").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  setenv(kLogBacklogVariable, std::to_string(backlog.get()).c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  LogSink(log.get()).WriteBacklog();
  EXPECT_EQ(Read("log"), "\n{\"user\":\"alice\"}\n");
}

TEST_P(SinceV6, ADeliveryWithItsSendersPast) {
  const Delivery delivery = Delivery::Decode(Read("site.delivery")).value();
  EXPECT_THAT(delivery.past.history, ElementsAre("231"));
  EXPECT_EQ(std::tie(delivery.past.last_good_ms, delivery.force), std::tuple(232, true));
}

TEST_P(SinceV6, WhatAMachineHasApplied) {
  const AppliedRecord record = AppliedRecord::Load({.state_dir = samples / "site"});
  EXPECT_TRUE(record.Knows(Delivery::Decode(Read("site.delivery")).value().site_file));
  EXPECT_THAT(record.numbers, ElementsAre(Pair(7, "h1")));
  EXPECT_TRUE(record.CheckRevocations(KeyFile::Read(root / "h1.mirror.key").value()));
  EXPECT_FALSE(record.CheckRevocations(KeyFile::Read(root / "outdated.mirror.key").value()));
}

TEST_P(SinceV6, ADirectorysLastAnswer) {
  HubConfig hub = LoadHubConfig(root / "samples/hub.toml").value();
  hub.data_dir = samples;
  EXPECT_THAT(RecallMembers(hub), ElementsAre(Pair("(ou=crew)", ElementsAre(ElementsAre("bob", "robert")))));
}

INSTANTIATE_TEST_SUITE_P(Pinned, SinceV6, ::testing::ValuesIn(Versions("samples/since-v6")),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace pgdiode
