#pragma once

#include "pgformat/rights.h"
#include "primary/connection.h"

namespace pgdiode {

// Keeps up with who may read what on the plant. It holds no session between two readings, and enters only the
// databases whose catalogs have changed.
class RightsSurvey {
 public:
  RightsSurvey(std::string conninfo, ServerLife server, std::stop_token stop);

  // Reads the shared catalogs, and those of new databases and of `changed`, which may hold kAnyDatabase.
  // Returns the entries that differ from what this reading or the one before found. So each change is given
  // twice: the first reading can see a commit that lies beyond its own position. It ends with kEndOfReport.
  Result<RightsReport> Read(const std::set<Oid>& changed);

  // Everything, each entry as of its last reading.
  const RightsReport& known() const { return known_; }
  Duration cost() const { return cost_; }  // How long the plant worked on the last reading.
  // The transactions that were in progress as the last reading began, so that it may have missed them.
  const std::set<int64_t>& in_progress() const { return in_progress_; }
  // Whether another reading is needed though nothing more has changed.
  bool due() const;

 private:
  struct Database {
    bool changed = true;
    bool put_off = false;
    int failures = 0;  // In a row.
    Instant failing_since;
    Instant retry_at;

    void NoteFailure(const Error& error);
  };

  Result<RightsReport> Enter(Oid oid, const std::string& name, Connection& peer) const;
  void RepeatRestrictions();

  const std::string conninfo_;
  const ServerLife server_;
  const std::stop_token stop_;
  std::map<Oid, Database> databases_;
  RightsReport known_;
  std::set<Securable> fresh_;  // To be given at their next reading, changed or not.
  std::set<int64_t> in_progress_;
  bool repeating_ = false;
  Duration cost_{};
};

}  // namespace pgdiode
