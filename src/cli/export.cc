#include "cli/commands.h"
#include "cli/lsn_ranges.h"
#include "cli/media.h"
#include "cli/progress.h"
#include "link/spool/export_file.h"
#include "ops/node/config.h"
#include "sender/wal_files.h"

namespace pgdiode {
namespace {

using Emit = std::function<Result<>(const Frame&)>;

// Where runs overlap, the newest is taken.
Result<> FromSpool(const NodeConfig& node, const Interval& range, const Emit& emit) {
  if (!RealDisk().Exists(node.data_dir / "spool")) return Fail(node.data_dir.string() + " has no spool");
  const auto spool = TRY(Spool::Open(RealDisk(), node.data_dir / "spool", node.keys.verifier));
  std::vector<RunSummary> runs = spool->Runs();
  std::erase_if(runs, [](const RunSummary& run) { return run.facts.is_copy; });
  std::sort(runs.begin(), runs.end(),
            [](const RunSummary& a, const RunSummary& b) { return a.facts.time > b.facts.time; });
  Intervals missing(range);
  Spool::Cursor cursor;
  for (const RunSummary& run : runs) {
    for (const Interval& part : run.held& missing) {
      for (Lsn at = part.lower(); at < part.upper();) {
        const auto frame = TRY(spool->Read(run.run, at, cursor));
        if (!frame) break;
        TRY(emit(*frame));
        at = frame->header().end;
        missing.subtract(Interval(frame->header().start, at));
      }
    }
  }
  if (missing.empty()) return {};
  return Fail(fmt::format("the spool does not hold WAL from {}", FormatLsnRanges(missing)),
              "on the plant side, add --wal-dir with the plant's WAL archive or the primary's pg_wal");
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
  const NodeConfig node =
      on_plant ? NodeConfig(TRY(LoadSenderConfig(config))) : NodeConfig(TRY(LoadReceiverConfig(config)));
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
    TRY(wal_dir.empty() ? FromSpool(node, range, emit)
                        : FrameWalFiles(disk, wal_dir, range,
                                        RunWriter(std::max<RunId>(RandomNumber(), 1), {}, *node.keys.signer),
                                        WallNow(), emit));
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
