#include "tests/formats/samples.h"

#include <fmt/printf.h>

#include "hub/node/hub_node.h"
#include "instance/presence.h"
#include "link/plants/beacon_tracker.h"
#include "link/spool/digest_log.h"
#include "link/spool/state_file.h"
#include "mirror/node/receivers_wal.h"
#include "mirror/page_repair.h"
#include "mirror/proof/disputes.h"
#include "mirror/proof/own_pages.h"
#include "mirror/proof/proof_notes.h"
#include "mirror/succession.h"
#include "mirror/workshop.h"
#include "ops/node/data_dir.h"
#include "pagestore/copy_sums.h"
#include "pagestore/flat_manifest.h"
#include "pagestore/page_map_file.h"
#include "pagestore/sibling_pass.h"
#include "pagestore/stand_in.h"
#include "pgext/shared/hub_login.h"
#include "pgformat/inventory.h"
#include "sender/copy_pass.h"
#include "sender/handover.h"
#include "sender/ledger.h"
#include "site/delivery.h"
#include "tests/fixtures/hub_sample.h"
#include "tests/fixtures/site_sample.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr const char* kTable = "base/5/16384";

Result<> OfSender(const Path& directory) {
  const Ledger ledger{.copies = {.redo = 11}, .life = 12, .skipped_to = 13};
  TRY(SaveState(RealDisk(), directory / "ledger", ledger.Encode()));
  const SentFiles sent{21, 22, 23, {{kTable, 24}}, {{"base/5", 25}, {"base/5/PG_VERSION", 26}}};
  TRY(SaveState(RealDisk(), directory / "sent-files", sent.Encode()));
  DigestLog digests(RealDisk(), directory);
  for (const Lsn megabyte : {1, 2})
    digests.Note({.system_id = 31,
                  .start = (megabyte - 1) << 20,
                  .end = megabyte << 20,
                  .time = kNoon,
                  .timeline = 32});
  return digests.Sync();
}

// The second beacon is five seconds late, so the receiver keeps a landmark.
Result<> OfBeacons(const Path& directory, const Signer& signer, const Verifier& verifier) {
  BeaconTracker tracker(verifier, 1min);
  Beacon beacon{.run = 41, .clock_origin = kNoon - 1h, .boot = 42, .last_life = 43, .shipped_run = 44};
  TRY(RealDisk().ReplaceFile(directory / "idle.beacon", AsText(beacon.Sign(signer))));
  for (const Duration late : {0s, 5s}) {
    beacon.time = kNoon + 1s * ++beacon.sequence;
    beacon.plant = {.system_id = 45, .life = 46, .clock = beacon.time + 1min, .inventory = 47};
    tracker.Offer(beacon.Sign(signer), kStart + (beacon.time - kNoon) + late, beacon.time + late);
  }
  TRY(RealDisk().ReplaceFile(directory / "streaming.beacon", AsText(beacon.Sign(signer))));
  Bytes findings;
  ByteWriter out(findings);
  tracker.SaveFindings(out);
  return SaveState(RealDisk(), directory / "findings", findings);
}

Result<> OfWorkshop(const Path& directory) {
  const Workshop workshop(RealDisk(), directory);
  TRY(workshop.Make());
  const Branch branch{.legs = {{51, 0}},
                      .histories = {{2, "history"}},
                      .inventory = EncodeInventory(
                          {.zone_grids = 3, .rule_zones = {"EST5EDT"}, .abbreviations = {{"India", "IST"}}}),
                      .proven_until = 52};
  TRY(workshop.Save({.branch = branch, .summed = true, .in_service = true}));

  const CopyListing listing{{{"backup_label", 61}, {"global/pg_control", 62}}, {"base/5"}};
  SumsFile sums = TRY(SumsFile::Open(workshop.sums()));
  CopySums first;
  CopySums second{.listing = listing};
  first.pieces.Set(kTable, 0, 63);
  first.pieces.Set(kTable, 1, 64);
  second.pieces.Set(kTable, 1, 65);
  TRY(sums.Append(first));
  TRY(sums.Append(second));

  const CopyPiece piece{.path = kTable,
                        .file_bytes = 3 * kPageBytes,
                        .left_out = 0b111,
                        .all_visible = 0b001,
                        .digest = {66},
                        .retouched = 0b110};
  Bytes patch = piece.Encode();
  ByteWriter(patch).Raw(listing.Encode());
  return RealDisk().ReplaceFile(workshop.patch(), AsText(patch));
}

