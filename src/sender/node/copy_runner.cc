#include "sender/node/copy_runner.h"

#include "base/units.h"
#include "primary/backup/backup_watch.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "sender/copy_retry.h"
#include "sender/copy_turns.h"

namespace pgdiode {
namespace {

// Few databases compress further. A higher rate would only make BackupPace's gulps larger.
constexpr double kMostCompression = 8;
constexpr uint64_t kAllBufferedBytes = 24 << 20;
constexpr uint64_t kBufferedForDisks = 8 << 20;
constexpr Duration kLookInterval = 5ms;
constexpr Duration kLastWaves =
    3s;  // The queue and the waves of a failed pass take about this long to leave.
constexpr Duration kLastCommits = 30s;  // What was written to a disk in a link's backlog is worth this wait.

static_assert(BackupPiece::kBytes == CopyPiece::kBytes);

// Changes with each event on the plant that ends a copy.
auto Interruptions(const Board& board) {
  return std::tuple(board.log_run, board.plant ? board.plant->life : 0, board.file_copies.size());
}

// As far as the sender's role may know.
Result<int64_t> AskSize(const std::string& conninfo, const ServerLife& server, const std::stop_token& stop) {
  Connection sql = TRY(OpenPlantSession(conninfo, PlantSession(server), Need::kOptional, stop));
  return ParseInteger(
      TRY(sql.QueryValue("SELECT coalesce(sum(pg_database_size(oid)), 0) FROM pg_database WHERE "
                         "has_database_privilege(oid, 'CONNECT')")));
}

Result<> Await(const std::function<Result<bool>()>& done, Duration pause, const std::stop_token& stop) {
  while (!TRY(done())) {
    if (!Sleep(pause, stop)) return Fail("stopping");
  }
  return {};
}

// Returns the backup's end.
Result<Lsn> ReadCopy(CopyPass& copy, const std::string& conninfo, const BackupOptions& options,
                     CopyRetry::Attempt& attempt, const std::function<void()>& on_progress,
                     uint64_t& read_ahead, const std::stop_token& stop) {
  const auto await_room = [&] { return Await([&] { return copy.HasRoom(Now()); }, kLookInterval, stop); };
  const auto begin = [&](const BackupStart& start) {
    attempt.estimated_bytes = start.estimated_bytes;
    return copy.Begin(start);
  };
  const auto add = [&](BackupPiece piece) -> Result<> {
    const TarEntry& entry = piece.entry;
    if (entry.kind == TarEntry::Kind::kDirectory) return copy.AddDirectory(entry.path), Result<>();
    const Instant ready = Now();
    TRY(await_room());
    attempt.held_back += Now() - ready;
    attempt.bytes += piece.bytes.size();
    on_progress();
    return copy.Add({.path = entry.path,
                     .file_bytes = static_cast<uint64_t>(entry.size),
                     .index = piece.index,
                     .bytes = std::move(piece.bytes)},
                    Now());
  };
  if (copy.MayBePatch()) copy.NoteRelations(RelationFiles::Survey(conninfo, options.server, stop));
  const Lsn end = TRY(ReadBaseBackup(conninfo, options, begin, add, stop, &read_ahead));
  TRY(await_room());
  return end;
}

class CopyRunner {
 public:
  CopyRunner(Sender& sender, std::string conninfo, const Guarded<ServerLife>& server,
             const BackupOptions& options, const LinkBudget& link, CourierDesk& desk)
      : sender_(sender),
        conninfo_(std::move(conninfo)),
        server_(server),
        for_disks_(options),
        for_link_(options),
        desk_(desk),
        takes_turns_at_reading_(link.historians > ReadingTurns::kAtOnce) {
    for_disks_.buffered_bytes = kBufferedForDisks;
    for_link_.max_bytes_per_second = std::min(
        options.max_bytes_per_second, static_cast<uint64_t>(kMostCompression * link.bytes_per_second));
    const size_t most_at_once = std::min<size_t>(link.historians, 3 * ReadingTurns::kAtOnce);
    for_link_.buffered_bytes =
        std::clamp(kAllBufferedBytes / most_at_once, BackupPace::kSipBytes, options.buffered_bytes);
    options_ = for_link_;
  }

  // Takes a pass if one is due, and after a failure waits until the next may begin.
  void Step(const std::stop_token& stop) {
    auto [courier, arrival] = desk_.Look();
    if (std::exchange(courier_, courier) != courier) {
      resumes_ = courier ? courier->resumes() : 0;
      ForgetFailures();
    }
    if (Relieved()) ForgetFailures();
    options_.server = server_.Get();  // First, so that the inventory is of no earlier one.
    if (!Due()) return ForgetTurnAtReading();
    if (!MayRead(stop)) return;
    // A courier does not wait for a copy over the link.
    std::stop_source either;
    const std::stop_callback on_stop(stop, [&] { either.request_stop(); });
    const std::stop_callback on_arrival(arrival, [&] { either.request_stop(); });
    TakePass(stop, either.get_token());
  }

 private:
  // The process's historians share a link. A copy that is owed goes ahead without the turn.
  static CopyTurns& Turns() {
    static CopyTurns turns;
    return turns;
  }

  // Somebody waits for a copy on disks, so that takes no turn.
  bool MayRead(const std::stop_token& stop) {
    static ReadingTurns turns;
    if (courier_ || !takes_turns_at_reading_) return ForgetTurnAtReading(), true;
    if (!reading_) reading_ = &turns.ForSize(AskSize(conninfo_, options_.server, stop).value_or(0));
    return reading_->Take(&sender_, Now());
  }
  void ForgetTurnAtReading() {
    if (reading_) std::exchange(reading_, nullptr)->GiveBack(&sender_, Now());
  }

