#include "pgext/moment_sessions.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "pgext/compat/logins.h"
#include "pgext/shared/hub_login.h"
#include "pgext/shared/moment_request.h"

extern "C" {
#include <utils/timeout.h>
}

namespace pgdiode {
namespace {

constexpr int kMirrorsSilenceLimitMs = 60'000;

struct {
  char* socket = nullptr;  // The abstract name of the mirror's. Empty if it serves no past.
  char* ticket = nullptr;

  // Of this session.
  const char* person = nullptr;
  const PQcommMethods* plain_methods = nullptr;
} moments;

[[noreturn]] void FailToAskMirror(const char* why) {
  ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW),
          errmsg_internal("could not ask this mirror for a server of the past: %s", why));
  pg_unreachable();
}

// The connection stays open until the process ends.
int SendMomentRequest() {
  MomentRequest request{};
  const char* const moment = GetConfigOption(kMomentOption, true, false);
  strlcpy(request.person.data(), moments.person, request.person.size());
  strlcpy(request.moment.data(), moment != nullptr ? moment : "", request.moment.size());
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = strlcpy(&address.sun_path[1], moments.socket, sizeof address.sun_path - 1);
  const int mirror = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  const auto size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + length);
  if (connect(mirror, reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      write(mirror, &request, sizeof request) != sizeof request)
    FailToAskMirror(strerror(errno));
  return mirror;
}

MomentAnswer AwaitMomentAnswer(int mirror) {
  for (MomentAnswer answer{};;) {
    const int events =
        WaitLatchOrSocket(MyLatch, WL_LATCH_SET | WL_SOCKET_READABLE | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH,
                          mirror, kMirrorsSilenceLimitMs, PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
    if ((events & WL_TIMEOUT) != 0) FailToAskMirror("its pgdiode process does not respond");
    if ((events & WL_SOCKET_READABLE) == 0) continue;
    if (read(mirror, &answer, sizeof answer) != sizeof answer) FailToAskMirror("it is stopping");
    return answer;
  }
}

void AwaitServerOfMoment() {
  disable_all_timeouts(false);  // The session counts as idle already.
  for (const int mirror = SendMomentRequest();;) {
    const auto [kind, code, text, hint] = AwaitMomentAnswer(mirror);
    if (kind == MomentAnswer::kRefused) {
      ereport(FATAL, errcode(MAKE_SQLSTATE(code[0], code[1], code[2], code[3], code[4])),
              errmsg_internal("%s", text.data()), hint[0] != 0 ? errhint("%s", hint.data()) : 0);
    }
    ReportParameter(kind == MomentAnswer::kOpen ? kTicketParameter : kProgressParameter, text.data());
    pq_flush();  // This also notices a hub that has gone.
    if (kind == MomentAnswer::kOpen) return;
  }
}

// By its first ReadyForQuery the login is checked and logged, and holds no snapshot that replay would wait
// for.
int PutMessageOfAskingLogin(char type, const char* bytes, size_t length) {
  if (type == 'Z') {
    PqCommMethods = moments.plain_methods;
    AwaitServerOfMoment();
  }
  return moments.plain_methods->putmessage(type, bytes, length);
}

}  // namespace

void DefineMomentSettings() {
  constexpr int kHidden = GUC_NO_SHOW_ALL | GUC_SUPERUSER_ONLY;
  DefineCustomStringVariable("pgdiode.moments_socket", "Where the mirror is asked for a server of the past.",
                             nullptr, &moments.socket, "", PGC_POSTMASTER, kHidden, nullptr, nullptr,
                             nullptr);
  DefineCustomStringVariable("pgdiode.past_ticket", "By which a hub knows this server of the past.", nullptr,
                             &moments.ticket, "", PGC_POSTMASTER, kHidden, nullptr, nullptr, nullptr);
}

void CheckKindOfSession(const char* kind) {
  const bool to_the_past = kind != nullptr && strstr(kind, kPastRoute) != nullptr;
  if (to_the_past != (*moments.ticket != 0)) {
    ereport(FATAL, errcode(ERRCODE_CONNECTION_FAILURE),
            errmsg_internal("%s", to_the_past ? "this is not a server of the past"
                                              : "this server of the past is reached only through a hub, by "
                                                "a historian's name and a moment"));
  }
  if (kind != nullptr && strcmp(kind, kMomentSession) == 0 && *moments.socket == 0)
    ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW), errmsg_internal("%s", kServesNoPast));
}

const char* TicketOfServer() { return moments.ticket; }

void AskForMomentAtLogin(const char* person) {
  static PQcommMethods methods;
  moments.person = person;
  moments.plain_methods = PqCommMethods;
  methods = *PqCommMethods;
  methods.putmessage = PutMessageOfAskingLogin;
  PqCommMethods = &methods;
}

void ExplainEndOfPastSession(ErrorData& message) {
  if (message.sqlerrcode != ERRCODE_ADMIN_SHUTDOWN || message.elevel != FATAL || *moments.ticket == 0 ||
      message.detail != nullptr || message.hint != nullptr)
    return;
  message.hint = MemoryContextStrdup(message.assoc_context,
                                     "A server of the past ends a session whose role has changed. It also "
                                     "ends the largest when all together "
                                     "exceed the mirror's past.server_memory_mb or past.server_disk_gb.");
}

}  // namespace pgdiode
