#include "hub/fdw/connection.h"

#include <sys/socket.h>

#include <ctime>

#include "hub/fdw/settings.h"
#include "pgext/reader_log.h"
#include "pgext/shared/hub_login.h"

extern "C" {
#include <mb/pg_wchar.h>
#include <storage/fd.h>
}

namespace pgdiode::hub {
namespace {

// The first makes a mirror notice a closed connection. A cancel request would need a connection of its own,
// for which libpq waits without limit before version 17. The second gives each statement a new snapshot, so
// that the WAL position which is read before a statement is no later than its data.
constexpr const char* kSessionOptions =
    R"(-c client_connection_check_interval=100 -c default_transaction_isolation=read\ committed)";

Connection* volatile first_connection = nullptr;

// An idle backend runs no code of ours, and PostgreSQL cancels its own timeouts at every error. So the
// wrapper has a timer of its own.
timer_t idle_timer;
volatile int64 idle_timer_due_ms = 0;  // 0 if it is not set.

void CreateIdleTimer(void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGRTMIN;
  if (sigaction(SIGRTMIN, &action, nullptr) != 0 || timer_create(CLOCK_MONOTONIC, &event, &idle_timer) != 0)
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_RESOURCES), errmsg("could not create a timer: %m"));
}

void SetIdleTimerBy(int64 due_ms) {
  if (idle_timer_due_ms != 0 && idle_timer_due_ms <= due_ms) return;
  idle_timer_due_ms = due_ms;
  const itimerspec when{.it_value = {due_ms / 1000, due_ms % 1000 * 1'000'000}};
  timer_settime(idle_timer, TIMER_ABSTIME, &when, nullptr);
}

const char* Identity(const MirrorAddress& mirror, const Login& login) {
  return psprintf("%u %s %s %s %s", GetSessionUserId(), mirror.conninfo, quote_literal_cstr(login.role),
                  quote_literal_cstr(login.database), login.key_file);
}

const char* NameInHex(const char* name) {
  const size_t length = strnlen(name, NAMEDATALEN - 1);
  char* const hex = NewArray<char>(2 * length + 1).data();
  hex_encode(name, length, hex);
  return hex;
}

}  // namespace

int64 MonotonicMs() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1'000'000;
}

void ReserveSocket() {
  if (AcquireExternalFD()) return;
  ereport(
      ERROR, errcode(ERRCODE_INSUFFICIENT_RESOURCES),
      errmsg("this session has too many connections to mirrors"),
      errhint(
          "max_files_per_process and the hub's limit on open files must allow seven for each historian."));
}

PGconn* BeginLogin(const MirrorAddress& mirror, const Login& login, const HubKey& key,
                   const SessionRequest& request) {
  const char* const person = GetUserNameFromId(GetSessionUserId(), false);
  const char* const options = psprintf(kHubOptionsToPrint, request.kind, key.id, NameInHex(login.role),
                                       NameInHex(person), NameInHex(AddressOfClient()), request.options);
  const auto parameters = std::to_array<std::array<const char*, 2>>({
      {"dbname", mirror.conninfo},  // libpq expands the first dbname, and takes a later one as a name.
      {"dbname", login.database},
      {"user", kHubUser},
      {"password", key.password.data()},
      {"options", options},
      // With these two, libpq goes on only if the other end of this very connection has proved that it knows
      // the key. So the mirror's certificate needs no check.
      {"sslmode", "require"},
      {"channel_binding", "require"},
      {"gssencmode", "disable"},
      {"client_encoding", request.client_encoding},
      {"application_name", request.application_name},
      {nullptr, nullptr},
  });
  const auto keywords = NewArray<const char*>(parameters.size());
  const auto values = NewArray<const char*>(parameters.size());
  for (size_t i = 0; i < parameters.size(); ++i) {
    keywords[i] = parameters[i][0];
    values[i] = parameters[i][1];
  }

  ReserveSocket();
  PGconn* const connection = PQconnectStartParams(keywords.data(), values.data(), 1);
  if (connection == nullptr) {
    ReleaseExternalFD();
    ereport(ERROR, errcode(ERRCODE_OUT_OF_MEMORY), errmsg("out of memory"));
  }
  PQsetErrorVerbosity(connection, PQERRORS_VERBOSE);  // Only so does a failed login show its SQLSTATE.
  PQsetNoticeProcessor(
      connection, [](void*, const char*) {}, nullptr);
  return connection;
}

