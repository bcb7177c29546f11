#include "pgext/strict_sessions.h"

#include <sys/socket.h>

#include <csignal>

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

enum class StrictMark { kUnknown, kAbsent, kBegun, kTaken };
StrictMark strict_mark = StrictMark::kUnknown;

bool IsFreshEnough() {
  const BulletinPage* const bulletin = BulletinOfMirror();
  return bulletin != nullptr && UptimeNs() < bulletin->strict_until;
}

bool IsStrictAndOld() { return strict_mark == StrictMark::kTaken && !IsFreshEnough(); }

}  // namespace

// The shim's recv() calls this, so it uses recvfrom().
bool TakeStrictMark(int socket) {
  if (!IsReader() || socket != MyProcPort->sock) return true;
  while (strict_mark == StrictMark::kUnknown || strict_mark == StrictMark::kBegun) {
    const bool first = strict_mark == StrictMark::kUnknown;
    char byte = 0;
    const ssize_t got = recvfrom(socket, &byte, 1, first ? MSG_PEEK : 0, nullptr, nullptr);
    if (got <= 0) return got == 0 || (errno != EAGAIN && errno != EINTR);
    if (first) {
      // PostgreSQL's own streams begin with 0, or with 22 for TLS.
      strict_mark = byte == 'P' ? StrictMark::kBegun : StrictMark::kAbsent;
    } else if (byte == '\n') {
      strict_mark = StrictMark::kTaken;
    }
  }
  return true;
}

bool MakeSessionStrict() {
  strict_mark = StrictMark::kTaken;
  return IsFreshEnough();
}

void EndStrictSessionIfOld(int socket, ssize_t received) {
  if (!IsStrictAndOld() || received <= 0 || socket != MyProcPort->sock) return;
  // No error can be sent from within OpenSSL's read. The server acts on the signal before it runs a command.
  if (raise(SIGTERM) != 0) shutdown(socket, SHUT_RDWR);
}

void EndStrictStatementIfOld() {
  if (IsStrictAndOld()) {
    ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
            errmsg_internal("terminating a strict session, since this mirror's data may be over 5 s old"));
  }
}

}  // namespace pgdiode
