#include "primary/connection.h"

#include <fmt/ranges.h>
#include <libpq-fe.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>

#include "base/spare_threads.h"
#include "base/thread.h"
#include "primary/login_turnstile.h"
#include "primary/nudge.h"
#include "primary/plain_logins.h"
#include "primary/scram_login.h"
#include "primary/waiting_logins.h"

namespace pgdiode {
namespace {

using Keywords = std::map<std::string, std::string>;

constexpr auto kStopCheckInterval = 100ms;
constexpr size_t kMaxWarnings = 64;

Error Stopped() { return {"stopped while waiting for PostgreSQL", "", kStopped}; }

// libpq's messages run over several lines.
std::string OneLine(const char* message) {
  std::string line;
  for (const char c : std::string_view(message ? message : "")) {
    const bool blank = c == '\n' || c == '\t' || c == ' ';
    if (!blank) line += c;
    if (blank && !line.ends_with(' ')) line += ' ';
  }
  return boost::trim_copy(line);
}

// libpq's own complaint would quote the string, password and all.
tl::unexpected<Error> Malformed() {
  return Fail(
      "the connection string is malformed",
      "write it like \"host=db1 user=pgdiode\", with plain spaces between the words; quote values that "
      "hold spaces, and in a URI percent-encode the password");
}

using Options = std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)>;

// Whether `value` has run on into "word=", as it does after a semicolon or a no-break space.
bool Swallows(std::string_view value, std::string_view word) {
  const std::string text = boost::to_lower_copy(std::string(value));
  for (size_t at = text.find(word); at != std::string::npos; at = text.find(word, at + 1)) {
    const size_t next = text.find_first_of("=_abcdefghijklmnopqrstuvwxyz0123456789", at + word.size());
    if (next != std::string::npos && text[next] == '=') return true;
  }
  return false;
}

// A bare '@' or '/' in a URI's password puts part of it in the host or port, which errors quote.
bool BadAddress(std::string_view key, std::string_view value) {
  if (key == "port") return value.find_first_not_of("0123456789, ") != std::string_view::npos;
  return key == "host" && !value.starts_with('/') && value.find('@', 1) != std::string_view::npos;
}

// Errors may quote any value but a secret. So none of those may hold what was meant as another.
bool Garbled(const PQconninfoOption* options) {
  for (const PQconninfoOption* option = options; option->keyword; ++option) {
    if (!option->val || *option->dispchar == '*') continue;
    const std::string_view key = option->keyword;
    const std::string_view value = option->val;
    for (const char* word : {"password", "passwd", "pwd", "secret"}) {
      if (Swallows(value, word)) return true;
    }
    if (key == "options" || key == "oauth_issuer") continue;
    for (const char* word : {"host", "port", "user", "dbname"}) {
      if (Swallows(value, word)) return true;
    }
    if (value.find("://") != std::string_view::npos || BadAddress(key, value)) return true;
  }
  return false;
}

// Whether it is a URI whose password has a bare '/', which ends the host early.
bool UriEndsEarly(std::string_view conninfo) {
  if (!conninfo.starts_with("postgresql://") && !conninfo.starts_with("postgres://")) return false;
  const size_t path = conninfo.find('/', conninfo.find("://") + 3);
  const size_t at = conninfo.find('@');
  return at != std::string_view::npos && path < at && at < conninfo.find('?');
}

Result<Keywords> ParseConninfo(const std::string& conninfo) {
  const Options parsed(PQconninfoParse(conninfo.c_str(), nullptr), PQconninfoFree);
  if (!parsed || UriEndsEarly(conninfo)) return Malformed();
  Keywords keywords;
  for (const PQconninfoOption* option = parsed.get(); option->keyword; ++option) {
    if (!option->val) continue;
    if (BadAddress(option->keyword, option->val)) return Malformed();
    keywords[option->keyword] = option->val;
  }
  return keywords;
}

// A service file and the environment can be garbled too.
tl::unexpected<Error> NotConnected(PGconn* conn) {
  const Options used(PQconninfo(conn), PQconninfoFree);
  if (!used || !Garbled(used.get())) return Fail(OneLine(PQerrorMessage(conn)));
  return Fail("cannot connect, and a connection parameter seems to hold several, so the reason is not shown",
              "put one parameter on each line of a service file, and one in each PG... environment variable");
}

std::string CannotLogIn(Keywords keywords, std::string_view why) {
  return fmt::format("cannot log in to PostgreSQL at {} port {}: {}", keywords["host"], keywords["port"],
                     why);
}

tl::unexpected<Error> Unanswered(const Keywords& keywords, std::string_view how) {
  return Fail(Error{CannotLogIn(keywords, how),
                    "check the server, the network, and whether a command has locked the database",
                    kLoginUnanswered});
}

Result<Keywords> AllKeywords(const std::string& conninfo, const ConnectOptions& options) {
  Keywords keywords = TRY(ParseConninfo(conninfo));
  if (!keywords.contains("service")) keywords.try_emplace("dbname", "postgres");
  keywords["application_name"] = kApplicationName;
  keywords["connect_timeout"] =
      std::to_string(std::chrono::ceil<std::chrono::seconds>(options.timeout).count());
  // These notice a vanished host during the few waits that may rightly be long.
  keywords.insert({{"keepalives_idle", "5"}, {"keepalives_interval", "2"}, {"keepalives_count", "5"}});
  for (const auto& [key, value] : options.keywords) keywords[key] = value;
  for (const auto& [name, value] : options.settings) {
    std::string& text = keywords["options"];
    text += " -c ";
    for (const char c : fmt::format("{}={}", name, value)) {
      if (c == '\\' || std::isspace(static_cast<unsigned char>(c))) text += '\\';
      text += c;
    }
  }
  return keywords;
}

template <typename Call>
auto WithArrays(const Keywords& keywords, const Call& call) {
  std::vector<const char*> keys;
  std::vector<const char*> values;
  for (const auto& [key, value] : keywords) {
    keys.push_back(key.c_str());
    values.push_back(value.c_str());
  }
  keys.push_back(nullptr);
  values.push_back(nullptr);
  return call(keys.data(), values.data());
}

// Connects or pings on a thread that nobody need wait for. libpq's non-blocking way to connect would still
// block on name lookup, and would never move on from a silent host to the next.
template <typename Call>
auto InBackground(Keywords keywords, Call call) {
  return OnSpareThread([keywords = std::move(keywords), call] { return WithArrays(keywords, call); });
}

// Of several addresses, as a host name may have, libpq must give one up in order to try the next.
bool HasOneAddress(Keywords keywords) {
  if (!keywords.contains("host")) return false;
  const std::string& host = keywords["host"];
  return (host + keywords["hostaddr"]).find(',') == std::string::npos &&
         (!keywords["hostaddr"].empty() || host.empty() || host.starts_with('/') || host.starts_with('@'));
}

std::string DoorOf(const std::string& conninfo, Keywords keywords) {
  return fmt::format("{} {} {} {}", keywords["host"], keywords["hostaddr"], keywords["port"], conninfo);
}

// The wait for our own turn does not count against the server. Otherwise logins that a long line had made
// late would be tried again, and would keep it long.
PostgresPollingStatusType ProvePassword(PGconn* conn, Turnstile& line, std::atomic<Instant>& deadline) {
  constexpr Duration kLongestLine = 1min;  // The default of authentication_timeout.
  const Instant came = Now();
  const Instant due = deadline;
  if (came < due) deadline = due + kLongestLine;
  return line.Pass([&] {
    if (came < due) deadline = due + std::min(Now() - came, kLongestLine);
    return PQconnectPoll(conn);
  });
}

// Takes a login that libpq has begun to its end, good or bad, and fails only for a reason that libpq does not
// know. One that takes turns in a `line` is seen through, however long that takes. But one that has not even
// named its database by the deadline waits for no lock, and is given up like any other.
Result<> LogIn(PGconn* conn, Turnstile* line, std::atomic<Instant>& deadline) {
  const auto wait = [&](int16_t events) -> Result<> {
    const ConnStatusType status = PQstatus(conn);
    const bool patient = line && status != CONNECTION_STARTED && status != CONNECTION_SSL_STARTUP &&
                         status != CONNECTION_GSS_STARTUP;
    for (pollfd socket{PQsocket(conn), events, 0}; poll(&socket, 1, kStopCheckInterval / 1ms) <= 0;) {
      if (!patient && Now() >= deadline.load())
        return Fail(Error{"timeout expired", "", line ? kLoginUnanswered : ""});
    }
    return {};
  };
  bool proved = false;
  bool greeted =
      false;  // The startup packet has been sent. A second try, with or without TLS, sends another.
  PostgresPollingStatusType next = PGRES_POLLING_WRITING;
  while (PQstatus(conn) != CONNECTION_BAD && next != PGRES_POLLING_OK && next != PGRES_POLLING_FAILED) {
    const bool awaits = PQstatus(conn) == CONNECTION_AWAITING_RESPONSE;
    const bool first = !std::exchange(greeted, awaits) && awaits;
    TRY(first ? LogInByScram(conn, wait) : wait(next == PGRES_POLLING_READING ? POLLIN : POLLOUT));
    // libpq's proof is the step after the request for a password. By the next, the session's idle time
    // counts.
    const bool proves = line && awaits && PQconnectionUsedPassword(conn) && !std::exchange(proved, true);
    next = proves ? ProvePassword(conn, *line, deadline) : PQconnectPoll(conn);
  }
  return {};
}

Error ServerError(const PGresult* result) {
  const auto field = [&](int code) { return OneLine(PQresultErrorField(result, code)); };
  Error error{field(PG_DIAG_MESSAGE_PRIMARY), field(PG_DIAG_MESSAGE_HINT), field(PG_DIAG_SQLSTATE)};
  if (error.message.empty()) error.message = OneLine(PQresultErrorMessage(result));
  if (const std::string detail = field(PG_DIAG_MESSAGE_DETAIL); !detail.empty()) {
    error.message += " (" + detail + ")";
  }
  return error;
}

// A walsender takes SQL only as simple queries, which have no parameters.
Result<std::string> AsSimpleQuery(PGconn* conn, const std::string& sql,
                                  const std::vector<std::string>& params) {
  std::vector<std::string> literals;
  for (const std::string& param : params) {
    const std::unique_ptr<char, decltype(&PQfreemem)> literal(
        PQescapeLiteral(conn, param.data(), param.size()), PQfreemem);
    if (!literal) return Fail(OneLine(PQerrorMessage(conn)));
    literals.emplace_back(literal.get());
  }
  return fmt::format("DEALLOCATE ALL; PREPARE q AS {}\n; EXECUTE q({})", sql, fmt::join(literals, ", "));
}

Rows RowsOf(const PGresult* result) {
  Rows rows(PQntuples(result));
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; column < PQnfields(result); ++column) {
      rows[row].emplace_back(PQgetvalue(result, row, column), PQgetlength(result, row, column));
    }
  }
  return rows;
}

}  // namespace

