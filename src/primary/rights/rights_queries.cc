#include "primary/rights/rights_queries.h"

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
  SELECT oid, 'c', oid, (SELECT string_agg(' r 0 ' || grantee::text, '')
    FROM aclexplode(coalesce(datacl, acldefault('d', datdba)))
    WHERE privilege_type = 'CONNECT' AND datallowconn AND datconnlimit NOT IN (0, -2)) FROM pg_database
  UNION ALL SELECT oid, 'i', oid, ' r 0 0' FROM pg_database
  UNION ALL SELECT oid, 'd', oid, ' r 0 ' || datdba::text FROM pg_database
  UNION ALL SELECT oid, 'e', oid, string_agg(' r 0 ' || refobjid::text, '')
    FROM pg_database LEFT JOIN (SELECT DISTINCT db, refobjid FROM named) n ON db = oid GROUP BY oid
  UNION ALL SELECT oid, 'u', oid, (
    SELECT string_agg(concat(CASE deptype WHEN 'o' THEN ' o ' ELSE ' r ' END, objid, ' ', refobjid), '')
    FROM named WHERE db = oid) FROM pg_database WHERE oid = ANY ('{{{}}}')
  UNION ALL SELECT oid, kind, oid, (SELECT string_agg(concat(' r ', hashtext(item) & 4294967295, ' ', oid), '') FROM (
    SELECT DISTINCT ON (r.oid, name) r.oid, item FROM pg_db_role_setting, unnest(setconfig) stored,
      encode(textsend(stored), 'escape') item, lower(split_part(item, '=', 1) COLLATE "C") name, pg_roles r
    WHERE setdatabase IN (0, d.oid) AND (setrole = r.oid OR setrole = 0 AND kind = 'S') AND rolcanlogin
      AND name LIKE '%.%' AND CASE kind WHEN 's' THEN {} ELSE {} END
    ORDER BY r.oid, name, setrole DESC, setdatabase DESC) s) FROM pg_database d, (VALUES ('s'), ('S')) k (kind)
  UNION ALL SELECT 0, 'l', 0, string_agg(concat(' r ', oid, ' ', oid), '') FROM pg_roles WHERE rolcanlogin
  UNION ALL SELECT 0, 'R', oid, concat(' r ', hashtext(rolname) & 4294967295, ' ', oid) FROM pg_roles
  UNION ALL SELECT 0, 'D', 0, string_agg(concat(' N ', hashtext(datname) & 4294967295, ' ', oid), '') FROM pg_database
  UNION ALL SELECT 0, 'm', oid, (SELECT string_agg(concat(' ', kind, ' ', roleid, ' ', member), '')
    FROM pg_auth_members m, to_jsonb(m) j,
      LATERAL (VALUES ('m', true), ('i', (j->'inherit_option')::bool), ('s', (j->'set_option')::bool)) o (kind, held)
    WHERE member = r.oid AND held) FROM pg_roles r)";

// The stored form of a policy or a view tells where each word stood in the command, and which columns the
// tables that it reads then had. Neither is part of its meaning, so neither is hashed.
std::string HashOfForm(const char* column) {
  return fmt::format(R"(hashtext(regexp_replace(concat({}) COLLATE "C",
    ':(?:\w*location|list_start|list_end|stmt_len) -?\d+|:colnames \((?:\\.|[^\\)])*\)', '', 'g')))",
                     column);
}

// Before version 16 it names the view itself, whose OID changes if it is made again.
constexpr const char* kViewsForm = "replace(ev_action::text, concat(':relid ', ev_class, ' '), '')";
constexpr const char* kHashOfName =
    "hashtext(concat((SELECT nspname FROM pg_namespace n WHERE n.oid = relnamespace), '.', relname)) & "
    "4294967295";

