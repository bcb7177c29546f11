// pgdiode-headroom: the two ends of scripts/bench-headroom. `send` is the real sender with made-up WAL in
// place of a primary. `check` follows a receiver as a mirror would, and compares every byte with the same
// WAL.
#include <CLI/CLI.hpp>
#include <iostream>

#include "base/allocator.h"
#include "link/channel/client.h"
#include "sender/node/sender_node.h"
#include "tools/headroom/paced_source.h"

namespace pgdiode::headroom {
namespace {

constexpr Duration kPatience = 60s;  // After the last byte was due.

Result<> Send(const Path& config_file, const Sample& sample, const Pace& pace) {
  const ConnectLog connect = [&](const PrimaryConfig&,
                                 const std::stop_token&) -> Result<std::unique_ptr<LogSource>> {
    return std::make_unique<PacedSource>(sample, pace);
  };
  TuneAllocator(NodeArenas(1));
  return RunSenders({config_file}, connect);
}

// Prints how much WAL came, in how many packed bytes, and each frame's lag in seconds.
Result<> Check(const Path& config_file, const Sample& sample, const Pace& pace) {
  const ReceiverConfig config = TRY(LoadReceiverConfig(config_file));
  ReceiverClient receiver(config.channel, *config.keys.channel, {});
  EndlessWal wal(sample);
  wal.Next(EndlessWal::kLayout.segment_bytes);  // It only feeds the sender's digest.
  const Lsn first = wal.position();
  std::vector<double> lags;
  size_t packed_bytes = 0;
  for (RunId run = 0; wal.position() < pace.end;) {
    if (Now() > pace.TimeOf(pace.end) + kPatience)
      return Fail("WAL from " + FormatLsn(wal.position()) + " never came");
    if (run == 0) {
      const Catalog catalog = TRY(receiver.Describe({}));
      if (!catalog.runs.empty()) run = catalog.runs.front().run;
      Sleep(1ms, {});
      continue;
    }
    for (const Frame& frame : TRY(receiver.Fetch({run, wal.position(), UINT64_MAX, 100ms}))) {
      const FrameHeader& header = frame.header();
      const bool in_place = header.start == wal.position() && frame.SignedBy(config.keys.verifier);
      if (!in_place || AsText(TRY(frame.Open()).content) != AsText(wal.Next(header.end - header.start)))
        return Fail("the frame at " + FormatLsn(header.start) + " is wrong");
      lags.push_back(Seconds(Now() - pace.TimeOf(header.start)));
      packed_bytes += frame.bytes().size();
    }
  }
  std::cout << Json{{"wal_bytes", wal.position() - first},
                    {"seconds", Seconds(Now() - pace.TimeOf(first))},
                    {"packed_bytes", packed_bytes},
                    {"sample_bytes", sample.records.size()},
                    {"lags", lags}}
            << '\n';
  return {};
}

}  // namespace
}  // namespace pgdiode::headroom

int main(int argc, char** argv) {
  using namespace pgdiode;
  using namespace pgdiode::headroom;
  CLI::App app("The two ends of scripts/bench-headroom.");
  std::string role;
  std::string config;
  std::string wal_dir;
  double start = 0;
  double mb_s = 0;
  double seconds = 0;
  app.add_option("role", role)->required()->check(CLI::IsMember({"send", "check"}));
  app.add_option("--config", config, "The sender's configuration file, or the receiver's")->required();
  app.add_option("--wal-dir", wal_dir,
                 "WAL segments whose records are repeated. Without it, the WAL is noise");
  app.add_option("--start", start, "When the WAL begins, in seconds of CLOCK_MONOTONIC")->required();
  app.add_option("--mb-s", mb_s, "The WAL's rate")->required()->check(CLI::PositiveNumber);
  app.add_option("--seconds", seconds, "For how long it is checked")->required()->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const auto done = [&]() -> Result<> {
    const Sample sample = wal_dir.empty() ? Sample::Noise(1) : TRY(Sample::Read(wal_dir));
    const Pace pace{
        Instant(FromSeconds(start)), mb_s * 1e6,
        EndlessWal::kBegin + EndlessWal::kLayout.segment_bytes + static_cast<Lsn>(mb_s * 1e6 * seconds)};
    return (role == "send" ? Send : Check)(config, sample, pace);
  }();
  if (!done) std::cerr << done.error().Text() << '\n';
  return done ? 0 : 1;
}
