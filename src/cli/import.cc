#include "cli/commands.h"
#include "cli/lsn_ranges.h"
#include "cli/media.h"
#include "cli/progress.h"
#include "link/channel/client.h"
#include "link/spool/export_file.h"
#include "ops/node/config.h"

namespace pgdiode {
namespace {

constexpr size_t kBatchBytes = 4 << 20;

}  // namespace

Result<> Import(const Path& config_path, const Path& path) {
  const ReceiverConfig config = TRY(LoadReceiverConfig(config_path));
  ExportReader reader = TRY(ExportReader::Open(RealDisk(), path, config.keys.verifier.historian(),
                                               TRY(KeyFile::Read(config.keys.file)).export_keys()));
  ReceiverClient receiver(config.channel, *config.keys.channel, {});
  Intervals imported;
  Progress progress("Importing", reader.size());
  for (bool more = true; more;) {
    std::vector<Frame> frames;
    for (const uint64_t limit = reader.offset() + kBatchBytes; reader.offset() < limit;) {
      auto frame = TRY(reader.Next());
      if (!(more = frame.has_value())) break;
      imported.add(Interval(frame->header().start, frame->header().end));
      frames.push_back(std::move(*frame));
    }
    if (auto stored = receiver.Store(std::move(frames)); !stored) {
      return Fail(fmt::format("the receiver at {} did not take the frames: {}", config.channel.Text(),
                              stored.error().message),
                  stored.error().hint.empty() ? "check that it is running" : stored.error().hint);
    }
    progress.Show(reader.offset());
  }
  progress.Erase();
  if (!imported.empty()) fmt::print("Imported WAL from {}.\n", FormatLsnRanges(imported));
  if (reader.AtEnd()) return {};
  return Fail(fmt::format("{} is damaged or cut short at byte {}. What came before was imported",
                          path.string(), reader.offset()),
              "copy or export it again");
}

Action DeclareImport(CLI::App& app) {
  const auto* config = AddConfigOption(app, "receiver's");
  const auto* file = app.add_option("file", "The export")->required()->type_name("FILE");
  return [=] { return Import(Value(config), Value(file)); };
}

}  // namespace pgdiode
