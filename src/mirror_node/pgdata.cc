#include "mirror_node/pgdata.h"

#include <bit>

#include "standby/held_wal.h"

namespace pgdiode {
namespace {

// Offsets in pg_control, for PostgreSQL 14 to 18.
enum class Control : uint8_t {
  kRedo = 40,               // checkPointCopy.redo
  kMinRecoveryPoint = 136,  // How far the changes in its data files may reach.
};

// 0 if it cannot be read.
Lsn ReadControl(const Path& pgdata, Control field) {
  std::array<uint8_t, sizeof(Lsn)> bytes{};
  const auto file = RealDisk().Open(pgdata / "global" / "pg_control", Disk::Mode::kRead);
  return file && (*file)->Read(static_cast<uint64_t>(field), bytes) ? std::bit_cast<Lsn>(bytes) : 0;
}

}  // namespace

Lsn RestartPoint(const Path& pgdata) { return ReadControl(pgdata, Control::kRedo); }

Lsn EndOfStandby(const Path& pgdata, const WalLayout& layout, Lsn from) {
  const HeldWal held =
      EndOfHeldWal(RealDisk(), pgdata / "pg_wal", layout, std::max(from, RestartPoint(pgdata)));
  // PostgreSQL counts the padding after a record, which may not have been given. After a switch that is the
  // segment's whole rest, but only pg_wal can show where the switch was.
  const Lsn in_files = ReadControl(pgdata, Control::kMinRecoveryPoint);
  if (held.padded_end >= in_files) return held.end;
  return std::max(held.end, in_files - std::min<Lsn>(in_files, sizeof(Lsn) - 1));
}

}  // namespace pgdiode
