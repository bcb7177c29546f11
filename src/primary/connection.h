#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/result.h"

struct pg_conn;
struct pg_result;

namespace pgdiode {

class Nudge;

// Error::code of a wait that a stop request ended.
inline constexpr const char* kStopped = "stopped";
// The same for a login that has timed out, as it does while a catalog is locked.
inline constexpr const char* kLoginUnanswered = "login unanswered";

// What the server knows us by, in pg_stat_replication and synchronous_standby_names.
inline constexpr const char* kApplicationName = "pgdiode";

using Row = std::vector<std::string>;  // NULL reads as the empty string.
using Rows = std::vector<Row>;

// Fails unless `rows` is one row of at least `columns` values.
Result<Row> OnlyRow(Rows rows, size_t columns);
// Reads a whole number in a server's answer.
Result<int64_t> ParseInteger(std::string_view text);

// Fails if a connection string that a person wrote is malformed, or its words have run together. The error
// never quotes it.
Result<> CheckConninfo(const std::string& conninfo);

// The keywords host, hostaddr and port, which make a connection string that names several servers lead to
// one.
using ServerAddress = std::map<std::string, std::string>;
// Each that the connection string names, or its service or the environment does, in their order.
Result<std::vector<ServerAddress>> ListServers(const std::string& conninfo);

// One server, from a start to the next stop. After a failover or a restore, its address may lead to another.
struct ServerLife {
  ServerAddress address;
  uint64_t began = 0;  // In microseconds, by its clock. 0 if unknown.

  bool operator==(const ServerLife&) const = default;
};

struct ConnectOptions {
  // libpq keywords that override the connection string's, such as {"dbname", "history"}.
  std::map<std::string, std::string> keywords;
  // Server settings for this session, such as {"statement_timeout", "5s"}.
  std::map<std::string, std::string> settings;
  // The same for settings that are new in PostgreSQL 17. Older servers would refuse the connection.
  std::map<std::string, std::string> settings_from_17;
  // How long the server may stay silent when it owes an answer, and how long each host may take to connect.
  Duration timeout = 10s;
  // Unless 0, only the server whose life began then will do. A physical replication connection cannot tell.
  uint64_t life = 0;
  // A login that waits for a lock does not notice that its client has gone, and keeps its place on the
  // server. With this, one that has timed out is seen through in the background, and few others follow it
  // meanwhile.
  bool sees_login_through = false;
  // WAL waits for this login, so it does not queue behind those of surveys.
  bool holds_up_wal = false;
  // Those that follow are held back only if they have the same `life` and tag, since one address may lead to
  // several servers in turn.
  std::string server_tag;
  // A login heeds no lock_timeout. This is asked before it and every 100 ms of it, and stands in for that.
  std::function<bool()> waits_for_lock;
};

// A libpq connection, for one thread at a time. No call waits long for a frozen or vanished server, and all
// waits end at once on a stop request. A server's error has its SQLSTATE in Error::code and leaves the
// connection usable. After a timeout, a stop or a lost connection, every call fails: open another.
// Messages never hold the connection string or a password.
class Connection {
 public:
  static Result<Connection> Open(const std::string& conninfo, const ConnectOptions& options = {},
                                 std::stop_token stop = {});

  // Runs `sql`, in which $1, $2, ... stand for `params`, and returns the last rows that it yields. Without
  // params it may hold several statements, or a replication command.
  Result<Rows> Query(const std::string& sql, const std::vector<std::string>& params = {});
  // The same for a query that yields exactly one value.
  Result<std::string> QueryValue(const std::string& sql, const std::vector<std::string>& params = {});
  // Has the server take a snapshot and analyze `sql`, but not run it. No log of statements shows that.
  Result<> Analyze(const std::string& sql);

  struct Warning {
    std::string message;
    std::string source_file;  // In PostgreSQL's source. Unlike the message, it is never translated.
  };
  // The first few that the server has given since the last command was sent, if client_min_messages lets it.
  const std::vector<Warning>& warnings() const { return warnings_->first; }
  // From now on `hear` is given every one of them, word for word, by whichever call reads it.
  void OnWarning(std::function<void(std::string_view message)> hear) { warnings_->hear = std::move(hear); }

