#include "primary/failover/confirmer.h"

#include <spdlog/spdlog.h>

#include "primary/plant_checks.h"
#include "primary/plant_session.h"

namespace pgdiode {
namespace {

// The plant is asked once for each flush of its own, at once. But however busy it is, that stays within 1,000
// questions a second, or 250 commits.
constexpr Duration kAskSpacing = 1ms;
constexpr Duration kCommitSpacing = 4ms;
constexpr Duration kPromptAnswer = 2ms;
// Otherwise it is asked this often while it has WAL that may not leave yet,
constexpr Duration kWaitingInterval = 150ms;
// and once between two heartbeats while it has none. That adds to the age of an idle plant's mirrors.
constexpr Duration kIdleInterval = 550ms;
constexpr Duration kWaitForAnotherSender = 200ms;
constexpr Duration kHeadStart = 20ms;
constexpr Duration kTimeToTell = 20ms;  // From the end of another sender's commit to its word of it.
// The WAL writer takes 200 ms by default, and may be told to take 10 s.
constexpr Duration kFlushAfter = 300ms;
constexpr Duration kRetryRefusedFlush = 30s;  // Each refusal is a line in the plant's log.
// A session that waits for a standby does not notice that its client has gone. It holds up a smart shutdown,
// DROP DATABASE and vacuum, so the server itself must end the wait.
constexpr Duration kStandbyPatience = 4s;
constexpr Duration kLongestPatience = 1h;
constexpr Duration kLookInterval = 1500ms;
constexpr Duration kTendInterval = 3s;

// A commit waits only if its transaction wrote WAL, and a message is the one record that any role may write
// without leaving a dead row. statement_timeout covers a commit only inside a statement, hence the block.
constexpr const char* kCommit =
    "DO $$BEGIN PERFORM pg_logical_emit_message(true, 'pgdiode', ''); COMMIT; END$$";

constexpr const char* kReading =
    "SELECT pg_current_wal_insert_lsn(),pg_current_wal_flush_lsn(),pg_conf_load_time()";

// What other senders have found confirmed, whether each is in a commit, and whether it goes first. Only a
// role that could pose as the standby itself is believed.
constexpr const char* kOtherSenders = R"sql(
    SELECT coalesce(substring(application_name FROM ' confirmed ([0-9A-F]{1,8}/[0-9A-F]{1,8})$'), '0/0'),
           backend_xid IS NOT NULL, pid < pg_backend_pid() AND application_name ~ ' confirmed '
    FROM pg_stat_get_activity(NULL) JOIN pg_roles ON oid = usesysid
    WHERE split_part(application_name, ' ', 1) = $1 AND (rolreplication OR rolsuper)
      AND pid <> pg_backend_pid())sql";
// More new WAL than this is not just the commits of senders.
constexpr uint64_t kFewCommitsBytes = 3 * Clearance::kLoneCommitBytes;

// Whether as many standbys are connected as commits wait for. It decides only how long we wait.
constexpr const char* kStandbysAreConnected = R"sql(
    SELECT count(*) >= coalesce(substring(lower(current_setting('synchronous_standby_names'))
                                          FROM '^\s*(?:first|any)?\s*(\d+)\s*\(')::int, 1)
    FROM pg_stat_replication WHERE lower(application_name) IN (
      SELECT coalesce(replace(word[1], '""', '"'), word[2])
      FROM regexp_matches(lower(current_setting('synchronous_standby_names')),
                          '"((?:[^"]|"")*)"|([^\s,()"]+)', 'g') word))sql";

// Takes seconds and a process. Being put out is no error, so it leaves no line in the plant's log.
constexpr const char* kFuse = R"sql(
    DO $$BEGIN
      PERFORM pg_sleep({});
      PERFORM pg_cancel_backend(pid) FROM pg_stat_get_activity({}) WHERE wait_event = 'SyncRep';
    EXCEPTION WHEN query_canceled THEN END$$)sql";

// How long our last commit waited on each server, confirmed or not. It must outlast sessions and streams.
// Short ones are left out, since they earn no more than the usual time.
struct LastWait {
  ServerLife server;
  Duration took{};
  Instant ended;
};
Guarded<std::vector<LastWait>>& LastWaits() {
  static Guarded<std::vector<LastWait>> waits;
  return waits;
}

