// Pieces of the SQL that mirrors are sent.
#pragma once

#include <string_view>

#include "hub/fdw/server.h"

extern "C" {
#include <mb/pg_wchar.h>
#include <utils/json.h>
}

namespace pgdiode::hub {

// Follows a text value, and makes it compare byte by byte.
constexpr const char* kByBytes = R"( COLLATE pg_catalog."C")";

// Always in quotes, since a mirror's version may have keywords that the hub's lacks.
inline const char* Quoted(const char* identifier) {
  const char* const quoted = quote_identifier(identifier);
  return quoted == identifier ? psprintf(R"("%s")", identifier) : quoted;
}

// In quotes that depend on no setting. It is a string of TOML too.
inline const char* JsonString(const char* text) {
  StringInfo json = makeStringInfo();
  escape_json(json, text);
  return json->data;
}

// As a bytea, since the plant's encoding may lack its characters. The search path must be pg_catalog.
inline const char* Utf8BytesSql(const char* text) {
  const std::string_view bytes = pg_server_to_any(text, static_cast<int>(strlen(text)), PG_UTF8);
  char* const digits = NewArray<char>(2 * bytes.size() + 1).data();
  hex_encode(bytes.data(), bytes.size(), digits);
  return psprintf("decode('%s', 'hex')", digits);
}

// Unlike to_regclass(), it needs no right to the schema. The search path must be pg_catalog.
inline const char* TableOidSql(const char* schema, const char* table) {
  return psprintf(
      "(SELECT oid FROM pg_class WHERE relname = %s AND relnamespace = (SELECT oid FROM pg_namespace WHERE "
      "nspname = %s))",
      quote_literal_cstr(table), quote_literal_cstr(schema));
}

// A query of texts, as ts_stat() takes it.
inline const char* WordsLiteral(const char* query) {
  return quote_literal_cstr(psprintf("SELECT array_to_tsvector(ARRAY[word]) FROM (%s) q (word)", query));
}

// An expression for one of the texts that a query gives, or null. `words` is an expression of
// WordsLiteral()s. ts_stat() parses the query only when it runs, and so by the search path and with the
// rights of that moment.
inline const char* AnyWordSql(const char* words) {
  return psprintf(R"((SELECT pg_catalog.min(word COLLATE pg_catalog."C") FROM pg_catalog.ts_stat(%s)))",
                  words);
}
inline const char* AnyTextSql(const char* query) { return AnyWordSql(WordsLiteral(query)); }

// As psprintf() with strings, but null if any of them is.
template <typename... Strings>
const char* Compose(const char* format, Strings... strings) {
  return ((strings == nullptr) || ...) ? nullptr : psprintf(format, strings...);
}

// Items with a separator between them.
class SqlList {
 public:
  explicit SqlList(const char* separator = ", ") : separator_(separator) { initStringInfo(&text_); }

  void Add(const char* item) {
    whole_ &= item != nullptr;
    if (item != nullptr) appendStringInfo(&text_, "%s%s", empty() ? "" : separator_, item);
  }
  bool empty() const { return text_.len == 0; }
  // Null if any item was.
  const char* sql() const { return whole_ ? text_.data : nullptr; }
  // With `keyword` before it, unless it is empty.
  const char* Clause(const char* keyword) const {
    return empty() ? sql() : Compose(" %s %s", keyword, sql());
  }

 private:
  const char* separator_;
  StringInfoData text_{};
  bool whole_ = true;
};

}  // namespace pgdiode::hub
