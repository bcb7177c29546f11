// FETCH prints its rows after the cursor has run, and a held cursor outlives its snapshot. So a cursor
// remembers its enums' labels.
#pragma once

namespace pgdiode {

// These take the statement as PostgreSQL passes it to its hook.
[[gnu::visibility("hidden")]] void AfterDeclare(const void* statement);
[[gnu::visibility("hidden")]] void BeforeClientsFetch(const void* statement);
// Call before each run of a query.
[[gnu::visibility("hidden")]] void RememberLabelsOf(const void* query);

}  // namespace pgdiode