void NoteWait(const ServerLife& server, Duration took) {
  const Instant now = Now();
  LastWaits().With([&](std::vector<LastWait>& waits) {
    std::erase_if(waits, [&](const LastWait& last) {
      return last.server == server || now - last.ended > 2 * kLongestPatience;
    });
    if (2 * took > kStandbyPatience) waits.push_back({server, took, now});
  });
}

// Whether the commit that `sql` has just made was confirmed.
Result<> Verdict(const Connection& sql, Result<Rows> done) {
  // A wait that two cancel at once can have an error after its warning.
  constexpr std::string_view kQueryCanceled = "57014";
  if (!done && (done.error().code != kQueryCanceled || sql.warnings().empty())) {
    done.error().message = "cannot make the primary confirm its WAL: " + done.error().message;
    constexpr std::string_view kAccessRuleViolation = "42";
    if (done.error().code.starts_with(kAccessRuleViolation)) done.error().hint = kConfirmingRightsHint;
    return Fail(done.error());
  }
  // A wait that was cancelled or timed out is a success with a warning. Only the warning that transaction
  // numbers are running out is known to be no such thing.
  for (const Connection::Warning& warning : sql.warnings()) {
    if (warning.source_file == "varsup.c") continue;
    if (warning.source_file != "syncrep.c") return Fail("the primary warns of a commit: " + warning.message);
    return Fail(Error{"its synchronous standby does not confirm new WAL, so none is shipped",
                      "bring the standby back, or take it out of synchronous_standby_names", kUnconfirmed});
  }
  return done ? Result<>() : Fail(done.error());
}

// Whether a wait can end well, and holds up nothing on the plant.
Result<bool> IsWorthWaiting(Connection& sql) {
  return TRY(sql.QueryValue(kStandbysAreConnected)) == "t" && !TRY(CommandMayWait(sql));
}

// A session that cancels another's wait after the usual time, unless it is put out first. So a long wait
// needs one after another, and ends by itself if we are killed or frozen.
class Fuse {
 public:
  // Fails if the wait is not worth it. A server that shuts down refuses the session.
  static Result<std::unique_ptr<Fuse>> Light(const Connection& waiter, const std::string& conninfo,
                                             const std::stop_token& stop) {
    ConnectOptions options = PlantSessionBeside(waiter);
    options.timeout = 2s;
    options.settings["client_connection_check_interval"] = "0";  // It must outlive us.
    Connection sql = TRY(OpenPlantSession(conninfo, options, Need::kEssential, stop));
    if (!TRY(IsWorthWaiting(sql))) return Fail("the wait is not worth it");
    TRY(sql.Send(fmt::format(kFuse, Seconds(kStandbyPatience), waiter.server_pid())));
    return std::make_unique<Fuse>(std::move(sql));
  }

  explicit Fuse(Connection sql) : sql_(std::move(sql)), cancel_(sql_.Canceller()) {}
  // A request that comes before the command has begun is ignored.
  ~Fuse() {
    const Instant limit = Now() + 1s;
    do {
      cancel_();
    } while (!sql_.Answers(Now() + 50ms).value_or(true) && Now() < limit);
  }

 private:
  Connection sql_;
  const std::function<void()> cancel_;
};

// Goes on waiting for the commit that `sql` has sent, past the usual time. Returns false if it should be
// cancelled.
Result<bool> SeeCommitThrough(Connection& sql, std::unique_ptr<Fuse>& fuse, Instant began, Duration patience,
                              const std::string& conninfo, const std::stop_token& stop) {
  for (Instant look = began + kLookInterval; !TRY(sql.Answers(look));) {
    if (Now() >= began + patience) return false;
    look = Now() + kLookInterval;
    Result<std::unique_ptr<Fuse>> next = Fuse::Light(sql, conninfo, stop);
    if (!next) return sql.Answers(began + kStandbyPatience);
    fuse = std::move(*next);
  }
  return true;
}

