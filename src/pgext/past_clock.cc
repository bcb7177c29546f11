#include "pgext/past_clock.h"

#include <utility>

// That header gives errors PL/pgSQL's domain, and refusals.h knows ours by theirs.
#pragma push_macro("TEXTDOMAIN")
#pragma push_macro("_")
extern "C" {
#include <plpgsql.h>
}
#pragma pop_macro("_")
#pragma pop_macro("TEXTDOMAIN")

namespace pgdiode {
namespace {

struct {
  char* micros = nullptr;  // Since 1970. Empty on a mirror.
  bool for_operator = false;
  TimestampTz moment = 0;
} past_clock;

// A parallel worker has its leader's.
bool PastClockStands() {
  StopPastClock();
  return GetCurrentTransactionStartTimestamp() == past_clock.moment;
}

}  // namespace

bool DefinePastClock() {
  DefineCustomStringVariable("pgdiode.past_micros", "The restored moment, in microseconds since 1970.",
                             nullptr, &past_clock.micros, "", PGC_POSTMASTER, GUC_NO_SHOW_ALL, nullptr,
                             nullptr, nullptr);
  DefineCustomBoolVariable("pgdiode.past_clock", "Gives a session on the private socket the readers' clock.",
                           nullptr, &past_clock.for_operator, false, PGC_BACKEND, GUC_NO_SHOW_ALL, nullptr,
                           nullptr, nullptr);
  if (*past_clock.micros == 0) return false;
  past_clock.moment =
      strtoll(past_clock.micros, nullptr, 10) - (POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE) * USECS_PER_DAY;
  // After a COMMIT, PL/pgSQL can work out CURRENT_DATE without the executor.
  static PLpgSQL_plugin plugin{.stmt_end = [](PLpgSQL_execstate*, PLpgSQL_stmt*) { StopPastClock(); }};
  *find_rendezvous_variable("PLpgSQL_plugin") = &plugin;
  return true;
}

void StopPastClock() {
  if (past_clock.moment == 0 || !(IsReader() || (IsOwnSession() && past_clock.for_operator))) return;
  const int worker = std::exchange(ParallelWorkerNumber, 0);  // A build with assertions asks for one.
  SetParallelStartTimestamps(past_clock.moment, GetCurrentStatementStartTimestamp());
  ParallelWorkerNumber = worker;
}

Datum ReadByPastClock(FunctionCallInfo call, PGFunction stock) {
  StopPastClock();
  return stock(call);
}

Datum PastInstant(FunctionCallInfo call, PGFunction stock) {
  return PastClockStands() ? TimestampTzGetDatum(past_clock.moment) : stock(call);
}

Datum PastInstantAsText(FunctionCallInfo call, PGFunction stock) {
  if (!PastClockStands()) return stock(call);
  return DirectFunctionCall2(timestamptz_to_char, TimestampTzGetDatum(past_clock.moment),
                             CStringGetTextDatum("Dy Mon DD HH24:MI:SS.US YYYY TZ"));
}

bool ReadsPastClock(Oid function) {
  return past_clock.moment != 0 &&
         (function == F_STATEMENT_TIMESTAMP || function == F_CLOCK_TIMESTAMP || function == F_TIMEOFDAY);
}

}  // namespace pgdiode
