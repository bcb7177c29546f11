// A standby lets nobody in while it may not know all the subtransactions that are running, since a reader
// would mark their rows as aborted. On a server of the past they will never commit, so that mark is right.
#pragma once

namespace pgdiode {

// Call before each wait. Once replay has reached the stop, it has the postmaster accept connections. It
// returns false, so the wait goes ahead.
bool OpenPastAtStop();

}  // namespace pgdiode
