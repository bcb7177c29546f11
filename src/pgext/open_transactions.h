// The transactions and subtransactions that are running as of replay's position. For the startup process,
// between two records, once the standby has a snapshot.
//
// A subtransaction that has overflowed is only in pg_subtrans, among all that have ended since the oldest
// open transaction began. So the list is kept from one look to the next, and a look searches only what is
// new.
#pragma once

#include <span>

#include "pgext/compat/server.h"

namespace pgdiode {

struct Assignment {
  TransactionId subtransaction;
  TransactionId top;
};

struct OpenTransactions {
  TransactionId xmin, xmax;                // As in a snapshot.
  std::span<const TransactionId> running;  // What a snapshot would list, and the rest from `xmax` on.
  std::span<const Assignment> assigned;    // The running subtransactions that only pg_subtrans has.
};

// The result lasts until the next call. Null if the first look would have to search too much of pg_subtrans,
// or if too many subtransactions are open.
const OpenTransactions* ListOpenTransactions();
// Call often, so that no look takes long.
void FollowOpenTransactions();
// For a start that has just restored these, which were all that ran before `next`.
void ResumeOpenTransactions(const OpenTransactions& open, FullTransactionId next);

}  // namespace pgdiode
