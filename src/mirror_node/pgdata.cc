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
  from = std::max(from, RestartPoint(pgdata));
  // PostgreSQL counts the padding after a record, which is a segment's whole rest after a switch.
  const Lsn padded = ReadControl(pgdata, Control::kMinRecoveryPoint);
  const Lsn padding = layout.SegmentStart(padded) == padded ? layout.segment_bytes : sizeof(Lsn);
  const Lsn in_files = padded - std::min(padded, padding - 1);
  return std::max(in_files, EndOfHeldWal(RealDisk(), pgdata / "pg_wal", layout, from));
}

}  // namespace pgdiode
