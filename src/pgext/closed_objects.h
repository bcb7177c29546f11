// A server of the past closes some tables, views and functions to roles that have a grant on them. The grants
// stay, so that a report which lists what it may read fails, and does not come out short.
//
// Each such object has a row in pg_init_privs that PostgreSQL ignores, since its classoid is 0. Its objsubid
// is the letter r for a relation or f for a function, and its ACL gives SELECT to those who may still use it.
//
// A mirror whose replay lags closes what the plant has dropped or given away. The setting
// pgdiode.closed_objects has six numbers for each, as in the sorted Withdrawals of standby/access/roles.h. A
// transaction that had a relation open by then keeps it, since the plant's DROP would have waited for it.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

void DefineClosedObjects();

// These fail the statement. From version 16 on, ExecutorCheckPerms_hook has the second list too.
void RefuseClosedRelations(List* range_table, bool report);
void RefuseClosedRelations(List* range_table, List* permissions, bool report);
void RefuseClosedFunction(Oid function);
// The planner's estimates and the indexes call functions that no executor has set up. The first of these is
// for needs_fmgr_hook. The second is for fmgr_hook, which sees the functions that the first does not.
void RefuseClosedAtLookup(Oid function);
void RefuseClosedDefiner(FmgrHookEventType event, Oid function);
// For the built-in functions whose first argument is a large object.
Datum RefuseClosedLargeObject(FunctionCallInfo call, PGFunction stock);

}  // namespace pgdiode
