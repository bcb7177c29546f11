#include "past/plant/new_primary.h"

#include <spdlog/spdlog.h>

#include "link/wire/copy_basis.h"
#include "pagestore/control_file.h"
#include "pagestore/new_pgdata.h"
#include "past/restore/unpacking.h"
#include "sender/handover.h"
#include "sender/wal_stream.h"
#include "standby/process/conf_files.h"
#include "standby/process/process.h"
#include "standby/process/programs.h"
#include "standby/readers/fitness.h"

namespace pgdiode {
namespace {

class PrimaryBuilder {
 public:
  PrimaryBuilder(const NewPrimary& primary, const Verifier& verifier)
      : primary_(primary), pgdata_(std::filesystem::absolute(primary.pgdata)), chain_(verifier) {}

  Result<> Add(const Frame& frame) {
    const FrameHeader& header = frame.header();
    if (chain_.TakesPatch(header)) {
      TRY(CheckPrograms());
      TRY(FinishFiles());
      const Branch& branch = chain_.branch();
      unpacker_ =
          TRY(ReplayUpToPatch(pgdata_, TRY(RequiredSettings(pgdata_, branch.layout, inventory_, &*survey_)),
                              {survey_->last_record(), branch.first_timeline, branch.tip.point.timeline},
                              programs_ / "postgres", {}));
    }
    const Bytes bytes = TRY(chain_.Add(frame));
    if (header.kind == FrameKind::kLog) {
      TRY(survey_->Feed(bytes));
      return wal_->Put(header.timeline, header.end - bytes.size(), bytes);
    }
    const bool patch = CopyBasis::Of(header).since != 0;
    if (header.start == 0) TRY(CheckPrograms());
    if (header.start == 0 && !patch) unpacker_ = std::make_unique<PassUnpacker>(pgdata_);
    const Result<> added = unpacker_->Add(bytes);
    if (!added && patch && added.error().code == kMisfit) {
      return Fail("the export's patch does not fit the history before it: " + added.error().message,
                  "export again with --partial --without-patches");
    }
    TRY(added);
    if (!chain_.copy()) return {};
    wal_.emplace(pgdata_, chain_.branch().layout);
    survey_.emplace(chain_.branch().layout, inventory_.version / 10000, header.mark,
                    chain_.branch().pinned_until);
    TRY(unpacker_->Finish());
    return {};
  }

  Result<> Finish() {
    if (!chain_.consistent()) return Fail("the frames end before the base copy is consistent");
    TRY(CheckPrograms());
    TRY(CheckSystem());
    TRY(FinishFiles());
    TRY(Recover());
    TRY(Promote());
    TRY(WriteArchiveStatus());
    TRY(MatchChecksums());
    return WriteConfiguration();
  }

  const SignedChain& chain() const { return chain_; }

 private:
  Result<> CheckPrograms() {
    inventory_ = TRY(ParseInventory(chain_.branch().inventory));
    inventory_.collation_users.clear();  // Every database will be written to.
    programs_ = TRY(FindPrograms(primary_.bin_dir, inventory_.version / 10000));
    const int version = TRY(VersionOfPrograms(programs_, RootDirectory()));
    if (version < inventory_.version) {
      return Fail(fmt::format("the plant ran PostgreSQL {}.{}, and {} is older", inventory_.version / 10000,
                              inventory_.version % 10000, programs_.string()),
                  "install that release or a later one");
    }
    return {};
  }

  // Replay compares no text, so only the system that the plant had last counts.
  Result<> CheckSystem() const {
    const std::optional<Error> objection = ObjectionOfSystem(inventory_, inventory_.version / 10000);
    return objection
               ? Fail(objection->message, "use the operating system release and locales that the plant had")
               : Result<>();
  }

