// Opens what earlier builds wrote. A failure here means that an upgrade would lose data or the link, so the
// cure is in the code and never in a fixture.
#include <gmock/gmock.h>

#include "codec/packing/pack_wal.h"
#include "link/spool/digest_log.h"
#include "link/spool/export_file.h"
#include "link/spool/state_file.h"
#include "mirror/follower.h"
#include "mirror/node/receivers_wal.h"
#include "mirror/proof/disputes.h"
#include "mirror/proof/own_pages.h"
#include "mirror/proof/proof_notes.h"
#include "mirror/succession.h"
#include "mirror/workshop.h"
#include "ops/audit/verify.h"
#include "ops/node/data_dir.h"
#include "ops/node/key_watch.h"
#include "pagestore/copy_sums.h"
#include "pagestore/page_map_file.h"
#include "pagestore/stamps.h"
#include "pgformat/inventory.h"
#include "sender/copy_pass.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"
#include "tests/formats/capture.h"
#include "tests/formats/fixture_set.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Pair;

// What frames hold, which must follow one another from `from`.
std::string Content(const std::vector<Frame>& frames, uint64_t from) {
  std::string content;
  for (const Frame& frame : frames) {
    EXPECT_EQ(frame.header().start, from + content.size());
    content += AsText(frame.Open().value().content);
  }
  return content;
}

class Formats : public ::testing::TestWithParam<std::string> {
 protected:
  std::string Read(const Path& name) const { return RealDisk().ReadFile(root / name).value(); }

  void ExpectLog(const std::vector<Frame>& frames) const {
    ASSERT_TRUE(Content(frames, from) == Read("plant.wal"));
    const FrameHeader& last = frames.back().header();
    EXPECT_EQ(std::tie(last.kind, last.system_id, last.timeline, last.mark),
              std::tuple(FrameKind::kLog, system_id, timeline, to));
  }

  void ExpectServed(Receiver& node) const {
    Spool::Cursor cursor;
    ExpectLog(node.Fetch({log_run, from}, cursor).value());
    ExpectCopy(node.Fetch({copy_run, 0}, cursor).value());
  }

  void ExpectCopy(const std::vector<Frame>& frames) const {
    std::string content = Content(frames, 0);
    content.erase(content.find_last_not_of('\0') + 1);  // The last frame holds only zeros.
    ASSERT_TRUE(content == Read("copy.bytes"));
    const FrameNotes notes = frames.front().Open()->notes;
    EXPECT_EQ(notes.segment_bytes, expected["segment_bytes"]);
    EXPECT_EQ(notes.page_bytes, expected["page_bytes"]);
    EXPECT_EQ(notes.log_run, log_run);
    EXPECT_EQ(frames.back().header().kind, FrameKind::kCopyEnd);
    EXPECT_EQ(frames.back().Open()->notes.consistent_at, second_part);
  }

  void ExpectBeacon(const Beacon& beacon) const {
    ASSERT_TRUE(beacon.plant);
    EXPECT_EQ(std::tie(beacon.run, beacon.copy.run, beacon.copy.owed), std::tuple(log_run, copy_run, false));
    EXPECT_EQ(std::tie(beacon.plant->system_id, beacon.plant->flushed, beacon.plant->cut.lsn),
              std::tie(system_id, to, to));
    EXPECT_EQ(beacon.plant->held, Intervals(Interval(from, UINT64_MAX)));
    EXPECT_EQ(std::tie(beacon.slot_bytes, beacon.slot_limit_bytes), std::tuple(1000U, 2000U));
    EXPECT_EQ(beacon.limits.link_bytes_per_second, expected["link_bytes_per_second"]);
  }

  std::unique_ptr<Receiver> OpenReceiver(Disk& disk) const {
    return Receiver::Open(disk, receiver.settings, *receiver.keys.link, receiver.keys.verifier, kStart)
        .value();
  }

