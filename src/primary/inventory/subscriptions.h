// A staging cluster is only as current as its subscriptions, so one that is not proven to be current counts
// as the plant's silence.
#pragma once

#include <map>

#include "primary/connection.h"
#include "primary/inventory/subscription_progress.h"

namespace pgdiode {

struct StoppedSubscription {
  std::string name;
  Instant since;
  std::string trouble;  // A sentence of which it is the subject, without that.
};

// Watches the plant's subscriptions, except those that an operator has disabled. It is to outlive a
// connection.
class Subscriptions {
 public:
  // Call about once a second, unless this is empty and no catalog has changed. It opens sessions with
  // `conninfo` in the subscriptions' databases.
  Result<> Look(Connection& sql, bool catalogs_changed, const std::string& conninfo,
                const std::stop_token& stop);

  bool empty() const { return known_.empty(); }
  // The one that has not been current for longest.
  std::optional<StoppedSubscription> stopped() const;

 private:
  struct Known {
    std::string name;
    Instant first_seen;
    bool was_there = false;  // At the first look. Otherwise it has been created or enabled since.
    SubscriptionProgress progress;
    std::optional<Instant> current_at;  // With all of its tables.
    std::string trouble;                // Empty if it has a worker and all of its tables.
    bool disabled_on_purpose = false;
    // How many errors it had had when it was last enabled. Nothing once an error has disabled it.
    std::optional<int64_t> errors_while_enabled;
    std::optional<bool> has_all_tables;  // Nothing while its database cannot be looked into.
    Instant tables_due;
    int64_t copy_errors = 0;
    Instant copy_failing_until;
  };

  static Result<> NoteTables(Known& known, const Row& row, Connection& sql, const std::string& conninfo,
                             const std::stop_token& stop);

  std::map<std::string, Known> known_;  // By OID.
  Instant server_started_;
  bool has_looked_ = false;
};

}  // namespace pgdiode
