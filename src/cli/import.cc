#include "cli/commands.h"
#include "cli/disk_set.h"
#include "cli/export_index.h"
#include "cli/lsn_ranges.h"
#include "cli/media.h"
#include "cli/progress.h"
#include "link/channel/client.h"
#include "link/spool/export_file.h"
#include "ops/node/config.h"
#include "pgformat/wal_prover.h"

namespace pgdiode {
namespace {

constexpr Duration kReceiverPatience = 2min;  // It syncs what it stores before it asks for more.

// Checks the whole export before any of it is offered, since a record can span frames and a receiver takes
// nothing back. The index leaves out the WAL before `from`.
Result<ExportIndex> Vet(const ReceiverConfig& config, const Path& path, ExportReader& reader,
                        const Roll& roll, Lsn from) {
  const std::set<RunId> disowned = roll.Disowned();
  Progress progress("Checking", reader.size());
  std::map<RunId, WalProver> provers;
  ExportIndex index(reader);
  for (uint64_t offset = reader.offset(); const auto frame = TRY(reader.Next()); offset = reader.offset()) {
    const FrameHeader& header = frame->header();
    if (header.kind != FrameKind::kLog) continue;
    if (!frame->SignedBy(config.keys.verifier)) {
      return Fail(
          fmt::format("{} holds a frame that is not signed by historian \"{}\", so nothing was imported",
                      path.string(), config.keys.verifier.historian()),
          "check that it comes from this historian's sender, and that its key is not revoked");
    }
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
    if (header.end > from) index.Add(header, offset, reader.offset());
    progress.Show(reader.offset());
  }
  return index;
}

// Answers the receiver's fetches until it ends the import.
Result<> Serve(const ReceiverConfig& config, ExportIndex& index) {
  const Intervals offered = AllWal(index.offer().runs);
  Intervals given;
  Progress progress("Importing WAL", length(offered));
  const auto channel = TRY(Channel::Connect(config.channel, *config.keys.channel, {}));
  channel->SetPatience(kReceiverPatience);
  TRY(channel->Send(EncodeRequest(index.offer())));
  for (Bytes message; !(message = TRY(channel->Receive())).empty();) {
    const Request request = TRY(ParseRequest(message));
    const auto* fetch = std::get_if<FetchRequest>(&request);
    if (!fetch) return Fail("the receiver has sent a request that is not a fetch");
    const std::vector<Frame> frames = TRY(index.Read(*fetch));
    TRY(channel->Send(EncodeFrames(frames)));
    if (!frames.empty()) given.add(Interval(frames.front().header().start, frames.back().header().end));
    progress.Show(length(given));
  }
  progress.Erase();
  fmt::print("Imported WAL from {}.\n", FormatLsnRanges(offered));
  return {};
}

}  // namespace

Error RefusalOfImport(const Endpoint& receiver, const Error& cause) {
  return {fmt::format("the import at receiver {} is not complete: {}", receiver.Text(), cause.message),
          cause.hint.empty() ? "check that it is running, and is of this release" : cause.hint};
}

Result<> Import(const Path& config_path, const Path& path, Lsn from) {
  const ReceiverConfig config = TRY(LoadReceiverConfig(config_path));
  ExportReader reader = TRY(ExportReader::Open(RealDisk(), path, config.keys.verifier.historian(),
                                               TRY(KeyFile::Read(config.keys.file)).export_keys()));
  if (!reader.label().empty()) return ImportCopy(config_path, {path});
  const auto refusal = [&](const Error& error) { return Fail(RefusalOfImport(config.channel, error)); };
  const auto catalog = ReceiverClient(config.channel, *config.keys.channel, {}).Describe({});
  if (!catalog) return refusal(catalog.error());
  ExportIndex index = TRY(Vet(config, path, reader, catalog->roll, from));
  const std::optional<uint64_t> damage = reader.AtEnd() ? std::nullopt : std::optional(reader.offset());

  if (!damage && index.offer().runs.empty()) {
    return Fail(
        fmt::format("{} has no WAL from {} on, so nothing was imported", path.string(), FormatLsn(from)),
        "check --from, and the range that was exported");
  }
  const Result<> served = index.offer().runs.empty() ? Result<>() : Serve(config, index);
  if (damage) {
    return Fail(fmt::format("{} is damaged or cut short at byte {}. Only what comes before can be imported",
                            path.string(), *damage),
                "copy or export it again");
  }
  return served ? served : refusal(served.error());
}

Action DeclareImport(CLI::App& app) {
  const auto* config = AddConfigOption(app, "receiver's");
  const auto* file = app.add_option("file", "An export of WAL, or the directories of a base copy's disks")
                         ->required()
                         ->expected(1, -1)
                         ->allow_extra_args()
                         ->type_name("PATH");
  const auto* from = app.add_option("--from", "Leave out the WAL before this position")->type_name("LSN");
  return [=]() -> Result<> {
    const std::vector<Path> paths(file->results().begin(), file->results().end());
    if (paths.size() > 1 || DiskSet::Has(paths.front())) {
      if (*from) return Fail("--from is for one export of WAL", "an import of a base copy goes on by itself");
      return ImportCopy(Value(config), paths);
    }
    return Import(Value(config), paths.front(), *from ? TRY(ParseLsn(Value(from))) : 0);
  };
}

}  // namespace pgdiode
