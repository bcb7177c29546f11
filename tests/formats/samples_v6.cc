// The samples that first stand in v6. since_v6_test.cc knows their values.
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
#include "past/vault/doubts.h"
#include "pgext/log_sink.h"
#include "pgformat/inventory.h"
#include "primary/slots/slot_owner.h"
#include "sender/ledger.h"
#include "site/delivery.h"
#include "tests/fixtures/site_sample.h"
#include "tests/fixtures/wire_fixture.h"
#include "tests/formats/samples.h"
#include "tests/formats/vault_sample.h"

namespace pgdiode {
namespace {

Result<> OfSender(const Path& directory, const Signer& signer) {
  TRY(SlotOwner::Load(RealDisk(), directory, {201, 202}).Save(RealDisk(), directory));
  TRY(Ledger{.ordered_after = kNoon}.Save(RealDisk(), directory));
  TRY(RealDisk().ReplaceFile(directory / "inventory",
                             EncodeInventory({.collation_digests = {{"5a19658396b3079d", "502e50493dadf0e9"}},
                                              .extension_packages = {{"postgis", "3.4.2"}},
                                              .unusual_zones = {"Europe/Newtown"}})));
  const FrameBody body({}, AsBytes("stands for WAL"));
  const FrameHeader header{.place = {{203, 0}, 0, body.Symbols(1024), 1024},
                           .system_id = 204,
                           .end = body.content_size(),
                           .timeline = 1,
                           .digest = {kUnknownHash, {205}}};
  return RealDisk().ReplaceFile(directory / "backfill.frame",
                                AsText(Frame::Sign(header, body, signer).bytes()));
}

Result<> OfMirror(const Path& directory) {
  TRY(RealDisk().ReplaceFile(directory / "history.request", AsText(EncodeRequest(HistoryRequest{}))));
  TRY(RealDisk().ReplaceFile(directory / "history.reply", AsText(EncodeRunIds({211, 212}))));
  const FetchRequest scouting{.run = 132, .scouting = true};
  TRY(RealDisk().ReplaceFile(directory / "scouting.request", AsText(EncodeRequest(scouting))));
  TRY(RealDisk().MakeDirectories(directory / "forked"));
  TRY((MirrorNotes{.descent = {215, true, kNoon}}.Save(RealDisk(), directory / "forked")));
  const MirrorNotes notes{.order = ReseedOrder{ReseedOrder::kOnlyForGap, 213, true}, .descent = {214, true}};
  return notes.Save(RealDisk(), directory);
}

Result<> OfPageMap(const Path& directory) {
  Manifest manifest;
  PageMapFile file(RealDisk(), directory);
  TRY(file.Create(manifest));
  Bytes page(kPageBytes);
  MakeBlankPage(page, 0);
  const Slice slice{"base/1/7", 0, page.size(), page};
  CHECK(Learn(manifest, slice, Provenance::kPlant) && !Compare(manifest, slice));
  return file.Save(manifest);
}

Result<> OfVault(const Path& directory) {
  TRY(vault::WriteSampleVault(RealDisk(), directory / "vault"));
  const auto periods = TRY(vault::Period::List(vault::TestStore(RealDisk(), directory / "vault")));
  TRY(vault::DoubtFrom(periods.front(), {}));
  Logbook logbook(RealDisk(), directory);
  TRY(VaultWitness(directory, logbook).Check(periods, periods.front().name()));
  return VaultScrubNotes{WallTime(221s), true, {222, true, 223}, {{"a wrong seal", 224}}}.Save(directory);
}

Result<> OfLog(const Path& directory) {
  const Fd backlog(open((directory / "log-backlog").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  setenv(kLogBacklogVariable, std::to_string(backlog.get()).c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  return LogSink(-1).Defer("{\"user\":\"alice\"}\n") ? Result<>() : Fail("cannot write the log's backlog");
}

Result<> OfSiteAndHub(const Path& directory, const Path& key_dir) {
  const Delivery delivery{"c", kSiteSample, {}, false, SendersPast{{"231"}, 232}, true};
  TRY(RealDisk().ReplaceFile(directory / "site.delivery", delivery.Encode()));
  const SitePlan plan = TRY(SitePlan::Parse(kSiteSample, "/etc/pgdiode/site.toml"));
  const KeyFile keys = TRY(KeyFile::Read(key_dir / "h1.mirror.key"));
  TRY(AppliedRecord::Change({.state_dir = directory / "site"}, [&](AppliedRecord& record) {
    record.Note(plan);
    record.NoteRevocations(keys);
    return Result<>();
  }));
  HubConfig hub = TRY(LoadHubConfig(directory.parent_path() / "hub.toml"));
  hub.data_dir = directory;
  return KeepMembers(hub, {{"(ou=crew)", {DirectoryEntry{"bob", "robert"}}}});
}

}  // namespace

Result<> WriteSamplesOfV6(const Path& directory, const SenderConfig& sender) {
  TRY(RealDisk().MakeDirectories(directory));
  TRY(OfSender(directory, *sender.keys.signer));
  TRY(OfMirror(directory));
  TRY(OfPageMap(directory));
  TRY(OfVault(directory));
  TRY(OfLog(directory));
  return OfSiteAndHub(directory, sender.keys.file.parent_path());
}

}  // namespace pgdiode