Result<Row> OnlyRow(Rows rows, size_t columns) {
  if (rows.size() != 1 || rows[0].size() < columns) {
    return Fail(fmt::format("PostgreSQL gave {} rows where one of {} values was due", rows.size(), columns));
  }
  return std::move(rows[0]);
}

Result<> CheckConninfo(const std::string& conninfo) {
  TRY(ParseConninfo(conninfo));
  if (Garbled(Options(PQconninfoParse(conninfo.c_str(), nullptr), PQconninfoFree).get())) return Malformed();
  return {};
}

Result<std::vector<ServerAddress>> ListServers(const std::string& conninfo) {
  // libpq fills in the service and the environment, and then refuses this value before it connects anywhere.
  const Keywords keywords = TRY(AllKeywords(conninfo, {.keywords = {{"target_session_attrs", "none"}}}));
  const std::unique_ptr<PGconn, decltype(&PQfinish)> conn(
      WithArrays(
          keywords,
          [](auto keys, auto values) { return PQconnectStartParams(keys, values, /*expand_dbname=*/0); }),
      PQfinish);
  const Options filled(PQconninfo(conn.get()), PQconninfoFree);
  std::map<std::string, std::vector<std::string>> lists = {{"host", {}}, {"hostaddr", {}}, {"port", {}}};
  for (const PQconninfoOption* option = filled.get(); option && option->keyword; ++option) {
    if (option->val && *option->val && lists.contains(option->keyword))
      boost::split(lists[option->keyword], std::string(option->val), [](char c) { return c == ','; });
  }
  std::vector<ServerAddress> servers(std::max({size_t{1}, lists["host"].size(), lists["hostaddr"].size()}));
  if (lists["port"].size() == 1) lists["port"].assign(servers.size(), std::string(lists["port"][0]));
  for (const auto& [key, list] : lists) {
    if (!list.empty() && list.size() != servers.size())
      return std::vector<ServerAddress>(1);  // libpq says why.
    for (size_t i = 0; i < servers.size(); ++i) servers[i][key] = list.empty() ? "" : list[i];
  }
  return servers;
}

