// The samples that first stand in v7. since_v7_test.cc knows their values.
#include <fmt/printf.h>

#include "cli/disk_writer.h"
#include "link/channel/messages.h"
#include "link/wire/express_report.h"
#include "link/wire/packet.h"
#include "pagestore/page_map_publisher.h"
#include "pagestore/waypoint.h"
#include "pgext/shared/hub_login.h"
#include "pgformat/inventory.h"
#include "sender/ledger.h"
#include "site/applied_record.h"
#include "site/serial.h"
#include "tests/fixtures/site_sample.h"
#include "tests/formats/history_sample.h"
#include "tests/formats/patched_vault_sample.h"
#include "tests/formats/samples.h"

namespace pgdiode {
namespace {

Result<> Write(const Path& file, ByteView bytes) { return RealDisk().ReplaceFile(file, AsText(bytes)); }

Result<> OfDoubts(const Path& directory, const Signer& signer) {
  const Rival known{{{{"host", "db1"}, {"port", "5432"}}, 303}, ServerHistory{304, {{1, 0, 305}}}};
  const Ledger ledger{.copies = {.passes = {301}, .on_disks = true},
                      .contest = {302, "db1 and db2", {known, {{{{"host", "db2"}}, 306}}}},
                      .earlier_doubts = {307, 308}};
  TRY(ledger.Save(RealDisk(), directory));

  const Beacon beacon{.run = 311,
                      .plant = Beacon::Plant{.life = 312},
                      .machine = 313,
                      .spare_machine = 314,
                      .doubt = {315, "db1 and db2", {316, 317}}};
  TRY(Write(directory / "doubting.beacon", beacon.Sign(signer)));

  Catalog catalog{.roll = Roll().Naming({311, 312}, {}, kNoon, beacon),
                  .disk = 321,
                  .borrowed_bytes = 322,
                  .importing = {323}};
  catalog.roll.NoteMachines(beacon);
  catalog.roll.NoteDoubted({324, 325});
  Beacon later = beacon;
  later.doubt = {326};
  catalog.roll.NoteDoubt(later);
  return Write(directory / "watch.part", WatchPart{false, 327, 328us, catalog}.Encode());
}

Result<> OfRightsAndInventory(const Path& directory, const Keys& keys) {
  const ExpressReport report{
      {331, 332},
      {{{0, Securable::kRoleVersion, 333}, {334, {{Right::kUse, 335, 336}}}},
       {{5, Securable::kDrop, 16390}, {337, {Listing({5, Securable::kRelation, 16390})}}},
       {{5, Securable::kLargeObjectOwners, 4096},
        {338, {{Right::kOwn, 339, 340}, {Right::kPresent, 1, 2}}}}}};
  const Bytes bytes = report.Sign(*keys.signer);
  Bytes datagram;
  PacketSealer(*keys.link, {}).Seal({PacketType::kExpress, {report.name, 0, 1, 1024}, 0, bytes}, datagram);
  TRY(Write(directory / "express.packet", datagram));
  TRY(Write(directory / "express.request", EncodeRequest(ExpressRequest{341})));
  TRY(Write(directory / "express.reply", ExpressReply{342, {bytes}}.Encode()));
  return RealDisk().ReplaceFile(directory / "inventory",
                                EncodeInventory({.all_packages = true,
                                                 .format_digests = {{"de_DE", "343"}},
                                                 .settings_changed_after = 344,
                                                 .settings_changed_by = 345}));
}

Frame FrameOfCopy(const Signer& signer, RunId run, const CopyBasis& basis) {
  const FrameBody body({}, AsBytes(fmt::format("pass {}", run)));
  const SymbolRange place{{run, 0}, 0, body.Symbols(kMinSymbolSize), kMinSymbolSize};
  FrameHeader header{FrameKind::kCopy, place, kSystem, 0, body.content_size(), kNoon, 350, 1};
  basis.PutIn(header);
  return Frame::Sign(header, body, signer);
}

// The export is interrupted twice. Its second pass builds on the first, and has not ended.
Result<> OfDisks(const Path& directory, SenderConfig sender) {
  sender.data_dir = directory;
  TRY(RealDisk().MakeDirectories(directory / "disk"));
  for (const auto& [run, basis] : {std::pair(351, CopyBasis{true}), {352, CopyBasis{true, 351, 8}}}) {
    const auto writer = TRY(DiskWriter::Open(sender, {directory / "disk"}, [](RunId, uint64_t) {}));
    TRY(writer->Add(FrameOfCopy(*sender.keys.signer, run, basis)));
    TRY(writer->SyncSoon());
  }
  return {};
}

Result<> OfChannel(const Path& directory, const Signer& signer) {
  const FetchRequest lease{.run = 361,
                           .waiting_until = 362,
                           .builder = "m1",
                           .mode = FetchRequest::Mode::kOnward,
                           .linger = 363us};
  TRY(Write(directory / "lease.request", EncodeRequest(lease)));
  const std::vector frames{FrameOfCopy(signer, 361, {true})};
  TRY(Write(directory / "lease.part", ReplyPart{false, true, 364, {{365us, 366us}}}.Encode(frames)));
  TRY(Write(directory / "watch.request", EncodeRequest(WatchRequest{367us, 368, {"m1"}})));
  TRY(Write(directory / "seed.request", EncodeRequest(SeedRequest{})));
  const std::string kind = fmt::format("{}{}{}{}", kRoutedSession, kStrictRoute, kPastRoute, kLoggedRoute);
  return RealDisk().ReplaceFile(directory / "route.login", fmt::sprintf(kHubOptionsToPrint, kind, 0x369, "61",
                                                                        "62", "63", "-c jit=off"));
}

// The standby makes the images and the header, and the mirror writes the journal.
Result<> OfWaypoint(const Path& pgdata) {
  TRY(RealDisk().MakeDirectories(pgdata / "pg_wal"));
  Manifest manifest;
  const auto publisher = TRY(PageMapPublisher::Make({}, manifest.blocks()));
  WaypointBoard& board = publisher->shared().waypoints();
  board.capacity = 8;
  board.Continue(400, 400);
  Bytes page(kPageBytes);
  MakeBlankPage(page, 0);
  StoreNative<uint32_t>(page, sizeof(uint32_t), 371);
  CHECK(board.Push({1663, 5, 16384, 0, 372}, 410, AsText(page).data()));
  board.PushLate({1663, 5, 16384, 2, 373}, 400, AsText(page).data());
  board.logged_to = 410;
  TRY(ImageJournalWriter(RealDisk(), pgdata, board, [] { return UINT64_MAX; }).Drain(/*sync=*/true));
  Bytes header(sizeof(WaypointHeader));
  StoreNative(header, 0, WaypointHeader{0, WaypointHeader::kVersion, 392, 400, 376, 410});
  StoreNative(header, 0, Crc32c(ByteView(header).subspan(sizeof(uint32_t))));
  return Write(pgdata / kWaypointPath, header);
}

// The mirror's note of how long a history's list is.
Result<> OfHistory(const Path& directory) {
  const history::Config config{directory / "history", directory / "history.heads"};
  const auto lock = TRY(history::LockToWrite(config.directory));
  return TRY(history::Shelf::Open(config, "readings")).Begin(history::sample::Readings());
}

Result<> OfSite(const Path& directory) {
  const SitePlan plan = TRY(SitePlan::Parse(WithSerial(kSiteSample, 381), "/etc/pgdiode/site.toml"));
  TRY(RealDisk().ReplaceFile(directory / "site.toml", plan.text));
  return AppliedRecord::Change({.state_dir = directory / "site"}, [&](AppliedRecord& record) {
    record.Note(plan);
    return Result<>();
  });
}

}  // namespace

Result<> WriteSamplesOfV7(const Path& directory, const SenderConfig& sender) {
  TRY(RealDisk().MakeDirectories(directory));
  TRY(OfDoubts(directory, *sender.keys.signer));
  TRY(OfRightsAndInventory(directory, sender.keys));
  TRY(OfDisks(directory, sender));
  TRY(OfChannel(directory, *sender.keys.signer));
  TRY(OfWaypoint(directory / "pgdata"));
  TRY(vault::WritePatchedVault(vault::TestStore(RealDisk(), directory / "vault")));
  TRY(OfHistory(directory));
  return OfSite(directory);
}

}  // namespace pgdiode