  template <typename Use>
  auto FromBoard(Use use) const {
    return sender_.yard().board.With(use);
  }
  uint64_t Requests() const {
    return FromBoard([](const Board& board) { return board.copy_requests; });
  }
  // The copy has been sent, or is now the other sender's task, or its courier has left.
  bool Relieved() const {
    if (courier_) return courier_->gone();
    return FromBoard([](const Board& board) { return board.spare || !board.ledger.copy_owed; });
  }

  void ForgetFailures() {
    sender_.troubles().Set("base copy", "");
    retry_ = {};
    options_ = courier_ ? for_disks_ : for_link_;
  }

  void Dismiss(const Result<>& outcome) { std::exchange(courier_, nullptr)->Dismiss(outcome); }

  bool Due() {
    const bool unfinished = !courier_ && FromBoard([](const Board& board) {
      return board.ledger.copy_owed && board.ledger.copies.on_disks && !board.spare;
    });
    const Error waiting{"the base copy on disks is unfinished, and none crosses the link meanwhile",
                        "run `pgdiode export --copy` again, or `pgdiode resend --copy` to use the link"};
    sender_.troubles().Set(CourierDesk::kTrouble, unfinished ? waiting.Text() : "");
    if (courier_) {
      const Result<bool> ready = sender_.TurnToDisks(resumes_);
      if (!ready) Dismiss(Fail(ready.error()));
      return ready.value_or(false);
    }
    if (sender_.CopyDue(WallNow(), Turns().Take(&sender_, Now()))) return true;
    Turns().GiveBack(&sender_, Now());
    return false;
  }

  Result<> Ship(CopyPass& pass, CopyRetry::Attempt& attempt, const std::stop_token& stop) {
    const auto on_progress = [&] {
      Turns().NoteProgress(&sender_, Now());
      if (reading_) reading_->NoteProgress(&sender_, Now());
    };
    uint64_t read_ahead = 0;
    const Result<Lsn> read = ReadCopy(pass, conninfo_, options_, attempt, on_progress, read_ahead, stop);
    ForgetTurnAtReading();
    const Lsn end = TRY(read);
    // Hundreds may wait here for the link.
    const Duration pause = takes_turns_at_reading_ ? Sender::kTick / 2 : kLookInterval;
    return Await([&] { return pass.Finish(end, Now(), read_ahead); }, pause, stop);
  }

  void TakePass(const std::stop_token& stop, const std::stop_token& interrupted) {
    const uint64_t requests_before = Requests();
    const Instant began = Now();
    CopyRetry::Attempt attempt;
    auto pass = sender_.NewCopyPass(WallNow(), courier_.get());
    auto interruptions = FromBoard(Interruptions);
    Result<> sent = Ship(*pass, attempt, interrupted);
    if (!sent) {
      for (const Instant limit = Now() + (courier_ ? kLastCommits : kLastWaves);
           !pass->AllHasLeft(Now()) && Now() < limit && Sleep(10ms, courier_ ? stop : interrupted);) {
      }
      pass->Abandon(Now());
    }
    pass.reset();
    Turns().GiveBack(&sender_, Now());
    if (sent && courier_) Dismiss({});
    if (stop.stop_requested()) return;
    if (sent || Relieved() || interrupted.stop_requested()) return ForgetFailures();
    if (const Ledger ledger = sender_.ledger(); attempt.estimated_bytes > 0 && !ledger.copies.passes.empty())
      resumes_ = ledger.copies.passes.front();

    attempt.took = Now() - began;
    Error& error = sent.error();
    if (error.code == kBelowRateLimit)
      options_.max_bytes_per_second = CopyRetry::LowerRate(attempt, options_.max_bytes_per_second);
    const Duration pause = retry_.PauseAfter(attempt, error);
    if (pause >= 1min && courier_) return Dismiss(Fail(error));  // Somebody is waiting, and can try again.
    if (pause >= 1min) {
      error.hint += fmt::format("{}the next try is after {}, or on `pgdiode resend --copy`",
                                error.hint.empty() ? "" : "; ", FormatSeconds(Seconds(pause)));
    }
    sender_.NoteError("base copy", error);
    std::optional<Instant> quiet_since;
    for (const Instant next = Now() + pause; Now() < next && Requests() == requests_before && !Relieved();) {
      if (!Sleep(Sender::kTick, interrupted)) return;
      const auto latest = FromBoard(Interruptions);
      if (std::exchange(interruptions, latest) != latest) quiet_since = Now();
      if (quiet_since && Now() - *quiet_since >= retry_.enough_quiet()) break;
    }
  }

  Sender& sender_;
  const std::string conninfo_;
  const Guarded<ServerLife>& server_;
  BackupOptions for_disks_;
  BackupOptions for_link_;
  BackupOptions options_;  // One of those, with the rate that the next pass may have.
  CourierDesk& desk_;
  const bool takes_turns_at_reading_;
  CopyTurns* reading_ = nullptr;  // Those that it waits for, or has one of.
  CopyRetry retry_;
  std::shared_ptr<Courier> courier_;
  RunId resumes_ = 0;  // The copy that its disks have the start of.
};

}  // namespace

Task::Step TakeCopies(Sender& sender, const std::string& conninfo, const Guarded<ServerLife>& server,
                      const BackupOptions& options, const LinkBudget& link, CourierDesk& desk) {
  const auto runner = std::make_shared<CopyRunner>(sender, conninfo, server, options, link, desk);
  return [runner](const std::stop_token& stop) {
    runner->Step(stop);
    return Task::NextPeriod(Sender::kTick);
  };
}

}  // namespace pgdiode
