#include "standby/access/reliance.h"

#include <fmt/format.h>

#include <sstream>

namespace pgdiode {
namespace {

// $1 to $3 are the kinds and OIDs of the causes, and who has lost each. $4 and $5 are that role's
// Remainder. Only catalogs are read, so no table's lock holds it up.
//
// pg_depend lists no built-in object, so those are looked for in the stored forms. Nor does it list what the
// body of a function uses, so that goes by its words.
//
// A new membership only adds to what a policy shows if AND and OR alone take its truth values. A view hides
// nothing from one who may read and call all that it does, and a function nothing unless it runs as its
// owner. A closed schema keeps a reader from a function, unless a stored object, such as a view, calls it.
constexpr const char* kReliance = R"(
  WITH RECURSIVE causes AS (
    SELECT cause, id, loser
    FROM unnest($1::text[], $2::oid[], $3::oid[], $4::bool[], $5::text[]) c (cause, id, loser, all_rows, kept)
    WHERE cause <> 'b' OR NOT (all_rows OR loser IN (SELECT oid FROM pg_authid WHERE rolbypassrls)) OR EXISTS (
      SELECT FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped
        AND 0 <> ALL (kept::int[]) AND attnum <> ALL (kept::int[]))),
  sources (cause, id, class, oid) AS (
    SELECT cause, id, CASE cause WHEN 'r' THEN 'pg_class'::regclass ELSE 'pg_proc' END::oid, id FROM causes
    WHERE id <> 0 AND cause <> 'b'
    UNION SELECT cause, id, v.tableoid, v.oid FROM causes JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = id
      JOIN pg_rewrite w ON (classid, objid) = (w.tableoid, w.oid) JOIN pg_class v ON v.oid = ev_class
    WHERE relowner = loser AND ev_type = '1' AND relkind = 'v' AND v.oid <> id AND NOT EXISTS (
      SELECT FROM pg_options_to_table(reloptions) WHERE CASE WHEN option_name = 'security_invoker' THEN option_value::bool END)
    UNION ALL SELECT cause, id, p.tableoid, p.oid FROM causes JOIN pg_class c ON c.oid = id JOIN pg_proc p ON proowner = loser
    WHERE prosecdef AND (CASE WHEN strpos(lower(prosrc), lower(relname)) > 0
      THEN relname ~ '\W' OR lower(relname) = ANY (regexp_split_to_array(lower(prosrc), '\W+')) END OR EXISTS (
      SELECT FROM pg_depend WHERE (classid, objid, refclassid, refobjid) = (p.tableoid, p.oid, c.tableoid, id)))
    UNION ALL SELECT cause, id, p.tableoid, oid FROM causes, pg_proc p WHERE id = 0 AND oid < 16384 AND proname ~
      CASE cause WHEN 'S' THEN '^current_setting$' ELSE '^(pg_has_role|has_\w+_privilege)$' END
    UNION ALL SELECT cause, id, c.tableoid, oid FROM causes, pg_class c WHERE cause = 'm' AND oid < 16384
      AND relname IN ('pg_auth_members', 'pg_group', 'applicable_roles', 'enabled_roles')),
  forms (classid, objid, class, oid, form) AS NOT MATERIALIZED (
    SELECT w.tableoid, w.oid, c.tableoid, c.oid, ev_action::text FROM pg_rewrite w JOIN pg_class c ON c.oid = ev_class
    WHERE ev_type = '1' AND relkind = 'v' AND ev_class >= 16384
    UNION ALL SELECT p.tableoid, p.oid, c.tableoid, c.oid, polqual::text FROM pg_policy p JOIN pg_class c ON c.oid = polrelid
    WHERE polcmd IN ('r', '*') AND relrowsecurity
    UNION ALL SELECT tableoid, oid, tableoid, oid, prosqlbody::text FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, tableoid, oid, NULL FROM pg_operator WHERE oid >= 16384),
  reached (cause, id, class, oid) AS (
    TABLE sources
    UNION SELECT cause, id, f.class, f.oid FROM forms f, regexp_matches(form, ':(?:func|rel)id (\d+)', 'g') used, sources s
    WHERE EXISTS (SELECT FROM causes WHERE id = 0) AND id = 0 AND s.oid = used[1]::oid AND (cause = 'S'
      OR form ~ ':boolop not|[{](?!(BOOLEXPR|FUNCEXPR|OPEXPR|VAR|CONST|SQLVALUEFUNCTION|RELABELTYPE) )'
      OR EXISTS (SELECT FROM regexp_matches(form, 'funcid (\d+)', 'g') called JOIN pg_proc p ON p.oid = called[1]::oid
        JOIN pg_type t ON t.oid = ANY (proargtypes) WHERE typcategory IN ('B', 'P')))
    UNION SELECT cause, id, next.* FROM reached r, LATERAL (
      SELECT f.class, f.oid FROM pg_depend JOIN forms f USING (classid, objid) WHERE refclassid = r.class AND refobjid = r.oid
      UNION ALL SELECT r.class, inhparent FROM pg_inherits WHERE r.class = 'pg_class'::regclass AND inhrelid = r.oid
      UNION ALL SELECT p.tableoid, p.oid FROM pg_proc p, lower(CASE r.class
        WHEN 'pg_class'::regclass THEN (SELECT relname FROM pg_class WHERE oid = r.oid)
        WHEN 'pg_proc'::regclass THEN (SELECT proname FROM pg_proc WHERE oid = r.oid) END) word
      WHERE p.oid >= 16384 AND CASE WHEN strpos(lower(prosrc), word) > 0
        THEN word ~ '\W' OR word = ANY (regexp_split_to_array(lower(prosrc), '\W+')) END) next),
  gates (class, oid, acl) AS (
    SELECT tableoid, oid, coalesce(relacl, acldefault('r', relowner)) ||
      ARRAY(SELECT unnest(attacl) FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped)
    FROM pg_class c WHERE oid >= 16384 AND (tableoid, oid) IN (SELECT class, oid FROM reached WHERE oid <> id)
      OR relkind = 'v' AND oid IN (SELECT id FROM causes)
    UNION ALL SELECT tableoid, oid, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc
    WHERE prosecdef AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype, 'void'::regtype)
      AND (tableoid, oid) IN (SELECT class, oid FROM reached)),
  users AS MATERIALIZED (
    SELECT class, g.oid, u.oid AS role FROM gates g, pg_authid u WHERE rolcanlogin AND NOT rolsuper AND CASE
      WHEN NOT EXISTS (SELECT FROM aclexplode(nullif(acl, '{}')) WHERE privilege_type IN ('SELECT', 'EXECUTE')
        AND (grantee = 0 OR pg_has_role(u.oid, grantee, 'MEMBER'))) THEN false
      WHEN class <> 'pg_class'::regclass THEN g.oid < 16384
        OR EXISTS (SELECT FROM pg_depend WHERE refclassid = g.class AND refobjid = g.oid)
        OR (SELECT has_schema_privilege(u.oid, pronamespace, 'USAGE') OR EXISTS (SELECT FROM pg_authid m
            WHERE CASE WHEN pg_has_role(u.oid, m.oid, 'MEMBER') THEN has_schema_privilege(m.oid, pronamespace, 'USAGE') END)
          FROM pg_proc p WHERE p.oid = g.oid) IS NOT FALSE
      ELSE (SELECT bool_and(has_table_privilege(u.oid, c.oid, 'SELECT') AND NOT relrowsecurity
          AND has_schema_privilege(u.oid, relnamespace, 'USAGE')) IS NOT TRUE
        FROM pg_rewrite w JOIN pg_depend ON (classid, objid) = (w.tableoid, w.oid)
          JOIN pg_class c ON (refclassid, refobjid) = (c.tableoid, c.oid) WHERE ev_class = g.oid AND ev_type = '1')
        OR EXISTS (SELECT FROM pg_rewrite, regexp_matches(ev_action::text, '(?:funcid|fnoid) (\d+)', 'g') called, pg_proc p
          WHERE ev_class = g.oid AND ev_type = '1' AND p.oid = called[1]::oid AND NOT (
            has_function_privilege(u.oid, p.oid, 'EXECUTE') AND has_schema_privilege(u.oid, pronamespace, 'USAGE'))) END)
  SELECT cause, id, string_agg(DISTINCT role::text, ' ') FROM reached JOIN users USING (class, oid) GROUP BY 1, 2)";

}  // namespace