Result<int64_t> ParseInteger(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    return Fail(fmt::format("PostgreSQL gave \"{}\" where a number was due", text));
  }
  return value;
}

void Connection::Free::operator()(pg_conn* conn) const { PQfinish(conn); }
void Connection::Free::operator()(char* message) const { PQfreemem(message); }

void Connection::TakeNotice(void* warnings, const PGresult* notice) {
  spdlog::debug("PostgreSQL says: {}", OneLine(PQresultErrorMessage(notice)));
  auto& [first, hear] = *static_cast<Warnings*>(warnings);
  const auto field = [&](int code) { return OneLine(PQresultErrorField(notice, code)); };
  const char* message = PQresultErrorField(notice, PG_DIAG_MESSAGE_PRIMARY);
  if (field(PG_DIAG_SEVERITY_NONLOCALIZED) != "WARNING" || !message) return;
  if (first.size() < kMaxWarnings) first.push_back({OneLine(message), field(PG_DIAG_SOURCE_FILE)});
  if (hear) hear(message);
}

Result<Connection> Connection::Open(const std::string& conninfo, const ConnectOptions& options,
                                    std::stop_token stop) {
  if (stop.stop_requested()) return Fail(Stopped());
  Connection connection;
  connection.keywords_ = TRY(AllKeywords(conninfo, options));
  Keywords keywords = connection.keywords_;
  WaitingLogins::Ticket ticket;
  if (options.sees_login_through && HasOneAddress(keywords)) {
    static WaitingLogins logins;
    ticket = logins.Admit({keywords["host"], keywords["hostaddr"], keywords["port"], keywords["dbname"],
                           std::to_string(options.life), options.server_tag},
                          Now(), Now() + options.timeout);
    if (!ticket) return Unanswered(keywords, "an earlier login is still unanswered");
    keywords.try_emplace("tcp_user_timeout", std::to_string(options.timeout / 1ms));
  }
  const auto heed_locks = [&]() -> Result<> {
    if (!options.waits_for_lock || !options.waits_for_lock()) return {};
    return Unanswered(keywords, "given up due to lock timeout");
  };
  TRY(heed_locks());
  Turnstile* const line = !ticket ? nullptr : options.holds_up_wal ? &WalLoginTurnstile() : &LoginTurnstile();
  const bool in_steps = ticket || (keywords.contains("replication") && HasOneAddress(keywords));
  const auto deadline = ticket ? ticket : std::make_shared<std::atomic<Instant>>(Now() + options.timeout);
  static PlainLogins plain_logins;
  const std::string door = DoorOf(conninfo, keywords);
  if (in_steps && plain_logins.Recent(door, Now())) keywords["gssencmode"] = "disable";
  auto connecting = TRY(InBackground(keywords, [=](auto keys, auto values) -> Result<Handle> {
    if (!in_steps) return Handle(PQconnectdbParams(keys, values, /*expand_dbname=*/0));
    Handle begun(PQconnectStartParams(keys, values, /*expand_dbname=*/0));
    TRY(LogIn(begun.get(), line, *deadline));
    return begun;
  }));
  for (Instant now = Now(); connecting.wait_for(kStopCheckInterval) != std::future_status::ready;
       now = Now()) {
    if (stop.stop_requested()) return Fail(Stopped());
    if (ticket && now >= ticket->load()) return Unanswered(keywords, "timeout expired");
    TRY(heed_locks());
  }
  Result<Handle> ended = connecting.get();
  if (!ended && ended.error().code == kLoginUnanswered) return Unanswered(keywords, ended.error().message);
  if (!ended) return Fail(CannotLogIn(keywords, ended.error().message));
  connection.conn_ = std::move(*ended);
  PGconn* conn = connection.conn_.get();
  connection.plain_ = PQstatus(conn) == CONNECTION_OK && !PQgssEncInUse(conn);
  if (in_steps) plain_logins.Note(door, connection.plain_, Now());
  if (PQstatus(conn) != CONNECTION_OK || PQsetnonblocking(conn, 1) != 0) return NotConnected(conn);
  PQsetNoticeReceiver(conn, TakeNotice, connection.warnings_.get());
  connection.keywords_["host"] = PQhost(conn);
  connection.keywords_["hostaddr"] = PQhostaddr(conn);
  connection.keywords_["port"] = PQport(conn);
  connection.server_version_ = PQserverVersion(conn);
  connection.server_pid_ = PQbackendPID(conn);
  connection.timeout_ = options.timeout;
  connection.stop_ = std::move(stop);
  connection.life_ = options.life;
  if (const auto kind = connection.keywords_.find("replication");
      options.life != 0 && (kind == connection.keywords_.end() || kind->second != "true")) {
    TRY(connection.LearnLife());
    if (connection.life_ != options.life) {
      return Fail(fmt::format("PostgreSQL at {} port {} has been restarted or replaced",
                              connection.keywords_["host"], connection.keywords_["port"]));
    }
  }
  if (connection.server_version_ >= 170000) {
    for (const auto& [name, value] : options.settings_from_17)
      TRY(connection.Query("SELECT pg_catalog.set_config($1, $2, false)", {name, value}));
  }
  return connection;
}