  // A new receiver, after it has heard the captured packets that are `wanted`.
  std::unique_ptr<Receiver> Replay(const std::function<bool(const Packet&)>& wanted) {
    auto node = OpenReceiver(memory);
    PacketOpener opener(*receiver.keys.link);
    const std::vector<Captured> capture = ParseCapture(AsBytes(Read("link.capture"))).value();
    for (const auto& [at, bytes] : capture) {
      const ByteView datagram = bytes;
      if (wanted(opener.Open(datagram).value())) node->Take({&datagram, 1}, kStart + at, began + at);
      node->Maintain(kStart + at);
      while (node->Solve()) {
      }
    }
    EXPECT_EQ(node->counters().malformed + node->counters().bad_frame, 0);
    return node;
  }

  const Path root = PrivateCopy(GetParam());
  const SenderConfig sender = LoadSenderConfig(root / "sender.toml").value();
  const ReceiverConfig receiver = LoadReceiverConfig(root / "receiver.toml").value();
  const MirrorConfig mirror = LoadMirrorConfig(root / "mirror.toml").value();
  MemoryDisk memory;

  const Json expected = Json::parse(Read("expected.json"));
  const uint64_t system_id = expected["system_id"];
  const Timeline timeline = expected["timeline"];
  const Lsn from = expected["from"];
  const Lsn second_part = expected["second_part"];
  const Lsn to = expected["to"];
  const RunId log_run = expected["log_run"];
  const RunId copy_run = expected["copy_run"];
  const WallTime began = WallTime(std::chrono::microseconds(expected["began_us"].get<int64_t>()));
};

TEST_P(Formats, KeyFiles) {
  const auto plant = [&](size_t index, const char* state, const std::string& until = "") {
    return KeyState{"plant", expected["plant_keys"][index], state, until};
  };
  const auto channel = [&](size_t index, const char* state) {
    return KeyState{"channel", expected["channel_keys"][index], state};
  };
  const KeyState revoked = plant(0, KeyState::kRevoked, expected["revoked_at"]);
  const KeyState accepted = plant(1, KeyState::kAccepted);
  EXPECT_THAT(sender.keys.states, ElementsAre(plant(0, KeyState::kFormer), plant(1, KeyState::kSigning),
                                              plant(2, KeyState::kNext)));
  EXPECT_THAT(receiver.keys.states, ElementsAre(revoked, accepted, channel(0, KeyState::kRevoked),
                                                channel(1, KeyState::kAccepted)));
  EXPECT_EQ(mirror.keys.states, receiver.keys.states);
  EXPECT_THAT(KeyFile::Read(root / "h1.auditor.key").value().States(), ElementsAre(revoked, accepted));
  EXPECT_EQ(FormatKeyId(KeyFile::Read(root / "h1.enrolment").value().plant.back().id()),
            expected["plant_keys"][2]);
  EXPECT_TRUE(TestRun{.signer = *sender.keys.signer}.Next(1).SignedBy(mirror.keys.verifier));
}

TEST_P(Formats, WhatEveryNodeKeeps) {
  for (const NodeConfig* node : std::initializer_list<const NodeConfig*>{&sender, &receiver, &mirror}) {
    const Path logbook = node->data_dir / Logbook::kFileName;
    const std::string before = Read(logbook);
    const Logbook::Contents contents = Logbook::Parse(before);
    EXPECT_THAT(contents.torn, IsEmpty());
    EXPECT_THAT(contents.altered, IsEmpty());
    ASSERT_EQ(contents.entries.size(), node->keys.states.size());
    EXPECT_THAT(contents.entries[1].text, HasSubstr(expected["plant_keys"][1].get<std::string>()));

    EXPECT_TRUE(ClaimDataDir(*node));
    EXPECT_TRUE(KeyWatch::Start(*node));
    EXPECT_EQ(Read(logbook), before) << "the keys were taken for new ones";
  }
  EXPECT_THAT(ClaimDataDir({mirror.keys, sender.data_dir}).error().message, HasSubstr("belongs to a sender"));
  EXPECT_THAT(
      KeyWatch::Start({LoadKeys(root / "outdated.mirror.key").value(), mirror.data_dir}).error().message,
      HasSubstr("has been revoked"));
}

