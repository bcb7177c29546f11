// On a server of the past, the clock that SQL reads stands at the restored moment. So a view of the last day
// gives what the plant's gave. Timeouts, logs, passwords' expiry and pgdiode's own sessions keep the real
// one.
//
// now(), CURRENT_DATE, 'today' and the rest all go by the start of the transaction. That is set to the
// moment as each transaction starts, before any library of the plant's can read it.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Returns whether this is a server of the past.
bool DefinePastClock();

// For now(), statement_timestamp() and clock_timestamp().
Datum PastInstant(FunctionCallInfo call, PGFunction stock);
// For timeofday().
Datum PastInstantAsText(FunctionCallInfo call, PGFunction stock);

// Whether JIT must not bypass one of those replacements.
bool ReadsPastClock(Oid function);

}  // namespace pgdiode
