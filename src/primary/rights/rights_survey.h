#pragma once

#include "pgformat/changed_relations.h"
#include "pgformat/rights.h"
#include "primary/connection.h"

namespace pgdiode {

// Keeps up with who may read what on the plant. It holds no session between two readings, and enters only the
// databases whose catalogs have changed.
class RightsSurvey {
 public:
  RightsSurvey(std::string conninfo, ServerLife server, std::stop_token stop);

  // Reads the shared catalogs, and those of new databases and of `changed`, less the relations that it leaves
  // out. Returns the entries that differ from what this reading or the one before found. So each change is
  // given twice: the first reading can see a commit that lies beyond its own position. It ends with
  // kEndOfReport.
  Result<RightsReport> Read(const ChangedRelations& changed);

  // Everything, each entry as of its last reading.
  const RightsReport& known() const { return known_; }
  int major_version() const { return major_version_; }  // 0 before the first reading.
  Duration cost() const { return cost_; }               // How long the plant worked on the last reading.
  bool read_whole() const { return read_whole_; }       // Whether that read all of a database's relations.
  // The transactions that were in progress as the last reading began, so that it may have missed them.
  // 0 is among them if one was prepared.
  const std::set<int64_t>& in_progress() const { return in_progress_; }
  // What the plant must grant the sender, by the last reading.
  const std::optional<Error>& lacking_grants() const { return lacking_grants_; }
  // Whether another reading is needed though nothing more has changed.
  bool due() const;

 private:
  struct Database {
    bool changed = true;
    std::set<Oid> relations = {kAnyRelation};  // Those to be read.
    bool put_off = false;
    int failures = 0;     // In a row.
    bool unseen = false;  // Mirrors are told that the sender cannot enter it.
    Instant failing_since;
    Instant retry_at;
    // The reading of large objects' owners rests by itself, so that it delays no other revocation.
    bool search_owed = false;
    Instant search_at;

    void NoteFailure(const Error& error);
  };

  Result<RightsReport> ReadGrants(Connection& sql, Oid oid, std::set<Oid>& relations) const;
  Result<RightsReport> ReadInside(Connection& sql, Oid oid, Database& database);
  Result<RightsReport> Enter(Oid oid, const std::string& name, Connection& peer, Database& database);
  void ReadAgain(const Securable& relation);
  void RepeatRestrictions();
  void PutOffName(const Securable& view, Holders& now);
  void PutOffDetachment(const Securable& table, const Holders& before, Holders& now);
  RightsReport TakeDrops(Lsn position);
  void ListObjects(const std::set<Oid>& databases, RightsReport& found) const;

  const std::string conninfo_;
  const ServerLife server_;
  const std::stop_token stop_;
  std::map<Oid, Database> databases_;
  RightsReport known_;
  std::set<Securable> fresh_;               // To be given at their next reading, changed or not.
  std::map<Securable, Instant> detached_;   // When each was first seen so, until that is reported.
  std::map<Securable, Instant> new_views_;  // When each was first seen, until its name is reported.
  std::map<Securable, Instant> vanished_;   // When each was first missed, until its drop is reported.
  std::optional<Error> lacking_grants_;
  std::set<int64_t> in_progress_;
  bool repeating_ = false;
  bool read_whole_ = false;
  Duration cost_{};
  Duration searching_{};  // Among large objects, in this reading.
  int major_version_ = 0;
};

}  // namespace pgdiode