TEST_P(Formats, SendersSpoolAndLedger) {
  const auto node =
      Sender::Open(RealDisk(), sender.settings, *sender.keys.link, *sender.keys.signer, RandomNumber, kStart)
          .value();
  const Ledger ledger = node->ledger();
  ASSERT_TRUE(ledger.log);
  EXPECT_EQ(std::tie(ledger.log->system_id, ledger.log->sent, ledger.log->furthest.lsn),
            std::tie(system_id, to, to));
  if (GetParam() != "v1") {
    EXPECT_EQ(ledger.log->furthest_run, log_run);
    EXPECT_EQ(ledger.log->furthest.anchor, (Anchor{true, LogDigest::Hash{}}));
  }
  EXPECT_EQ(std::tie(ledger.copy_owed, ledger.last_copy), std::tuple(false, copy_run));

  Spool& spool = node->yard().spool;
  Spool::Cursor cursor;
  ExpectLog(spool.ReadBatch(log_run, from, to, cursor).value());
  ExpectCopy(spool.ReadBatch(copy_run, 0, UINT64_MAX, cursor).value());
  EXPECT_GT(spool.Index(*spool.Oldest(log_run)).stamps.sent, 0s) << "the index was not read";
  EXPECT_EQ(spool.damage(), 0);
}

TEST_P(Formats, ReceiversSpoolAndState) {
  const auto node = OpenReceiver(RealDisk());
  ExpectServed(*node);
  EXPECT_EQ(node->spool().damage(), 0);
  EXPECT_TRUE(node->roll().Vouched(log_run) && node->roll().Vouched(copy_run));
  const Shown shown = node->Describe({mirror.name}, kStart).testimony.value().shown;
  EXPECT_EQ(std::tie(shown.at, shown.system_id, shown.lsn), std::tie(began, system_id, to));
  EXPECT_EQ(shown.run, expected["log_run"]);
}

TEST_P(Formats, MirrorsBranchSpoolAndNotes) {
  EXPECT_EQ(MirrorNotes::Load(RealDisk(), mirror.data_dir).value(),
            (MirrorNotes{.order = ReseedOrder(), .reseeded_at = began}));
  const auto follower =
      Follower::Open(RealDisk(), DatabaseDirectory(mirror.data_dir, 1), mirror.keys.verifier).value();
  ASSERT_TRUE(follower);
  const Branch branch = follower->branch();
  EXPECT_EQ(std::tie(branch.layout.system_id, branch.copy, branch.pinned_until),
            std::tie(system_id, copy_run, second_part));
  EXPECT_EQ(std::tie(branch.tip.point.timeline, branch.tip.point.lsn, branch.tip.record_end),
            std::tie(timeline, to, to));
  EXPECT_EQ(branch.LegAt(from)->first, log_run);
  const Path pgdata = DatabaseDirectory(mirror.data_dir, 1) / "pgdata";
  EXPECT_EQ(Origin::Load(RealDisk(), pgdata)->at(0), (Origin{copy_run, log_run}));
  EXPECT_TRUE(follower->Adopt(pgdata, to).value());
  // The next sender's frames can be joined to it.
  EXPECT_TRUE(branch.tip.point.anchor.known());
  EXPECT_EQ(follower->History(timeline), expected["history"]);
  EXPECT_EQ(ParseInventory(branch.inventory).value(),
            (Inventory{.version = 150004, .superuser = "postgres", .extensions = {{"plpgsql", "1.0"}}}));
  Spool::Cursor cursor;
  ExpectLog(follower->Frames(from, to, cursor).value());
}

