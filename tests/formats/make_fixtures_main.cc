// Makes one set of format fixtures with the real code. README.md says when, and what each file is.
#include <fstream>

#include "cli/export_draft.h"
#include "cli/media.h"
#include "codec/packing/pack_wal.h"
#include "mirror/follower.h"
#include "mirror/succession.h"
#include "ops/node/data_dir.h"
#include "ops/node/key_watch.h"
#include "pagestore/page_map_file.h"
#include "pagestore/stamps.h"
#include "past/plant/gather.h"
#include "pgformat/inventory.h"
#include "sender/link.h"
#include "tests/fakes/fake_plant.h"
#include "tests/fixtures/node_fixture.h"
#include "tests/fixtures/wire_fixture.h"
#include "tests/formats/capture.h"
#include "tests/formats/samples.h"

namespace pgdiode {
namespace {

namespace fs = std::filesystem;

constexpr Lsn kRevokedAt = 0x1234;

// Leaves a key in each state: plant keys that are former or revoked, in force and waiting, and two channel
// keys of which one is revoked.
Result<> ChangeKeys(const Site& site, Json& expected) {
  const Path senders = site.path() / "h1.sender.key";
  const Path receivers = site.path() / "h1.receiver.key";
  const KeyFile first = TRY(KeyFile::Read(receivers));
  fs::copy_file(site.path() / "h1.mirror.key", site.path() / "outdated.mirror.key");
  TRY(RotatePlantKey(senders));
  TRY(Enrol(site.path() / "h1.enrolment", site.path()));
  TRY(ActivatePlantKey(senders));
  TRY(RevokeKey(receivers, first.plant[0].id(), {kSystem, kRevokedAt}, {kSystem, 0x5678}));
  fs::copy_file(site.path() / "h1.auditor.key", site.path() / "forked.auditor.key");
  TRY(RevokeKey(receivers, first.plant[0].id(), {kSystem, kRevokedAt}));
  TRY(RotateChannelKey(receivers));
  for (const ChannelKey& key : TRY(RevokeKey(receivers, first.channel[0].id, {})).keys.channel)
    expected["channel_keys"].push_back(FormatKeyId(key.id));
  for (const PlantKey& key : TRY(RotatePlantKey(senders)).keys.plant)
    expected["plant_keys"].push_back(FormatKeyId(key.id()));
  expected["revoked_at"] = FormatLsn(kRevokedAt);
  return {};
}

// Writes what every node has: `owner`, `keys` and `logbook`.
Result<> Claim(const NodeConfig& config) {
  TRY(ClaimDataDir(config));
  TRY(KeyWatch::Start(config));
  return {};
}

// A fake plant, a sender and a receiver on a link that loses nothing, with a clock of their own.
class Diode {
 public:
  Diode(const SenderConfig& sending, const ReceiverConfig& receiving)
      : sender_(Sender::Open(RealDisk(), sending.settings, *sending.keys.link, *sending.keys.signer,
                             RandomNumber, now_)
                    .value()),
        receiver_(Receiver::Open(RealDisk(), receiving.settings, *receiving.keys.link,
                                 receiving.keys.verifier, now_)
                      .value()),
        link_(sending.settings.budget) {
    link_.Attach(sender_->transmitter());
  }

  Result<> Run(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) {
      if (!source_) {
        source_ = TRY(plant_.Connect());
        TRY(sender_->log().Attach(*source_, wall()));
      }
      TRY(sender_->log().Take(*source_, TRY(source_->Read(now_)), now_, wall()));
      if ((now_ - kStart) % Sender::kTick == 0s) {
        sender_->Announce(now_, wall());
        sender_->Maintain(now_);
        receiver_->Maintain(now_);
      }
      sender_->transmitter().Prepare(now_);
      Datagrams out;
      link_.Poll(now_, out);
      for (const ByteView datagram : out.Views()) {
        capture_.push_back({now_ - kStart, Copy(datagram)});
        receiver_->Take({&datagram, 1}, now_, wall());
      }
    }
    return {};
  }

  Result<> SendCopy(ByteView archive) {
    CopyShipper copy(sender_->yard(), wall());
    plant_.SwitchSegment();
    TRY(copy.Begin({plant_.layout(), plant_.wal().timeline(), plant_.flushed(), archive.size()},
                   {.pieces = true}));
    TRY(copy.Add(archive, now_));
    for (const Lsn end = plant_.Commit(); !TRY(copy.Finish(end, now_));) TRY(Run(10ms));
    return {};
  }

  WallTime wall() const { return kNoon + (now_ - kStart); }
  Instant now() const { return now_; }
  FakePlant& plant() { return plant_; }
  Sender& sender() { return *sender_; }
  Receiver& receiver() { return *receiver_; }
  const std::vector<Captured>& capture() const { return capture_; }

