// Finds the session's custom settings, such as app.tenant, that a plant's views, policies or functions may
// read.
//
// They are never passed on, since a plant may trust them, and a person is not the plant's role.
#pragma once

namespace pgdiode::hub {

// A query for a mirror. It gives an objection for each such setting that has another value there, and that a
// scan of a table that `tables_sql` lists, or a function that `functions_sql` lists, may read. The latter
// query may be empty. Null if the session has set none.
const char* CustomSettingObjectionsSql(const char* tables_sql, const char* functions_sql);

// For a query that may read any of them.
void RequireNoCustomSettings();

}  // namespace pgdiode::hub