TEST_P(Formats, MirrorsManifestAndStamps) {
  const Path pgdata = DatabaseDirectory(mirror.data_dir, 1) / "pgdata";
  PageMapFile file(RealDisk(), pgdata);
  ASSERT_EQ(file.Exists(), GetParam() != "v1");
  if (!file.Exists()) return;
  ASSERT_TRUE(file.Load());  // Converts a pgdiode.manifest.
  EXPECT_FALSE(RealDisk().Exists(pgdata / "pgdiode.manifest"));
  Manifest manifest = file.Load().value();
  manifest.NoteIfUnproven();
  EXPECT_EQ(manifest.head().unproven, GetParam() == "v2");
  EXPECT_EQ(std::tie(manifest.head().system_id, manifest.head().position), std::tie(system_id, to));
  ASSERT_THAT(manifest.Paths(), ::testing::UnorderedElementsAre("global/pg_filenode.map", "base/1/2"));
  EXPECT_THAT(manifest.Find("base/1/2")->tags.ToVector(), ElementsAre(kZeroTag, TagOfLsn(to)));
  EXPECT_EQ(CheckNotes::Load(RealDisk(), pgdata).value(),
            (CheckNotes{.stamps = {{"base/1/2", {3, 4, 5}}}, .settled = to, .scrub_ended = began}));
}

TEST(PageMapFormat, Version1) {
  MemoryDisk disk;
  const std::string content = RealDisk().ReadFile(Path(PGDIODE_FIXTURES) / "version-1.pagemap").value();
  ASSERT_TRUE(disk.MakeDirectories("/pgdata") && disk.ReplaceFile("/pgdata/pgdiode.pagemap", content));
  const Manifest manifest = PageMapFile(disk, "/pgdata").Load().value();
  EXPECT_EQ(std::tie(manifest.head().system_id, manifest.head().position), std::tuple(7U, 300U));
  ASSERT_THAT(manifest.Paths(), ::testing::UnorderedElementsAre("global/pg_filenode.map", "base/1/2"));
  EXPECT_EQ(AsText(manifest.Find("global/pg_filenode.map")->image.ToVector()), "map");
  // A stored block, one of zeros, and an inline one.
  std::vector<PageTag> tags(4098, kZeroTag);
  tags[1000] = TagOfLsn(200);
  tags[4097] = TagOfLsn(300) | kNotAllVisible;
  EXPECT_EQ(manifest.Find("base/1/2")->tags.ToVector(), tags);
  EXPECT_TRUE(manifest.blocks().Check());
}

TEST(PageMapFormat, Version2) {
  MemoryDisk disk;
  const std::string content = RealDisk().ReadFile(Path(PGDIODE_FIXTURES) / "version-2.pagemap").value();
  ASSERT_TRUE(disk.MakeDirectories("/pgdata") && disk.ReplaceFile("/pgdata/pgdiode.pagemap", content));
  const Manifest manifest = PageMapFile(disk, "/pgdata").Load().value();
  EXPECT_EQ(std::tie(manifest.head().position, manifest.head().map_only_after), std::tuple(300U, 250U));
  EXPECT_EQ(manifest.Find("base/1/2")->tags[1000], TagOfLsn(200));
}

TEST_P(Formats, Export) {
  ExportReader reader = ExportReader::Open(RealDisk(), root / "log.export", "h1",
                                           KeyFile::Read(receiver.keys.file)->export_keys())
                            .value();
  std::vector<Frame> frames;
  while (auto frame = reader.Next().value()) frames.push_back(std::move(*frame));
  EXPECT_TRUE(reader.AtEnd());
  ExpectLog(frames);
}

// This checks signatures and digests, which reading a spool takes on trust.
TEST_P(Formats, AnAuditorFindsNothingWrong) {
  const KeyFile keys = KeyFile::Read(root / "h1.auditor.key").value();
  for (const Path& path : {sender.data_dir, receiver.data_dir, mirror.data_dir, root / "log.export"}) {
    Findings findings =
        Verify(RealDisk(), {path}, keys.verifier(), keys.export_keys(), 1, [](uint64_t, uint64_t) {}).value();
    // The plant of these two was a fake whose CRCs were never right. That is told only if all else holds.
    if (GetParam() == "v1" || GetParam() == "v2") {
      EXPECT_GT(
          std::erase_if(findings.damage, [](const auto& text) { return text.ends_with("fails its CRC"); }),
          0);
    }
    EXPECT_THAT(findings.Faults(Interval(from, to)), IsEmpty()) << path;
    EXPECT_EQ(findings.clusters.at(system_id).wal, Intervals(Interval(from, to))) << path;
  }
}