bool Connection::is_walsender() const {
  const auto found = keywords_.find("replication");
  return found != keywords_.end() && found->second == "database";
}

void Connection::LimitReceiveBuffer(int bytes) {
  setsockopt(PQsocket(conn_.get()), SOL_SOCKET, SO_RCVBUF, &bytes, sizeof bytes);
}

std::optional<int> Connection::LocalSocket() const {
  const int fd = PQsocket(conn_.get());
  int domain = 0;
  socklen_t size = sizeof domain;
  if (getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &size) != 0 || domain != AF_UNIX) return std::nullopt;
  return fd;
}

Keywords Connection::ServerKeywords() const {
  Keywords keywords;
  for (const char* key : {"host", "hostaddr", "port"}) keywords[key] = keywords_.at(key);
  return keywords;
}

Result<> Connection::LearnLife() {
  life_ = TRY(ParseInteger(TRY(
      QueryValue("SELECT (extract(epoch FROM pg_catalog.pg_postmaster_start_time()) * 1000000)::bigint"))));
  return {};
}

std::future<bool> Connection::RefusesClients() const {
  // The server says so before it asks for a password, and proving one takes milliseconds of CPU.
  Keywords keywords = keywords_;
  keywords.erase("password");
  keywords["passfile"] = "/dev/null/none";
  if (plain_) keywords["gssencmode"] = "disable";  // See PlainLogins.
  auto asked = InBackground(std::move(keywords), [](auto keys, auto values) {
    return PQpingParams(keys, values, /*expand_dbname=*/0) == PQPING_REJECT;
  });
  if (asked) return std::move(*asked);
  std::promise<bool> unknown;
  unknown.set_value(false);
  return unknown.get_future();
}

