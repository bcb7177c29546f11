// The formats that first stand in v5. samples.cc has the values.
#include <gmock/gmock.h>

#include "base/text/json.h"
#include "hub/node/hub_node.h"
#include "instance/presence.h"
#include "link/channel/messages.h"
#include "link/spool/export_file.h"
#include "link/spool/state_file.h"
#include "mirror/page_repair.h"
#include "mirror/succession.h"
#include "mirror/workshop.h"
#include "ops/node/data_dir.h"
#include "pagestore/flat_manifest.h"
#include "pagestore/page_map_file.h"
#include "pagestore/sibling_pass.h"
#include "pagestore/stand_in.h"
#include "past/plant/signed_chain.h"
#include "pgext/shared/hub_login.h"
#include "pgformat/inventory.h"
#include "sender/handover.h"
#include "site/delivery.h"
#include "site/enrolment.h"
#include "tests/fixtures/site_sample.h"
#include "tests/fixtures/wire_fixture.h"
#include "tests/formats/fixture_set.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;

class SinceV5 : public ::testing::TestWithParam<std::string> {
 protected:
  static constexpr const char* kTable = "base/5/16384";

  std::string Read(const Path& name) const { return RealDisk().ReadFile(samples / name).value(); }
  Request RequestIn(const char* name) const { return ParseRequest(AsBytes(Read(name))).value(); }

  const Path root = PrivateCopy(GetParam());
  const Path samples = root / "samples";
};

TEST_P(SinceV5, ExportForThePlant) {
  const KeyFile keys = KeyFile::Read(root / "h1.auditor.key").value();
  ExportReader reader =
      ExportReader::Open(RealDisk(), root / "for-plant.export", "h1", keys.export_keys()).value();
  SignedChain chain(keys.verifier());
  std::string copy;
  std::string wal;
  while (const auto frame = reader.Next().value())
    (frame->header().kind == FrameKind::kLog ? wal : copy) += AsText(chain.Add(*frame).value());
  EXPECT_TRUE(reader.AtEnd() && chain.consistent());
  EXPECT_TRUE(copy.starts_with(Read(root / "copy.bytes")));
  EXPECT_EQ(chain.end(), Json::parse(Read(root / "expected.json"))["to"]);
  EXPECT_TRUE(!wal.empty() && Read(root / "plant.wal").ends_with(wal));
}

TEST_P(SinceV5, HandoverInARebuiltPlantsHistory) {
  const Handover handover = Handover::In(Read("00000002.history")).value();
  const Ledger::Log& log = handover.log;
  EXPECT_EQ(std::tie(log.system_id, log.furthest.timeline, log.sent, log.furthest_run, log.proof_from),
            std::tuple(103U, 104U, 105U, 106U, 107U));
  EXPECT_EQ(log.furthest.digest, (LogDigest{{1}, {2}}));
  EXPECT_EQ(log.furthest.anchor, (Anchor{true, LogDigest::Hash{3}}));
  EXPECT_EQ(std::tie(handover.copy, handover.copy_time, handover.copy_start, handover.copy_bytes),
            std::tuple(108U, kNoon, 109U, 110U));
}

TEST_P(SinceV5, LedgerOfABackfill) {
  const Bytes saved = LoadState(RealDisk(), samples / "backfill.ledger").value().value();
  EXPECT_EQ(Ledger::Parse(saved).value().backfill, Interval(101, 102));
}

TEST_P(SinceV5, InventoryWithCollators) {
  EXPECT_EQ(ParseInventory(Read("inventory")).value(),
            (Inventory{.sender_version = "1.2.3", .collators = {{"icu", "de-DE", "153.120"}}}));
}

TEST_P(SinceV5, ASiblingsCopyUnderWay) {
  const Workshop workshop(RealDisk(), samples, Workshop::kForSibling);
  EXPECT_EQ(workshop.sibling(), "127.0.0.2:6183");
  EXPECT_TRUE(exists(UncomparedMarkOf(workshop.root())));
  EXPECT_EQ(PassRecord::Load(RealDisk(), workshop.root()).value().held(),
            (PassFiles{{"base/5/1259", {{111, 112, 8192}, 113, 8192}},
                       {kTable, {{114, 115, 2 << 20}, 113, 1 << 20}}}));
}

TEST_P(SinceV5, ASiblingsManifest) {
  Bytes reply = Copy(AsBytes(Read("manifest.reply")));
  Manifest manifest;
  ASSERT_TRUE(ImportFlat([&]() -> Result<Bytes> { return std::exchange(reply, {}); }, manifest));
  EXPECT_EQ(std::tie(manifest.head().system_id, manifest.head().position), std::tuple(121U, 24U));
  EXPECT_THAT(manifest.Find(kTable)->tags.ToVector(), ElementsAre(TagOfLsn(24)));
}

TEST_P(SinceV5, UndoOfAPageMap) {
  PageMapFile file(RealDisk(), samples / "stopped");
  Manifest manifest = file.Load().value();
  LoadTagUndo(samples / "stopped", manifest);
  EXPECT_EQ(manifest.undo_from(), 8);
  EXPECT_THAT(manifest.Find(kTable)->undo.TagsAt(16), ElementsAre(Pair(0, TagOfLsn(16))));
}

TEST_P(SinceV5, TheQueueOfRestarts) {
  EXPECT_TRUE(std::holds_alternative<PresenceRequest>(RequestIn("presence.request")));
  EXPECT_EQ(Presence::Parse(AsBytes(Read("presence.reply"))).value(),
            (Presence{Presence::kClaiming, Presence::kLive, 131, "south"}));
}

