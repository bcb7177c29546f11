#include "hub/node/hub_catalog.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <ranges>

#include "base/text/quote.h"
#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

// For this long, a change of a table gives way to the queries that are running on it.
constexpr Duration kRunningQueryGrace = 5min;

constexpr Duration kBetweenSurveysOfKeptTables = 30s;

constexpr const char* kSurveyFile = "last-survey";
// Of 0.5.1 and of 0.6.0. Each is read once, and removed.
constexpr std::array kOlderSurveyFiles = {"known-tables.json", "last-survey.json"};

constexpr const char* kNames = "ARRAY(SELECT jsonb_array_elements_text($1))";

bool IsLockConflict(const Error& error) { return error.code == "55P03" || error.code == "40P01"; }

std::set<std::string> WithChangedTables(const HistorianLooks& looks) {
  std::set<std::string> historians;
  for (const auto& [name, look] : looks) {
    if (look.tables_changed) historians.insert(name);
  }
  return historians;
}

}  // namespace

Result<HistorianLooks> HubCatalog::Look(const std::vector<std::string>& historians) {
  const std::string sql = fmt::format("SELECT * FROM pgdiode_supervisor.look({})", kNames);
  // The wrapper would wait without end for one frozen process of a mirror, and a reload waits for this.
  TRY(Query("SET statement_timeout = '15s'"));
  HistorianLooks looks;
  for (const Row& row : TRY(Query(sql, {Dump(historians)}))) looks[row[0]] = {row[1], row[2], row[3] == "t"};
  TRY(Query("RESET statement_timeout"));
  if (recalled_ && Now() >= kept_tables_due_) TRY(SurveyKeptTables());
  return looks;
}

Result<> HubCatalog::Update(const Declarations& declared, const std::vector<SqlFile>& files,
                            const HistorianLooks& looks, OnFailingFile on_failing_file) {
  if (survey_unsaved_) survey_unsaved_ = !KeepSurvey();
  const std::set<std::string> unread = WithChangedTables(looks);
  const bool retry = (blocked_since_ || applied_.files_due || applied_.has_set_aside) && !looks.empty();
  if (unread.empty() && !retry && !applied_.settings_changed && declared == applied_.declared &&
      files == applied_.files)
    return {};

  if (!recalled_) TRY(RecallSurvey());
  recalled_ = true;
  const bool surveys = !unread.empty() || declared.servers != applied_.declared.servers ||
                       declared.families != applied_.declared.families;

  Applied next;
  Result<> outcome = BeginChange("BEGIN", [&]() -> Result<> {
    next = applied_;
    TRY(Change(declared, files, unread, retry, next));
    // Until the files have run, what they have made may rest on those.
    next.has_set_aside = next.files_due || TRY(Query("SELECT pgdiode.drop_set_aside()"))[0][0] == "t";
    return {};
  });
  if (outcome && on_failing_file == OnFailingFile::kRefuse) outcome = RefuseNewFailures(next);
  if (outcome) outcome = EndDependentSessions();
  if (!outcome) {
    RollBack();
    if (!IsLockConflict(outcome.error())) return outcome;
    if (on_failing_file == OnFailingFile::kWarn && !blocked_since_) blocked_since_ = Now();
    return Fail({"a transaction is using a shared view or a local table that must be made again",
                 "try again when it has ended", kCatalogBusy});
  }
  TRY(Query("COMMIT"));
  applied_ = std::move(next);
  if (const Result<> kept = surveys ? KeepSurvey() : Result<>(); !kept) {
    spdlog::warn("cannot keep the list of the plants' tables: {}", kept.error().message);
    survey_unsaved_ = true;
  }
  const bool blocked = applied_.files_due || !applied_.busy_tables.empty() || (blocked_since_ && !retry);
  blocked_since_ = blocked ? std::optional(blocked_since_.value_or(Now())) : std::nullopt;
  return {};
}

Result<> HubCatalog::ForceUpdate(const Declarations& declared, const std::vector<SqlFile>& files,
                                 const HistorianLooks& looks) {
  forcing_ = true;
  Result<> outcome = Update(declared, files, looks, OnFailingFile::kRefuse);
  forcing_ = false;
  return outcome;
}

Result<> HubCatalog::CheckFiles(const Declarations& declared, const std::vector<SqlFile>& files,
                                const HistorianLooks& looks) {
  const Result<Applied> next = DryRun(declared, files, looks);
  if (!next || RefuseNewFailures(*next)) return {};
  // Some files cannot run beside what they have made, such as an extension. Then the dry run proves nothing.
  const Result<Applied> unchanged = DryRun(applied_.declared, applied_.files, {});
  if (!unchanged || !RefuseNewFailures(*unchanged)) return {};
  return RefuseNewFailures(*next);
}

