// Reads catalogs that a plant may have closed to its readers.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// A query of the distinct texts that `query` gives, or that `otherwise` gives if the plant hides one of
// `catalogs`, which is the text of an array. A query that names a hidden catalog fails even in an unused
// branch, so ts_stat() runs them. It reads them by the search path of that moment.
inline const char* UnlessHiddenSql(const char* catalogs, const char* query, const char* otherwise = nullptr) {
  const auto literal = [](const char* sql) {
    if (sql == nullptr) return pstrdup("NULL");
    return quote_literal_cstr(psprintf("SELECT array_to_tsvector(ARRAY[word]) FROM (%s) q (word)", sql));
  };
  return psprintf(R"(SELECT word FROM pg_catalog.ts_stat(CASE WHEN (
    SELECT pg_catalog.every(pg_catalog.has_table_privilege(c, 'SELECT')) IS NOT FALSE
    FROM pg_catalog.unnest(%s::pg_catalog.text[]) c) THEN %s ELSE %s END) ORDER BY word COLLATE pg_catalog."C")",
                  quote_literal_cstr(catalogs), literal(query), literal(otherwise));
}

}  // namespace pgdiode::hub