std::function<void()> Connection::Canceller() const {
  return [key = std::shared_ptr<PGcancel>(PQgetCancel(conn_.get()), PQfreeCancel)] {
    const auto sent = Detached([key] {
      std::array<char, 256> reason{};
      return PQcancel(key.get(), reason.data(), reason.size());
    });
    if (sent) sent->wait_for(500ms);
  };
}

Result<Rows> Connection::Query(const std::string& sql, const std::vector<std::string>& params) {
  TRY(Send(sql, params));
  return Finish();
}

Result<std::string> Connection::QueryValue(const std::string& sql, const std::vector<std::string>& params) {
  return TRY(OnlyRow(TRY(Query(sql, params)), 1))[0];
}

Result<> Connection::Analyze(const std::string& sql) {
  TRY(Usable());
  if (!PQsendPrepare(conn_.get(), "", sql.c_str(), 0, nullptr)) return Lost();
  TRY(Flush());
  TRY(Finish());
  return {};
}

Result<> Connection::Send(const std::string& sql, const std::vector<std::string>& params) {
  TRY(Usable());
  warnings_->first.clear();
  if (!params.empty() && is_walsender()) {
    const std::string simple = TRY(AsSimpleQuery(conn_.get(), sql, params));
    if (!PQsendQuery(conn_.get(), simple.c_str())) return Lost();
    return Flush();
  }
  std::vector<const char*> values;
  values.reserve(params.size());
  for (const std::string& param : params) values.push_back(param.c_str());
  const int sent = params.empty()
                       ? PQsendQuery(conn_.get(), sql.c_str())
                       : PQsendQueryParams(conn_.get(), sql.c_str(), static_cast<int>(values.size()), nullptr,
                                           values.data(), nullptr, nullptr, 0);
  if (!sent) return Lost();
  return Flush();
}