// The plant reports a dropped column as open to all, so that nobody loses it: version 18 clears its grants.
constexpr const char* kObjects = R"(
  SELECT {database}, kind, oid, concat(more, users, (SELECT string_agg(' r 0 ' || grantee::text, '')
    FROM aclexplode(coalesce(acl, acldefault(kind::"char", owner))) WHERE privilege_type = privilege))
  FROM (
    SELECT 'r', oid, relnamespace, relacl, relowner, 'SELECT', concat(columns, parents, ' q ', CASE WHEN relkind = 'v' AND oid >= 16384 THEN (
        SELECT hashtext(concat({view}, ' ', relowner, ARRAY(SELECT o FROM unnest(reloptions) o WHERE o ^@ 'security_' ORDER BY 1)))
        FROM pg_rewrite WHERE ev_class = pg_class.oid AND ev_type = '1') & 4294967295 ELSE 0 END, ' 0',
      CASE WHEN oid >= 16384 THEN concat(CASE relkind WHEN 'v' THEN ' v ' ELSE ' N ' END, {name}, ' 0') END,
      CASE WHEN relrowsecurity THEN concat(' x 0 0', CASE WHEN NOT relforcerowsecurity THEN ' p 0 ' || relowner::text END, policies) END)
    FROM pg_class LEFT JOIN (
      SELECT attrelid, string_agg(concat(kind, attnum & 65535, ' ', grantee), '') FROM (
        SELECT attrelid, ' r ' kind, attnum, grantee FROM pg_attribute, aclexplode(attacl)
        WHERE attrelid {relations} AND attacl IS NOT NULL AND privilege_type = 'SELECT'
        UNION ALL SELECT attrelid, unnest(ARRAY[' r ', ' d ']), attnum, 0 FROM pg_attribute
        WHERE attrelid {relations} AND attisdropped AND {plant}) c GROUP BY 1) a (oid, columns) USING (oid)
    LEFT JOIN (
      SELECT inhrelid, string_agg(concat(' h ', inhparent, ' 0'), '') FROM pg_inherits WHERE NOT inhdetachpending
      GROUP BY 1) i (oid, parents) USING (oid)
    LEFT JOIN (
      SELECT polrelid, string_agg(concat(CASE WHEN polpermissive THEN ' p ' ELSE ' x ' END, hash & 4294967295, ' ', role), '')
      FROM pg_policy, {policy} hash, unnest(polroles) role
      WHERE polcmd IN ('r', '*') GROUP BY 1) p (oid, policies) USING (oid)
    WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't' AND oid {relations}
    UNION ALL SELECT 'n', oid, 0, nspacl, nspowner, 'USAGE', '' FROM pg_namespace
    UNION ALL SELECT 'f', oid, pronamespace, proacl, proowner, 'EXECUTE', CASE WHEN oid >= 16384 THEN concat(' q ',
      hashtext(concat(prosrc, {body}, proconfig, CASE WHEN prosecdef THEN proowner END)) & 4294967295, ' 0',
      ' N ', hashtext(concat((SELECT nspname FROM pg_namespace n WHERE n.oid = pronamespace), '.', proname, ' ', proargtypes))
      & 4294967295, ' ', prosecdef::int) END FROM pg_proc
    UNION ALL SELECT 'L', oid, 0, lomacl, lomowner, 'SELECT', '' FROM pg_largeobject_metadata
  ) objects (kind, oid, schema, acl, owner, privilege, more) LEFT JOIN (
    SELECT oid, string_agg(' n 0 ' || grantee::text, '') FROM pg_namespace, aclexplode(coalesce(nspacl, acldefault('n', nspowner)))
    WHERE privilege_type = 'USAGE' GROUP BY 1) s (schema, users) USING (schema)
  WHERE {which})";

constexpr const char* kWorthReporting = "acl IS NOT NULL OR kind <> 'L' AND oid >= 16384";

// Large objects can be millions, but have few owners. Where anybody who can log in is a member of the owner,
// a mirror must also see which are gone. The plant cannot know which of those roles a mirror admits.
constexpr const char* kLargeObjectOwners = R"(
  WITH objects AS NOT MATERIALIZED (
    SELECT oid id, oid::int8, lomowner FROM pg_largeobject_metadata WHERE oid BETWEEN '{1}' AND '{2}')
  SELECT {0}, 'O', block, string_agg(words, '') FROM (
    SELECT oid & -4096 block, concat(' o ', oid, ' ', lomowner) words FROM (
      SELECT oid, lomowner, (lomowner = lag(lomowner) OVER w AND lomowner = lead(lomowner) OVER w
        AND lag(oid) OVER w >> 12 = lead(oid) OVER w >> 12) IS NOT TRUE is_end
      FROM objects WINDOW w AS (ORDER BY id)) ranges WHERE is_end
    UNION ALL SELECT (oid & -32) & -4096, concat(' e ', oid & -32, ' ', bit_or(1::int8 << (oid & 31)::int)) FROM objects
    WHERE lomowner = ANY (ARRAY(
      SELECT lomowner FROM (SELECT DISTINCT lomowner FROM objects OFFSET 0) owners WHERE EXISTS (
        SELECT FROM pg_roles r WHERE rolcanlogin AND NOT rolsuper AND pg_has_role(r.oid, lomowner, 'MEMBER'))))
    GROUP BY oid & -32) parts GROUP BY block)";

