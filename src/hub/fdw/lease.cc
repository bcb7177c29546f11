#include "hub/fdw/lease.h"

#include <fcntl.h>
#include <unistd.h>

#include "hub/fdw/lease_file.h"
#include "hub/fdw/server.h"
#include "pgext/shared/bulletin_page.h"

#undef ENABLE_GSS  // As in pgext/compat/server.h.

extern "C" {
#include <executor/executor.h>
#include <libpq/auth.h>
#include <storage/fd.h>
}

namespace pgdiode::hub {
namespace {

ClientAuthentication_hook_type next_login_hook = nullptr;
ExecutorCheckPerms_hook_type next_reading_hook = nullptr;

void CheckLeaseAtLogin(Port* client, int status) {
  EndIfLeaseIsOver();
  if (next_login_hook != nullptr) next_login_hook(client, status);
}

template <typename... Rest>
bool CheckLeaseAtRead(List* range_table, Rest... rest) {
  EndIfLeaseIsOver();
  return next_reading_hook == nullptr || next_reading_hook(range_table, rest...);
}

}  // namespace

void EndIfLeaseIsOver() {
  if (MyProcPort == nullptr || MyProcPort->raddr.addr.ss_family == AF_UNIX) return;
  const int file = BasicOpenFile(kHubLeaseFile, O_RDONLY);
  if (file < 0) return;
  int64_t until = 0;
  const bool leased = read(file, &until, sizeof(until)) == sizeof(until);
  close(file);
  if (!leased || UptimeNs() < until) return;
  ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg("terminating connection because the hub's pgdiode process does not respond"),
          errdetail("Without it, the server cannot tell who may still read."));
}

void InstallLease() {
  next_login_hook = ClientAuthentication_hook;
  ClientAuthentication_hook = CheckLeaseAtLogin;
  next_reading_hook = ExecutorCheckPerms_hook;
  ExecutorCheckPerms_hook = CheckLeaseAtRead;
}

}  // namespace pgdiode::hub
