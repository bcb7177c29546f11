#include "past/restore/unchanged_rows.h"

#include <fmt/ranges.h>

namespace pgdiode {
namespace {

constexpr Duration kPatience = 2s;  // Revocations wait meanwhile.

// A transaction that was open at the moment may keep a table locked for good, and its size would wait for
// that.
constexpr const char* kSmallest = R"(
  WITH unlocked AS MATERIALIZED (
    SELECT oid FROM unnest($1::oid[]) oid
    EXCEPT SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock')
  SELECT oid FROM (
    SELECT oid, sum(bytes + 8192) OVER (ORDER BY bytes, oid) total FROM unlocked, pg_table_size(oid) bytes) tables
  WHERE total <= 4 << 20)";

// Rows are compared as text, since a policy can see the name that an OID has. Both servers must write it
// alike.
constexpr const char* kBegin = R"(
  BEGIN; SET LOCAL search_path = pg_catalog; SET LOCAL timezone = 'UTC'; SET LOCAL datestyle = 'ISO';
  SET LOCAL intervalstyle = 'postgres'; SET LOCAL extra_float_digits = 3; SET LOCAL bytea_output = 'hex';
  SET LOCAL lc_monetary = 'C'; SET LOCAL lock_timeout = '50ms'; SET LOCAL statement_timeout = '2s')";

// A cast or a view could run a function of the plant's as the superuser.
constexpr const char* kName = "SELECT oid::regclass FROM pg_class WHERE oid = $1 AND relkind = 'r'";
// A table that has left its schema no longer speaks for its old name. A policy knows columns by their
// numbers.
constexpr const char* kDigest = R"(
  SELECT coalesce(max(t.ctid), '(0,0)'), concat((SELECT relnamespace FROM pg_class WHERE oid = $2),
    ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = $2 AND NOT attisdropped ORDER BY 1),
    sha256(string_agg(sha256(textsend(textin(record_out(t.*)))), '' ORDER BY t.ctid)))
  FROM ONLY {} t WHERE t.ctid <= $1::tid)";

Result<RowsDigest> Digest(Connection& session, Oid table, const std::string& until) {
  const auto read = [&]() -> Result<RowsDigest> {
    TRY(session.Query(kBegin));
    const std::string name = TRY(session.QueryValue(kName, {std::to_string(table)}));
    TRY(session.Query(fmt::format("LOCK ONLY {} IN ACCESS SHARE MODE", name)));
    if (TRY(session.QueryValue(kName, {std::to_string(table)})) != name) return Fail("it has been renamed");
    const Row row =
        TRY(OnlyRow(TRY(session.Query(fmt::format(kDigest, name), {until, std::to_string(table)})), 2));
    return RowsDigest{table, row[0], row[1]};
  };
  Result<RowsDigest> digest = read();
  TRY(session.Query("ROLLBACK"));
  return digest;
}

}  // namespace

Result<std::vector<RowsDigest>> DigestRows(Connection& past, const CatalogObjects& objects) {
  std::vector<Oid> tables;
  for (const auto& [id, object] : objects) {
    if (object.proof == CatalogObject::kItsRows) tables.push_back(id.oid);
  }
  std::vector<RowsDigest> digests;
  if (tables.empty()) return digests;
  TRY(past.Query(kBegin));
  const Result<Rows> smallest = past.Query(kSmallest, {fmt::format("{{{}}}", fmt::join(tables, ","))});
  TRY(past.Query("ROLLBACK"));
  for (const Row& row : smallest.value_or(Rows())) {
    const auto table = static_cast<Oid>(TRY(ParseInteger(row.at(0))));
    if (const auto digest = Digest(past, table, "(4294967295,0)")) digests.push_back(*digest);
  }
  return digests;
}

std::set<Oid> FindUnchanged(Connection& mirror, const std::vector<RowsDigest>& digests) {
  std::set<Oid> unchanged;
  const Instant deadline = Now() + kPatience;
  for (const RowsDigest& then : digests) {
    if (Now() > deadline) break;
    const Result<RowsDigest> today = Digest(mirror, then.table, then.last_ctid);
    if (today && today->digest == then.digest) unchanged.insert(then.table);
  }
  return unchanged;
}

}  // namespace pgdiode
