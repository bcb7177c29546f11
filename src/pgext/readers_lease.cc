#include "pgext/readers_lease.h"

#include "pgext/shared/shim.h"

namespace pgdiode {

void EndIfLeaseIsOver() {
  const BulletinPage* const bulletin = BulletinOfMirror();
  const int64_t until = bulletin != nullptr && IsReader() ? bulletin->readers_until.load() : 0;
  if (until == 0 || UptimeNs() < until) return;
  // The code is the same as when the gate ends a session.
  ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg_internal("terminating connection because this server's pgdiode process does not respond"),
          errdetail_internal("Without it, the server cannot tell who may still read."));
}

void EndIfReadsAfterLease(List* range_table) {
  for (int index = 0; index < list_length(range_table); ++index) {
    if (list_nth_node(RangeTblEntry, range_table, index)->relid != InvalidOid) return EndIfLeaseIsOver();
  }
}

}  // namespace pgdiode
