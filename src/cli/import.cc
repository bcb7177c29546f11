#include "cli/commands.h"
#include "cli/lsn_ranges.h"
#include "cli/media.h"
#include "cli/progress.h"
#include "link/channel/client.h"
#include "link/spool/export_file.h"
#include "ops/node/config.h"
#include "postgres/wal/wal_prover.h"

namespace pgdiode {
namespace {

constexpr size_t kBatchBytes = 4 << 20;
constexpr Lsn kStep = 64 << 10;

// What frames take of a spool, by the step in which they begin.
using Weights = std::map<Lsn, uint64_t>;

// Where the part ends that a receiver will keep for its mirrors. It protects a run up to 70% of its quota,
// and evicts a segment at a time.
Lsn EndOfPart(const Weights& weights, uint64_t quota) {
  constexpr uint64_t kSegmentBytes = uint64_t{kMaxSegmentSymbols} * kMaxSymbolSize;
  const uint64_t room = std::max(quota / 3 * 2, quota / 4 + kSegmentBytes) - kSegmentBytes;
  uint64_t bytes = 0;
  for (const auto& [start, weight] : weights) {
    if (bytes > 0 && bytes + weight > room) return start;
    bytes += weight;
  }
  return UINT64_MAX;
}

Result<ExportReader> OpenExport(const ReceiverConfig& config, const Path& path) {
  return ExportReader::Open(RealDisk(), path, config.keys.verifier.historian(),
                            TRY(KeyFile::Read(config.keys.file)).export_keys());
}

// Before any of it is stored, since a record can span frames and a receiver takes nothing back.
Result<Weights> Vet(const ReceiverConfig& config, const Path& path, Lsn from, const Roll& roll) {
  Weights weights;
  const std::set<RunId> disowned = roll.Disowned();
  ExportReader reader = TRY(OpenExport(config, path));
  Progress progress("Checking", reader.size());
  std::map<RunId, WalProver> provers;
  while (const auto frame = TRY(reader.Next())) {
    const FrameHeader& header = frame->header();
    if (header.end > from) weights[header.start / kStep * kStep] += header.place.bytes();
    // The receiver has its own words for those.
    if (header.kind != FrameKind::kLog || !frame->SignedBy(config.keys.verifier)) continue;
    if (const RunId run = header.place.segment.run; disowned.contains(run)) {
      return Fail(
          fmt::format(
              "{} holds run {}, which this receiver does not take for the plant's, so nothing was imported",
              path.string(), FormatRun(run)),
          "export it again once `pgdiode name-plant` has named the plant");
    }
    const Frame::Opened opened = TRY(frame->Open());
    if (auto sound = provers[header.place.segment.run].Add(header.timeline, header.start, opened.content);
        !sound) {
      return Fail(fmt::format("{} was made from damaged WAL, so nothing was imported: {}", path.string(),
                              sound.error().message),
                  "export it again, from sound WAL files");
    }
    progress.Show(reader.offset());
  }
  return weights;
}

}  // namespace

Result<> Import(const Path& config_path, const Path& path, Lsn from) {
  const ReceiverConfig config = TRY(LoadReceiverConfig(config_path));
  ExportReader reader = TRY(OpenExport(config, path));
  ReceiverClient receiver(config.channel, *config.keys.channel, {});
  const auto refusal = [&](const Error& error) {
    return Fail(
        fmt::format("the receiver at {} did not take the frames: {}", config.channel.Text(), error.message),
        error.hint.empty() ? "check that it is running" : error.hint);
  };
  const auto catalog = receiver.Describe({});
  if (!catalog) return refusal(catalog.error());
  const Lsn until = EndOfPart(TRY(Vet(config, path, from, catalog->roll)), config.settings.quota);
  Intervals imported;
  Progress progress("Importing", reader.size());
  for (bool more = true; more;) {
    std::vector<Frame> frames;
    for (const uint64_t limit = reader.offset() + kBatchBytes; reader.offset() < limit;) {
      auto frame = TRY(reader.Next());
      if (!(more = frame.has_value())) break;
      if (frame->header().end <= from || frame->header().start >= until) continue;
      imported.add(Interval(frame->header().start, frame->header().end));
      frames.push_back(std::move(*frame));
    }
    if (frames.empty()) continue;
    if (auto stored = receiver.Store(std::move(frames)); !stored) return refusal(stored.error());
    progress.Show(reader.offset());
  }
  progress.Erase();
  const auto after = receiver.Describe({});
  if (!after) return refusal(after.error());
  Intervals lost = imported;
  for (const RunSummary& run : after->runs) {
    if (!run.facts.is_copy) lost -= run.held;
  }
  if (!lost.empty()) {
    return Fail(fmt::format("the receiver had no room to keep WAL from {}", FormatLsnRanges(lost)),
                "free space on its disk or raise spool.quota_mb, and import again");
  }
  if (!imported.empty()) fmt::print("Imported WAL from {}.\n", FormatLsnRanges(imported));
  if (until != UINT64_MAX) {
    return Fail(
        "that is only a part of the export, since the receiver's spool.quota_mb holds no more at once",
        fmt::format("once the mirrors have received it, import the next with --from {}",
                    FormatLsn(imported.empty() ? until : imported.rbegin()->upper())));
  }
  if (reader.AtEnd()) return {};
  return Fail(fmt::format("{} is damaged or cut short at byte {}. What came before was imported",
                          path.string(), reader.offset()),
              "copy or export it again");
}

Action DeclareImport(CLI::App& app) {
  const auto* config = AddConfigOption(app, "receiver's");
  const auto* file = app.add_option("file", "The export")->required()->type_name("FILE");
  const auto* from = app.add_option("--from", "Leave out the WAL before this position")->type_name("LSN");
  return [=]() -> Result<> {
    return Import(Value(config), Value(file), *from ? TRY(ParseLsn(Value(from))) : 0);
  };
}

}  // namespace pgdiode
