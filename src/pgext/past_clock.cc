#include "pgext/past_clock.h"

#include <utility>

extern "C" {
#include <storage/sinval.h>
#include <utils/inval.h>
#include <utils/syscache.h>
}

namespace pgdiode {
namespace {

struct {
  char* micros = nullptr;  // Since 1970. Empty on a mirror.
  bool for_operator = false;
  TimestampTz moment = 0;
} past_clock;

bool HasPastClock() { return IsReader() || (IsOwnSession() && past_clock.for_operator); }

void StopPastClock() {
  if (!HasPastClock()) return;
  const int worker = std::exchange(ParallelWorkerNumber, 0);  // A build with assertions asks for one.
  SetParallelStartTimestamps(past_clock.moment, GetCurrentStatementStartTimestamp());
  ParallelWorkerNumber = worker;
}

// A parallel worker has its leader's.
bool PastClockStands() {
  StopPastClock();
  return GetCurrentTransactionStartTimestamp() == past_clock.moment;
}

// PostgreSQL has no hook at the start of a transaction. But StartTransaction() takes the waiting
// invalidations just after it has read the clock, and before any other code runs. So each transaction leaves
// one for the next, of a cache that is hardly used.
constexpr SysCacheIdentifier kBell = TRFOID;

void RingForNextTransaction() {
  const SharedInvalidationMessage message{.cc = {static_cast<int8>(kBell), MyDatabaseId, 1}};
  SendSharedInvalidMessages(&message, 1);
}

// The transaction's memory goes last, also after a failed block, which may still take invalidations.
void AtTransactionEnd(XactEvent event, void* /*unused*/) {
  if ((event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT) || !HasPastClock()) return;
  static MemoryContextCallback callback{};
  if (callback.func != nullptr || TopTransactionContext == nullptr)
    return;  // An abort has followed the commit.
  callback.func = [](void* /*unused*/) {
    callback.func = nullptr;
    RingForNextTransaction();
  };
  MemoryContextRegisterResetCallback(TopTransactionContext, &callback);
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
  CacheRegisterSyscacheCallback(
      kBell, [](Datum, auto, uint32) { StopPastClock(); }, 0);
  RegisterXactCallback(AtTransactionEnd, nullptr);
  return true;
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
