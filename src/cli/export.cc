#include "cli/commands.h"
#include "cli/lsn_ranges.h"
#include "cli/media.h"
#include "cli/media_history.h"
#include "cli/progress.h"
#include "link/spool/export_file.h"
#include "ops/node/config.h"
#include "sender/wal_files.h"

namespace pgdiode {
namespace {

constexpr Duration kShippingWait = 10s;

using Emit = std::function<Result<>(const Frame&)>;

// Upwards, since a full receiver takes an import only as it is read. Where runs overlap, the newest is taken.
Result<> FromSpool(PlantLog log, const Interval& range, const Emit& emit) {
  TRY(log.CompareRuns(range));
  Spool::Cursor cursor;
  Intervals missing = log.Lacks(range);
  for (Lsn at = range.lower(); at < range.upper() && missing.empty();) {
    const RunId run =
        std::ranges::find_if(log.runs(), [&](const RunSummary& any) { return Holds(any.held, at); })->run;
    if (const auto frame = TRY(log.spool().Read(run, at, cursor))) {
      TRY(emit(*frame));
      at = frame->header().end;
      continue;
    }
    // It has rotted. An older run may stand in, which so far nothing has had to compare.
    const Interval rest(at, range.upper());
    log.NoteLost(run, at);
    TRY(log.CompareRuns(rest));
    missing = log.Lacks(rest);
  }
  if (missing.empty()) return {};
  return Fail(fmt::format("the spool does not hold WAL from {}", FormatLsnRanges(missing)),
              "on the plant side, add --wal-dir with the plant's WAL archive or the primary's pg_wal");
}

Result<> FromFiles(const NodeConfig& sender, const Path& wal_dir, const Interval& range, const Emit& emit) {
  // The range may end with what the primary has only just written.
  for (const Instant deadline = Now() + kShippingWait;; std::this_thread::sleep_for(100ms)) {
    const PlantLog log = TRY(PlantLog::OfSender(sender));
    const ShippedLog shipped = TRY(log.Shipped());
    if (!TRY(shipped.point_from(range.upper())) && Now() < deadline) continue;
    return FrameWalFiles(RealDisk(), wal_dir, range, shipped,
                         RunWriter(std::max<RunId>(RandomNumber(), 1), {}, *sender.keys.signer), WallNow(),
                         emit);
  }
}

// That of the plant key in use, as far as this side can tell.
Result<Secret> SealingKey(const Path& key_file) {
  const KeyFile keys = TRY(KeyFile::Read(key_file));
  if (const PlantKey* signing = keys.Signing()) return *signing->ExportKey();
  const auto newest = std::find_if(keys.plant.rbegin(), keys.plant.rend(),
                                   [](const PlantKey& key) { return key.link.has_value(); });
  if (newest != keys.plant.rend()) return *newest->ExportKey();
  return Fail("every plant key is revoked, so there is none to seal an export with", "enrol a new one first");
}

}  // namespace

Result<> Export(const Path& config, const Interval& range, const Path& wal_dir, const Path& out) {
  const bool on_plant = TRY(ConfiguredRole(config)) == Role::kSender || !wal_dir.empty();
  const auto receiver = on_plant ? std::nullopt : std::optional(TRY(LoadReceiverConfig(config)));
  const NodeConfig node = receiver ? NodeConfig(*receiver) : NodeConfig(TRY(LoadSenderConfig(config)));
  const Secret key = TRY(SealingKey(node.keys.file));
  Disk& disk = RealDisk();
  if (disk.Exists(out)) return Fail(out.string() + " exists already", "choose another name");
  const Path draft = out.string() + ".part";
  TRY(disk.Remove(draft));
  const auto file = TRY(disk.Open(draft, Disk::Mode::kWrite));
  uint64_t size = 0;
  const auto append = [&](ByteView bytes) {
    return file->Write(std::exchange(size, size + bytes.size()), bytes);
  };

  const auto written = [&]() -> Result<> {
    ExportWriter writer(node.keys.verifier.historian(), key);
    TRY(append(writer.heading()));
    Progress progress("Exporting WAL", length(range));
    uint64_t done = 0;
    const Emit emit = [&](const Frame& frame) {
      progress.Show(done += frame.header().end - frame.header().start);
      return append(writer.Add(frame));
    };
    TRY(wal_dir.empty()
            ? FromSpool(TRY(receiver ? PlantLog::OfReceiver(*receiver) : PlantLog::OfSender(node)), range,
                        emit)
            : FromFiles(node, wal_dir, range, emit));
    TRY(append(writer.End()));
    TRY(file->Sync());
    TRY(disk.Rename(draft, out));
    return disk.SyncDirectory(std::filesystem::absolute(out).parent_path());
  }();
  if (!written) std::ignore = disk.Remove(draft);
  TRY(written);
  fmt::print(
      "Wrote WAL from {} to {} ({} bytes). It is signed and sealed, so keep it apart from the key files.\n",
      FormatLsnRanges(Intervals(range)), out.string(), size);
  return {};
}

Action DeclareExport(CLI::App& app) {
  const auto* config = AddConfigOption(app, "sender's or a receiver's");
  const RangeOptions range(app);
  range.from->required();
  const auto* wal_dir =
      app.add_option("--wal-dir", "Read PostgreSQL's WAL files here, and not the spool (plant side)")
          ->type_name("DIR");
  const auto* out = app.add_option("--out", "The file to write")->required()->type_name("FILE");
  return [=]() -> Result<> { return Export(Value(config), TRY(range.Parse()), Value(wal_dir), Value(out)); };
}

}  // namespace pgdiode