 private:
  Instant now_ = kStart;
  FakePlant plant_;
  std::unique_ptr<LogSource> source_;
  const std::unique_ptr<Sender> sender_;
  const std::unique_ptr<Receiver> receiver_;
  Link link_;
  std::vector<Captured> capture_;
};

// The log has a first part and, three and a half seconds later, a second, so that one blend holds both. The
// second is the larger, since it decides the size of that blend.
Result<> Transmit(const Site& site, Diode& diode, Json& expected) {
  FakePlant& plant = diode.plant();
  plant.Failover(plant.Commit());  // For a timeline with a history.
  plant.SwitchSegment();
  const Lsn from = plant.flushed();
  const std::string inventory =
      EncodeInventory({.version = 150004, .superuser = "postgres", .extensions = {{"plpgsql", "1.0"}}});
  diode.sender().NotePlant(inventory, 1000, 2000);
  plant.Fill(6000, 60);
  TRY(diode.Run(300ms));
  const Bytes archive = Noise(1500, 1);
  TRY(diode.SendCopy(archive));
  TRY(diode.Run(kStart + 3500ms - diode.now()));
  expected["second_part"] = plant.flushed();
  plant.Fill(16'000, 60);
  TRY(diode.Run(6s));

  site.Write("plant.wal", AsText(plant.wal().Read(from, plant.flushed())));
  site.Write("copy.bytes", AsText(archive));
  const Ledger ledger = diode.sender().ledger();
  expected.update({{"system_id", plant.layout().system_id},
                   {"segment_bytes", plant.layout().segment_bytes},
                   {"page_bytes", plant.layout().page_bytes},
                   {"timeline", plant.wal().timeline()},
                   {"history", plant.wal().HistoryFile(plant.wal().timeline())},
                   {"from", from},
                   {"to", plant.flushed()},
                   {"log_run", ledger.run},
                   {"copy_run", ledger.last_copy},
                   {"began_us", kNoon.time_since_epoch() / 1us},
                   {"link_bytes_per_second", 1e6}});
  return {};
}

// Leaves just enough of each code to rebuild everything, and only blends of several parts.
std::vector<Captured> Thinned(const std::vector<Captured>& capture, const KeyRing& link_keys) {
  PacketOpener opener(link_keys);
  std::set<RunId> plain;
  std::map<std::tuple<PacketType, RunId, uint32_t, uint32_t>, uint32_t> seen;
  std::vector<Captured> kept;
  for (const Captured& captured : capture) {
    const Packet packet = opener.Open(captured.datagram).value();
    const SymbolRange& range = packet.range;
    if (packet.type == PacketType::kRecipe && Recipe::Parse(packet.payload, range).value().parts.size() == 1)
      plain.insert(range.segment.run);
    const uint32_t before = seen[{packet.type, range.segment.run, range.first, range.count}]++;
    const bool needed =
        packet.type == PacketType::kFragment ? packet.id < 2 * range.count : before < range.count + 1;
    if (packet.type == PacketType::kBeacon || (needed && !plain.contains(range.segment.run)))
      kept.push_back(captured);
  }
  return kept;
}

// What a mirror knows of its standby's files: a whole manifest, a batch of changes to it, and the stamps.
Result<> RecordFiles(const Path& pgdata, const Json& expected) {
  const Lsn to = expected["to"];
  Manifest manifest({expected["system_id"], expected["from"]});
  PageMapFile file(RealDisk(), pgdata);
  TRY(file.Create(manifest));
  manifest.Apply(effect::Whole{"global/pg_filenode.map", AsBytes("map")}, expected["second_part"]);
  manifest.Advance(expected["second_part"]);
  TRY(file.Save(manifest));
  manifest.Apply(effect::Fork{"base/1/2"}, to);
  manifest.Apply(effect::Page{.path = "base/1/2", .index = 1, .whole = true}, to);
  manifest.Advance(to);
  TRY(file.Save(manifest));
  return CheckNotes{.stamps = {{"base/1/2", {3, 4, 5}}}, .settled = to, .scrub_ended = kNoon}.Save(RealDisk(),
                                                                                                   pgdata);
}

// A mirror follows the receiver, and tells it what it has shown.
Result<> Mirror(const Site& site, const MirrorConfig& config, Diode& diode, const Json& expected) {
  const RunId run = expected["log_run"];
  const Lsn from = expected["from"];
  const Path directory = DatabaseDirectory(config.data_dir, 1);
  TRY(RealDisk().MakeDirectories(directory));
  TRY(Follower::Create(RealDisk(), directory,
                       {.layout = diode.plant().layout(),
                        .copy = expected["copy_run"],
                        .pinned_until = expected["second_part"],
                        .legs = {{run, from}},
                        .first_timeline = expected["timeline"],
                        .tip = {{0, from}}}));
  const auto follower = TRY(Follower::Open(RealDisk(), directory, config.keys.verifier));
  TRY(RealDisk().MakeDirectories(directory / "pgdata"));
  TRY(Origin::Of(follower->branch()).Save(RealDisk(), directory / "pgdata"));
  TRY(RecordFiles(directory / "pgdata", expected));
  const FetchRequest fetch{
      run, from, expected["to"], 1s, {{config.name, {kNoon, expected["system_id"], expected["to"], run}, 1}}};
  Spool::Cursor cursor;
  TRY(follower->Offer(TRY(diode.receiver().Fetch(fetch, cursor))));
  TRY(follower->Maintain(from));
  TRY((MirrorNotes{.order = ReseedOrder(), .reseeded_at = kNoon}.Save(RealDisk(), config.data_dir)));

  const DescribeRequest describe{config.name};
  site.Write("describe.request", AsText(EncodeRequest(describe)));
  site.Write("fetch.request", AsText(EncodeRequest(fetch)));
  site.Write("catalog.reply", AsText(diode.receiver().Describe(describe, diode.now()).Encode()));
  diode.receiver().Maintain(diode.now() + 1min);
  return {};
}

Result<> GatherForPlant(Diode& diode, const Keys& keys, const Path& out) {
  const FrameReader fetch = [&](const FetchRequest& request) {
    Spool::Cursor cursor;
    return diode.receiver().Fetch(request, cursor);
  };
  const auto draft = TRY(ExportDraft::Begin(keys, out));
  TRY(Gather(
      {.receivers = {{diode.receiver().Describe({}, diode.now()), fetch}}}, keys.verifier,
      [](uint64_t) { return Result<>(); }, [&](const Frame& frame) { return draft->Add(frame); }));
  return draft->Finish();
}

// The fake plant's rows are too plain to need every kind of column.
Result<> PackRealWal(const Site& site, Json& expected) {
  const PostgresServer server;
  server.Sql("CREATE TABLE t (tag int, ts bigint, value float8, note text); CREATE INDEX ON t (ts)");
  server.Sql("SELECT pg_switch_wal()");
  server.Sql(
      "INSERT INTO t SELECT g * 7 % 50, 9 * g, sin(g), repeat('x', g / 50) FROM generate_series(1, 150) g");
  const Lsn end = TRY(ParseLsn(server.Sql("SELECT pg_switch_wal()")));
  const WalLayout layout;
  const Lsn start = layout.SegmentStart(end);
  const std::string wal =
      TRY(RealDisk().ReadFile(server.data_directory() / "pg_wal" / layout.FileName(1, start)))
          .substr(0, end - start);
  site.Write("postgres.wal", wal);
  site.Write("postgres.packed", AsText(TRY(PackAsTables(layout, start, AsBytes(wal)))));
  expected["postgres_from"] = start;
  return {};
}

Result<> MakeFixtures(const Path& directory) {
  if (fs::exists(directory))
    return Fail(directory.string() + " exists already",
                "fixtures are never made again, so name a new directory");
  const Site site;
  Json expected;
  TRY(ChangeKeys(site, expected));
  const Path senders_file =
      site.Write("sender.toml", Replaced(Replaced(kSenderSample, "800", "16"), " password=hunter2", ""));
  const SenderConfig sending = TRY(LoadSenderConfig(senders_file));
  const ReceiverConfig receiving = TRY(LoadReceiverConfig(site.Write("receiver.toml", kReceiverSample)));
  const MirrorConfig mirroring = TRY(LoadMirrorConfig(site.Write("mirror.toml", kMirrorSample)));
  TRY(Claim(sending));
  TRY(Claim(receiving));
  TRY(Claim(mirroring));

  Diode diode(sending, receiving);
  TRY(Transmit(site, diode, expected));
  TRY(Mirror(site, mirroring, diode, expected));
  TRY(Export(senders_file, Interval(expected["from"].get<Lsn>(), expected["to"].get<Lsn>()), {},
             site.path() / "log.export"));
  TRY(GatherForPlant(diode, mirroring.keys, site.path() / "for-plant.export"));
  TRY(WriteSamples(site.path() / "samples", sending, mirroring));
  TRY(WriteSamplesOfV6(site.path() / "samples/since-v6", sending));
  TRY(WriteSamplesOfV7(site.path() / "samples/since-v7", sending));
  TRY(PackRealWal(site, expected));
  site.Write("link.capture", AsText(EncodeCapture(Thinned(diode.capture(), *receiving.keys.link))));
  site.Write("expected.json", Dump(expected, 2));
  fs::remove_all(receiving.data_dir / "scratch");
  fs::copy(site.path(), directory, fs::copy_options::recursive);
  return {};
}

}  // namespace
}  // namespace pgdiode

int main(int argc, char** argv) {
  const auto made =
      argc == 2 ? pgdiode::MakeFixtures(argv[1]) : pgdiode::Fail("usage: make_fixtures NEW-DIRECTORY");
  if (!made) fmt::print(stderr, "{}\n", made.error().Text());
  return made ? 0 : 1;
}