Result<HubCatalog::Applied> HubCatalog::DryRun(const Declarations& declared,
                                               const std::vector<SqlFile>& files,
                                               const HistorianLooks& looks) {
  Applied next;
  const Result<> outcome = BeginChange("BEGIN; CALL pgdiode_supervisor.begin_dry_run()", [&] {
    next = applied_;
    next.files_due = true;
    return Change(declared, files, WithChangedTables(looks), /*retry=*/false, next);
  });
  RollBack();
  if (!outcome) return Fail(outcome.error());
  return next;
}

// No SQL file could use an enum's label in the transaction that adds it. So new labels are committed by
// themselves, which harms no query, and the change begins again.
Result<> HubCatalog::BeginChange(const std::string& begin, const std::function<Result<>()>& change) {
  new_labels_sql_.clear();
  TRY(Query(begin));
  if (Result<> outcome = change(); new_labels_sql_.empty()) return outcome;
  RollBack();
  TRY(Query(new_labels_sql_));
  applied_.files_due = true;
  TRY(Query(begin));
  return change();
}

void HubCatalog::RollBack() {
  if (session_ && !session_->Query("ROLLBACK")) Disconnect();
}

Result<bool> HubCatalog::OnlyAdds(const Declarations& declared, const std::vector<SqlFile>& files) {
  const Declarations& old = applied_.declared;
  if (declared.roles != old.roles || declared.memberships != old.memberships ||
      declared.mappings != old.mappings)
    return false;
  std::map<Path, std::string> additions;
  for (const SqlFile& file : files) additions[file.path] = file.text;
  for (const SqlFile& file : applied_.files) {
    if (!additions[file.path].starts_with(file.text)) return false;
    additions[file.path].erase(0, file.text.size());
  }
  for (const auto& [path, commands] : additions) {
    if (!TRY(OnlyAdds(commands))) return false;
  }
  return true;
}

Result<bool> HubCatalog::OnlyAdds(const std::string& commands) {
  return TRY(Query("SELECT pgdiode_supervisor.only_adds($1)", {commands}))[0][0] == "t";
}

Result<> HubCatalog::UpdateRoles(const Declarations& declared) {
  if (declared.mappings == applied_.declared.mappings) return ChangeRoles(declared, applied_);
  Applied next = applied_;
  next.declared.mappings = declared.mappings;
  const Result<> outcome = BeginChange("BEGIN", [&]() -> Result<> {
    TRY(ChangeRoles(declared, next));
    TRY(Query("CALL pgdiode_supervisor.declare_servers($1, $2, $3)",
              {Dump(next.declared.servers), Dump(declared.mappings), Dump(next.declared.retired)}));
    TRY(Query("COMMIT"));
    return {};
  });
  if (outcome) applied_ = std::move(next);
  if (!outcome) RollBack();
  return outcome;
}

Result<> HubCatalog::ChangeRoles(const Declarations& declared, Applied& next) {
  if (declared.roles == next.declared.roles && declared.memberships == next.declared.memberships) return {};
  const Rows lost_grantee = TRY(Query("SELECT pgdiode_supervisor.declare_roles($1, $2)",
                                      {Dump(declared.roles), Dump(declared.memberships)}));
  const Rows mistakes = TRY(Query("TABLE pgdiode_supervisor.mistakes_in_settings"));
  next.wrong_settings.clear();
  for (const Row& row : mistakes) next.wrong_settings[row[0]] = row[1];
  next.declared.roles = declared.roles;
  next.declared.memberships = declared.memberships;
  next.files_due |= lost_grantee[0][0] == "t" || next.files_read_configuration;
  return {};
}

