// Replay's side of readers/stranded_lock.h. PostgreSQL's own list of the plant's locks stays as it is, since
// each is back before the next record.
#pragma once

namespace pgdiode {

// Call before each wait of any process. Any signal brings replay here again. Returns whether it has lent or
// taken back locks. A wait for a lock changes the set of events, so the caller must then begin its wait anew.
bool TendLoan();

}  // namespace pgdiode
