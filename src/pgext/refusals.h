// A refusal is an error that the plant would not have raised: a conflict with replay, damage, or a limit of
// this machine. A function that caught one would go on to an answer that the plant never gives. So a reader's
// session ends if anything but the client takes a refusal, as after PostgreSQL's own recovery conflicts.
//
// A hub's library has this file too.
#pragma once

#include <cstddef>

struct Node;

namespace pgdiode {

// Call once, as the library loads.
void GuardRefusals();

// Whether this is a reader's backend, or a parallel worker.
bool WorksForReader();

// A hub sees only SQLSTATEs. So from now on, a refusal whose class the plant uses too is sent as HV000.
void MarkRefusalsForHub();

// Call before flushing an error that will go to the client after all, unless its whole statement begins
// again.
void ExcuseCaughtRefusal();

// Call after each utility statement. After READ ONLY, the plant refuses a write too.
void NoteTransactionMode(const Node* statement);

// The transaction's next error is a refusal, whatever it is called. Some of PostgreSQL's code reports a
// failed allocation as bad input.
void NoteFailedAllocation(size_t bytes);
// Whether one was not reported as a lack of memory, at any time in this session.
bool AllocationFailedUnreported();

}  // namespace pgdiode
