#include "pgext/self_test.h"

#include <string_view>

#include "pgext/compat/server.h"

namespace pgdiode {

void RequireLayout(bool holds, const char* what) {
  if (holds) return;
  ereport(
      FATAL, errmsg_internal("pgdiode's extension does not fit this server's %s", what),
      errdetail_internal("It was built for %s. Build pgdiode with this server's headers.", PG_VERSION_STR));
}

void TestStaticLayouts() {
  // The names are compared last, since they may not be pointers in a table of another shape.
  const RmgrData& standby = RmgrTable[RM_STANDBY_ID];
  RequireLayout(standby.rm_desc == standby_desc && RmgrTable[RM_XLOG_ID].rm_desc == xlog_desc &&
                    std::string_view(standby.rm_name) == "Standby",
                "table of resource managers");
  RequireLayout(
      SnapshotAnyData.snapshot_type == SNAPSHOT_ANY && SnapshotSelfData.snapshot_type == SNAPSHOT_SELF,
      "snapshots");

  // Each of these calls checks an index's access method. See index_only_scans.cc.
  for (const Oid handler : {F_BTHANDLER, F_GISTHANDLER, F_SPGHANDLER}) GetIndexAmRoutine(handler);
}

void TestBufferLayout() {
  BufferDesc* const header = HeaderOf(NBuffers / 2);
  RequireLayout(header->buf_id == NBuffers / 2 - 1 && header->tag.blockNum == InvalidBlockNumber &&
                    header->tag.forkNum == InvalidForkNumber && StateOf(header) == 0,
                "buffer headers");
}

}  // namespace pgdiode
