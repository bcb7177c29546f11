#include "past/restore/plain_directory.h"

#include <pwd.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/split.hpp>
#include <regex>
#include <sstream>

#include "pagestore/control_file.h"
#include "pagestore/file_name.h"
#include "pagestore/new_pgdata.h"
#include "pagestore/stamps.h"
#include "past/moments/target.h"
#include "past/restore/snapshot_files.h"
#include "past/restore/stock_settings.h"
#include "standby/access/settings_choice.h"
#include "standby/feed/wal_filter.h"
#include "standby/process/conf_files.h"
#include "standby/process/process.h"
#include "standby/process/programs.h"
#include "standby/readers/fitness.h"

namespace pgdiode {
namespace {

constexpr const char* kListSuperusers =
    "SELECT pg_catalog.encode(pg_catalog.namesend(rolname), 'hex') AS superuser_in_hex "
    "FROM pg_catalog.pg_authid WHERE rolsuper AND rolcanlogin";

class PlainWriter {
 public:
  PlainWriter(const RestorePlan& plan, RestoreSource& source, Path out, const RootDirectory& root,
              const OnRestoreProgress& progress, std::stop_token stop)
      : plan_(plan),
        source_(source),
        out_(std::move(out)),
        root_(root),
        progress_(progress),
        stop_(std::move(stop)) {}

  Result<> Write(const Inventory& inventory, const Path& postgres) {
    const SettingValues for_sessions = TRY(ChooseSessionSettings(inventory, postgres));
    const RecoverySurvey survey = TRY(WriteFiles(inventory.version / 10000));
    TRY(TargetOf(survey).Write(out_));
    TRY(WriteSettings(inventory, for_sessions, &survey));
    std::set<std::string> superusers = TRY(Recover(postgres));
    superusers.insert(inventory.superuser);
    TRY(RemoveVisibilityMaps());
    TRY(WriteLogins(superusers));
    for (const std::string& lack : LackingSettings(inventory)) spdlog::warn("{}", lack);
    return WriteSettings(inventory, for_sessions, nullptr);
  }

  Result<std::unique_ptr<PassUnpacker>> WriteForPatch(const Inventory& inventory, const Path& postgres) {
    const RecoverySurvey survey = TRY(WriteFiles(inventory.version / 10000));
    return ReplayUpToPatch(out_, TRY(RequiredSettings(out_, plan_.layout, inventory, &survey)),
                           TargetOf(survey), postgres, root_);
  }

 private:
  // No server starts on them until there is a postgresql.conf too.
  Result<RecoverySurvey> WriteFiles(int major_version) {
    auto files = TRY(MakeSnapshotDirectories(source_, out_));
    const auto control = files.extract(kControlFile);
    if (!control) return Fail("the snapshot has no pg_control");
    total_bytes_ = plan_.stop - plan_.snapshot.start;
    for (const auto& [name, size] : files) total_bytes_ += size;
    for (const auto& [name, size] : files)
      TRY(WriteSnapshotFile(source_, name, size, out_, std::bind_front(&PlainWriter::Count, this)));
    RecoverySurvey survey = TRY(WriteWal(major_version));
    TRY(wal_.Finish(plan_.histories));
    TRY(WriteSnapshotFile(source_, kControlFile, control.mapped(), out_));
    return survey;
  }

  RecoveryTarget TargetOf(const RecoverySurvey& survey) const {
    return {survey.last_record(), plan_.first_timeline, plan_.timeline};
  }

  // Those that a mirror gives its readers. Fails if this machine refuses one, as it would a missing locale.
  Result<SettingValues> ChooseSessionSettings(const Inventory& inventory, const Path& postgres) const {
    std::map<std::string, SettingKind> kinds;
    std::istringstream described(TRY(RunProgram({postgres, "--describe-config"}, root_)));
    for (std::string line; std::getline(described, line);) {
      std::vector<std::string> fields;
      boost::split(fields, line, [](char c) { return c == '\t'; });
      if (fields.size() >= 3) kinds[fields[0]] = {fields[1], fields[2]};
    }
    SettingValues settings = CrossedSettings(inventory);
    std::erase_if(settings, [&](const auto& setting) {
      // PostgreSQL does not describe the settings of extensions, nor a few of its own.
      return IsServers(setting.first, kinds.try_emplace(setting.first, SettingKind{"user"}).first->second);
    });
    TRY(PutFile(out_ / "postgresql.conf", FormatSettings(settings)));
    if (const auto tried = RunProgram({postgres, "-C", "port", "-D", out_}, root_, out_); !tried)
      return Fail("this machine refuses one of the plant's settings: " + tried.error().message,
                  kCureOfRejection);
    TRY(RealDisk().Remove(out_ / "postgresql.conf"));
    return settings;
  }

  Result<> Count(uint64_t bytes) {
    progress_(done_bytes_ += bytes, total_bytes_);
    return stop_.stop_requested() ? Fail("it was interrupted") : Result<>();
  }

  // The filter keeps new tablespaces within the data directory.
  Result<RecoverySurvey> WriteWal(int major_version) {
    const Lsn first = plan_.layout.SegmentStart(plan_.snapshot.start);
    WalFilter filter(plan_.layout, major_version, first, first);
    RecoverySurvey survey(plan_.layout, major_version, plan_.snapshot.start, plan_.snapshot.consistent_at);
    while (const auto chunk = TRY(source_.ReadWal(filter.position()))) {
      TRY(survey.Feed(chunk->bytes));
      for (const WalFilter::Piece& piece : TRY(filter.Feed(chunk->bytes)))
        TRY(wal_.Put(chunk->timeline, piece.start, piece.bytes));
      TRY(Count(chunk->bytes.size()));
    }
    return survey;
  }