  int server_version() const { return server_version_; }  // As server_version_num.
  int server_pid() const { return server_pid_; }
  // Whether it was opened with replication=database.
  bool is_walsender() const;

  // Bounds what the kernel takes in for us over TCP, so that even a small read lets the server send again.
  void LimitReceiveBuffer(int bytes);
  // The descriptor, if it is of a Unix-domain socket.
  std::optional<int> LocalSocket() const;

  ServerAddress ServerKeywords() const;
  uint64_t life() const { return life_; }
  ServerLife server() const { return {ServerKeywords(), life_}; }
  // Asks when the server began, which server() then gives too.
  Result<> LearnLife();
  // Finds out, in the background, whether this server now turns all new clients away, as it does while it
  // shuts down. The future may be dropped at any time.
  std::future<bool> RefusesClients() const;
  // Gives a function that asks the server to cancel this session's command. It works after the connection has
  // been abandoned too, and waits for half a second at most.
  std::function<void()> Canceller() const;

  // The rest is for commands that answer in several steps, as those of the replication protocol do.
  struct Reply {
    enum class Kind { kRows, kCopyOut, kCopyIn, kCopyBoth, kEnd /* Ready for another command. */ };
    Kind kind = Kind::kEnd;
    Rows rows;
  };
  struct CopyMessage {
    enum class Kind { kData, kNone /* The deadline or a nudge came. */, kEnd /* Go on with NextReply(). */ };
    Kind kind = Kind::kNone;
    ByteView bytes;  // Valid until the next ReadCopy().
  };

  Result<> Send(const std::string& sql, const std::vector<std::string>& params = {});
  // Waits until NextReply() has something at hand. Returns false, with no harm done, if the deadline came
  // first.
  Result<bool> Answers(Instant deadline);
  // `patience` replaces the usual timeout. A server's error ends the command.
  Result<Reply> NextReply(std::optional<Duration> patience = {});
  // Reads the remaining replies, and returns the last rows among them.
  Result<Rows> Finish();
  // With a `nudge`, it does not wake until something happens.
  Result<CopyMessage> ReadCopy(Instant deadline, const Nudge* nudge = nullptr);
  Result<> WriteCopy(const std::vector<Bytes>& messages);  // They leave together.
  Result<> EndCopy();

  // Closes the connection. Every later call fails with `reason`, which is also returned.
  tl::unexpected<Error> Abandon(Error reason);

 private:
  struct Free {
    void operator()(pg_conn* conn) const;
    void operator()(char* message) const;
  };
  using Handle = std::unique_ptr<pg_conn, Free>;
  struct Warnings {
    std::vector<Warning> first;
    std::function<void(std::string_view)> hear;
  };
  static void TakeNotice(void* warnings, const pg_result* notice);

  Connection() = default;
  Result<> Usable();
  Result<> Flush();
  // Waits for `events` on the socket and takes in what has arrived. Returns false if the deadline or the
  // nudge came first.
  Result<bool> Wait(int events, Instant deadline, const Nudge* nudge = nullptr);
  Result<> WaitOrGiveUp(int events, Duration patience);
  tl::unexpected<Error> Lost();

  // libpq keeps a pointer to it, so it comes before conn_ and does not move.
  std::unique_ptr<Warnings> warnings_ = std::make_unique<Warnings>();
  Handle conn_;  // Null once abandoned.
  Error abandoned_;
  std::map<std::string, std::string> keywords_;  // All of them, narrowed to this server.
  int server_version_ = 0;
  int server_pid_ = 0;
  bool plain_ = false;  // It is not encrypted by Kerberos.
  uint64_t life_ = 0;
  Duration timeout_{};
  std::stop_token stop_;
  std::unique_ptr<char, Free> copy_message_;
};

}  // namespace pgdiode