bool IsUnhealthy(const MirrorAddress& mirror) {
  return *settings.unhealthy_mirrors != '\0' &&
         strstr(psprintf(" %s ", settings.unhealthy_mirrors), psprintf(" %s ", mirror.label)) != nullptr;
}

bool Connection::Resume(const MirrorAddress& mirror, const Login& login) {
  idle_until_ms_ = PG_INT64_MAX;  // From here on, the signal handler leaves it alone.
  const bool open = idle_socket_ != -1;
  idle_socket_ = -1;
  return open && IsFor(mirror, login);
}

bool Connection::IsFor(const MirrorAddress& mirror, const Login& login) const {
  return strcmp(identity_, Identity(mirror, login)) == 0;
}

void Connection::Open(const MirrorAddress& mirror, const Login& login, const HubKey& key) {
  Close();
  if (!listed_) {
    if (first_connection == nullptr) CreateIdleTimer(ShutIdleSockets);
    next_ = first_connection;
    first_connection = this;
    listed_ = true;
  }

  identity_ = MemoryContextStrdup(TopMemoryContext, Identity(mirror, login));
  connection_ = BeginLogin(mirror, login, key,
                           {kScanSession, kSessionOptions, GetDatabaseEncodingName(),
                            GetUserNameFromId(GetSessionUserId(), false)});
}

void Connection::SendRollback() {
  unread_rollback_ =
      PQsendQueryParams(connection_, "ROLLBACK", 0, nullptr, nullptr, nullptr, nullptr, 1) == 1 &&
      PQpipelineSync(connection_) == 1 && PQflush(connection_) == 0 && PQstatus(connection_) == CONNECTION_OK;
  if (!unread_rollback_) Close();
}

void Connection::Rest() {
  idle_until_ms_ = MonotonicMs() + settings.idle_connection_timeout_ms;
  idle_socket_ = PQsocket(connection_);
  SetIdleTimerBy(idle_until_ms_);
}

void Connection::Close() {
  idle_socket_ = -1;
  if (connection_ != nullptr) {
    PQfinish(connection_);
    ReleaseExternalFD();
  }
  if (identity_ != nullptr) pfree(identity_);
  connection_ = nullptr;
  identity_ = nullptr;
  unread_rollback_ = false;
  session_ = {};
}

// A signal handler cannot call libpq, so the descriptor and its memory are freed at the next use.
void Connection::ShutIdleSockets(int /*signal*/) {
  const int saved_errno = errno;
  const int64 now = MonotonicMs();
  idle_timer_due_ms = 0;
  for (Connection* each = first_connection; each != nullptr; each = each->next_) {
    if (each->idle_socket_ == -1) continue;
    if (each->idle_until_ms_ <= now) {
      shutdown(each->idle_socket_, SHUT_RDWR);
      each->idle_socket_ = -1;
    } else {
      SetIdleTimerBy(each->idle_until_ms_);
    }
  }
  errno = saved_errno;
}

Connection& ConnectionPool::Take() {
  Connection* found = nullptr;
  for (Connection* each : Each<Connection>(connections_)) {
    if (!each->taken_ && (found == nullptr || each->get() != nullptr)) found = each;
  }
  if (found == nullptr) {
    MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);
    found = New<Connection>();
    connections_ = lappend(connections_, found);
    MemoryContextSwitchTo(caller);
  }
  found->taken_ = true;
  return *found;
}

void ConnectionPool::GiveBack(Connection& connection) {
  if (connection.session_.is_spent) connection.Close();
  if (connection.get() != nullptr) {
    for (Connection* each : Each<Connection>(connections_)) {
      if (!each->taken_) each->Close();
    }
    connection.Rest();
  }
  connection.taken_ = false;
}

}  // namespace pgdiode::hub