  Result<> PrepareTablespaces() const {
    const std::string ours = fmt::format("PG_{}_", inventory_.version / 10000);
    for (const auto& [oid, place, during_copy] : chain_.tablespaces()) {
      // The copy may have a directory where replay puts the link. The WAL has all that is in it.
      if (during_copy) TRY(RealDisk().Remove(pgdata_ / "pg_tblspc" / std::to_string(oid)));
      // Replay would write into the lost plant's files, and leave their later pages in place.
      for (const std::string& name : RealDisk().List(place).value_or(std::vector<std::string>())) {
        if (name.starts_with(ours) && !TRY(RealDisk().List(place / name)).empty()) {
          return Fail(fmt::format("the plant had a tablespace in {}, which is not empty", place.string()),
                      "if no server uses it, move its content elsewhere");
        }
      }
    }
    return {};
  }

  Result<> FinishFiles() {
    TRY(PrepareTablespaces());
    TRY(wal_->Finish(chain_.branch().histories));
    return RealDisk().ReplaceFile(pgdata_ / kControlFile, AsText(unpacker_->control()));
  }

  // In single-user mode nobody can connect, and no background job or subscription runs.
  Result<> RunServer(const std::string& sql, const RecoverySurvey* to_replay) const {
    const uint64_t keep_mb = ((chain_.end() - proof_start()) >> 20) + kSpareWalMb;
    TRY(PutFile(pgdata_ / "postgresql.conf", FormatSettings(TRY(RequiredSettings(
                                                 pgdata_, chain_.branch().layout, inventory_, to_replay)))));
    TRY(RealDisk().ReplaceFile(pgdata_ / "postgresql.auto.conf",
                               fmt::format("wal_keep_size = '{}MB'\n", keep_mb)));
    const Path log = pgdata_ / kRecoveryLog;
    std::string said;
    // The server recovers before it opens a database, and shuts down cleanly if the plant has dropped that.
    for (const char* database : {"template1", "postgres", "template0"}) {
      if (RunProgram({"/bin/sh", "-c", R"(sql=$1; shift; echo "$sql" | "$@" > "$0" 2>&1)", log, sql,
                      programs_ / "postgres", "--single", "-D", pgdata_, "--exit_on_error=on",
                      "--allow_in_place_tablespaces=on", "--restore_command=false", "--hot_standby=off",
                      database}))
        return RealDisk().Remove(log);
      said = TRY(RealDisk().ReadFile(log));
      if (said.find(fmt::format("database \"{}\" does not exist", database)) == std::string::npos) break;
    }
    return Fail("PostgreSQL did not complete the recovery:\n" + said);
  }

  // Only crash recovery keeps an unfinished last record, of which mirrors hold a part. It follows the
  // timelines as far as pg_control says. The slot then keeps the WAL until the sender starts.
  Result<> Recover() {
    TRY(SetRecoveryTimeline(pgdata_, chain_.branch().tip.point.timeline));
    TRY(RunServer(
        fmt::format("SELECT pg_catalog.pg_create_physical_replication_slot('{}', true)", primary_.slot),
        &*survey_));
    if (TRY(ReadControlFile(pgdata_)).redo < chain_.end())
      return Fail(
          fmt::format("PostgreSQL stopped before the end of the WAL, at {}", FormatLsn(chain_.end())));
    return RealDisk().Remove(pgdata_ / "backup_label.old");
  }

  // The lost primary may have archived WAL beyond ours, so this one needs a timeline of its own.
  Result<> Promote() const {
    TRY(PutFile(pgdata_ / "recovery.signal", ""));
    TRY(RunServer("", nullptr));
    const Branch& branch = chain_.branch();
    const FrameHeader& copy = *chain_.whole_copy();
    const Handover handover{.log = {.system_id = branch.layout.system_id,
                                    .sent = chain_.end(),
                                    .furthest = chain_.hasher().point(branch.tip.point.timeline),
                                    .furthest_run = branch.legs.back().run,
                                    .proof_from = proof_start()},
                            .copy = copy.place.segment.run,
                            .copy_time = copy.time,
                            .copy_start = copy.mark,
                            .copy_bytes = copy.end};
    const Path history = wal_->HistoryFile(branch.tip.point.timeline + 1);
    return RealDisk().ReplaceFile(history, TRY(RealDisk().ReadFile(history)) + handover.Comment());
  }