// The mirror, a sibling and the plant each have another page.
Result<> OfProof(const Path& directory) {
  const auto evidence = [](RunId copy, const PageReading& page, const char* name) {
    return Evidence{.lineage = {copy},
                    .history = {{71, 9000}},
                    .reading = {.complete_to = 8000, .pages = {page}},
                    .mirror = name};
  };
  const Evidence sibling =
      evidence(72, {.lsn = 5000, .digest = {2}, .sound = true, .replayed = true}, "south");
  TRY(RealDisk().ReplaceFile(directory / "digest.reply", AsText(sibling.Encode())));
  Disputes disputes;
  disputes.Hear(
      {kTable, 128}, evidence(73, {.lsn = 5000, .digest = {1}, .sound = true}, "north"),
      {evidence(0, {.lsn = 5000, .digest = {3}, .sound = true, .grouped = true}, ""), {{1, sibling}}}, {},
      kStart);
  return ProofNotes{.pass_pages = 74, .disputes = disputes.Encode()}.Save(RealDisk(), directory);
}

Result<> OfDatabase(const Path& directory, const MirrorConfig& config) {
  const Path pgdata = PgdataOf(directory);
  TRY(RealDisk().MakeDirectories((pgdata / kTable).parent_path()));
  TRY(RealDisk().ReplaceFile(pgdata / kTable, "stands for a table"));
  TRY(SaveWithheld(pgdata, {{kTable, Intervals(Interval(81, 83))}}));
  TRY(NoteKeeper(directory, "south", 84));
  TRY(NoteKeeper(directory, "north", 85));
  TRY(MarkInherited(directory));
  const Sources sources({}, config.keys.verifier, {});
  ReceiversWal(config, sources, 0, directory / "revocations", {})
      .Remember({{{5, Securable::kRelation, 16384}, {91, {{Right::kUse, 92, 93}}}}, {kEndOfReport, {94}}});
  return {};
}

Result<> OfRebuiltPlant(const Path& directory) {
  TRY(SaveState(RealDisk(), directory / "backfill.ledger", Ledger{.backfill = Interval(101, 102)}.Encode()));
  const Handover handover{
      {103, 105, {104, 105, {{1}, {2}}, {true, LogDigest::Hash{3}}}, 106, 107}, 108, kNoon, 109, 110};
  TRY(RealDisk().ReplaceFile(directory / "00000002.history",
                             "1\t0/69\tno recovery target\n" + handover.Comment()));
  return RealDisk().ReplaceFile(
      directory / "inventory",
      EncodeInventory({.sender_version = "1.2.3", .collators = {{"icu", "de-DE", "153.120"}}}));
}

// The pass has got one piece into its second file.
Result<> OfSiblingsCopy(const Path& directory) {
  const Workshop workshop(RealDisk(), directory, Workshop::kForSibling);
  TRY(workshop.Make());
  TRY(workshop.NoteSibling("127.0.0.2:6183"));
  TRY(RealDisk().ReplaceFile(UncomparedMarkOf(workshop.root()), ""));
  PassRecord record(RealDisk(), workshop.root());
  constexpr uint64_t kSize = 2 * CopyPiece::kBytes;
  TRY(record.Begin({{"base/5/1259", {{111, 112, kPageBytes}, 113, kPageBytes}},
                    {kTable, {{114, 115, kSize}, 113, kSize}}}));
  return record.Advance({.path = kTable, .file_bytes = kSize});
}

