#include "sender/node/copy_runner.h"

#include "base/units.h"
#include "primary/backup_watch.h"
#include "sender/copy_retry.h"
#include "sender/copy_turns.h"

namespace pgdiode {
namespace {

// Few databases compress further. A higher rate would only make BackupPace's gulps larger.
constexpr double kMostCompression = 8;
constexpr uint64_t kAllBufferedBytes = 24 << 20;
constexpr Duration kLastWaves =
    3s;  // The queue and the waves of a failed pass take about this long to leave.

static_assert(BackupPiece::kBytes == CopyPiece::kBytes);

// Changes with each event on the plant that ends a copy.
auto Interruptions(const Board& board) {
  return std::tuple(board.log_run, board.plant ? board.plant->life : 0, board.file_copies.size());
}

Result<> ShipCopy(CopyPass& copy, const std::string& conninfo, const BackupOptions& options,
                  CopyRetry::Attempt& attempt, const std::function<void()>& on_progress,
                  const std::stop_token& stop) {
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
  const auto add = [&](BackupPiece piece) -> Result<> {
    const TarEntry& entry = piece.entry;
    if (entry.kind == TarEntry::Kind::kDirectory) return copy.AddDirectory(entry.path), Result<>();
    TRY(until([&] { return copy.HasRoom(Now()); }));
    attempt.bytes += piece.bytes.size();
    on_progress();
    return copy.Add({.path = entry.path,
                     .file_bytes = static_cast<uint64_t>(entry.size),
                     .index = piece.index,
                     .bytes = std::move(piece.bytes)},
                    Now());
  };
  if (copy.MayBePatch()) copy.NoteRelations(RelationFiles::Survey(conninfo, options.server, stop));
  uint64_t read_ahead = 0;
  const Lsn end = TRY(ReadBaseBackup(conninfo, options, begin, add, stop, &read_ahead));
  return until([&] { return copy.Finish(end, Now(), read_ahead); });
}

}  // namespace

void RunCopies(Sender& sender, const std::string& conninfo, const Guarded<ServerLife>& server,
               BackupOptions options, const LinkBudget& link, const std::stop_token& stop) {
  const uint64_t full_rate =
      std::min(options.max_bytes_per_second, static_cast<uint64_t>(kMostCompression * link.bytes_per_second));
  options.max_bytes_per_second = full_rate;
  // At their first start, all historians copy at once.
  options.buffered_bytes =
      std::clamp(kAllBufferedBytes / link.historians, BackupPace::kSipBytes, options.buffered_bytes);
  const auto requests = [&] {
    return sender.yard().board.With([](const Board& board) { return board.copy_requests; });
  };
  // The copy has been sent, or is now the other sender's task.
  const auto relieved = [&] {
    return sender.yard().board.With(
        [](const Board& board) { return board.spare || !board.ledger.copy_owed; });
  };
  CopyRetry retry;
  const auto forget_failures = [&] {
    sender.troubles().Set("base copy", "");
    retry = {};
    options.max_bytes_per_second = full_rate;
  };
  while (Sleep(Sender::kTick, stop)) {
    if (relieved()) forget_failures();
    // The process's historians share a link. A copy that is owed goes ahead without the turn.
    static CopyTurns turns;
    options.server = server.Get();  // First, so that the inventory is of no earlier one.
    if (!sender.CopyDue(WallNow(), turns.Take(&sender, Now()))) {
      turns.GiveBack(&sender, Now());
      continue;
    }
    const uint64_t requests_before = requests();
    const Instant began = Now();
    CopyRetry::Attempt attempt;
    auto pass = sender.NewCopyPass(WallNow());
    auto interruptions = sender.yard().board.With(Interruptions);
    const auto on_progress = [&] { turns.NoteProgress(&sender, Now()); };
    Result<> sent = ShipCopy(*pass, conninfo, options, attempt, on_progress, stop);
    if (!sent) {
      for (const Instant limit = Now() + kLastWaves;
           !pass->AllHasLeft() && Now() < limit && Sleep(10ms, stop);) {
      }
      pass->Abandon(Now());
    }
    pass.reset();
    turns.GiveBack(&sender, Now());
    if (stop.stop_requested()) return;
    if (sent || relieved()) {
      forget_failures();
      continue;
    }
    attempt.took = Now() - began;
    Error& error = sent.error();
    if (error.code == kBelowRateLimit)
      options.max_bytes_per_second = CopyRetry::LowerRate(attempt, options.max_bytes_per_second);
    const Duration pause = retry.PauseAfter(attempt, error);
    if (pause >= 1min) {
      error.hint += fmt::format("{}the next try is after {}, or on `pgdiode resend --copy`",
                                error.hint.empty() ? "" : "; ", FormatSeconds(Seconds(pause)));
    }
    sender.NoteError("base copy", error);
    std::optional<Instant> quiet_since;
    for (const Instant next = Now() + pause; Now() < next && requests() == requests_before && !relieved();) {
      if (!Sleep(Sender::kTick, stop)) return;
      const auto latest = sender.yard().board.With(Interruptions);
      if (std::exchange(interruptions, latest) != latest) quiet_since = Now();
      if (quiet_since && Now() - *quiet_since >= retry.enough_quiet()) break;
    }
  }
}

}  // namespace pgdiode
