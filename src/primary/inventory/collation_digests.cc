#include "primary/inventory/collation_digests.h"

#include <algorithm>

#include "primary/inventory/collations.h"

namespace pgdiode {
namespace {

// Senders and mirrors of different releases compare what these two queries yield, so that must not change.

enum Column { kDefinition, kName, kLocale, kLoadTime };
// A definition is a hash of all that decides a collation's behaviour, but for the machine's files. Those that
// have no version are left out, since they may be used across systems. The sender may lack the right to name
// a collation, so PostgreSQL's own for the same locale is listed too.
constexpr const char* kListed = R"(
    WITH used AS MATERIALIZED (
        SELECT oid, lower(replace(collcollate, '-', '')) locale FROM pg_collation
        WHERE collprovider IN ('c', 'i') AND oid IN ({})),
    listed (oid, provider, sorts, letters, j) AS (
        SELECT 100::oid, coalesce(j->>'datlocprovider', 'c'), datcollate::text, datctype::text, j
        FROM pg_database, to_jsonb(pg_database) j WHERE datname = current_database()
        UNION ALL SELECT oid, collprovider::text, collcollate::text, collctype::text, to_jsonb(pg_collation)
        FROM pg_collation
        WHERE (oid IN (SELECT oid FROM used) OR collnamespace = 'pg_catalog'::regnamespace
               AND collprovider = 'c' AND lower(replace(collcollate, '-', '')) IN (SELECT locale FROM used))
            AND collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding()))
            AND has_schema_privilege(collnamespace, 'USAGE'))
    SELECT to_hex(hashtextextended(ROW(oid = 100, getdatabaseencoding(), provider, sorts, letters, locale,
               coalesce(j->>'daticurules', j->>'collicurules'), j->>'collisdeterministic')::text COLLATE "C", 0)),
           oid::regcollation, coalesce(locale, concat_ws(' or ', sorts, nullif(letters, sorts))),
           extract(epoch FROM pg_conf_load_time())
    FROM listed, coalesce(j->>'datlocale', j->>'daticulocale', j->>'colllocale', j->>'colliculocale') locale
    WHERE provider = 'i' OR provider = 'c' AND (sorts !~* $1 OR letters !~* $1) ORDER BY listed.oid LIMIT {})";

// The place, upper case and lower case of each character up to U+21FF, of the kana, of every 64th up to
// U+D7FF, and of pairs such as "ch". In another multibyte encoding than UTF-8, chr() gives only ASCII.
constexpr const char* kDigest = R"(
    SELECT to_hex(bit_xor(hashtextextended((s || upper(s) || lower(s)) COLLATE "C", place))) FROM (
        SELECT s, dense_rank() OVER (ORDER BY s) place FROM (SELECT string COLLATE {} s FROM (
            SELECT chr(n) FROM generate_series(1, CASE
                WHEN getdatabaseencoding() = 'UTF8' THEN 55295 WHEN getdatabaseencoding() = 'SQL_ASCII' THEN 127
                WHEN pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) = 1 THEN 255 ELSE 127 END) n
            WHERE n < 8704 OR n / 256 = 48 OR n % 64 = 0
            UNION ALL SELECT chr(a) || chr(b) FROM generate_series(32, 126) a, generate_series(97, 122) b
        ) sample (string)) collated) placed)";

// Such as a locale that is not installed, or a collation that has just been dropped.
bool IsAboutCollation(const Error& error) {
  constexpr std::array<std::string_view, 5> kClasses = {"0A", "22", "3F", "42", "XX"};
  return std::ranges::count(kClasses, error.code.substr(0, 2)) > 0;
}

Result<Rows> List(Connection& sql) {
  return sql.Query(fmt::format(kListed, kOidsOfUsedCollations, kMostCollationDigests),
                   {"^(C|POSIX|C[.].*)$"});
}

}  // namespace

Result<std::string> CollationDigests::DigestOf(const Row& collation, Connection& sql) {
  std::erase_if(known_, [](const auto& one) { return one.second.until <= Now(); });
  Known& known = known_[collation.at(kDefinition)];
  if (known.load_time == collation.at(kLoadTime)) return known.digest;
  Result<std::string> digest = sql.QueryValue(fmt::format(kDigest, collation.at(kName)));
  if (!digest && !IsAboutCollation(digest.error())) return digest;
  known = {digest.value_or(""), collation.at(kLoadTime), Now() + 1min};
  return known.digest;
}

Result<CollationDigests::ByDefinition> CollationDigests::Take(Connection& plant) {
  ByDefinition digests;
  for (const Row& collation : TRY(List(plant))) {
    if (const std::string digest = TRY(DigestOf(collation, plant)); !digest.empty())
      digests[collation.at(kDefinition)] = digest;
  }
  return digests;
}

Result<CollationDigests::Comparison> CollationDigests::Compare(Connection& standby,
                                                               const ByDefinition& plants) {
  for (const auto& [definition, digest] : plants) plants_[definition] = digest;
  Comparison found;
  for (const Row& collation : TRY(List(standby))) {
    const auto there = plants_.find(collation.at(kDefinition));
    if (there == plants_.end()) {
      found.uncompared = collation.at(kLocale);
      continue;
    }
    // A collation that cannot be used here fails readers' queries too.
    const std::string here = TRY(DigestOf(collation, standby));
    if (here.empty()) known_.erase(there->first);
    if (!here.empty() && here != there->second) return Comparison{.unlike = collation.at(kLocale)};
  }
  return found;
}

}  // namespace pgdiode
