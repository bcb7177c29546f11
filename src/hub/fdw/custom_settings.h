// Finds the session's custom settings, such as app.tenant, that a plant's views or policies may read.
//
// They are never passed on, since a plant may trust them, and a person is not the plant's role.
#pragma once

namespace pgdiode::hub {

// A query for a mirror. It gives an objection for each such setting that has another value there, and that a
// scan of the table may read. Null if the session has set none.
const char* CustomSettingObjectionsSql(const char* schema, const char* table);

}  // namespace pgdiode::hub
