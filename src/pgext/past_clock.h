// On a server of the past, the clock that SQL reads stands at the restored moment. So a view of the last day
// gives what the plant's gave. Timeouts, logs, passwords' expiry and pgdiode's own sessions keep the real
// one.
//
// now(), CURRENT_DATE, 'today' and the rest all go by the start of the transaction. PostgreSQL has no hook at
// that start, so StopPastClock() is called wherever SQL can first be evaluated after it.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Returns whether this is a server of the past.
bool DefinePastClock();

void StopPastClock();

// For the input functions of dates and times, which the parser and the protocol call before any hook.
Datum ReadByPastClock(FunctionCallInfo call, PGFunction stock);
// For now(), statement_timestamp() and clock_timestamp().
Datum PastInstant(FunctionCallInfo call, PGFunction stock);
// For timeofday().
Datum PastInstantAsText(FunctionCallInfo call, PGFunction stock);

// Whether JIT must not bypass one of those replacements.
bool ReadsPastClock(Oid function);

}  // namespace pgdiode
