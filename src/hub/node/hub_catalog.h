#pragma once

#include "hub/node/declarations.h"
#include "hub/node/plant_defaults.h"
#include "primary/connection.h"

namespace pgdiode {

// Error::code of an update that a reader's lock was in the way of.
inline constexpr const char* kCatalogBusy = "catalog busy";

// What a historian's mirror said when the hub last asked.
struct HistorianLook {
  std::string state;  // Empty if it did not answer.
  std::string reason;
  bool tables_changed = false;
};
using HistorianLooks = std::map<std::string, HistorianLook>;

// Keeps what a hub's database declares in line with the configuration and with the plants' catalogs. For one
// thread at a time.
class HubCatalog {
 public:
  // `connect` opens a superuser's session on a server that has only HubScripts() so far.
  // A file in `data_dir` keeps what the plants' catalogs had from one database to the next.
  HubCatalog(std::function<Result<Connection>()> connect, Path data_dir)
      : connect_(std::move(connect)), data_dir_(std::move(data_dir)) {}

  Result<HistorianLooks> Look(const std::vector<std::string>& historians);

  enum class OnFailingFile { kWarn, kRefuse };
  // Makes all the changes in one transaction, or none. It reads the catalog of each historian that is new, or
  // has changed by `looks`. With kRefuse, only a file or a setting that has failed already may fail.
  // Without `looks`, it does not try again a change of a table that had to wait.
  // Sessions that lose a temporary object by the change are ended.
  Result<> Update(const Declarations& declared, const std::vector<SqlFile>& files,
                  const HistorianLooks& looks, OnFailingFile on_failing_file);

  Result<PlantDefaults> ReadDefaults(const HubConfig& config, bool needs_utf8);
  // The server's settings have changed, so the next Update() runs the SQL files under the new ones.
  void NoteNewSettings();

  // As Update() with kRefuse, but it ends every session that is in its way.
  Result<> ForceUpdate(const Declarations& declared, const std::vector<SqlFile>& files,
                       const HistorianLooks& looks);
  // Fails if a dry run shows that ForceUpdate() would refuse a file. It changes nothing, and ends no query.
  Result<> CheckFiles(const Declarations& declared, const std::vector<SqlFile>& files,
                      const HistorianLooks& looks);
  // Whether those changes are proven to take nothing from any reader.
  Result<bool> OnlyAdds(const Declarations& declared, const std::vector<SqlFile>& files);
  // Changes only roles, memberships and mappings, in one transaction. So it waits for no reader.
  Result<> UpdateRoles(const Declarations& declared);

  // Ends the sessions of people who have been removed, or whose login has changed. Returns how many others
  // there are.
  Result<int64_t> EndRevokedSessions();

  // Of tables that do not follow the plants', and of SQL files and people's settings that are left out.
  std::vector<std::string> Warnings() const;
  // Fails if an SQL file or a person's setting is left out.
  Result<> CheckNothingLeftOut();

  void Disconnect();

 private:
  // What the database holds.
  struct Applied {
    Declarations declared;
    std::vector<SqlFile> files;
    std::map<std::string, std::string> failed_tables;  // These three have the reasons.
    std::map<std::string, std::string> wrong_settings;
    std::map<Path, std::string> failed_files;
    std::optional<Path> restricting_file;   // A failed file for which all others are left out.
    bool files_read_configuration = false;  // What they make may depend on the people and historians.
    std::set<std::string> busy_tables;
    std::string empty_families;            // Those of which no plant has a member.
    std::string hidden_catalogs;           // The historians that are served without some, and the cure.
    std::set<std::string> changed_tables;  // Since the files' views were last made.
    bool has_set_aside = false;            // Readers still use tables or views that have been replaced.
    bool files_due = false;                // They must run again.
    bool settings_changed = false;
  };

  Result<> Change(const Declarations& declared, const std::vector<SqlFile>& files,
                  std::set<std::string> unread, bool retry, Applied& next);
  // What the database would hold after those changes.
  Result<Applied> DryRun(const Declarations& declared, const std::vector<SqlFile>& files,
                         const HistorianLooks& looks);
  Result<> BeginChange(const std::string& begin, const std::function<Result<>()>& change);
  void RollBack();
  Result<> ChangeRoles(const Declarations& declared, Applied& next);
  Result<> SyncTables(const std::set<std::string>& historians, Applied& next, bool cascades = true);
  Result<> SurveyKeptTables();
  Result<> RecallSurvey();
  Result<> KeepSurvey();
  Result<> RemakeViews(Applied& next);
  Result<> RunSqlFiles(Applied& next);
  Result<bool> OnlyAdds(const std::string& commands);
  Result<> EndDependentSessions();
  Result<> RefuseNewFailures(const Applied& next) const;
  // While the statement waits for a lock, this ends the sessions that have held it for too long.
  Result<Rows> Query(const std::string& sql, const std::vector<std::string>& params = {});
  Result<Rows> QueryOnce(const std::string& sql, const std::vector<std::string>& params);

  std::function<Result<Connection>()> connect_;
  const Path data_dir_;
  bool recalled_ = false;
  bool survey_unsaved_ = false;
  Instant kept_tables_due_;
  std::optional<Connection> session_;
  std::optional<Connection> second_session_;
  Applied applied_;
  std::optional<Instant> blocked_since_;
  std::string new_labels_sql_;  // What the open transaction has run to add labels to enums.
  bool forcing_ = false;
};

}  // namespace pgdiode
