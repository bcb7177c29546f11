// Reads catalogs that a plant may have closed to its readers.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// A query of texts, as ts_stat() takes it.
inline const char* WordsLiteral(const char* query) {
  if (query == nullptr) return "NULL";
  return quote_literal_cstr(psprintf("SELECT array_to_tsvector(ARRAY[word]) FROM (%s) q (word)", query));
}

// A query of the distinct texts that `query` gives, or that `otherwise` gives if the plant hides one of
// `catalogs`, which is the text of an array. A query that names a hidden catalog fails even in an unused
// branch, so ts_stat() runs them. It reads them by the search path of that moment.
inline const char* UnlessHiddenSql(const char* catalogs, const char* query, const char* otherwise = nullptr) {
  return psprintf(R"(SELECT word FROM pg_catalog.ts_stat(CASE WHEN (
    SELECT pg_catalog.every(pg_catalog.has_table_privilege(c, 'SELECT')) IS NOT FALSE
    FROM pg_catalog.unnest(%s::pg_catalog.text[]) c) THEN %s ELSE %s END) ORDER BY word COLLATE pg_catalog."C")",
                  quote_literal_cstr(catalogs), WordsLiteral(query), WordsLiteral(otherwise));
}

// An expression for one of the texts that `query` gives, or null. Unless `condition` holds, the query is not
// even parsed.
inline const char* AnyTextSql(const char* query, const char* condition = "true") {
  return psprintf(R"(CASE WHEN %s THEN (SELECT min(word COLLATE "C") FROM ts_stat(%s)) END)", condition,
                  WordsLiteral(query));
}

}  // namespace pgdiode::hub
