#include "primary/rights_queries.h"

#include <fmt/format.h>

#include <sstream>

#include "primary/plant_session.h"

namespace pgdiode {
namespace {

// Each row is a Securable's three fields, and then three words for each Right. Only catalogs are read, so no
// lock on a table can hold these up.

// The options of a membership are new in version 16. Read through JSON, a missing column is NULL.
constexpr const char* kShared = R"(
  WITH named AS (
    SELECT CASE WHEN classid = 'pg_database'::regclass THEN objid ELSE dbid END AS db, objid, deptype, refobjid
    FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND deptype IN ('a', 'o'))
  SELECT oid, 'c', oid, (SELECT string_agg(' r 0 ' || grantee, '')
    FROM aclexplode(coalesce(datacl, acldefault('d', datdba)))
    WHERE privilege_type = 'CONNECT' AND datallowconn AND datconnlimit NOT IN (0, -2)) FROM pg_database
  UNION ALL SELECT oid, 'd', oid, ' r 0 ' || datdba FROM pg_database
  UNION ALL SELECT oid, 'e', oid, string_agg(' r 0 ' || refobjid, '')
    FROM pg_database LEFT JOIN (SELECT DISTINCT db, refobjid FROM named) n ON db = oid GROUP BY oid
  UNION ALL SELECT oid, 'u', oid, (
    SELECT string_agg(concat(CASE deptype WHEN 'o' THEN ' o ' ELSE ' r ' END, objid, ' ', refobjid), '')
    FROM named WHERE db = oid) FROM pg_database WHERE oid = ANY ('{{{}}}')
  UNION ALL SELECT oid, 's', oid, (SELECT string_agg(concat(' r ', hashtext(item) & 4294967295, ' ', setrole), '') FROM (
    SELECT DISTINCT ON (setrole, name) setrole, item FROM pg_db_role_setting, unnest(setconfig) stored,
      encode(textsend(stored), 'escape') item, lower(split_part(item, '=', 1) COLLATE "C") name
    WHERE setdatabase IN (0, d.oid) AND setrole IN (SELECT oid FROM pg_roles WHERE rolcanlogin) AND name LIKE '%.%' AND {}
    ORDER BY setrole, name, setdatabase DESC) s) FROM pg_database d
  UNION ALL SELECT 0, 'l', 0, string_agg(concat(' r ', oid, ' ', oid), '') FROM pg_roles WHERE rolcanlogin
  UNION ALL SELECT 0, 'm', oid, (SELECT string_agg(concat(' ', kind, ' ', roleid, ' ', member), '')
    FROM pg_auth_members m, to_jsonb(m) j,
      LATERAL (VALUES ('m', true), ('i', (j->'inherit_option')::bool), ('s', (j->'set_option')::bool)) o (kind, held)
    WHERE member = r.oid AND held) FROM pg_roles r)";

// A policy's stored form tells where each word stood in the command, and which columns the tables that it
// reads then had. Neither is part of its meaning, so neither is hashed.
// The plant reports a dropped column as open to all, so that nobody loses it: version 18 clears its grants.
constexpr const char* kObjects = R"(
  SELECT {}, kind, oid, concat(more, users, (SELECT string_agg(' r 0 ' || grantee, '')
    FROM aclexplode(coalesce(acl, acldefault(kind::"char", owner))) WHERE privilege_type = privilege))
  FROM (
    SELECT 'r', oid, relnamespace, relacl, relowner, 'SELECT', concat(columns,
      CASE WHEN relrowsecurity THEN concat(' x 0 0', CASE WHEN NOT relforcerowsecurity THEN ' p 0 ' || relowner END, policies) END)
    FROM pg_class LEFT JOIN (
      SELECT attrelid, string_agg(concat(' r ', attnum & 65535, ' ', grantee), '') FROM (
        SELECT attrelid, attnum, grantee FROM pg_attribute, aclexplode(attacl)
        WHERE attacl IS NOT NULL AND privilege_type = 'SELECT'
        UNION ALL SELECT attrelid, attnum, 0 FROM pg_attribute WHERE attisdropped AND {}) c GROUP BY 1) a (oid, columns) USING (oid)
    LEFT JOIN (
      SELECT polrelid, string_agg(concat(CASE WHEN polpermissive THEN ' p ' ELSE ' x ' END, hash & 4294967295, ' ', role), '')
      FROM pg_policy, regexp_replace(concat(polqual), ':(\w*location|list_start|list_end|stmt_len) -?\d+', '', 'g') form,
        hashtext(regexp_replace(form, ':colnames \((\\.|[^\\)])*\)', '', 'g') COLLATE "C") hash, unnest(polroles) role
      WHERE polcmd IN ('r', '*') GROUP BY 1) p (oid, policies) USING (oid)
    WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
    UNION ALL SELECT 'n', oid, 0, nspacl, nspowner, 'USAGE', '' FROM pg_namespace
    UNION ALL SELECT 'f', oid, pronamespace, proacl, proowner, 'EXECUTE', '' FROM pg_proc
    UNION ALL SELECT 'L', oid, 0, lomacl, lomowner, 'SELECT', '' FROM pg_largeobject_metadata
  ) objects (kind, oid, schema, acl, owner, privilege, more) LEFT JOIN (
    SELECT oid, string_agg(' n 0 ' || grantee, '') FROM pg_namespace, aclexplode(coalesce(nspacl, acldefault('n', nspowner)))
    WHERE privilege_type = 'USAGE' GROUP BY 1) s (schema, users) USING (schema)
  WHERE {})";