// Only a commit's own wait shows what the standby has, so one wait must last as long as the standby is
// behind.
Result<> CommitAndWait(Connection& sql, const std::string& conninfo, const std::stop_token& stop) {
  const Duration patience = StandbyPatience(sql.server());
  std::unique_ptr<Fuse> fuse;
  if (patience > kStandbyPatience) fuse = Fuse::Light(sql, conninfo, stop).value_or(nullptr);
  if (fuse) TRY(sql.Query(fmt::format("SET statement_timeout = {}", patience / 1ms)));
  const Instant began = Now();
  TRY(sql.Send(kCommit));
  if (fuse) {
    const std::function<void()> cancel = sql.Canceller();
    if (!SeeCommitThrough(sql, fuse, began, patience, conninfo, stop).value_or(false)) cancel();
  }
  Result<> verdict = Verdict(sql, sql.Finish());
  if (verdict || verdict.error().code == kUnconfirmed) NoteWait(sql.server(), Now() - began);
  if (fuse && !sql.Query("RESET statement_timeout")) sql.Abandon({"the session with the primary was cut"});
  return verdict;
}

Result<bool> NamesStandby(Connection& sql) {
  return !TRY(sql.QueryValue("SHOW synchronous_standby_names")).empty();
}

// Whether the server would not commit, as against the session having been cut or cancelled.
bool IsRefusal(const Error& error) {
  constexpr std::string_view kOperatorIntervention = "57";
  constexpr size_t kSqlstateLength = 5;
  return error.code.size() == kSqlstateLength && !error.code.starts_with(kOperatorIntervention);
}

}  // namespace

ConnectOptions ConfirmingSession(const ServerLife& server) {
  ConnectOptions options = PlantSession(server);
  options.settings["synchronous_commit"] = "on";
  options.settings["client_min_messages"] = "warning";  // Or a cancelled wait would pass for a proof.
  options.settings["statement_timeout"] = std::to_string(kStandbyPatience / 1ms);
  options.timeout = kStandbyPatience + 2s;
  return options;
}

Duration StandbyPatience(const ServerLife& server) {
  return LastWaits().With([&](const std::vector<LastWait>& waits) {
    const auto last = std::ranges::find(waits, server, &LastWait::server);
    return last == waits.end() ? kStandbyPatience : std::min(2 * last->took, kLongestPatience);
  });
}

Result<> ProveInService(Connection& sql) {
  return TRY(NamesStandby(sql)) ? Verdict(sql, sql.Query(kCommit)) : Result<>();
}

Result<> ProveInServicePatiently(Connection& sql, const std::string& conninfo, const std::stop_token& stop) {
  return TRY(NamesStandby(sql)) ? CommitAndWait(sql, conninfo, stop) : Result<>();
}

Result<bool> MayConfirm(Connection& sql) {
  return TRY(sql.QueryValue(R"(
      SELECT EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE'))
         AND EXISTS (SELECT FROM pg_proc WHERE proname = 'pg_logical_emit_message'
                     AND proargtypes[2] = 'text'::regtype AND has_function_privilege(oid, 'EXECUTE')))")) ==
         "t";
}

Confirmer::Confirmer(std::string conninfo, const Connection& stream, const WalLayout& layout,
                     std::function<void()> on_reload, std::function<void()> on_word)
    : conninfo_(std::move(conninfo)),
      options_(ConfirmingSession(stream.server())),
      stream_pid_(stream.server_pid()),
      first_patience_(StandbyPatience(stream.server())),
      on_reload_(std::move(on_reload)),
      on_word_(std::move(on_word)),
      clearance_(layout, Now() - 24h),
      thread_(StartThread("confirm", [this](const std::stop_token& stop) { Run(stop); })) {}

Confirmer::Word Confirmer::Await(Lsn lsn, Lsn flushed, Instant deadline, const std::stop_token& stop) {
  if (lsn == 0) deadline += first_patience_ - kStandbyPatience;
  while (true) {
    const uint64_t seen = published_.count();
    Word word = word_.Get();
    if (word.limit() > lsn || word.error || stop.stop_requested()) return word;
    if (wanted_.exchange(flushed) != flushed) {
      // The thread meets the same error, and knows what to do about it.
      std::ignore = AskInPassing();
      if (word = word_.Get(); word.limit() > lsn) return word;
      wants_.Notify();
    }
    if (Now() >= deadline) return word;
    published_.Wait(seen, deadline, stop);
  }
}

// If more WAL has been flushed meanwhile, a second question clears that too, so that a busy sender makes
// larger frames.
Result<> Confirmer::AskInPassing() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !sql_ || question_ || has_standby_ != false || steps_.next() > Now()) return {};
  for (int round = 0; round < 2 && std::max(wanted_.load(), flushed_) > clearance_.end(); ++round) {
    TRY(Ask());
    if (!TRY(sql_->Answers(Now() + kPromptAnswer))) break;
    const WalReading reading = TRY(ReadPositions());
    if (*has_standby_) break;
    steps_.Spend(reading.asked, kAskSpacing);
    Publish();
  }
  return {};
}

