#include "standby/process/pgdata.h"

#include <fstream>
#include <sstream>

#include "pagestore/control_file.h"

namespace pgdiode {
namespace {

constexpr const char* kGiven = "pg_wal/pgdiode.given";  // No base copy has what is in that directory.

const std::string& ThisBoot() {
  static const std::string boot = [] {
    std::string id = "unknown";
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id;
  }();
  return boot;
}

// The position stands twice, so that damage shows.
std::string GivenText(Lsn given) { return fmt::format("{:020} {:020} {}\n", given, ~given, ThisBoot()); }

}  // namespace

Lsn RestartPoint(const Path& pgdata) {
  const Lsn redo = ReadControlField(pgdata, ControlField::kRedo);
  return SyncControlFile(pgdata) ? redo : 0;  // The server's own fsync may not have returned yet.
}

Result<> NoteGiven(const Path& pgdata, Lsn given) {
  return TRY(RealDisk().Open(pgdata / kGiven, Disk::Mode::kWrite))->Write(0, AsBytes(GivenText(given)));
}

Lsn GivenInThisBoot(const Path& pgdata) {
  const std::string note = RealDisk().ReadFile(pgdata / kGiven).value_or("");
  Lsn given = 0;
  std::istringstream(note) >> given;
  return note.starts_with(GivenText(given)) ? given : 0;
}

Lsn EndOfStandby(const Path& pgdata) {
  // PostgreSQL counts the padding after a record, which may not have been given.
  const Lsn in_files = ReadControlField(pgdata, ControlField::kMinRecoveryPoint);
  return std::max(GivenInThisBoot(pgdata), in_files - std::min<Lsn>(in_files, sizeof(Lsn) - 1));
}

}  // namespace pgdiode
