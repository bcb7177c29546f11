#include "primary/inventory/collations.h"

#include <boost/algorithm/string/predicate.hpp>

#include "primary/plant_session.h"

namespace pgdiode {
namespace {

// Every database needs its libc locales, whichever provider sorts its text. $1 is their version.
constexpr const char* kDatabaseLocales = R"(
    SELECT 'c', locale, CASE WHEN locale !~* '^(C|POSIX|C[.].*)$' THEN $1 END, oid
    FROM pg_database, unnest(ARRAY[datcollate::text, datctype::text]) locale)";
// Catalog columns come and go between versions. Read through JSON, a missing one is NULL.
constexpr const char* kDatabaseProviders = R"(
    SELECT datlocprovider, coalesce(j->>'datlocale', j->>'daticulocale'),
           pg_database_collation_actual_version(oid), oid
    FROM pg_database, to_jsonb(pg_database) j WHERE datlocprovider <> 'c')";
constexpr const char* kCollationsInUse = R"(
    SELECT collprovider, coalesce(j->>'colllocale', j->>'colliculocale', j->>'collcollate'),
           pg_collation_actual_version(oid), collversion
    FROM pg_collation, to_jsonb(pg_collation) j
    WHERE collprovider <> 'd' AND oid IN ({}))";

// The provider and locale that sort the session's database, and the version that was recorded for them.
constexpr const char* kOwnDefault = R"(
    SELECT coalesce(j->>'datlocprovider', 'c'), coalesce(j->>'datlocale', j->>'daticulocale', j->>'datcollate'),
           {}, j->>'datcollversion'
    FROM pg_database, to_jsonb(pg_database) j WHERE datname = current_database())";

// ICU has one version for its root order, and one for all that adjust it. $1 is the version of libc's
// locales.
constexpr const char* kCollators = R"(
    SELECT 'c', 'C', $1 UNION ALL
    SELECT 'i', split_part(collname, '-', 1), pg_collation_actual_version(oid) FROM pg_collation
    WHERE collname IN ('und-x-icu', 'sv-x-icu'))";

Inventory::Collation CollationIn(const Row& row) {
  const std::map<std::string, std::string> providers = {{"c", "libc"}, {"i", "icu"}, {"b", "builtin"}};
  const auto provider = providers.find(row.at(0));
  return {provider == providers.end() ? row[0] : provider->second, row.at(1), row.at(2)};
}

Collations CollationsIn(const Rows& rows) {
  Collations collations;
  for (const Row& row : rows) collations.insert(CollationIn(row));
  return collations;
}

// All of glibc's locales have its version. PostgreSQL 14 tells it only for a named collation, and there is
// none for a locale that was installed after initdb.
Result<std::string> ReadLibcVersion(Connection& sql) {
  if (sql.server_version() >= 150000) {
    const std::string version = TRY(sql.QueryValue(
        "SELECT max(pg_database_collation_actual_version(oid)) FROM pg_database WHERE datlocprovider = 'c'"));
    if (!version.empty()) return version;
  }
  return sql.QueryValue(
      "SELECT pg_collation_actual_version(min(oid)) FROM pg_collation"
      " WHERE collprovider = 'c' AND collcollate !~* '^(C|POSIX|C[.].*)$'");
}

// `recorded` is the version that the plant had when it made the collation. It counts only if the plant has
// reported none for that provider.
bool PlantSortsBy(const Inventory& plant, const Inventory::Collation& here, const std::string& recorded) {
  std::set<std::string> reported;
  for (const Collations* collations : {&plant.collators, &plant.collations}) {
    for (const Inventory::Collation& there : *collations) {
      if (there.provider == here.provider && !there.version.empty()) reported.insert(there.version);
    }
  }
  return reported.empty() ? here.version == recorded : reported.contains(here.version);
}

}  // namespace

bool SortsByBytes(const std::string& locale) {
  return boost::iequals(locale, "C") || boost::iequals(locale, "POSIX") || boost::istarts_with(locale, "C.");
}

Result<CollationUsers> ReadDefaultCollations(Connection& plant) {
  Rows rows = TRY(plant.Query(kDatabaseLocales, {TRY(ReadLibcVersion(plant))}));
  if (plant.server_version() >= 150000)
    std::ranges::copy(TRY(plant.Query(kDatabaseProviders)), std::back_inserter(rows));
  CollationUsers users;
  for (const Row& row : rows) users[CollationIn(row)].insert(TRY(ParseInteger(row.at(3))));
  return users;
}

Result<Collations> ReadCollationsInUse(Connection& plant) {
  return CollationsIn(TRY(QueryInPieces(plant, fmt::format(kCollationsInUse, kOidsOfUsedCollations), 4)));
}

Result<Collations> ReadCollators(Connection& plant) {
  return CollationsIn(TRY(plant.Query(kCollators, {TRY(ReadLibcVersion(plant))})));
}

Result<std::optional<Inventory::Collation>> FindUnmatchedCollation(Connection& standby,
                                                                   const Inventory& plant,
                                                                   const std::string& libc_version) {
  const char* version =
      standby.server_version() >= 150000 ? "pg_database_collation_actual_version(oid)" : "NULL";
  for (const std::string& query :
       {fmt::format(kOwnDefault, version), fmt::format(kCollationsInUse, kOidsOfUsedCollations)}) {
    for (const Row& row : TRY(standby.Query(query))) {
      Inventory::Collation here = CollationIn(row);
      if (here.provider == "libc") here.version = SortsByBytes(here.locale) ? "" : libc_version;
      if (!here.version.empty() && !PlantSortsBy(plant, here, row.at(3))) return std::optional(here);
    }
  }
  return std::nullopt;
}

}  // namespace pgdiode