Result<> HubCatalog::Change(const Declarations& declared, const std::vector<SqlFile>& files,
                            std::set<std::string> unread, bool retry, Applied& next) {
  const Declarations& old = applied_.declared;
  TRY(ChangeRoles(declared, next));
  TRY(Query("CALL pgdiode_supervisor.declare_servers($1, $2, $3)",
            {Dump(declared.servers), Dump(declared.mappings), Dump(declared.retired)}));
  if (declared.servers != old.servers) TRY(SurveyKeptTables());
  const bool new_families = declared.families != old.families;
  if (new_families) TRY(Query("CALL pgdiode.declare_families($1)", {Dump(declared.families)}));
  for (const auto& [name, options] : declared.servers) {
    if (new_families || !old.servers.contains(name) ||
        At(old.servers.at(name), "dbname") != At(options, "dbname"))
      unread.insert(name);
  }
  next.files_due |=
      next.files_read_configuration &&
      !std::ranges::equal(declared.servers, old.servers,
                          [](const auto& one, const auto& other) { return one.first == other.first; });
  next.declared = declared;
  next.files = files;
  next.files_due |= std::exchange(next.settings_changed, false);

  TRY(Query("SAVEPOINT tables"));
  Applied before_tables = next;
  bool files_needed = files != applied_.files;
  if (!unread.empty() || declared.servers != old.servers || (retry && !next.busy_tables.empty())) {
    const std::string count = "SELECT pgdiode_supervisor.count_shared_objects()";
    const Rows before = TRY(Query(count));
    TRY(SyncTables(unread, next));
    TRY(RemakeViews(next));
    files_needed |= TRY(Query(count)) != before;  // Views have gone with a table.
  } else if (declared != old) {
    TRY(Query("CALL pgdiode.derive_settings()"));  // The search path depends on the people and their roles.
    TRY(Query("CALL pgdiode.sync_comments()"));
  }
  TRY(Query("CALL pgdiode.give_people_settings()"));
  if (files.empty() && !files_needed) next.files_due = false;
  if (!files_needed && !next.files_due) return {};

  // A long query of a local table holds up only the files, and the tables whose views would be missing.
  TRY(Query("SAVEPOINT files"));
  Applied with_files = next;
  Result<> ran = RunSqlFiles(with_files);
  if (ran) next = std::move(with_files);
  if (ran || files != applied_.files || !IsLockConflict(ran.error())) return ran;
  if (!files_needed) {
    TRY(Query("ROLLBACK TO files"));
    return {};
  }
  TRY(Query("ROLLBACK TO tables"));
  next = std::move(before_tables);
  new_labels_sql_.clear();
  TRY(SyncTables(unread, next, /*cascades=*/false));
  next.files_due = true;
  TRY(Query("CALL pgdiode.give_people_settings()"));
  return {};
}