constexpr const char* kWorthReporting = R"(acl IS NOT NULL OR CASE WHEN kind <> 'L' THEN oid >= 16384
    ELSE NOT EXISTS (SELECT FROM pg_largeobject_metadata OFFSET 1000) END)";

// Only a plant is known by its life. A mirror needs no pieces, and may have no disk for them.
Result<RightsReport> Read(Connection& sql, const std::string& query) {
  RightsReport report;
  for (const Row& row : TRY(sql.life() != 0 ? QueryInPieces(sql, query, 4) : sql.Query(query))) {
    const Securable securable{static_cast<Oid>(TRY(ParseInteger(row.at(0)))),
                              static_cast<Securable::Kind>(row.at(1).at(0)),
                              static_cast<Oid>(TRY(ParseInteger(row.at(2))))};
    std::set<Right>& rights = report[securable].rights;
    std::istringstream words(row.at(3));
    char kind = 0;
    for (Right right; words >> kind >> right.part >> right.role; rights.insert(right))
      right.kind = static_cast<Right::Kind>(kind);
  }
  return report;
}

}  // namespace

Result<RightsReport> ReadSharedRights(Connection& sql, const std::set<Oid>& outlined) {
  // A library's settings hide no rows. The plant lists all, since a mirror may lack a library.
  // pg_settings lacks those of the libraries that PostgreSQL loads only on demand.
  constexpr const char* kCustom = R"(name NOT IN (SELECT lower(s.name) FROM pg_settings s) AND
    split_part(name, '.', 1) NOT IN ('plpgsql', 'plperl', 'pltcl', 'auto_explain', 'pg_trgm', 'postgres_fdw'))";
  const char* which = sql.life() != 0 ? "true" : kCustom;
  return Read(sql, fmt::format(kShared, fmt::join(outlined, ","), which));
}

Result<RightsReport> ReadObjectRights(Connection& sql, Oid database, const std::set<Oid>& only) {
  const std::string which =
      only.empty() ? kWorthReporting : fmt::format("oid = ANY ('{{{}}}')", fmt::join(only, ","));
  return Read(sql, fmt::format(kObjects, database, sql.life() != 0, which));
}

bool IsInOwnDatabase(Securable::Kind kind) {
  return kind == Securable::kRelation || kind == Securable::kSchema || kind == Securable::kFunction ||
         kind == Securable::kLargeObject;
}

}  // namespace pgdiode
