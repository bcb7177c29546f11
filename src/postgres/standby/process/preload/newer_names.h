// PostgreSQL reads rows by the transaction's snapshot, but binds names by the newest catalogs. The other
// checks look at what a statement has come to use. These ask whether its words meant something else at the
// snapshot. They pass all under READ COMMITTED, where a statement runs under a snapshot that is newer than
// its names.
#pragma once

#include <cstdint>

namespace pgdiode {

// `query` is what the parser has made of `statement`.
[[gnu::visibility("hidden")]] bool MeantOtherThings(const char* statement, const void* query);
// For a COPY of a table, which has opened it.
[[gnu::visibility("hidden")]] bool MeantOtherTable(const char* statement);
// No hook sees the words of a function in SQL that is inlined, or the declarations of one in PL/pgSQL.
[[gnu::visibility("hidden")]] bool BodyMeantOtherThings(uint32_t function);

}  // namespace pgdiode