Result<bool> Connection::Answers(Instant deadline) {
  TRY(Usable());
  while (PQisBusy(conn_.get())) {
    if (!TRY(Wait(POLLIN, deadline))) return false;
  }
  return true;
}

Result<Connection::Reply> Connection::NextReply(std::optional<Duration> patience) {
  TRY(Usable());
  std::optional<Error> error;
  while (true) {
    while (PQisBusy(conn_.get())) {
      // A server that says why it is closing the connection gives the better message.
      if (auto waited = WaitOrGiveUp(POLLIN, patience.value_or(timeout_)); !waited) {
        return Abandon(error.value_or(waited.error()));
      }
    }
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(conn_.get()), PQclear);
    if (!result) break;
    switch (PQresultStatus(result.get())) {
      case PGRES_TUPLES_OK:
        return Reply{Reply::Kind::kRows, RowsOf(result.get())};
      case PGRES_COPY_OUT:
        return Reply{Reply::Kind::kCopyOut};
      case PGRES_COPY_IN:
        return Reply{Reply::Kind::kCopyIn};
      case PGRES_COPY_BOTH:
        return Reply{Reply::Kind::kCopyBoth};
      case PGRES_COMMAND_OK:
      case PGRES_EMPTY_QUERY:
        break;
      default:
        if (!error) error = ServerError(result.get());
        if (PQstatus(conn_.get()) != CONNECTION_OK) return Abandon(*error);
    }
  }
  if (error) return Fail(*error);
  return Reply{};
}