Result<> HubCatalog::SyncTables(const std::set<std::string>& historians, Applied& next, bool cascades) {
  next.busy_tables.clear();
  const auto failed_before = std::exchange(next.failed_tables, {});
  for (const Row& row : TRY(Query(fmt::format("SELECT * FROM pgdiode.sync_tables({}, $2)", kNames),
                                  {Dump(historians), cascades ? "t" : "f"}))) {
    const std::string& subject = row[0];
    const std::string& outcome = row[1];
    if (outcome == "unanswered") continue;  // A later look will find it changed.
    if (outcome == "busy") {
      next.busy_tables.insert(subject);
    } else if (outcome == "failed") {
      next.failed_tables[subject] = row[2];
      next.files_due |= !failed_before.contains(subject);
    } else if (outcome == "labelled" || outcome == "redeclared") {
      if (outcome == "labelled") new_labels_sql_ += subject + ';';
      next.files_due = true;
    } else {
      next.changed_tables.insert(subject);
    }
  }
  next.empty_families = TRY(Query(R"(
    SELECT string_agg(schema_name || '.' || table_name, ', ') FROM pgdiode.families
    WHERE pgdiode.family_key(schema_name, table_name) NOT IN (SELECT family FROM pgdiode.plant_members))"))
      [0][0];
  next.hidden_catalogs = TRY(Query(R"(
    SELECT string_agg(historian, ', ' ORDER BY historian) || '. ' || pgdiode.cure_for_hidden_catalogs()
    FROM pgdiode.surveyed WHERE database -> 'hides_catalogs' = 'true')"))[0][0];
  return {};
}

// Or else notes that all the files must run again. What a file reads or runs may depend on any table.
Result<> HubCatalog::RemakeViews(Applied& next) {
  const std::set<std::string> tables = std::exchange(next.changed_tables, {});
  if (tables.empty()) return {};
  next.files_due = next.files_due || next.files.empty() || next.files != applied_.files ||
                   next.files_read_configuration || !next.failed_files.empty() ||
                   TRY(Query(fmt::format("SELECT pgdiode_supervisor.remake_views({})", kNames),
                             {Dump(tables)}))[0][0] != "t";
  return {};
}

Result<> HubCatalog::SurveyKeptTables() {
  kept_tables_due_ = Now() + kBetweenSurveysOfKeptTables;
  TRY(Query("SET statement_timeout = '10s'"));
  survey_unsaved_ |= TRY(Query("SELECT pgdiode.survey_kept_tables()"))[0][0] == "t";
  TRY(Query("RESET statement_timeout"));
  return {};
}

Result<> HubCatalog::RecallSurvey() {
  const auto refuse = [](const Path& file, const std::string& cause) {
    return Fail(
        fmt::format("{} is damaged{}, so it is not known which columns the plants have lost", file.string(),
                    cause),
        fmt::format("remove {}* to start as a new hub, which gives null for such a column", file.string()));
  };
  const auto recall = [&](const Path& file, std::string_view text) -> Result<> {
    const Result<Rows> recalled = Query("CALL pgdiode.recall_survey($1)", {std::string(text)});
    if (recalled) return {};
    const std::string& code = recalled.error().code;  // These classes are of bad data.
    if (!code.starts_with("22") && !code.starts_with("23")) return Fail(recalled.error());
    return refuse(file, " (" + recalled.error().message + ")");
  };
  // An older file beside ours is from a return to its release, and so is the later one.
  for (const char* name : kOlderSurveyFiles) {
    if (const auto older = TRY(LoadFile(RealDisk(), data_dir_ / name)).content)
      return recall(data_dir_ / name, *older);
  }
  const Stored<Bytes> kept = TRY(LoadBan(RealDisk(), data_dir_ / kSurveyFile));
  if (kept.damaged) return refuse(data_dir_ / kSurveyFile, "");
  return kept.content ? recall(data_dir_ / kSurveyFile, AsText(*kept.content)) : Result<>();
}

Result<> HubCatalog::KeepSurvey() {
  const std::string text = TRY(Query("TABLE pgdiode.last_survey"))[0][0];
  TRY(SaveBan(RealDisk(), data_dir_ / kSurveyFile, AsBytes(text), /*room=*/std::bit_ceil(2 * text.size())));
  for (const char* name : kOlderSurveyFiles) {
    if (RealDisk().Exists(data_dir_ / name)) TRY(RealDisk().Remove(data_dir_ / name));
  }
  return {};
}

Result<> HubCatalog::RunSqlFiles(Applied& next) {
  const std::string begin = "CALL pgdiode_supervisor.begin_sql_files()";
  const std::string end = "CALL pgdiode_supervisor.end_sql_files()";
  const std::string drop_all = begin + ';' + end;
  if (!next.failed_tables.empty()) {
    // A plant's table takes a name that a file had, as it would on a hub that starts now.
    TRY(Query(drop_all));
    TRY(SyncTables({}, next));
  }
  TRY(Query(begin));
  next.failed_files.clear();
  next.restricting_file.reset();
  next.files_read_configuration = false;
  for (const SqlFile& file : next.files) {
    const Row ran = TRY(Query("SELECT * FROM pgdiode_supervisor.try_sql_file($1)", {file.text}))[0];
    if (!ran[0].empty()) next.failed_files[file.path] = ran[0];
    next.files_read_configuration |= ran[1] != "f";  // A file may also have failed for want of a role.
  }
  TRY(Query(end));
  next.files_due = false;
  next.changed_tables.clear();
  if (next.failed_files.empty() && !next.files_read_configuration) {
    for (const SqlFile& file : next.files)
      TRY(Query("CALL pgdiode_supervisor.note_sql_file($1)", {file.text}));
    TRY(Query("CALL pgdiode_supervisor.note_views()"));
  }

  // Everybody may read what a file makes, so the others must not stand without a file that restricts that.
  for (const SqlFile& file : next.files) {
    if (!next.failed_files.contains(file.path) || TRY(OnlyAdds(file.text))) continue;
    next.restricting_file = file.path;
    TRY(Query(drop_all));
    break;
  }
  TRY(Query("CALL pgdiode_supervisor.keep_former_functions()"));
  return {};
}

// Such a session would go on without a column of its table, or read the hub's table in place of its view.
Result<> HubCatalog::EndDependentSessions() {
  CHECK(session_ && second_session_);
  const Result<Rows> ended = second_session_->Query("SELECT pgdiode_supervisor.end_dependent_sessions($1)",
                                                    {std::to_string(session_->server_pid())});
  if (!ended) Disconnect();
  for (const Row& row : TRY(ended))
    spdlog::warn("ending a session of {}: a temporary object of its own uses what the hub makes again",
                 Quoted(row[0]));
  return {};
}

Result<> HubCatalog::RefuseNewFailures(const Applied& next) const {
  for (const auto& [mistake, message] : next.wrong_settings) {
    if (!applied_.wrong_settings.contains(mistake)) return Fail(message);
  }
  for (const SqlFile& file : next.files) {
    const bool failed_already =
        applied_.failed_files.contains(file.path) && std::ranges::count(applied_.files, file) > 0;
    if (next.failed_files.contains(file.path) && !failed_already)
      return Fail(fmt::format("{}: {}", file.path.string(), next.failed_files.at(file.path)));
  }
  return {};
}

Result<PlantDefaults> HubCatalog::ReadDefaults(const HubConfig& config, bool needs_utf8) {
  return PlantDefaults::Read(config, needs_utf8, std::bind_front(&HubCatalog::Query, this));
}

void HubCatalog::NoteNewSettings() {
  Disconnect();  // A new session is sure to have them.
  applied_.settings_changed = true;
}

Result<int64_t> HubCatalog::EndRevokedSessions() {
  for (const Row& row : TRY(Query("SELECT pgdiode_supervisor.end_revoked_sessions()")))
    spdlog::info(
        "ending the session in process {}: its person is gone, has left a group or has another login",
        row[0]);
  return ParseInteger(TRY(Query("SELECT count(client_addr) FROM pg_stat_activity"))[0][0]);
}

std::vector<std::string> HubCatalog::Warnings() const {
  std::vector<std::string> warnings = applied_.declared.warnings;
  for (const auto& [mistake, message] : applied_.wrong_settings)
    warnings.push_back("a setting is left out, since " + message);
  for (const auto& [path, error] : applied_.failed_files)
    warnings.push_back(fmt::format("{} is left out: {}", path.string(), error));
  for (const SqlFile& file : applied_.files) {
    if (!applied_.restricting_file || applied_.failed_files.contains(file.path)) continue;
    warnings.push_back(fmt::format("{} is left out: {} may restrict rights, and fails", file.path.string(),
                                   applied_.restricting_file->filename().string()));
  }
  for (const auto& [table, reason] : applied_.failed_tables)
    warnings.push_back(fmt::format("table {} does not follow the plants': {}", table, reason));
  for (const std::string& table : applied_.busy_tables)
    warnings.push_back(fmt::format("a change of table {} waits for a transaction that uses it", table));
  if (!applied_.empty_families.empty())
    warnings.push_back("no plant has a table of these families: " + applied_.empty_families);
  if (!applied_.hidden_catalogs.empty()) {
    warnings.push_back(
        "these plants hide catalogs, so the hub can miss their own functions, operators and casts, and "
        "refuses "
        "them once their senders are upgraded: " +
        applied_.hidden_catalogs);
  }
  if (applied_.files_due) warnings.emplace_back("the SQL files must run again, and wait for a transaction");
  return warnings;
}

Result<> HubCatalog::CheckNothingLeftOut() {
  if (!applied_.wrong_settings.empty()) return Fail(applied_.wrong_settings.begin()->second);
  if (applied_.failed_files.empty()) return {};
  const auto& [path, error] = *applied_.failed_files.begin();
  return Fail(fmt::format("{} is left out: {}", path.string(), error));
}

void HubCatalog::Disconnect() {
  session_.reset();
  second_session_.reset();
}

Result<Rows> HubCatalog::Query(const std::string& sql, const std::vector<std::string>& params) {
  Result<Rows> rows = QueryOnce(sql, params);
  if (!rows && !IsLockConflict(rows.error())) Disconnect();
  return rows;
}

Result<Rows> HubCatalog::QueryOnce(const std::string& sql, const std::vector<std::string>& params) {
  if (!session_) session_ = TRY(connect_());
  if (!second_session_) second_session_ = TRY(connect_());
  TRY(session_->Send(sql, params));
  while (!TRY(session_->Answers(Now() + 150ms))) {
    const bool running_too = forcing_ || (blocked_since_ && Now() - *blocked_since_ > kRunningQueryGrace);
    const Rows ended =
        TRY(second_session_->Query("SELECT pgdiode_supervisor.end_blockers($1, $2)",
                                   {std::to_string(session_->server_pid()), running_too ? "t" : "f"}));
    for (const Row& row : ended)
      spdlog::warn("ending a session of {}: its transaction holds up a change of the hub", Quoted(row[0]));
  }
  return session_->Finish();
}

}  // namespace pgdiode
