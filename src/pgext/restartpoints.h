// The background writer does what CHECKPOINT would do in a session. It runs from the start of recovery, takes
// no lock on a catalog, and outlives the error with which PostgreSQL reports a failure.
#pragma once

namespace pgdiode {

// Call before each wait of any process. Returns whether it has waited in the caller's place.
bool TendRestartpoint();

}  // namespace pgdiode
