#include "past/restore/plain_directory.h"

#include <fmt/ranges.h>
#include <pwd.h>

#include "pagestore/control_file.h"
#include "pagestore/new_pgdata.h"
#include "past/restore/snapshot_files.h"
#include "past/restore/target.h"
#include "standby/feed/wal_filter.h"
#include "standby/process/conf_files.h"
#include "standby/process/process.h"
#include "standby/process/programs.h"
#include "standby/readers/fitness.h"

namespace pgdiode {
namespace {

// PostgreSQL does not start without this file, so it is written last.
constexpr const char* kControlFile = "global/pg_control";
// These decide how stored values are read and shown. They are valid in any installation, unlike a locale.
constexpr std::array kPortableSettings = {"TimeZone", "DateStyle", "IntervalStyle", "search_path"};

class PlainWriter {
 public:
  PlainWriter(const RestorePlan& plan, RestoreSource& source, Path out, const OnRestoreProgress& progress,
              std::stop_token stop)
      : plan_(plan), source_(source), out_(std::move(out)), progress_(progress), stop_(std::move(stop)) {}

  Result<> Write(const Inventory& inventory, const RootDirectory& root, const Path& bin_dir) {
    auto files = TRY(MakeSnapshotDirectories(source_, out_));
    const auto control = files.extract(kControlFile);
    if (!control) return Fail("the snapshot has no pg_control");
    total_bytes_ = plan_.stop - plan_.snapshot.start;
    for (const auto& [name, size] : files) total_bytes_ += size;
    for (const auto& [name, size] : files)
      TRY(WriteSnapshotFile(source_, name, size, out_, std::bind_front(&PlainWriter::Count, this)));
    const Lsn last_record = TRY(WriteWal(inventory.version / 10000));
    TRY(WriteConfiguration(inventory, last_record));
    TRY(wal_.Finish(plan_.histories));
    TRY(WriteSnapshotFile(source_, kControlFile, control.mapped(), out_));
    return Recover(root, bin_dir);
  }

 private:
  Result<> Count(uint64_t bytes) {
    progress_(done_bytes_ += bytes, total_bytes_);
    return stop_.stop_requested() ? Fail("it was interrupted") : Result<>();
  }

  // Returns the start of the last record. The filter keeps new tablespaces within the data directory.
  Result<Lsn> WriteWal(int major_version) {
    const Lsn first = plan_.layout.SegmentStart(plan_.snapshot.start);
    WalFilter filter(plan_.layout, major_version, first, first);
    Lsn last_record = 0;
    bool too_new = false;  // See FileCopies.
    const auto note = [&](const WalRecord& record, ByteView /*whole*/) {
      last_record = record.start;
      too_new |= CopiesFiles(record.rmid, record.info) && record.start >= plan_.snapshot.start &&
                 record.start < plan_.snapshot.consistent_at;
    };
    while (const auto chunk = TRY(source_.ReadWal(filter.position()))) {
      for (const WalFilter::Piece& piece : TRY(filter.Feed(chunk->bytes, note)))
        TRY(wal_.Put(chunk->timeline, piece.start, piece.bytes));
      if (too_new)
        return Fail(
            "the plant copied a database's files while this snapshot was taken, so replay would copy later "
            "changes too");
      TRY(Count(chunk->bytes.size()));
    }
    return last_record;
  }

  // The plant's configuration files never cross the link.
  Result<> WriteConfiguration(const Inventory& inventory, Lsn last_record) const {
    std::string settings = fmt::format(
        "# The database as it was at {} (position {}), written by pgdiode restore.\n"
        "listen_addresses = ''\nallow_in_place_tablespaces = on\nshared_preload_libraries = {}\n"
        "# The plant's subscriptions must not run from here.\nmax_logical_replication_workers = 0\n",
        FormatExactTime(plan_.time), FormatLsn(plan_.stop),
        QuoteForConf(fmt::to_string(fmt::join(inventory.LibrariesToPreload(), ","))));
    for (const auto& [name, value] : inventory.limits) settings += fmt::format("{} = {}\n", name, value);
    for (const char* name : kPortableSettings) {
      if (inventory.settings.contains(name))
        settings += fmt::format("{} = {}\n", name, QuoteForConf(inventory.settings.at(name)));
    }
    TRY(PutFile(out_ / "postgresql.conf", settings));

    const passwd* const user = getpwuid(geteuid());  // NOLINT(concurrency-mt-unsafe): no other thread asks
    TRY(PutFile(out_ / "pg_ident.conf", user == nullptr
                                            ? ""
                                            : fmt::format("operator {} {}\n", QuoteForHba(user->pw_name),
                                                          QuoteForHba(inventory.superuser))));
    TRY(PutFile(out_ / "pg_hba.conf",
                "# The roles and passwords are those of the past, so only the operator is let in.\n"
                "local all all peer map=operator\n"));

    TRY(PutFile(out_ / "recovery.signal", ""));
    // PostgreSQL fails if its WAL ends before the target.
    return PutFile(
        out_ / "postgresql.auto.conf",
        fmt::format("restore_command = 'false'\nhot_standby = off\nrecovery_target_lsn = '{}'\n"
                    "recovery_target_timeline = '{}'\nrecovery_target_action = promote\n",
                    FormatLsn(last_record),
                    plan_.timeline == plan_.first_timeline ? "current" : std::to_string(plan_.timeline)));
  }

  // In single-user mode no background job can change a row. The server recovers before it opens a database,
  // and shuts down cleanly even if the plant has dropped the one that is named.
  Result<> Recover(const RootDirectory& root, const Path& bin_dir) const {
    const Result<std::string> ran =
        RunProgram({bin_dir / "postgres", "--single", "-D", out_, "template1"}, root, out_);
    const ControlFile control = TRY(ReadControlFile(out_));
    if (control.in_recovery || control.unstarted_copy || control.redo < plan_.stop)
      return Fail("PostgreSQL did not complete the recovery: " + (ran ? *ran : ran.error().message));
    TRY(RealDisk().Remove(out_ / "backup_label.old"));
    return RealDisk().ReplaceFile(out_ / "postgresql.auto.conf", "");
  }

  const RestorePlan& plan_;
  RestoreSource& source_;
  const Path out_;
  WalDirectory wal_{out_, plan_.layout};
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
    return PlainWriter(plan, source, std::filesystem::absolute(out), progress, stop)
        .Write(inventory, standby.root, programs);
  });
}

}  // namespace pgdiode
