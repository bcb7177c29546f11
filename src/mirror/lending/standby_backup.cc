#include "mirror/lending/standby_backup.h"

#include <regex>

#include "mirror/seeder.h"
#include "mirror/succession.h"
#include "pagestore/control_file.h"
#include "standby/process/own_session.h"

namespace pgdiode {
namespace {

constexpr const char* kControlFile = "global/pg_control";

// A read can overlap the server's write.
Result<std::string> ReadControlBytes(const Path& pgdata) {
  for (int tries = 1;; ++tries, Sleep(20ms, {})) {
    std::string bytes = TRY(RealDisk().ReadFile(pgdata / kControlFile));
    const Result<ControlFile> parsed = ParseControlFile(AsBytes(bytes), std::nullopt);
    if (parsed) return bytes;
    if (tries == 5) return Fail(parsed.error());
  }
}

CopyPiece WholeFile(const char* path, const std::string& text) {
  return {.path = path, .file_bytes = text.size(), .bytes = {text.begin(), text.end()}};
}

}  // namespace

Result<StandbyBackup> StandbyBackup::Start(Replica& replica, Duration patience, const std::stop_token& stop) {
  const int major_version = TRY(ParseInventory(replica.follower().branch().inventory)).version / 10000;
  StandbyBackup backup(TRY(OpenOwnSession(replica.standby().private_conninfo(), major_version, stop)),
                       PgdataOf(replica.directory()), patience);
  // The function would hold a snapshot for all of the restartpoint, and so conflict with replay.
  TRY(backup.Run("CHECKPOINT"));
  const Row row = TRY(backup.Run(major_version < 15 ? "SELECT pg_start_backup('pgdiode', true, false)"
                                                    : "SELECT pg_backup_start('pgdiode', true)"));
  backup.start_ = TRY(ParseLsn(row.at(0)));
  return backup;
}

Result<StandbyBackup::End> StandbyBackup::Stop() {
  // Its minRecoveryPoint covers every page that has been read.
  const std::string control = TRY(ReadControlBytes(pgdata_));
  const Row row =
      TRY(Run(session_.server_version() < 150000 ? "SELECT lsn, labelfile FROM pg_stop_backup(false, false)"
                                                 : "SELECT lsn, labelfile FROM pg_backup_stop(false)"));
  const std::string& label = row.at(1);
  static const std::regex timeline(R"(START TIMELINE: (\d+))");
  std::smatch found;
  if (!std::regex_search(label, found, timeline)) return Fail("its backup_label names no timeline");
  End end{.files = {WholeFile("backup_label", label), WholeFile(kControlFile, control)}};
  end.lsn = TRY(ParseLsn(row.at(0)));
  end.timeline = TRY(ParseInteger(found.str(1)));
  return end;
}

Result<Lsn> StandbyBackup::Replayed() { return ParseLsn(TRY(Run("SELECT pg_last_wal_replay_lsn()")).at(0)); }

Result<Row> StandbyBackup::Run(const std::string& sql) {
  TRY(session_.Send(sql));
  for (Row row;;) {
    const Connection::Reply reply = TRY(session_.NextReply(patience_));
    if (reply.kind == Connection::Reply::Kind::kEnd) return row;
    if (!reply.rows.empty()) row = reply.rows.front();
  }
}

}  // namespace pgdiode
