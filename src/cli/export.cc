#include <charconv>

#include "cli/commands.h"
#include "cli/export_draft.h"
#include "cli/for_plant.h"
#include "cli/lsn_ranges.h"
#include "cli/media.h"
#include "cli/media_history.h"
#include "cli/progress.h"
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

// A running server's pg_wal has only its own files, unlike a backup's. It may be a link, so none is followed.
bool IsServersOwn(const Path& wal_dir) {
  const Path given = (absolute(wal_dir) / "").lexically_normal().parent_path();
  return given.filename() == "pg_wal" && RealDisk().Exists(given.parent_path() / "postmaster.pid");
}

Result<> FromFiles(const NodeConfig& sender, const Path& wal_dir, bool trust_archive, const Interval& range,
                   const Emit& emit) {
  // The range may end with what the primary has only just written.
  for (const Instant deadline = Now() + kShippingWait;; std::this_thread::sleep_for(100ms)) {
    const PlantLog log = TRY(PlantLog::OfSender(sender));
    ShippedLog shipped = TRY(log.Shipped());
    shipped.trusts_files = trust_archive || IsServersOwn(wal_dir);
    if (!TRY(shipped.point_from(range.upper())) && Now() < deadline) continue;
    return FrameWalFiles(RealDisk(), wal_dir, range, shipped,
                         RunWriter(std::max<RunId>(RandomNumber(), 1), {}, *sender.keys.signer), WallNow(),
                         emit);
  }
}

Result<std::set<RunId>> ParseRuns(const std::vector<std::string>& words) {
  std::set<RunId> runs;
  for (const std::string& word : words) {
    RunId run = 0;
    const char* const end = word.data() + word.size();
    if (std::from_chars(word.data(), end, run, 16).ptr != end || run == 0)
      return Fail(fmt::format("\"{}\" is not a run", word), "give its 16 hexadecimal digits");
    runs.insert(run);
  }
  return runs;
}

}  // namespace

Result<> Export(const Path& config, const Interval& range, const Path& wal_dir, const Path& out,
                bool trust_archive) {
  const bool on_plant = TRY(ConfiguredRole(config)) == Role::kSender || !wal_dir.empty();
  const auto receiver = on_plant ? std::nullopt : std::optional(TRY(LoadReceiverConfig(config)));
  const NodeConfig node = receiver ? NodeConfig(*receiver) : NodeConfig(TRY(LoadSenderConfig(config)));
  const auto draft = TRY(ExportDraft::Begin(node.keys, out));
  Progress progress("Exporting WAL", length(range));
  uint64_t done = 0;
  const Emit emit = [&](const Frame& frame) {
    progress.Show(done += frame.header().end - frame.header().start);
    return draft->Add(frame);
  };
  TRY(wal_dir.empty()
          ? FromSpool(TRY(receiver ? PlantLog::OfReceiver(*receiver) : PlantLog::OfSender(node)), range, emit)
          : FromFiles(node, wal_dir, trust_archive, range, emit));
  TRY(draft->Finish());
  progress.Erase();
  fmt::print(
      "Wrote WAL from {} to {} ({} bytes). It is signed and sealed, so keep it apart from the key files.\n",
      FormatLsnRanges(Intervals(range)), out.string(), draft->size());
  return {};
}

Action DeclareExport(CLI::App& app) {
  const auto* config = AddConfigOption(app, "sender's or a receiver's");
  const RangeOptions range(app);
  auto* wal_dir =
      app.add_option("--wal-dir", "Read PostgreSQL's WAL files here, and not the spool (plant side)")
          ->type_name("DIR");
  const auto* trust_archive =
      app.add_flag("--trust-archive")
          ->description("Sign files that the sender cannot check: no other server can have overwritten them")
          ->needs(wal_dir);
  const auto* out =
      app.add_option("--out", "The file to write. With --copy, a disk's directory, once for each disk")
          ->required()
          ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll)
          ->type_name("PATH");
  auto* for_plant =
      app.add_flag("--for-plant")
          ->description("Gather all that a lost plant is rebuilt from, by a mirror's or a receiver's file")
          ->excludes(range.from, wal_dir);
  const auto* partial = app.add_flag("--partial")
                            ->description("Go on without nodes that do not answer, and stop at a gap")
                            ->needs(for_plant);
  const auto* without_patches = app.add_flag("--without-patches")
                                    ->description("Stop at a gap even if a patch leads over it")
                                    ->needs(for_plant);
  const auto* plant_runs =
      app.add_option("--plant-run", "Take this run for the plant's, though nobody had named it")
          ->type_name("RUN")
          ->take_all()
          ->needs(for_plant);
  auto* copy = app.add_flag("--copy")
                   ->description("Write a base copy to removable disks, or go on with one (plant side)")
                   ->excludes(range.from, wal_dir, for_plant);
  const auto* afresh =
      app.add_flag("--afresh")->description("Give up a base copy that is unfinished")->needs(copy);
  return [=]() -> Result<> {
    if (*copy)
      return ExportCopy(Value(config), {out->results().begin(), out->results().end()}, !afresh->empty());
    if (out->count() > 1) return Fail("--out is given more than once", "only --copy can span several disks");
    if (*for_plant)
      return ExportForPlant(Value(config), Value(out), !partial->empty(), without_patches->empty(),
                            TRY(ParseRuns(plant_runs->results())));
    if (!*range.from) throw CLI::RequiredError("--from");
    return Export(Value(config), TRY(range.Parse()), Value(wal_dir), Value(out), !trust_archive->empty());
  };
}

}  // namespace pgdiode
