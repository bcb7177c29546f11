#include "hub/fdw/report.h"

#include "hub/fdw/sql_text.h"
#include "pgext/reader_log.h"

extern "C" {
#include <access/xact.h>
}

namespace pgdiode::hub {
namespace {

struct Wording {
  const char* name;
  const char* predicate;
  // Never of class 08 or 57, by which a client would take its own connection for broken.
  int sqlstate;
  const char* hint;
};

Wording WordingOf(Outcome outcome) {
  constexpr const char* kLeaveOut =
      "Leave it out by a condition on the column historian, or SET pgdiode.allow_partial = on.";
  switch (outcome) {
    case Outcome::kAnswered:
      return {"answered", "answered"};
    case Outcome::kAnsweredStale:
      return {"answered_stale", "answered with old data"};
    case Outcome::kNotLive:
      return {"not_live", "is not live", ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
              "SET pgdiode.allow_stale = on to read its old data, or pgdiode.allow_partial = on to leave it "
              "out."};
    case Outcome::kBehind:
      return {"behind", "is behind what this session has seen", ERRCODE_T_R_SERIALIZATION_FAILURE,
              "Try again later. A new session can read the older data."};
    case Outcome::kIncomplete:
      return {"incomplete", "cannot give all of that history", ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
              "See pgdiode.history_coverage, and ask for other times or historians."};
    case Outcome::kNoHistory:
      return {"no_history", "has no mirror that keeps history", ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
              kLeaveOut};
    case Outcome::kRefused:
      return {"refused", "refuses this reader", ERRCODE_INSUFFICIENT_PRIVILEGE, kLeaveOut};
    case Outcome::kInterrupted:
      return {"interrupted", "could not finish the query", ERRCODE_T_R_SERIALIZATION_FAILURE,
              "Try again. For a long report, SET pgdiode.use_audit_mirrors = on."};
    case Outcome::kUnreachable:
      return {"unreachable", "cannot be reached", ERRCODE_FDW_UNABLE_TO_ESTABLISH_CONNECTION, kLeaveOut};
    case Outcome::kChanged:
      return {"changed", "has changed a table's definition", ERRCODE_FDW_INCONSISTENT_DESCRIPTOR_INFORMATION,
              "Try again once the hub has followed the change."};
    case Outcome::kLacking:
      return {"lacking", "lacks a table or column that the query needs",
              ERRCODE_FDW_INCONSISTENT_DESCRIPTOR_INFORMATION,
              "Leave it out by a condition on the column historian."};
    case Outcome::kError:
      break;
  }
  return {"error", "failed"};
}

const char* DetailOf(const Answer& answer) {
  if (answer.mirror == nullptr) return answer.reason;
  if (answer.outcome > Outcome::kNotLive) return psprintf("Mirror %s: %s", answer.mirror, answer.reason);
  return psprintf("Mirror %s is %s: %s", answer.mirror, answer.state, answer.reason);
}

const char* CureForLack(const Answer& answer) {
  if (answer.outcome != Outcome::kLacking) return "";
  return psprintf(
      " If it is not meant to have that, the hub's operator can give it the line: may_lack = [%s]",
      JsonString(answer.name_in_may_lack));
}

MemoryContext report_memory = nullptr;
TimestampTz reported_statement = 0;  // When it started.
List* last_answers = NIL;
bool has_lost_moment = false;

Warned& WarnedInStatement(const Historian& historian) {
  if (historian.warned.statement != reported_statement) historian.warned = {reported_statement};
  return historian.warned;
}

// Each statement warns once of each outcome, also if it only fetches from a cursor.
void Warn(const Answer& answer) {
  Warned& warned = WarnedInStatement(*answer.historian);
  const unsigned bit = 1U << static_cast<int>(answer.outcome);
  if (answer.outcome == Outcome::kAnswered || (warned.outcomes & bit) != 0) return;
  warned.outcomes |= bit;
  ereport(WARNING,
          errmsg("historian \"%s\" %s%s", answer.historian->name, WordingOf(answer.outcome).predicate,
                 answer.HasRows() ? "" : ", and is left out"),
          errdetail("%s", DetailOf(answer)));
}

void WarnOfLack(const Answer& answer) {
  if (!answer.warns_of_lack || std::exchange(WarnedInStatement(*answer.historian).of_lack, true)) return;
  ereport(WARNING,
          errmsg("historian \"%s\" lacks %s, and gives null for it", answer.historian->name, answer.lacks),
          errhint("If that is meant, the hub's operator can list it in may_lack."));
}

// Keeps the historian's worst outcome, and the first thing that it lacks.
void Record(const Answer& answer) {
  Answer* kept = nullptr;
  for (Answer* each : Each<Answer>(last_answers)) {
    if (each->historian == answer.historian) kept = each;
  }
  const bool worst = kept == nullptr || answer.outcome > kept->outcome;
  MemoryContext caller = MemoryContextSwitchTo(report_memory);
  Answer merged = worst ? answer.Copy() : *kept;
  if (kept == nullptr) {
    last_answers = lappend(last_answers, New<Answer>(merged));
  } else {
    merged.rows = kept->rows + answer.rows;
    merged.attempts = kept->attempts + answer.attempts;
    merged.lacks = kept->lacks == nullptr && answer.lacks != nullptr ? pstrdup(answer.lacks) : kept->lacks;
    *kept = merged;
  }
  MemoryContextSwitchTo(caller);
}

}  // namespace

void BeginReport(uint64 query) {
  static uint64 reported_query = 0;
  if (report_memory == nullptr) report_memory = NewMemoryContext(TopMemoryContext, "pgdiode last query");
  if (std::exchange(reported_query, query) == query ||
      reported_statement == GetCurrentStatementStartTimestamp())
    return;
  reported_statement = GetCurrentStatementStartTimestamp();
  last_answers = NIL;
  has_lost_moment = false;
  MemoryContextReset(report_memory);
}

void Report(const List* answers, Tolerance tolerance) {
  // A client's Bind and Execute have different start times, and a function may set up a scan after either.
  reported_statement = GetCurrentStatementStartTimestamp();
  for (const Answer* answer : Each<Answer>(answers)) {
    Record(*answer);
    const Historian& historian = *answer->historian;
    LogAnswer(historian.name, historian.login.role, answer->position, OutcomeName(answer->outcome));
  }
  RequireAllowed(answers, tolerance);
  for (const Answer* answer : Each<Answer>(answers)) Warn(*answer);
  for (const Answer* answer : Each<Answer>(answers)) WarnOfLack(*answer);
}

void RequireAllowed(const List* answers, Tolerance tolerance) {
  for (const Answer* answer : Each<Answer>(answers)) {
    const char* const name = answer->historian->name;
    // No later query could do better, so the session ends, as those of a reseeded mirror's own readers do.
    if (answer->other_history) {
      ereport(
          FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg(
              "terminating connection because historian \"%s\" may have lost rows that this session has seen",
              name),
          errdetail("%s", DetailOf(*answer)), errhint("Connect again."));
    }
    if (tolerance.Allows(*answer)) continue;
    has_lost_moment = answer->required && answer->outcome == Outcome::kInterrupted && !answer->IsOverLimit();
    if (answer->outcome == Outcome::kError) {
      // See MarkRefusalsForHub().
      const bool refusal = answer->sqlstate == ERRCODE_FDW_ERROR;
      ereport_domain(ERROR, refusal ? TEXTDOMAIN : kDomainOfPlant, errcode(answer->sqlstate),
                     errmsg("historian \"%s\": %s", name, answer->reason));
    }
    const Wording wording = WordingOf(answer->outcome);
    const bool by_plants_rights =
        answer->outcome == Outcome::kRefused && answer->sqlstate == ERRCODE_INSUFFICIENT_PRIVILEGE;
    ereport_domain(ERROR, by_plants_rights ? kDomainOfPlant : TEXTDOMAIN, errcode(wording.sqlstate),
                   errmsg("historian \"%s\" %s", name, wording.predicate), errdetail("%s", DetailOf(*answer)),
                   errhint("%s%s", wording.hint, CureForLack(*answer)));
  }
}

bool ForgetLostMoment() {
  if (!std::exchange(has_lost_moment, false)) return false;
  last_answers = NIL;
  return true;
}

const List* LastAnswers() { return last_answers; }

const char* OutcomeName(Outcome outcome) { return WordingOf(outcome).name; }

}  // namespace pgdiode::hub
