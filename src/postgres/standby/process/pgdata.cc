#include "postgres/standby/process/pgdata.h"

#include "postgres/files/control_file.h"
#include "postgres/standby/process/held_wal.h"

namespace pgdiode {

Lsn RestartPoint(const Path& pgdata) { return ReadControlField(pgdata, ControlField::kRedo); }

Lsn EndOfStandby(const Path& pgdata, const WalLayout& layout, Lsn from) {
  const HeldWal held =
      EndOfHeldWal(RealDisk(), pgdata / "pg_wal", layout, std::max(from, RestartPoint(pgdata)));
  // PostgreSQL counts the padding after a record, which may not have been given. After a switch that is the
  // segment's whole rest, but only pg_wal can show where the switch was.
  const Lsn in_files = ReadControlField(pgdata, ControlField::kMinRecoveryPoint);
  if (held.padded_end >= in_files) return held.end;
  return std::max(held.end, in_files - std::min<Lsn>(in_files, sizeof(Lsn) - 1));
}

}  // namespace pgdiode
