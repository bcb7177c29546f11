#pragma once

#include <sys/types.h>

#include <vector>

#include "base/disk.h"
#include "postgres/standby/process/spell.h"

namespace pgdiode {

// Who waits for a lock, by the titles of processes.
struct Waits {
  bool replay = false;  // Or for a snapshot.
  std::vector<pid_t> logins;
  std::vector<pid_t> readers;
  std::vector<pid_t> working;  // The readers in a transaction that can go on.
};
Waits ReadWaits(const Path& pgdata);
bool OwnLoginWaits(const Path& pgdata, const std::string& database);

// On an audit mirror, replay waits without limit for the snapshot of a process that may itself wait for a
// catalog that replay has locked. PostgreSQL does not see that deadlock, and no query of ours can: it may
// need that catalog too, and a login is listed nowhere. So this goes by the titles of processes.
class CatalogDeadlocks {
 public:
  explicit CatalogDeadlocks(Path pgdata) : pgdata_(std::move(pgdata)) {}

  // Call often. It ends the logins that wait, and if that is no cure and our own queries are not `answered`,
  // the sessions that do.
  void Tend(bool catalog_locked, bool answered);

 private:
  const Path pgdata_;
  Instant next_look_;
  Instant next_logins_;
  Spell replay_waits_;
  Spell all_wait_;
};

}  // namespace pgdiode
