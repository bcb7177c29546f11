#pragma once

#include "standby/access/catalog.h"
#include "standby/access/lookout.h"
#include "standby/access/reliance.h"
#include "standby/process/spell.h"

namespace pgdiode {

// Who may read something by `standby` that it may not by `plant`. Only what both hold is compared, so neither
// a new object nor a dropped one counts. No I/O.
Losses FindLosses(const Roles& roles, const RightsReport& standby, const RightsReport& plant);

// The changes that take something only from those who rely on what has changed, each with the roles that no
// grant of the plant's clears. A cause of the kind kLent has the roles that lose some of the relation, and
// `remainders` gets what they keep. No I/O.
RolesByCause FindDoubts(const Roles& roles, const RightsReport& standby, const RightsReport& plant,
                        Remainders& remainders);

// Compares a standby's catalogs with what the sender has reported from further on in the log.
class LossFinder {
 public:
  // `catalogs` must differ whenever the standby's have changed since the last call.
  Result<Losses> Find(Connection& session, const Connect& connect, const Roles& roles,
                      const Revocations& ahead, Lsn catalogs);
  // As of the last call.
  const Withdrawals& withdrawals() const { return withdrawals_; }

 private:
  struct Reliant {
    std::optional<Lsn> asked;  // As in `asked_`.
    std::set<Oid> doubted;
    std::map<Oid, Remainder> remainders;
    std::set<Oid> roles;
  };

  Result<Losses> Compare(Connection& session, const Connect& connect, const Roles& roles,
                         const RightsReport& plant, const Revocations& ahead, Lsn catalogs);
  Result<> ReadWhole(Connection& session, const Connect& connect, const Roles& roles, Lsn catalogs);
  Losses Settle(const Connect& connect, const Roles& roles, const RolesByCause& doubts, Remainders remainders,
                Lsn catalogs);
  void Close(const Roles& roles, const RightsReport& plant, ReplayedPart replayed, Losses& losses,
             RolesByCause& doubts);

  Withdrawals withdrawals_;
  bool of_other_history_ = false;
  // For a plant that is another cluster: all of the standby's rights, and `catalogs` as each database was
  // read.
  RightsReport whole_;
  std::map<Oid, Lsn> whole_read_at_;
  std::map<Oid, Spell> whole_unread_;
  std::map<Securable, RightsReport> dropped_;  // The standby's objects that an entry says are dropped.
  std::map<Securable, Lsn> lists_judged_;      // The position of each list that `dropped_` is of.
  RightsReport standby_;                       // A view that the plant has made again is under its new OID.
  std::map<Securable, Securable> remade_;      // And this has its old one.
  // With `catalogs`, and what was asked, as they then were. The standby may have no such thing.
  std::map<Securable, std::pair<Lsn, std::optional<uint64_t>>> asked_;
  std::map<Oid, Spell> unread_;  // By database, or 0 for the shared catalogs.
  std::map<Securable, Reliant> reliant_;
  std::map<Oid, Spell> unsettled_;  // By database.
};

}  // namespace pgdiode
