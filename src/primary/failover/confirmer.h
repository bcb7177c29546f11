#pragma once

#include <atomic>
#include <optional>

#include "base/allowance.h"
#include "base/thread.h"
#include "primary/connection.h"
#include "primary/failover/clearance.h"

namespace pgdiode {

// Error::code for WAL that the plant's synchronous standby does not confirm.
inline constexpr const char* kUnconfirmed = "unconfirmed";

// Whether the role has the rights that a Confirmer's commits need. Every role has, unless they were revoked.
Result<bool> MayConfirm(Connection& sql);
inline constexpr const char* kConfirmingRightsHint =
    "grant the sender's role EXECUTE on pg_logical_emit_message and USAGE on the language plpgsql, in the "
    "database of primary.conninfo";

// Options for a session whose commits wait for the synchronous standby, for a few seconds at most.
ConnectOptions ConfirmingSession(const ServerLife& server);
// Given such a session, fails with kUnconfirmed if the server's commits wait for a standby that does not
// answer, as do those of a primary that was deposed and has booted again.
Result<> ProveInService(Connection& sql);

// How long the next commit of ours may wait for a standby that is connected: twice as long as the last one
// did, if that is more than the few seconds. It is cancelled if the standby goes, if the plant needs it to
// end, or if we are killed or frozen.
Duration StandbyPatience(const ServerLife& server);
// As ProveInService(), with that patience.
Result<> ProveInServicePatiently(Connection& sql, const std::string& conninfo, const std::stop_token& stop);

// Keeps a Clearance up to date for one stream of WAL, over an SQL session and on a thread of its own. But a
// question that is answered at once is asked by the thread that awaits it, which saves two wake-ups a commit.
//
// An ordinary role cannot see what a synchronous standby has confirmed. But a synchronous commit returns only
// once all the WAL before it is confirmed, so it makes one whenever there is new WAL. That also flushes the
// commits of a plant that does not wait for its own disk. Any other plant is only asked where its WAL ends.
//
// One sender's commit is new WAL to another. So senders tell each other what is confirmed, in the names of
// their sessions.
class Confirmer {
 public:
  // `stream` is the replication connection. Only the server at its other end is believed.
  // `on_reload` is called if the server may have reloaded its settings, before any word of a later date.
  // `on_word` is called by its own thread, when that has given a word.
  Confirmer(
      std::string conninfo, const Connection& stream, const WalLayout& layout,
      std::function<void()> on_reload = [] {}, std::function<void()> on_word = [] {});

  struct Word {
    Lsn end = 0;    // As Clearance::end(). 0 until the server has first answered.
    Instant as_of;  // As Clearance::as_of().
    // The server is shutting down, and has no synchronous standby. So the rest of its WAL may leave too.
    bool unwatched = false;
    std::optional<Error> error;  // Why there will be no later word.

    Lsn limit() const { return unwatched ? UINT64_MAX : end; }
  };
  Word word() const { return word_.Get(); }
  // Returns once WAL at `lsn` may leave, or never will, or at `deadline`. The server has said that it has
  // `flushed` more than that. For the first word, at 0, a slow standby's extra time is added to `deadline`.
  Word Await(Lsn lsn, Lsn flushed, Instant deadline, const std::stop_token& stop);

 private:
  struct Question {
    Instant asked;
    Lsn flushed_before = 0;
  };

  Result<> AskInPassing();
  void Run(const std::stop_token& stop);
  bool IsShuttingDown(const std::stop_token& stop) const;
  Result<> Open(const std::stop_token& stop);
  Result<> Follow(std::unique_lock<std::mutex>& lock, const std::stop_token& stop);
  Result<> Step(const std::stop_token& stop);
  Result<bool> LeaveToAnotherSender(const WalReading& reading);
  Result<> Commit(const WalReading& before, const std::stop_token& stop);
  Result<> Ask();
  Result<WalReading> ReadPositions();
  Result<> TendSession(const std::stop_token& stop);
  Result<> Adopt(Connection sql);
  Instant NextQuestion() const;
  void Publish();

  const std::string conninfo_;
  const ConnectOptions options_;
  const int stream_pid_;
  const Duration first_patience_;
  const std::function<void()> on_reload_;
  const std::function<void()> on_word_;

  std::mutex mutex_;  // For these. The thread holds it unless it is idle.
  std::optional<Connection> sql_;
  std::optional<Question> question_;  // Whose answer has yet to be read.
  Clearance clearance_;
  std::optional<bool> has_standby_;  // As synchronous_standby_names last was.
  std::string load_time_;            // Of the settings that this was read from.
  Instant asked_at_;
  Lsn flushed_ = 0;
  Allowance steps_{20ms};
  Duration commit_took_{};
  Instant other_committed_at_;  // When another sender was last seen in a commit.
  bool has_company_ = false;    // Another sender streams from this server.
  Instant flush_allowed_at_;
  Instant tend_at_;
  std::future<bool> shutting_down_;

  Guarded<Word> word_;
  Signal published_;
  std::atomic<Lsn> wanted_ = 0;  // Flushed, by the stream's word.
  Signal wants_;
  std::jthread thread_;
};

}  // namespace pgdiode