  Result<> WriteSettings(const Inventory& inventory, const SettingValues& for_sessions,
                         const RecoverySurvey* to_replay) const {
    return RealDisk().ReplaceFile(
        out_ / "postgresql.conf",
        fmt::format("# The database as it was at {} (position {}), written by pgdiode restore.\n"
                    "listen_addresses = ''\nallow_in_place_tablespaces = on\n{}{}\n"
                    "# The plant's scheduled jobs and subscriptions would change the rows. To run them, "
                    "remove these.\n"
                    "max_worker_processes = 0\nmax_logical_replication_workers = 0\n",
                    FormatExactTime(plan_.time), FormatLsn(plan_.stop), FormatSettings(for_sessions),
                    FormatSettings(TRY(RequiredSettings(out_, plan_.layout, inventory, to_replay)))));
  }

  // A mirror sets a map's bit without the flag on the table's page, and a primary clears only the bit of a
  // page that has the flag. The WAL brings pages of maps whole, so this must follow the recovery. No server
  // starts before there is a pg_hba.conf.
  Result<> RemoveVisibilityMaps() const {
    std::set<Path> directories;
    for (const auto& [path, stamp] : TRY(ReadStamps(out_))) {
      if (FileName::Of(path).kind != FileName::kVisibilityMap) continue;
      TRY(RealDisk().Remove(out_ / path));
      directories.insert((out_ / path).parent_path());
    }
    for (const Path& directory : directories) TRY(RealDisk().SyncDirectory(directory));
    return {};
  }

  Result<> WriteLogins(const std::set<std::string>& superusers) const {
    const passwd* const user = getpwuid(geteuid());  // NOLINT(concurrency-mt-unsafe): no other thread asks
    std::string map;
    for (const std::string& name : superusers) {
      if (user != nullptr && name.find_first_of("\r\n") == std::string::npos)
        map += fmt::format("operator {} {}\n", QuoteForHba(user->pw_name), QuoteForHba(name));
    }
    TRY(RealDisk().ReplaceFile(out_ / "pg_ident.conf", map));
    return PutFile(out_ / "pg_hba.conf",
                   "# The roles and passwords are those of the past, so only the operator is let in.\n"
                   "local all all peer map=operator\n");
  }

  // In single-user mode no background job can change a row. The server recovers before it opens a database,
  // and shuts down cleanly even if the plant has dropped the one that is named.
  // Returns the superusers who may log in, as far as it can tell.
  //
  // The WAL will not say that the maps were removed, so a standby that followed it would keep bits that
  // nobody clears. At wal_level = minimal, the new timeline begins with a record that no standby passes.
  Result<std::set<std::string>> Recover(const Path& postgres) const {
    const Result<std::string> ran =
        RunProgram({"/bin/sh", "-c", R"(echo "$0" | "$@")", kListSuperusers, postgres, "--single", "-D", out_,
                    "--wal-level=minimal", "--max-wal-senders=0", "template1"},
                   root_, out_);
    const ControlFile control = TRY(ReadControlFile(out_));
    if (control.in_recovery || control.unstarted_copy || control.redo < plan_.stop)
      return Fail(Error{"PostgreSQL did not complete the recovery: " + (ran ? *ran : ran.error().message), "",
                        kReplayFailed});
    TRY(RealDisk().Remove(out_ / "backup_label.old"));
    TRY(RealDisk().ReplaceFile(out_ / "postgresql.auto.conf", ""));
    static const std::regex line(R"re(superuser_in_hex = "((?:[0-9a-f]{2})+)")re");
    const std::string said = ran.value_or("");
    std::set<std::string> superusers;
    for (std::sregex_iterator found(said.begin(), said.end(), line), end; found != end; ++found)
      superusers.insert(boost::algorithm::unhex(found->str(1)));
    return superusers;
  }

  const RestorePlan& plan_;
  RestoreSource& source_;
  const Path out_;
  WalDirectory wal_{out_, plan_.layout};
  const RootDirectory& root_;
  const OnRestoreProgress& progress_;
  const std::stop_token stop_;
  uint64_t done_bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

}  // namespace

Result<> WritePlainDirectory(const RestorePlan& plan, RestoreSource& source, const Path& out,
                             const StandbyConfig& standby, const OnRestoreProgress& progress,
                             const std::stop_token& stop) {
  const Inventory inventory = TRY(ParseInventory(plan.inventory));
  const Path programs = TRY(FindPrograms(standby.bin_dir, inventory.version / 10000, standby.root));
  if (const auto objection = ObjectionOfSystem(inventory, inventory.version / 10000, CLibrary(standby.root)))
    return Fail(*objection);
  return FillNewPgdata(out, [&] {
    return PlainWriter(plan, source, std::filesystem::absolute(out), standby.root, progress, stop)
        .Write(inventory, programs / "postgres");
  });
}

Result<std::unique_ptr<PassUnpacker>> WriteBasisOfPatch(const RestorePlan& plan, RestoreSource& source,
                                                        const Path& out, const StandbyConfig& standby,
                                                        const OnRestoreProgress& progress,
                                                        const std::stop_token& stop) {
  const Inventory inventory = TRY(ParseInventory(plan.inventory));
  const Path programs = TRY(FindPrograms(standby.bin_dir, inventory.version / 10000, standby.root));
  TRY(FillNewPgdata(out, [] { return Result<>(); }));
  return PlainWriter(plan, source, std::filesystem::absolute(out), standby.root, progress, stop)
      .WriteForPatch(inventory, programs / "postgres");
}

}  // namespace pgdiode