Result<Rows> Connection::Finish() {
  Rows rows;
  while (true) {
    Reply reply = TRY(NextReply());
    if (reply.kind == Reply::Kind::kEnd) return rows;
    if (reply.kind != Reply::Kind::kRows) return Abandon({"PostgreSQL began a COPY where rows were due"});
    rows = std::move(reply.rows);
  }
}

Result<Connection::CopyMessage> Connection::ReadCopy(Instant deadline, const Nudge* nudge) {
  TRY(Usable());
  while (true) {
    char* message = nullptr;
    const int size = PQgetCopyData(conn_.get(), &message, /*async=*/1);
    copy_message_.reset(message);
    if (size > 0) return CopyMessage{CopyMessage::Kind::kData, AsBytes({message, static_cast<size_t>(size)})};
    if (size == -1) return CopyMessage{CopyMessage::Kind::kEnd};
    if (size < 0) return Lost();
    if (!TRY(Wait(POLLIN, deadline, nudge))) return CopyMessage{};
  }
}

Result<> Connection::WriteCopy(const std::vector<Bytes>& messages) {
  TRY(Usable());
  for (const Bytes& message : messages) {
    const std::string_view text = AsText(message);
    if (PQputCopyData(conn_.get(), text.data(), static_cast<int>(text.size())) != 1) return Lost();
  }
  return Flush();
}

Result<> Connection::EndCopy() {
  TRY(Usable());
  if (PQputCopyEnd(conn_.get(), nullptr) != 1) return Lost();
  return Flush();
}

tl::unexpected<Error> Connection::Abandon(Error reason) {
  conn_.reset();
  abandoned_ = std::move(reason);
  return Fail(abandoned_);
}

Result<> Connection::Usable() {
  if (!conn_) return Fail(abandoned_);
  if (stop_.stop_requested()) return Abandon(Stopped());
  return {};
}

Result<> Connection::Flush() {
  while (true) {
    const int unsent = PQflush(conn_.get());
    if (unsent == 0) return {};
    if (unsent < 0) return Lost();
    TRY(WaitOrGiveUp(POLLIN | POLLOUT, timeout_));
  }
}

Result<bool> Connection::Wait(int events, Instant deadline, const Nudge* nudge) {
  const std::stop_callback on_stop(nudge ? stop_ : std::stop_token(), [nudge] { nudge->Give(); });
  while (true) {
    TRY(Usable());
    std::array<pollfd, 2> watched = {
        {{PQsocket(conn_.get()), static_cast<int16_t>(events), 0}, {nudge ? nudge->fd() : -1, POLLIN, 0}}};
    const auto& [socket, nudged] = watched;
    if (socket.fd < 0) return Lost();
    const Instant now = Now();
    const Duration slice = std::min<Duration>(std::max(deadline, now) - now, nudge ? 1h : kStopCheckInterval);
    const timespec wait{slice / 1s, slice % 1s / 1ns};
    ppoll(watched.data(), watched.size(), &wait, nullptr);
    if (socket.revents != 0) {
      if (!PQconsumeInput(conn_.get())) return Lost();
      return true;
    }
    if (nudge && nudged.revents != 0) {
      nudge->Take();
      TRY(Usable());
      return false;
    }
    // Judged by the time before the look, so that a pause of this process is not taken for silence.
    if (now >= deadline) return false;
  }
}

Result<> Connection::WaitOrGiveUp(int events, Duration patience) {
  if (TRY(Wait(events, Now() + patience))) return {};
  return Abandon({fmt::format("PostgreSQL at {} port {} has not answered for {:g} s", keywords_["host"],
                              keywords_["port"], Seconds(patience)),
                  "check the server and the network"});
}

tl::unexpected<Error> Connection::Lost() {
  return Abandon({fmt::format("lost the connection to PostgreSQL at {} port {}: {}", keywords_["host"],
                              keywords_["port"], OneLine(PQerrorMessage(conn_.get())))});
}

}  // namespace pgdiode