Result<RolesByCause> ReadReliance(Connection& session, const RolesByCause& causes, Remainders remainders) {
  RolesByCause reliant;
  std::vector<char> kinds;
  std::vector<Oid> oids;
  std::vector<Oid> losers;
  std::vector<char> all_rows;
  std::vector<std::string> kept;
  const auto array = [](const auto& items) { return fmt::format("{{{}}}", fmt::join(items, ",")); };
  for (const auto& [cause, roles] : causes) {
    reliant[cause];
    for (const Oid loser : cause.kind == Securable::kLent ? roles : std::set<Oid>{0}) {
      kinds.push_back(cause.kind);
      oids.push_back(cause.oid);
      losers.push_back(loser);
      const Remainder& left = remainders[cause][loser];
      all_rows.push_back(left.all_rows ? 't' : 'f');
      kept.push_back('"' + array(left.columns) + '"');
    }
  }
  for (const Row& row : TRY(session.Query(
           kReliance, {array(kinds), array(oids), array(losers), array(all_rows), array(kept)}))) {
    std::set<Oid>& roles =
        reliant[{causes.begin()->first.database, static_cast<Securable::Kind>(row.at(0).at(0)),
                 static_cast<Oid>(TRY(ParseInteger(row.at(1))))}];
    std::istringstream words(row.at(2));
    for (Oid role = 0; words >> role;) roles.insert(role);
  }
  return reliant;
}

}  // namespace pgdiode
