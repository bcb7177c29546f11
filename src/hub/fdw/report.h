// Tells the reader who answered: by errors, by warnings, and in the view pgdiode.last_query.
#pragma once

#include "hub/fdw/fanout.h"

namespace pgdiode::hub {

// Forgets the answers to earlier statements. Call it when a scan is set up, with the number of
// the client's query, since a function may set one up in a later batch.
void BeginReport(uint64 query);

// Adds a list of Answer to the statement's report. Raises an error for one that `tolerance` does not allow,
// and warns once in a statement of each historian that is stale, is left out or lacks something.
void Report(const List* answers, Tolerance tolerance);

// Only raises that error.
void RequireAllowed(const List* answers, Tolerance tolerance);

// Whether a historian has failed the statement after that had used its rows. If so, it forgets all the
// answers.
bool ForgetLostMoment();

// One Answer for each historian that the last statement asked. Of several, it is the first of the worst.
const List* LastAnswers();

const char* OutcomeName(Outcome outcome);

}  // namespace pgdiode::hub