  // PostgreSQL ran without archive_mode, and so has left no status. Like any promoted server, it must archive
  // the new timeline, and offer nothing of earlier ones: the archive may have those files, and refuse them.
  Result<> WriteArchiveStatus() const {
    const Timeline timeline = chain_.branch().tip.point.timeline + 1;
    const std::string history = wal_->HistoryFile(timeline).filename();
    const std::string current = chain_.branch().layout.FileName(timeline, TRY(ReadControlFile(pgdata_)).redo);
    const Path statuses = pgdata_ / "pg_wal/archive_status";
    // By name, earlier timelines come first, then the new one's history and segments, and then directories.
    for (const std::string& name : TRY(RealDisk().List(statuses.parent_path()))) {
      if (name < current) TRY(PutFile(statuses / (name + (name < history ? ".done" : ".ready")), ""));
    }
    return RealDisk().SyncDirectory(statuses);
  }

  Lsn proof_start() const {
    const WalLayout& layout = chain_.branch().layout;
    return std::max(ProofStart(layout, chain_.hasher()), layout.SegmentStart(chain_.copy()->mark));
  }

  // pg_checksums writes no WAL, so the plant may have run it since the base copy.
  Result<> MatchChecksums() const {
    const bool has = TRY(ReadControlFile(pgdata_)).has_checksums;
    const auto plants = inventory_.architecture.find("data_page_checksum_version");
    const bool wanted = plants == inventory_.architecture.end() ? has : plants->second != 0;
    if (has != wanted)
      TRY(RunProgram({programs_ / "pg_checksums", wanted ? "--enable" : "--disable", "-D", pgdata_}));
    // Senders up to 0.5.0 never say, and later ones only some seconds after the plant's restart.
    if (!wanted)
      spdlog::warn("the plant is not known to have had data checksums. If it had, run pg_checksums --enable");
    return {};
  }

  // The inventory joins three lists. Every session gets the libraries of the first two. The last is a setting
  // that crosses by itself, and its libraries are in another directory.
  std::string PreloadedLibraries() const {
    std::string list = inventory_.preloaded_libraries;
    const auto local = inventory_.settings.find("local_preload_libraries");
    if (local != inventory_.settings.end() && list.ends_with(local->second))
      list.resize(list.size() - local->second.size());
    if (list.ends_with(',')) list.pop_back();
    return list;
  }

  Result<> WriteConfiguration() const {
    SettingValues values = TRY(RequiredSettings(pgdata_, chain_.branch().layout, inventory_, nullptr));
    values.merge(CrossedSettings(inventory_));
    if (!inventory_.preloaded_libraries.empty()) values["shared_preload_libraries"] = PreloadedLibraries();
    for (const std::string& lack : LackingSettings(inventory_)) spdlog::warn("{}", lack);
    const std::string settings =
        "# The plant's own file never crosses the link. These are the settings that do.\n" +
        FormatSettings(values) + "\n# The sender needs a limit.\nmax_slot_wal_keep_size = '50GB'\n";
    TRY(RealDisk().ReplaceFile(pgdata_ / "pg_ident.conf", ""));
    TRY(RealDisk().ReplaceFile(pgdata_ / "pg_hba.conf", "local all all peer\n"));
    return RealDisk().ReplaceFile(pgdata_ / "postgresql.conf", settings);
  }

  // Beyond the slot, the sender reads back to the last commit, to prove that the history is the same.
  static constexpr uint64_t kSpareWalMb = 4096;

  const NewPrimary& primary_;
  const Path pgdata_;
  SignedChain chain_;
  Inventory inventory_;
  Path programs_;
  std::unique_ptr<PassUnpacker> unpacker_;
  std::optional<WalDirectory> wal_;
  std::optional<RecoverySurvey> survey_;
};

}  // namespace

Result<SignedChain> BuildPrimary(const NewPrimary& primary, const Verifier& verifier,
                                 const std::function<Result<std::optional<Frame>>()>& next) {
  PrimaryBuilder builder(primary, verifier);
  TRY(FillNewPgdata(primary.pgdata, [&]() -> Result<> {
    while (const std::optional<Frame> frame = TRY(next())) TRY(builder.Add(*frame));
    return builder.Finish();
  }));
  return builder.chain();
}

}  // namespace pgdiode