TEST_P(Formats, PackedWal) {
  const std::string wal = Read("postgres.wal");
  EXPECT_TRUE(
      AsText(UnpackWal(AsBytes(Read("postgres.packed")), expected["postgres_from"], wal.size()).value()) ==
      wal);
}

// The odds that these models begin with, and how they learn, are part of the format.
TEST(FormatOfHardPacking, GivesTheWalThatWasPacked) {
  struct Sample {
    const char* file;
    Lsn start;
    size_t size;
    uint32_t crc;
  };
  for (const Sample& sample : std::initializer_list<Sample>{
           {"hard-chunks.packed", 0xb640000, 49152, 0xaf4e468b},
           {"hard-wide.packed", 0x18640000, 16384, 0x88371e5},
           {"hard-readings.packed", 0x1bed8000, 65536, 0x859e10a7},
       }) {
    const std::string packed = RealDisk().ReadFile(Path(PGDIODE_FIXTURES) / sample.file).value();
    EXPECT_EQ(Crc32c(UnpackWal(AsBytes(packed), sample.start, sample.size).value()), sample.crc)
        << sample.file;
  }
}

TEST_P(Formats, SourceSymbolsAndBeacons) {
  const auto node = Replay([](const Packet& packet) {
    return packet.type == PacketType::kBeacon ||
           (packet.type == PacketType::kFragment && packet.id < packet.range.count);
  });
  ExpectServed(*node);
  ExpectBeacon(node->beacon().value().beacon);
}

TEST_P(Formats, ParityAlone) {
  ExpectServed(*Replay([](const Packet& packet) {
    return packet.type == PacketType::kFragment && packet.id >= packet.range.count;
  }));
}

TEST_P(Formats, FountainSymbolsAlone) {
  ExpectServed(*Replay([](const Packet& packet) { return packet.type == PacketType::kFountain; }));
}

TEST_P(Formats, ABlendOfOldLogAndNewGivesTheNew) {
  bool second_part_begun = false;
  const auto node = Replay([&](const Packet& packet) {
    if (packet.type != PacketType::kFragment) return packet.type != PacketType::kFountain;
    const auto header = packet.id == 0 ? Frame::Peek(packet.payload) : std::nullopt;
    second_part_begun |= header && header->kind == FrameKind::kLog && header->start >= second_part;
    return !second_part_begun;
  });
  ExpectServed(*node);
  EXPECT_EQ(node->counters().blend_solves, 1);
}

// They are never stored, so an earlier version's need only be refused.
TEST_P(Formats, ChannelMessages) {
  if (GetParam() == "v1" || GetParam() == "v2") {
    for (const char* name : {"describe.request", "fetch.request"})
      EXPECT_EQ(ParseRequest(AsBytes(Read(name))).error().hint,
                "run the same release on all corporate-side nodes");
    return;
  }
  const auto describe = std::get<DescribeRequest>(ParseRequest(AsBytes(Read("describe.request"))).value());
  EXPECT_EQ(describe.mirror, mirror.name);
  const auto fetch = std::get<FetchRequest>(ParseRequest(AsBytes(Read("fetch.request"))).value());
  EXPECT_EQ(std::tie(fetch.run, fetch.from, fetch.until, fetch.wait), std::tuple(log_run, from, to, 1s));
  EXPECT_EQ(fetch.statement.value().shown.lsn, to);

  const Catalog catalog = Catalog::Parse(AsBytes(Read("catalog.reply"))).value();
  ExpectBeacon(Beacon::Parse(catalog.beacons.at(0).beacon, mirror.keys.verifier).value());
  EXPECT_EQ(HeldLog(catalog.runs, system_id), Intervals(Interval(from, to)));
  EXPECT_TRUE(catalog.Find(copy_run) && catalog.Find(copy_run)->CompleteCopy());
  EXPECT_EQ(catalog.testimony.value().first_hand.value().served.lsn, to);
}

