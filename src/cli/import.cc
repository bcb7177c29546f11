#include <regex>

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
constexpr Duration kRoomWait = 5s;  // A receiver waits up to 2 s for a reader that has paused.
constexpr Duration kReaderWait =
    10min;  // For a mirror that runs and reads nothing, as while its replay waits.

// Frames of an export that follow one another, both in the log and in the file.
struct Passage {
  Lsn start = 0;
  uint64_t offset = 0;
  uint64_t end_offset = 0;
};

// Gives the receiver `frames` as it has room, and leaves those that it did not take.
Result<> Hand(ReceiverClient& receiver, std::vector<Frame>& frames, Intervals& imported) {
  for (Instant moved = Now(), deadline = moved + kRoomWait; !frames.empty() && Now() < deadline;) {
    const auto [left, awaited] = TRY(receiver.Store(frames));
    const auto rest = frames.end() - static_cast<ptrdiff_t>(left);
    for (const Frame& frame : std::span(frames.begin(), rest))
      imported.add(Interval(frame.header().start, frame.header().end));
    if (rest != frames.begin()) moved = Now();
    if (rest != frames.begin() || (awaited && Now() - moved < kReaderWait)) deadline = Now() + kRoomWait;
    frames.erase(frames.begin(), rest);
    if (!frames.empty()) std::this_thread::sleep_for(50ms);
  }
  return {};
}

// Before any of it is stored, since a record can span frames and a receiver takes nothing back. Returns the
// passages upwards, which is how mirrors read them, and not how 0.3.0 wrote them.
Result<std::vector<Passage>> Vet(const ReceiverConfig& config, const Path& path, ExportReader& reader,
                                 const Roll& roll) {
  const std::set<RunId> disowned = roll.Disowned();
  Progress progress("Checking", reader.size());
  std::map<RunId, WalProver> provers;
  std::vector<Passage> passages;
  uint64_t offset = reader.offset();
  std::optional<Lsn> end;
  while (const auto frame = TRY(reader.Next())) {
    const FrameHeader& header = frame->header();
    if (std::exchange(end, header.end) != header.start) passages.push_back({header.start, offset});
    passages.back().end_offset = offset = reader.offset();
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
  std::ranges::stable_sort(passages, {}, &Passage::start);
  return passages;
}

tl::unexpected<Error> DamagedAt(const Path& path, uint64_t offset) {
  return Fail(fmt::format("{} is damaged or cut short at byte {}. What came before was imported",
                          path.string(), offset),
              "copy or export it again");
}

// Where the hole begins that a receiver has named at the end of an import.
std::optional<Lsn> StartOfHole(const Error& error) {
  std::smatch found;
  if (!std::regex_search(error.message, found, std::regex("WAL from (\\S+) to \\S+ is still missing")))
    return std::nullopt;
  const auto lsn = ParseLsn(found.str(1));
  return lsn ? std::optional(*lsn) : std::nullopt;
}

}  // namespace

Result<> Import(const Path& config_path, const Path& path, Lsn from) {
  const ReceiverConfig config = TRY(LoadReceiverConfig(config_path));
  ExportReader reader = TRY(ExportReader::Open(RealDisk(), path, config.keys.verifier.historian(),
                                               TRY(KeyFile::Read(config.keys.file)).export_keys()));
  ReceiverClient receiver(config.channel, *config.keys.channel, {});
  const auto refusal = [&](const Error& error) {
    return Fail(
        fmt::format("the receiver at {} did not take the frames: {}", config.channel.Text(), error.message),
        error.hint.empty() ? "check that it is running" : error.hint);
  };
  const auto catalog = receiver.Describe({});
  if (!catalog) return refusal(catalog.error());
  const std::vector<Passage> passages = TRY(Vet(config, path, reader, catalog->roll));
  const std::optional<uint64_t> damage = reader.AtEnd() ? std::nullopt : std::optional(reader.offset());
  Intervals imported;
  // Returns where the receiver ran out of room, if it did.
  const auto pass_from = [&](Lsn start) -> Result<std::optional<Lsn>> {
    Progress progress("Importing", reader.size());
    std::vector<Frame> frames;
    uint64_t done = 0;
    for (const Passage& passage : passages) {
      for (reader.Seek(passage.offset); frames.empty() && reader.offset() < passage.end_offset;) {
        const uint64_t first = reader.offset();
        while (reader.offset() < std::min(first + kBatchBytes, passage.end_offset)) {
          auto frame = TRY(reader.Next());
          if (!frame) return DamagedAt(path, reader.offset());
          if (frame->header().end > start) frames.push_back(std::move(*frame));
        }
        if (auto stored = Hand(receiver, frames, imported); !stored) return refusal(stored.error());
        progress.Show(done += reader.offset() - first);
      }
    }
    progress.Erase();
    return frames.empty() ? std::nullopt : std::optional(frames.front().header().start);
  };

  // A full receiver keeps only what its mirrors are reading, so this goes back for any that was left behind.
  std::optional<Lsn> stopped_at;
  Result<ReceiverClient::Stored> ended;
  for (std::set<Lsn> tried; tried.insert(from).second;) {
    stopped_at = TRY(pass_from(from));
    if (imported.empty()) break;
    ended = receiver.Store({});
    const auto hole = ended ? std::nullopt : StartOfHole(ended.error());
    if (!hole || !Holds(imported, *hole) || hole == stopped_at) break;
    from = *hole;
    if (stopped_at) stopped_at = std::min(*stopped_at, from);
  }
  if (!imported.empty()) fmt::print("Imported WAL from {}.\n", FormatLsnRanges(imported));
  if (stopped_at) {
    return Fail(
        "a mirror is not reading it, and the receiver's spool.quota_mb holds only a part of the export at "
        "once",
        fmt::format("once every mirror that needs it is running, go on with --from {}",
                    FormatLsn(*stopped_at)));
  }
  if (damage) return DamagedAt(path, *damage);
  TRY(ended);
  return {};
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