// The page map has read one record further than the standby had replayed when it stopped.
Result<> OfCleanStop(const Path& pgdata) {
  TRY(RealDisk().MakeDirectories(pgdata / "pg_wal"));
  Manifest manifest({121, 8});
  PageMapFile file(RealDisk(), pgdata);
  TRY(file.Create(manifest));
  manifest.Apply(effect::Fork{kTable}, 16);
  for (const Lsn end : {16, 24}) {
    manifest.Apply(effect::Page{.path = kTable, .index = 0, .whole = true}, end);
    manifest.Advance(end);
  }
  TRY(file.Save(manifest));
  TRY(DraftTagUndo(pgdata, manifest));
  TRY(KeepTagUndo(pgdata));
  const ByteSource flat = TRY(ExportFlat(manifest, RealDisk(), pgdata));
  return RealDisk().ReplaceFile(pgdata.parent_path() / "manifest.reply", AsText(TRY(flat())));
}

Result<> OfChannel(const Path& directory) {
  std::vector<Lsn> versions{139, 0, kInvalidPage};
  versions.resize(kPagesPerPiece);
  const std::map<std::string, Bytes> messages{
      {"seed.request", EncodeRequest(SeedRequest{})},
      {"presence.request", EncodeRequest(PresenceRequest{})},
      {"presence.reply", Presence{Presence::kClaiming, Presence::kLive, 131, "south"}.Encode()},
      {"forwarded.request", EncodeRequest(FetchRequest{.run = 132, .forwarded = true})},
      {"import.request", EncodeRequest(ImportRequest{133, {{134, {}, Intervals(Interval(135, 136))}}})},
      {"pages.request", PagesRequest{kTable, 137, 138, versions}.Encode()}};
  for (const auto& message : messages)
    TRY(RealDisk().ReplaceFile(directory / message.first, AsText(message.second)));
  return {};
}

Result<> OfSiteAndHub(const Path& directory, const Path& key_dir) {
  const Delivery delivery{"c", kSiteSample, {{"h1.mirror.key", "stands for a key"}}, true};
  TRY(RealDisk().ReplaceFile(directory / "site.delivery", delivery.Encode()));
  TRY(RealDisk().ReplaceFile(directory / "hub.toml",
                             Replaced(kHubSample, "key_dir = '.'", "key_dir = '..'")));
  TRY(ClaimDataDir(directory / "hub", kHubOwner));
  TRY(RealDisk().ReplaceFile(directory / "hub.passwords",
                             TRY(KeyFile::Read(key_dir / "h1.hub.key")).ForWrapper()));
  return RealDisk().ReplaceFile(
      directory / "hub.login",
      fmt::format("{}\n{}", kHubUser,
                  fmt::sprintf(kHubOptionsToPrint, kScanSession, 0x141, "61", "62", "63", "-c jit=off")));
}

}  // namespace

Result<> WriteSamples(const Path& directory, const SenderConfig& sender, const MirrorConfig& mirror) {
  TRY(RealDisk().MakeDirectories(directory));
  TRY(OfSender(directory));
  TRY(OfBeacons(directory, *sender.keys.signer, mirror.keys.verifier));
  TRY(OfWorkshop(directory));
  TRY(OfProof(directory));
  TRY(OfRebuiltPlant(directory));
  TRY(OfSiblingsCopy(directory));
  TRY(OfCleanStop(directory / "stopped"));
  TRY(OfChannel(directory));
  TRY(OfSiteAndHub(directory, mirror.keys.file.parent_path()));
  TRY(OfDatabase(DatabaseDirectory(directory, 1), mirror));
  return MirrorNotes{.order = ReseedOrder{ReseedOrder::kOnlyForGap}, .reseeded_at = kNoon}.Save(RealDisk(),
                                                                                                directory);
}

}  // namespace pgdiode
