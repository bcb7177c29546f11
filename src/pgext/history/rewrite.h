// With pgdiode.history on, a kept table is planned as its files before the cut, UNION ALL the plant's rows
// from the cut on. No catalog changes, and PostgreSQL itself applies grants and row security to both halves.
// docs/internals/history.md has the design.
#pragma once

namespace pgdiode::kept {

// Each of its hooks calls the one that was there before it.
void InstallHistory();

}  // namespace pgdiode::kept