void Confirmer::Run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  Error error;
  bool closing = false;
  // A session that was ended is replaced, unless that has just been done.
  for (bool again = true; again;) {
    const Instant began = Now();
    const Result<> opened = Open(stop);
    const Result<> followed = opened ? Follow(lock, stop) : opened;
    if (stop.stop_requested()) return;
    closing = followed || IsShuttingDown(stop);
    if (!closing) error = followed.error();
    again = !closing && opened && error.code != kUnconfirmed && Now() - began > 1s;
  }
  sql_.reset();
  word_.With([&](Word& word) {
    word.unwatched = closing && has_standby_ == false;
    if (!word.unwatched) word.error = closing ? Error{"the primary is shutting down"} : error;
  });
  published_.Notify();
  on_word_();
}

bool Confirmer::IsShuttingDown(const std::stop_token& stop) const {
  if (!sql_) return false;
  std::future<bool> refuses = sql_->RefusesClients();
  while (refuses.wait_for(100ms) != std::future_status::ready) {
    if (stop.stop_requested()) return false;
  }
  return refuses.get();
}

Result<> Confirmer::Open(const std::stop_token& stop) {
  if (sql_) sql_->Abandon({"the connection to the primary was closed"});
  return Adopt(TRY(OpenPlantSession(conninfo_, options_, Need::kEssential, stop)));
}

// After a failover, the same address may lead to another server than the one that still streams.
Result<> Confirmer::Adopt(Connection sql) {
  if (TRY(sql.Query("SELECT FROM pg_stat_replication WHERE pid = $1 AND application_name = $2",
                    {std::to_string(stream_pid_), kApplicationName}))
          .empty()) {
    return Fail("the server that answers at the primary's address is not the one that streams WAL");
  }
  sql_ = std::move(sql);
  question_.reset();
  load_time_.clear();
  tend_at_ = Now() + kTendInterval;
  return {};
}

// Returns with no error if the server is shutting down.
Result<> Confirmer::Follow(std::unique_lock<std::mutex>& lock, const std::stop_token& stop) {
  while (true) {
    const Instant began = Now();
    TRY(Step(stop));
    Publish();
    on_word_();
    steps_.Spend(began, has_standby_ == true ? kCommitSpacing : kAskSpacing);
    // A question in passing puts the next one off, so on a busy plant this loop may never end.
    while (true) {
      const uint64_t seen = wants_.count();
      TRY(TendSession(stop));
      if (shutting_down_.valid() && shutting_down_.wait_for(0s) == std::future_status::ready &&
          shutting_down_.get()) {
        return {};
      }
      const Instant next = NextQuestion();
      if (question_ || std::max(wanted_.load(), flushed_) > clearance_.end() || Now() >= next ||
          stop.stop_requested()) {
        break;
      }
      const Instant wake = std::min(next, shutting_down_.valid() ? Now() + kWaitingInterval : tend_at_);
      lock.unlock();
      wants_.Wait(seen, wake, stop);
      lock.lock();
    }
    if (const Duration rest = steps_.next() - Now(); rest > 0s) Sleep(rest, stop);
  }
}

Instant Confirmer::NextQuestion() const {
  return asked_at_ + (clearance_.waiting_since() ? kWaitingInterval : kIdleInterval);
}

// A smart shutdown waits for every session, and tells none of them. And a walsender is only borrowed.
Result<> Confirmer::TendSession(const std::stop_token& stop) {
  if (Now() < tend_at_) return {};
  tend_at_ = Now() + kTendInterval;
  if (!shutting_down_.valid()) shutting_down_ = sql_->RefusesClients();
  if (has_standby_ == true && !question_) {
    has_company_ =
        !TRY(sql_->Query("SELECT FROM pg_stat_replication JOIN pg_replication_slots ON active_pid = pid"
                         " WHERE pid <> $1 AND application_name = $2",
                         {std::to_string(stream_pid_), kApplicationName}))
             .empty();
  }
  if (!sql_->is_walsender()) return {};
  Result<Connection> ordinary = Connection::Open(conninfo_, options_, stop);
  return ordinary ? Adopt(std::move(*ordinary)) : Result<>();
}