INSTANTIATE_TEST_SUITE_P(Pinned, Formats, ::testing::ValuesIn(Versions()),
                         [](const auto& info) { return info.param; });

// samples.cc has the values.
class Samples : public Formats {
 protected:
  static constexpr const char* kTable = "base/5/16384";

  Bytes State(const char* name) const { return LoadState(RealDisk(), samples / name).value().value(); }
  Beacon BeaconIn(const char* name) const {
    return Beacon::Parse(AsBytes(Read(samples / name)), mirror.keys.verifier).value();
  }

  const Path samples = root / "samples";
  const Path database = DatabaseDirectory(samples, 1);
  const Workshop workshop{RealDisk(), samples};
  const CopyListing listing{{{"backup_label", 61}, {"global/pg_control", 62}}, {"base/5"}};
};

TEST_P(Samples, LedgerAndSentFiles) {
  const Ledger ledger = Ledger::Parse(State("ledger")).value();
  EXPECT_EQ(std::tie(ledger.copies.redo, ledger.life, ledger.skipped_to), std::tuple(11U, 12U, 13U));
  const SentFiles sent = SentFiles::Parse(State("sent-files")).value();
  EXPECT_EQ(std::tie(sent.run, sent.bytes, sent.base), std::tuple(21U, 22U, 23U));
  EXPECT_THAT(sent.pages, ElementsAre(Pair(kTable, 24)));
  EXPECT_THAT(sent.directories, ElementsAre(Pair("base/5", 25), Pair("base/5/PG_VERSION", 26)));
}

TEST_P(Samples, DigestsOfShippedSegments) {
  const std::vector<DigestLog::Entry> entries = DigestLog(RealDisk(), samples).Load().value();
  ASSERT_EQ(entries.size(), 2);
  for (Lsn end = 1 << 20; const DigestLog::Entry& entry : entries) {
    EXPECT_EQ(std::tie(entry.system_id, entry.time, entry.point.timeline, entry.point.lsn),
              std::tuple(31U, began, 32U, end));
    end += 1 << 20;
  }
}

TEST_P(Samples, BeaconsWithAndWithoutAPrimary) {
  const Beacon idle = BeaconIn("idle.beacon");
  EXPECT_FALSE(idle.plant);
  EXPECT_EQ(std::tie(idle.boot, idle.last_life, idle.shipped_run), std::tuple(42U, 43U, 44U));
  const Beacon streaming = BeaconIn("streaming.beacon");
  EXPECT_EQ(streaming.shipped_run, 44);
  const Beacon::Plant plant = streaming.plant.value();
  EXPECT_EQ(std::tie(plant.life, plant.clock, plant.inventory), std::tuple(46U, began + 62s, 47U));
}

TEST_P(Samples, FindingsShowTheDelayOfAnotherMachinesBeacon) {
  const Bytes findings = State("findings");
  ByteReader in(findings);
  const Duration offset = ClockOffset::Read(in).value;
  const DelayGauge gauge = DelayGauge::Restore(in, offset);
  EXPECT_TRUE(in.ok() && in.rest().empty());
  Beacon spares = BeaconIn("streaming.beacon");
  ++spares.boot;
  // It is 5 s late. The landmark allows for drift, and is stored rounded down to 50 ms.
  EXPECT_EQ(gauge.HandOver(spares).Measure(spares, kStart + 7s, spares.time), 4950ms);
}

TEST_P(Samples, NotesOfAReseedForAGap) {
  EXPECT_EQ(MirrorNotes::Load(RealDisk(), samples).value(),
            (MirrorNotes{.order = ReseedOrder{ReseedOrder::kOnlyForGap}, .reseeded_at = began}));
}

