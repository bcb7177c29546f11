#pragma once

#include "base/disk.h"
#include "base/thread.h"
#include "past/restore/catalog_reader.h"
#include "past/restore/unchanged_rows.h"
#include "standby/access/past_instance.h"

namespace pgdiode {

// Who may read what on a running mirror.
struct TodaysRights {
  RightsOverride::Logins logins;  // Less those whose revocation the mirror has yet to replay.
  RoleDefinitions roles;          // Only those in `logins` have their password.
  std::map<std::string, CatalogObjects> databases;  // Those in `logins`, less what the plant has dropped.
  std::map<std::string, Oid> database_oids;         // Of all.
  std::map<std::string, Oid> role_oids;
  std::map<std::string, std::set<Oid>> unchanged_tables;  // For each database that is watched.
  bool predate_moment = false;  // The mirror has replayed no commit of the restored moment or later.

  bool operator==(const TodaysRights&) const = default;
};

// Keeps asking a mirror on this machine for today's rights, through its private socket. Thread-safe.
class RightsPoller {
 public:
  // A mirror's restart takes less, so it ends no session in the past.
  static constexpr Duration kAnswerLasts = 10s;

  RightsPoller(Path mirror_data_dir, WallTime moment);

  // The same object for as long as nothing changes, and null while the first answer is awaited. Fails if the
  // mirror has not lately said what they are.
  Result<std::shared_ptr<const TodaysRights>> Latest() const;
  // Later answers say which of these tables still have those rows.
  void Watch(const std::string& database, std::vector<RowsDigest> digests);

 private:
  struct Answer {
    std::shared_ptr<const TodaysRights> rights;
    Instant valid_until;
    Error last_failure;
  };
  // A session on the mirror's standby, and the way to its other databases.
  struct Mirror {
    Connection session;
    Connect connect;
  };

  void Poll();
  Result<> Ask();
  Result<Mirror> FindMirror() const;

  const Path data_dir_;
  const WallTime moment_;
  const Instant first_answer_due_ = Now() + 3s;  // One try may fail by chance.
  Guarded<Answer> answer_;
  Guarded<std::map<std::string, std::vector<RowsDigest>>> watched_;
  std::atomic<bool> watches_more_ = false;
  std::optional<Mirror> mirror_;
  Instant objects_due_;
  Duration objects_take_{};
  Threads thread_;
};

}  // namespace pgdiode