// As IsListed() and Listing() say.
constexpr const char* kListed = R"(
  SELECT {0}, 'A', {0}, string_agg(concat(' r ', oid, ' ', ascii(kind)), '') FROM (
    SELECT oid, 'r' FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't' AND oid >= 16384
    UNION ALL SELECT oid, 'f' FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT oid, 'L' FROM pg_largeobject_metadata WHERE lomacl IS NOT NULL) objects (oid, kind))";

constexpr const char* kSeesVersions =
    "SELECT has_column_privilege('pg_authid', 'oid', 'SELECT') AND has_column_privilege('pg_authid', 'xmin', "
    "'SELECT')";
constexpr const char* kRoleVersions = R"(
  SELECT 0, 'v', oid, concat(' r ', xmin, ' ', oid) FROM pg_authid UNION ALL SELECT 0, 'v', 0, ' r 0 0')";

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

std::string OidArray(const std::set<Oid>& oids) {
  return fmt::format("'{{{}}}'::oid[]", fmt::join(oids, ","));
}

Result<RightsReport> ReadObjects(Connection& sql, Oid database, const std::string& which,
                                 const std::string& relations) {
  return Read(
      sql, fmt::format(kObjects, fmt::arg("database", database), fmt::arg("plant", sql.life() != 0),
                       fmt::arg("view", HashOfForm(kViewsForm)), fmt::arg("name", kHashOfName),
                       fmt::arg("policy", HashOfForm("polqual")), fmt::arg("body", HashOfForm("prosqlbody")),
                       fmt::arg("which", which), fmt::arg("relations", relations)));
}

}  // namespace

Result<RightsReport> ReadSharedRights(Connection& sql, const std::set<Oid>& outlined) {
  // A library's settings hide no rows. The plant lists all, since a mirror may lack a library.
  // pg_settings lacks those of the libraries that PostgreSQL loads only on demand.
  const std::string no_library =
      "split_part(name, '.', 1) NOT IN ('plpgsql', 'plperl', 'pltcl', 'auto_explain', 'pg_trgm', "
      "'postgres_fdw')";
  const std::string own =
      sql.life() != 0 ? "true" : "name NOT IN (SELECT lower(s.name) FROM pg_settings s) AND " + no_library;
  RightsReport report = TRY(Read(sql, fmt::format(kShared, fmt::join(outlined, ","), own, no_library)));
  if (TRY(sql.QueryValue(kSeesVersions)) == "t") report.merge(TRY(Read(sql, kRoleVersions)));
  report.try_emplace(kAllRoleVersions);
  return report;
}

Result<RightsReport> ReadObjectRights(Connection& sql, Oid database, const std::set<Oid>& only,
                                      const std::set<uint32_t>& names) {
  std::set<Oid> oids = only;
  if (!names.empty()) {
    const std::string views = fmt::format("SELECT oid FROM pg_class WHERE relkind = 'v' AND {} = ANY ({})",
                                          kHashOfName, OidArray(names));
    for (const Row& row : TRY(sql.Query(views))) oids.insert(static_cast<Oid>(TRY(ParseInteger(row.at(0)))));
  }
  return ReadObjects(sql, database,
                     only.empty() ? kWorthReporting : fmt::format("oid = ANY ({})", OidArray(oids)),
                     "IS NOT NULL");
}

// The first commit of a DETACH CONCURRENTLY names only the parent.
Result<RightsReport> ReadChangedRights(Connection& sql, Oid database, const std::set<Oid>& relations) {
  return ReadObjects(
      sql, database, kWorthReporting,
      fmt::format("= ANY ({} || ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhdetachpending))",
                  OidArray(relations)));
}

Result<RightsReport> ReadLargeObjectOwners(Connection& sql, Oid database, Oid first_block, Oid last_block) {
  return Read(sql, fmt::format(kLargeObjectOwners, database, first_block, last_block | 4095));
}

Result<std::set<Right>> ReadListings(Connection& sql, Oid database) {
  RightsReport report = TRY(Read(sql, fmt::format(kListed, database)));
  return std::move(report[{database, Securable::kObjects, database}].rights);
}

bool IsInOwnDatabase(Securable::Kind kind) {
  return kind == Securable::kRelation || kind == Securable::kSchema || kind == Securable::kFunction ||
         kind == Securable::kLargeObject || kind == Securable::kLargeObjectOwners ||
         kind == Securable::kObjects || kind == Securable::kDrop;
}

}  // namespace pgdiode