TEST_P(SinceV5, RequestsForFramesAndPages) {
  EXPECT_EQ(std::get<SeedRequest>(RequestIn("seed.request")).takes_unflagged_pages, GetParam() > "v6");
  const auto fetch = std::get<FetchRequest>(RequestIn("forwarded.request"));
  EXPECT_EQ(std::tie(fetch.run, fetch.forwarded), std::tuple(132U, true));
  const auto offer = std::get<ImportRequest>(RequestIn("import.request"));
  EXPECT_EQ(std::tie(offer.bytes, offer.runs.at(0).run), std::tuple(133U, 134U));
  EXPECT_EQ(offer.runs.at(0).held, Intervals(Interval(135, 136)));
  const PagesRequest pages = PagesRequest::Parse(AsBytes(Read("pages.request"))).value();
  EXPECT_EQ(std::tie(pages.path, pages.index, pages.redo), std::tuple(kTable, 137U, 138U));
  ASSERT_EQ(pages.versions.size(), 128);
  EXPECT_EQ(std::tie(pages.versions[0], pages.versions[1], pages.versions[2]),
            std::tuple(139U, 0U, kInvalidPage));
}

TEST_P(SinceV5, ASiteFileInItsDelivery) {
  const Delivery delivery = Delivery::Decode(Read("site.delivery")).value();
  EXPECT_EQ(std::tie(delivery.machine, delivery.trial), std::tuple("c", true));
  EXPECT_THAT(delivery.key_files, ElementsAre(Pair("h1.mirror.key", "stands for a key")));
  const SitePlan plan = SitePlan::Parse(delivery.site_file, "/etc/pgdiode/site.toml").value();
  // Firewalls, senders and readers rely on these ports, and stored state on these directories and names.
  std::string files;
  for (const SiteService* service : plan.Services()) files += service->values.Toml();
  for (const char* line :
       {R"(link.listen = "0.0.0.0:6181")", R"(ordinary_listen = "10.1.0.1:20007")",
        R"(strict_listen = "10.1.0.1:21007")", R"(audit_listen = "10.1.0.1:22007")",
        R"(postgres.listen = "10.1.0.1:23007")",
        R"(channel.siblings = ["b.example.com:24007", "[fd00::3]:27007"])",
        R"(channel.peers = ["b.example.com:29007"])", R"(data_dir = "/var/lib/pgdiode/h1.receiver")",
        R"(data_dir = "/var/lib/pgdiode/h1.mirror")", R"(data_dir = "/var/lib/pgdiode/h1.audit_mirror")",
        R"(name = "h1-a")", R"(name = "h1-audit-c")"})
    EXPECT_THAT(files, HasSubstr(line));
}

TEST_P(SinceV5, AHubsKeyFileAndDirectory) {
  const HubConfig config = LoadHubConfig(samples / "hub.toml").value();
  EXPECT_THAT(config.people.listed.at(0).groups, ElementsAre("crew"));
  EXPECT_TRUE(VetDataDir(config.data_dir, kHubOwner).value());
  EXPECT_EQ(KeyFile::Read(config.historians.at(0).key_file).value().ForWrapper(), Read("hub.passwords"));
  // Mirrors derive the same from the channel key.
  EXPECT_EQ(KeyFile::Read(root / "h1.mirror.key").value().For(Holder::kHub).ForWrapper(),
            Read("hub.passwords"));
}

TEST_P(SinceV5, AHubsLogin) {
  const std::string login = Read("hub.login");
  EXPECT_EQ(login.substr(0, login.find('\n')), kHubUser);
  const std::string options = login.substr(login.find('\n') + 1);
  std::array<std::array<char, 128>, 5> words{};
  int length = 0;
  ASSERT_EQ(sscanf(options.c_str(), kHubOptionsToScan, words[0].data(), words[1].data(), words[2].data(),
                   words[3].data(), words[4].data(), &length),
            5);
  EXPECT_STREQ(words[0].data(), kScanSession);
  EXPECT_EQ(fmt::format("{}/{}/{}/{}/{}", words[1].data(), words[2].data(), words[3].data(), words[4].data(),
                        options.substr(length)),
            "00000141/61/62/63/-c jit=off");
}

INSTANTIATE_TEST_SUITE_P(Pinned, SinceV5, ::testing::ValuesIn(Versions("samples/hub")),
                         [](const auto& info) { return info.param; });

TEST(FromARealPlant, StandInCheckpoint) {
  const Path pgdata = Path(PGDIODE_FIXTURES) / "v5/real/pgdata";
  EXPECT_EQ(ReadStandIn(pgdata, ReadControlFile(pgdata).value()).value().position, 0x344A430);
}

TEST(FromARealPlant, EnrolmentThatPrepareWrote) {
  const Path root = PrivateCopy("v5/real");
  const SiteOptions options{root / "site.toml", root / "state", "a"};
  ASSERT_TRUE(RealDisk().ReplaceFile(options.file, SiteWithNoHistorian(root)));
  const Result<> added = AddHistorian(root / "north.enrolment", options);
  ASSERT_TRUE(added) << added.error().Text();
  const SiteHistorian historian = SitePlan::Load(options.file).value().historians.at(0);
  EXPECT_EQ(std::tie(historian.name, historian.database), std::tuple("north", "scada"));
}

}  // namespace
}  // namespace pgdiode
