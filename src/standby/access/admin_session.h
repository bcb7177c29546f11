#pragma once

#include "primary/connection.h"
#include "standby/access/data_directory.h"

namespace pgdiode {

// The mirror's own session on one postmaster, and the superuser and the database that let it in.
class AdminSession {
 public:
  // `login_would_wait` says whether a login to a database would wait for a lock of replay's.
  AdminSession(const DataDirectory& directory, std::function<bool(const std::string&)> login_would_wait,
               std::stop_token stop)
      : directory_(directory), login_would_wait_(std::move(login_would_wait)), stop_(std::move(stop)) {}

  Result<> Open(const std::set<std::string>& superusers);
  void Close() { session_.reset(); }
  // Null while it is closed.
  Connection* get() const { return session_.get(); }
  // Opens another session, as the same superuser.
  Result<Connection> ConnectTo(const std::string& database) const;
  // Finds a superuser for later sessions: after each change to a catalog, each minute, and if `failing`.
  void FollowRoles(Lsn last_change, bool failing);

  const std::string& superuser() const { return superuser_; }
  const std::string& database() const { return database_; }
  // Whether no superuser may log in any more, so that this session is the last.
  bool is_last() const { return session_ && no_superuser_; }
  Error NoSuperuser() const;

 private:
  const DataDirectory& directory_;
  const std::function<bool(const std::string&)> login_would_wait_;
  const std::stop_token stop_;
  std::unique_ptr<Connection> session_;
  std::string superuser_;
  std::string database_ = "postgres";
  bool no_superuser_ = false;
  Lsn roles_as_of_ = 0;
  Instant next_look_;
};

}  // namespace pgdiode