Result<> Confirmer::Ask() {
  question_ = {Now(), std::max(wanted_.load(), flushed_)};
  return sql_->Send(kReading);
}

// Asks, unless that has been done, and takes in the answer.
Result<WalReading> Confirmer::ReadPositions() {
  if (!question_) TRY(Ask());
  const Question question = *std::exchange(question_, std::nullopt);
  const Row row = TRY(OnlyRow(TRY(sql_->Finish()), 3));
  const WalReading reading{question.asked, TRY(ParseLsn(row[0])), TRY(ParseLsn(row[1]))};
  flushed_ = reading.flushed;
  asked_at_ = question.asked;
  if (row[2] != load_time_) {
    on_reload_();
    has_standby_.reset();
    has_standby_ = TRY(NamesStandby(*sql_));
    load_time_ = row[2];
  }
  clearance_.Note(reading);
  // A session takes in a reload between commands. So its word that there is no standby holds only for WAL
  // that was flushed before the command.
  if (!*has_standby_) clearance_.Clear(question.flushed_before);
  return reading;
}

Result<> Confirmer::Step(const std::stop_token& stop) {
  const bool first = clearance_.end() == 0;
  WalReading reading = TRY(ReadPositions());
  if (!*has_standby_ && reading.flushed > clearance_.end()) reading = TRY(ReadPositions());

  const std::optional<Instant> since = clearance_.waiting_since();
  const bool overdue = since && (first || Now() - *since >= kFlushAfter);
  if (*has_standby_) {
    if (!first && TRY(LeaveToAnotherSender(reading))) return {};
    return overdue || reading.flushed > clearance_.end() ? Commit(reading, stop) : Result<>();
  }
  if (!overdue || Now() < flush_allowed_at_) return {};
  if (!first) Publish();
  Result<> committed = Commit(reading, stop);
  if (committed || !IsRefusal(committed.error())) return committed;
  // With no standby to wait for, all that is lost is freshness, and the word's date says so.
  spdlog::warn("{}", committed.error().Text());
  flush_allowed_at_ = Now() + kRetryRefusedFlush;
  return {};
}

// Whether another sender's commit has cleared the new WAL, or is about to.
Result<bool> Confirmer::LeaveToAnotherSender(const WalReading& reading) {
  if (!has_company_ || !clearance_.waiting_since() || reading.inserted - clearance_.end() >= kFewCommitsBytes)
    return false;
  // All see new WAL at the same moment, and commits that overlap do not clear themselves.
  for (const Instant limit = Now() + kHeadStart;; std::this_thread::sleep_for(kPromptAnswer)) {
    bool gives_way = false;
    for (const Row& other : TRY(sql_->Query(kOtherSenders, {kApplicationName}))) {
      clearance_.Clear(std::min(TRY(ParseLsn(other.at(0))), reading.flushed));
      if (other.at(1) == "t") other_committed_at_ = Now();
      gives_way |= other.at(2) == "t";
    }
    if (!gives_way || clearance_.end() >= reading.flushed || Now() >= limit) break;
  }
  const std::optional<Instant> since = clearance_.waiting_since();
  return !since || (Now() - other_committed_at_ < kTimeToTell &&
                    Now() - *since < kWaitForAnotherSender + 2 * commit_took_);
}

Result<> Confirmer::Commit(const WalReading& before, const std::stop_token& stop) {
  const Instant began = Now();
  TRY(CommitAndWait(*sql_, conninfo_, stop));
  commit_took_ = Now() - began;
  // The stream need not wait for the next reading, unless it has no date yet.
  if (word().end != 0) {
    clearance_.Clear(before.flushed);
    Publish();
  }
  clearance_.NoteCommit(before, TRY(ReadPositions()));
  if (!has_company_ || clearance_.waiting_since()) return {};
  Publish();
  TRY(sql_->Query("SELECT set_config('application_name', $1, false)",
                  {fmt::format("{} confirmed {}", kApplicationName, FormatLsn(clearance_.end()))}));
  return {};
}

void Confirmer::Publish() {
  word_.Set({.end = clearance_.end(), .as_of = clearance_.as_of()});
  published_.Notify();
}

}  // namespace pgdiode
