#include "sender/node/copy_runner.h"

#include "base/units.h"
#include "sender/copy_retry.h"

namespace pgdiode {
namespace {

// Few databases compress further. A higher rate would only make BackupPace's gulps larger.
constexpr double kMostCompression = 8;

Result<> ShipCopy(Sender& sender, const std::string& conninfo, const BackupOptions& options,
                  CopyRetry::Attempt& attempt, const std::stop_token& stop) {
  CopyShipper copy(sender.yard(), WallNow());
  const auto until = [&](const auto& done) -> Result<> {
    while (!TRY(done())) {
      if (!Sleep(5ms, stop)) return Fail("stopping");
    }
    return {};
  };
  const auto begin = [&](const BackupStart& start) {
    attempt.estimated_bytes = start.estimated_bytes;
    return copy.Begin(start);
  };
  const auto add = [&](ByteView archive) -> Result<> {
    TRY(until([&] { return copy.HasRoom(); }));
    attempt.bytes += archive.size();
    return copy.Add(archive, Now());
  };
  uint64_t read_ahead = 0;
  const Lsn end = TRY(StreamBaseBackup(conninfo, options, begin, add, stop, &read_ahead));
  return until([&] { return copy.Finish(end, Now(), read_ahead); });
}

}  // namespace

void RunCopies(Sender& sender, const std::string& conninfo, BackupOptions options, const LinkBudget& link,
               const std::stop_token& stop) {
  options.max_bytes_per_second =
      std::min(options.max_bytes_per_second, static_cast<uint64_t>(kMostCompression * link.bytes_per_second));
  const auto requests = [&] {
    return sender.yard().board.With([](const Board& board) { return board.copy_requests; });
  };
  CopyRetry retry;
  while (Sleep(Sender::kTick, stop)) {
    if (!sender.CopyDue()) continue;
    const uint64_t requests_before = requests();
    const Instant began = Now();
    CopyRetry::Attempt attempt;
    Result<> sent = ShipCopy(sender, conninfo, options, attempt, stop);
    if (stop.stop_requested()) return;
    if (sent) {
      sender.troubles().Set("base copy", "");
      retry = {};
      continue;
    }
    attempt.took = Now() - began;
    Error& error = sent.error();
    const Duration pause = retry.PauseAfter(attempt, error);
    if (pause >= 1min) {
      error.hint += fmt::format("{}the next try is after {}, or on `pgdiode resend --copy`",
                                error.hint.empty() ? "" : "; ", FormatSeconds(Seconds(pause)));
    }
    sender.NoteError("base copy", error);
    for (const Instant next = Now() + pause; Now() < next && requests() == requests_before;) {
      if (!Sleep(Sender::kTick, stop)) return;
    }
  }
}

}  // namespace pgdiode