TEST_P(Samples, ProgressAndItsBranch) {
  const Workshop::Notes notes = workshop.Load().value();
  EXPECT_EQ(std::tie(notes.patching, notes.summed, notes.in_service), std::tuple(false, true, true));
  const Branch branch = notes.branch.value();
  EXPECT_EQ(branch.proven_until, 52U);
  EXPECT_THAT(branch.histories, ElementsAre(Pair(2, "history")));
  EXPECT_EQ(ParseInventory(branch.inventory).value(),
            (Inventory{.zone_grids = 3, .rule_zones = {"EST5EDT"}, .abbreviations = {{"India", "IST"}}}));
}

TEST_P(Samples, SumsOfWhichTheLaterPrevail) {
  const CopySums sums = SumsFile::Open(workshop.sums()).value().found();
  PieceSums pieces;
  pieces.Set(kTable, 0, 63);
  pieces.Set(kTable, 1, 65);
  EXPECT_TRUE(sums.pieces == pieces);
  EXPECT_EQ(sums.listing, listing);
}

TEST_P(Samples, APatchThatRetouches) {
  CopyParser parser;
  parser.Add(AsBytes(Read(workshop.patch())));
  const CopyPiece piece{.path = kTable,
                        .file_bytes = 3 * kPageBytes,
                        .left_out = 0b111,
                        .all_visible = 0b001,
                        .digest = {66},
                        .retouched = 0b110};
  EXPECT_EQ(parser.Next().value(), CopyRecord(piece));
  EXPECT_EQ(parser.Next().value(), CopyRecord(listing));
}

TEST_P(Samples, PagesInDoubt) {
  const ProofNotes notes = ProofNotes::Load(RealDisk(), samples).value();
  EXPECT_EQ(notes.pass_pages, 74);
  const Disputes disputes = Disputes::Parse(notes.disputes);
  EXPECT_THAT(disputes.Doubted(), ElementsAre(Pair(kTable, Intervals(Interval(128, 129)))));
  EXPECT_EQ(disputes.Encode(), notes.disputes) << "something that a witness said was lost";
  EXPECT_THAT(LoadWithheld(PgdataOf(database)).value(),
              ElementsAre(Pair(kTable, Intervals(Interval(81, 83)))));

  const Evidence sibling = Evidence::Parse(AsBytes(Read(samples / "digest.reply"))).value();
  EXPECT_EQ(sibling.mirror, "south");
  const PageReading page = sibling.reading.pages.at(0).value();
  EXPECT_EQ(std::tie(page.lsn, page.sound, page.replayed, page.grouped),
            std::tuple(5000U, true, true, false));
}

// Only a database in service reads all of these, so the writers must also give the same again.
TEST_P(Samples, KeeperAndHeritage) {
  const std::string keeper = Read(database / "keeper");
  const std::string heritage = Read(database / "heritage");
  ASSERT_TRUE(NoteKeeper(database, "north", 1));
  EXPECT_EQ(Read(database / "keeper"), keeper);
  ASSERT_TRUE(NoteKeeper(database, "south", 1));
  EXPECT_FALSE(exists(database / "heritage"));
  ASSERT_TRUE(NoteKeeper(database, "north", 85) && MarkInherited(database));
  EXPECT_EQ(Read(database / "keeper"), keeper);
  EXPECT_EQ(Read(database / "heritage"), heritage);
}

TEST_P(Samples, Revocations) {
  const RightsReport report{{{5, Securable::kRelation, 16384}, {91, {{Right::kUse, 92, 93}}}},
                            {kEndOfReport, {94}}};
  const Sources sources({}, mirror.keys.verifier, {});
  EXPECT_EQ(ReceiversWal(mirror, sources, 0, database / "revocations", {}).TakeRights(), report);
}

INSTANTIATE_TEST_SUITE_P(Pinned, Samples, ::testing::ValuesIn(Versions("samples")),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace pgdiode
