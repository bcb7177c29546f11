#pragma once

#include <optional>

#include "base/thread.h"
#include "pgformat/inventory.h"
#include "primary/connection.h"
#include "primary/inventory/collation_digests.h"
#include "standby/access/answerability.h"
#include "standby/access/data_directory.h"
#include "standby/access/role_settings.h"
#include "standby/access/roles.h"
#include "standby/process/spell.h"

namespace pgdiode {

// Finds out whether readers can be answered, by doing as they do: it logs in as one and asks a query, after
// each change and every 10 s. Readers with the same settings and limits count as one, until that one fails.
// It also looks into each database for what would give wrong answers. It has a thread of its own, since a
// sick server keeps it waiting.
class LoginProbe {
 public:
  struct Orders {
    std::string superuser;
    std::string home;  // A database that our own session can enter.
    Admissions readers;
    std::set<std::string> unloaded;  // Extensions whose library the plant preloads and we could not.
    std::set<std::string> awaited;   // And those whose library the next start will try.
    std::map<int64_t, Error> unfit;  // Databases that this machine would sort wrongly, by OID.
    std::string libc_version;        // The standby's.
    uint64_t changes = 0;            // Differs whenever catalogs or settings may have changed.
    bool nearly_full = false;        // Few of the connections are left.
    std::shared_ptr<const Inventory> plant = std::make_shared<Inventory>();
  };
  struct Report {
    bool inspected = false;  // It has looked into every database, so `refusals` is complete.
    Refusals refusals;
    std::optional<Answerability> verdict;  // None while it has no readers to try.
  };

  // `wake` is notified of each report.
  LoginProbe(const DataDirectory& directory, Signal& wake);

  // It does nothing until the first call.
  void Order(Orders orders);
  std::shared_ptr<const Report> report() const { return report_.Get(); }

 private:
  // Something that is tried again and again. It fails only twice in a row, since any session may be ended.
  struct Check {
    Instant due;
    Instant tried;
    int failures = 0;
    std::optional<Error> failure;

    void Note(const Result<>& outcome, Duration valid_for);
  };
  struct Trial : Check {
    std::string circumstances;  // The settings and limits that it was last tried under.
    bool crowded = false;       // It would take the last connection that the role or the database may have.
    std::optional<Error> hopeless;
    std::vector<std::string> others;  // Of the same kind.
    bool for_its_route = false;       // It may have failed only because it comes by the private socket.
    size_t next_other = 0;
    std::optional<std::string> stand_in;  // One of them that was answered when this one was not.
  };
  struct Database {
    Check inspection;
    bool has_tables = true;  // Unless it was seen to have none.
    bool unreadable_columns = false;
    bool locales_passed = false;          // An inspection has found nothing against them.
    std::optional<std::string> awaited;   // One of its extensions that is among Orders::awaited.
    std::map<std::string, Trial> trials;  // By role.
  };

  void Run(const std::stop_token& stop);
  Result<Report> Round(const Orders& orders, const std::stop_token& stop);
  Result<Connection> Enter(const Orders& orders, const std::string& database,
                           const std::stop_token& stop) const;
  Result<> ListDatabases();
  Result<> ListTrials(const Admissions& readers, const Refusals& refusals);
  Result<> Inspect(const Orders& orders, const std::stop_token& stop);
  Result<> InspectOne(Connection& session, const Orders& orders, Database& database);
  Result<Refusals> Refuse(const Orders& orders, const std::stop_token& stop);
  void Try(const Orders& orders, const std::stop_token& stop);
  std::optional<bool> AsksForRoute(const Orders& orders, const std::string& database,
                                   const std::stop_token& stop) const;
  void TryOthers(const Orders& orders, const std::string& database, Trial& trial,
                 const std::stop_token& stop);
  Result<Answerability> Conclude(const Admissions& readers);
  void Publish(Report report);
  Instant NextDue() const;

  const DataDirectory& directory_;
  Signal& wake_;
  Signal ordered_;
  Guarded<std::optional<Orders>> orders_;
  Guarded<std::shared_ptr<const Report>> report_{std::make_shared<const Report>()};

  // For thread_ alone.
  std::optional<Connection> session_;
  std::map<std::string, Database> databases_;           // Those that accept connections.
  std::set<std::pair<std::string, std::string>> have_;  // Extensions and versions that this machine has.
  Instant full_until_;                                  // The server was lately seen to be full.
  CollationDigests collation_digests_;
  Spell slow_;
  RoleSettings role_settings_;
  uint64_t changes_ = 0;
  std::jthread thread_;
};

}  // namespace pgdiode
