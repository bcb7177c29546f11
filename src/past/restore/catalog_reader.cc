#include "past/restore/catalog_reader.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>

namespace pgdiode {
namespace {

constexpr std::array kRoleAttributes = {"rolsuper",    "rolinherit",     "rolcreaterole", "rolcreatedb",
                                        "rolcanlogin", "rolreplication", "rolbypassrls",  "rolconnlimit",
                                        "rolpassword", "rolvaliduntil"};

// The options are new in version 16. Read through JSON, a missing column is NULL.
constexpr const char* kMemberships = R"(
  SELECT r.rolname, pg_get_userbyid(roleid), bool_or(coalesce((j->'inherit_option')::bool, rolinherit)),
    bool_or(coalesce((j->'set_option')::bool, true))
  FROM pg_auth_members m JOIN pg_authid r ON r.oid = member, to_jsonb(m) j GROUP BY 1, 2)";

constexpr const char* kRoleSettings = R"(
  SELECT rolname, datname, setconfig FROM pg_db_role_setting JOIN pg_authid r ON r.oid = setrole
    LEFT JOIN pg_database d ON d.oid = setdatabase)";

// A row for each grant, or one without any. $1 lists further built-in functions.
// Definitions are digests of stored trees, since pg_get_viewdef() would wait for the plant's locks.
constexpr const char* kObjects = R"(
  WITH objects (kind, oid, name, schema, owner, acl, definition, flag, attnum, attname) AS (
    SELECT 'r', c.oid, nspname || '.' || relname, relnamespace, relowner,
      coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)),
      CASE WHEN c.oid < 16384 THEN NULL
        WHEN relkind IN ('v', 'm') THEN (SELECT concat(ev_action, CASE relkind WHEN 'v' THEN reloptions END)
          FROM pg_rewrite WHERE ev_class = c.oid AND ev_type = '1')
        WHEN relrowsecurity THEN concat(relforcerowsecurity, ARRAY(
          SELECT concat(polpermissive, polroles::regrole[], polqual) COLLATE "C" FROM pg_policy
          WHERE polrelid = c.oid AND polcmd IN ('r', '*') ORDER BY 1)) END,
      EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid), 0, ''
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
    UNION ALL
    SELECT 'f', oid, oid::regprocedure::text, pronamespace, proowner, coalesce(proacl, acldefault('f', proowner)),
      CASE WHEN oid >= 16384 THEN (prosecdef, prosrc, probin, prosqlbody, proconfig)::text END,
      prosecdef OR prolang IN (SELECT l.oid FROM pg_language l WHERE lanispl AND NOT lanpltrusted)
        OR oid >= 16384 AND probin IS NOT NULL
          AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e')), 0, ''
    FROM pg_proc p WHERE oid = ANY ($1) OR oid >= 16384 OR proacl IS NOT NULL
    UNION ALL
    SELECT 'n', oid, nspname::text, 0, nspowner, coalesce(nspacl, acldefault('n', nspowner)), NULL, false, 0, ''
    FROM pg_namespace
    UNION ALL
    SELECT 'L', oid, oid::text, 0, lomowner, coalesce(lomacl, acldefault('L', lomowner)), NULL, false, 0, ''
    FROM pg_largeobject_metadata
    UNION ALL
    SELECT 'd', oid, datname::text, 0, datdba, coalesce(datacl, acldefault('d', datdba)), NULL, false, 0, ''
    FROM pg_database WHERE datname = current_database()
    UNION ALL
    SELECT 'r', attrelid, '', 0, 0, attacl, NULL, false, attnum, attname::text
    FROM pg_attribute WHERE attacl IS NOT NULL AND NOT attisdropped)
  SELECT kind, oid, name, schema, pg_get_userbyid(owner), sha256(textsend(definition)), flag, attnum, attname,
    CASE WHEN grantee <> 0 THEN pg_get_userbyid(grantee) END,
    CASE privilege_type WHEN 'SELECT' THEN 'r' WHEN 'USAGE' THEN 'U' WHEN 'EXECUTE' THEN 'X' WHEN 'CONNECT' THEN 'c' END
  FROM objects LEFT JOIN aclexplode(nullif(acl, '{}')) ON privilege_type IN ('SELECT', 'USAGE', 'EXECUTE', 'CONNECT'))";

// CatalogObject's `view` and `opaque`. The built-in functions listed read a table that an argument names.
// An extension's function in C is believed if it is declared IMMUTABLE, which says that it reads no table.
constexpr const char* kQueryTraits = R"(
  WITH dynamic AS MATERIALIZED (
    SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' AS in_tree,
      '\m(execute|' || string_agg(DISTINCT proname, '|') || ')\M|u&"' AS in_text
    FROM pg_proc WHERE oid < 16384 AND proname ~ '_to_xml|^(ts_stat|ts_rewrite|lo_get|lo_open)$')
  SELECT 'r', c.oid,
    CASE WHEN (SELECT option_value FROM pg_options_to_table(reloptions) WHERE option_name = 'security_invoker')::bool
      THEN 'i' ELSE relkind END,
    ev_action::text ~ in_tree
  FROM dynamic, pg_rewrite JOIN pg_class c ON c.oid = ev_class WHERE ev_type = '1' AND c.oid >= 16384
  UNION ALL
  SELECT 'f', p.oid, '-',
    CASE WHEN lanname IN ('sql', 'plpgsql', 'internal') THEN prosrc ~* in_text OR prosqlbody::text ~ in_tree
      ELSE NOT (lanname = 'c' AND provolatile = 'i' AND
        EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))) END
  FROM dynamic, pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384)";

// Relations come from the stored trees, since pg_depend shows neither a self-join nor a system catalog.
// An operator stands for its function. Before version 16, each view's tree names the view itself.
// A tree that has a window function, or reads a WITH query more than once, is taken to read each of its
// relations twice, since one row can then hide another.
constexpr const char* kDependents = R"(
  WITH users (classid, objid, kind, dependent, tree) AS (
    SELECT tableoid, oid, 'r', ev_class, ev_action FROM pg_rewrite WHERE ev_type = '1' AND ev_class >= 16384
    UNION ALL SELECT p.tableoid, p.oid, 'r', polrelid, polqual FROM pg_policy p JOIN pg_class c ON c.oid = polrelid
      WHERE relrowsecurity AND polcmd IN ('r', '*')
    UNION ALL SELECT tableoid, oid, 'f', oid, prosqlbody FROM pg_proc WHERE oid >= 16384)
  SELECT 'r', relid[1]::oid, kind, dependent FROM users, regexp_matches(tree::text, ':rtekind 0 :relid (\d+)', 'g') relid,
    generate_series(0, (tree::text LIKE '%:hasWindowFuncs true%' OR EXISTS (
      SELECT FROM regexp_matches(tree::text, ':ctename ((?:\\ |\S)+) :ctelevelsup ', 'g') cte
      GROUP BY cte HAVING count(*) > 1))::int)
  WHERE (classid, dependent) <> ('pg_rewrite'::regclass, relid[1]::oid)
  UNION ALL
  SELECT 'f', coalesce(oprcode::oid, refobjid), kind, dependent
  FROM pg_depend JOIN users USING (classid, objid) LEFT JOIN pg_operator o ON o.tableoid = refclassid AND o.oid = refobjid
  WHERE refclassid = ANY ('{pg_proc, pg_operator}'::regclass[]) AND refobjid >= 16384
  UNION ALL
  SELECT 'f', oprcode::oid, 'f', p.oid FROM pg_operator o JOIN pg_proc p ON strpos(prosrc, oprname) > 0
  WHERE o.oid >= 16384 AND p.oid >= 16384
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (o.tableoid, o.oid, 'e')))";

constexpr const char* kNames = R"(
  SELECT 'r', oid, relname FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f')
  UNION ALL SELECT 'f', oid, proname FROM pg_proc WHERE oid >= 16384)";

constexpr const char* kBodies = R"(
  SELECT p.oid, prosrc FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal'))";

Result<Oid> ParseOid(const std::string& text) { return static_cast<Oid>(TRY(ParseInteger(text))); }

Result<ObjectId> ParseId(const std::string& kind, const std::string& oid) {
  return ObjectId{static_cast<ObjectId::Kind>(kind.at(0)), TRY(ParseOid(oid))};
}

Result<std::map<std::string, Oid>> ReadOids(Connection& session, const char* query) {
  std::map<std::string, Oid> oids;
  for (const Row& row : TRY(session.Query(query))) oids[row[0]] = TRY(ParseOid(row[1]));
  return oids;
}

// Its words, as written and in lower case, and all that stands between two double quotes. Each is given as
// often as it occurs.
std::vector<std::string> PossibleNames(const std::string& body) {
  const auto ends_word = [](unsigned char c) { return c < 0x80 && c != '_' && std::isalnum(c) == 0; };
  std::vector<std::string> names;
  std::vector<std::string> words;
  boost::split(names, body, [](char c) { return c == '"' || c == '$'; });
  std::erase_if(names, [&](const std::string& name) { return std::ranges::none_of(name, ends_word); });
  for (const std::string& word : boost::split(words, body, ends_word, boost::token_compress_on)) {
    names.push_back(boost::to_lower_copy(word, std::locale::classic()));
    if (names.back() != word) names.push_back(word);
  }
  return names;
}

// PostgreSQL does not record what a body that is a string uses, so it is taken to use all that it may name.
Result<> AddUsesInBodies(Connection& session, Dependents& dependents) {
  std::multimap<std::string, ObjectId> named;  // Up to where PossibleNames() would cut the name.
  for (const Row& row : TRY(session.Query(kNames)))
    named.emplace(row[2].substr(0, row[2].find_first_of("\"$")), TRY(ParseId(row[0], row[1])));
  for (const Row& row : TRY(session.Query(kBodies))) {
    const ObjectId function = TRY(ParseId("f", row[0]));
    for (const std::string& name : PossibleNames(row[1])) {
      for (auto [at, end] = named.equal_range(name); at != end; ++at)
        dependents.emplace(at->second, function);
    }
  }
  return {};
}

}  // namespace

Result<RoleDefinitions> ReadRoleDefinitions(Connection& session) {
  RoleDefinitions roles;
  for (const Row& row : TRY(session.Query(
           fmt::format("SELECT rolname, {} FROM pg_authid", fmt::join(kRoleAttributes, ", "))))) {
    for (size_t at = 0; at < kRoleAttributes.size(); ++at)
      roles[row[0]].attributes[kRoleAttributes.at(at)] = row[at + 1];
  }
  for (const Row& row : TRY(session.Query(kMemberships)))
    roles[row[0]].member_of[row[1]] = {.inherit = row[2] == "t", .set = row[3] == "t"};
  for (const Row& row : TRY(session.Query(kRoleSettings))) roles[row[0]].settings[row[1]] = row[2];
  return roles;
}

Result<std::map<std::string, Oid>> ReadRoleOids(Connection& session) {
  return ReadOids(session, "SELECT rolname, oid FROM pg_authid");
}

Result<std::map<std::string, Oid>> ReadAllDatabases(Connection& session) {
  return ReadOids(session, "SELECT datname, oid FROM pg_database");
}

Result<std::map<std::string, Oid>> ReadOpenDatabases(Connection& session) {
  return ReadOids(session,
                  "SELECT datname, oid FROM pg_database WHERE datallowconn AND datconnlimit NOT IN (-2, 0)");
}

Result<CatalogObjects> ReadObjects(Connection& session, const std::vector<Oid>& built_ins) {
  CatalogObjects objects;
  for (const Row& row : TRY(session.Query(kObjects, {fmt::format("{{{}}}", fmt::join(built_ins, ","))}))) {
    const ObjectId id = TRY(ParseId(row[0], row[1]));
    CatalogObject& object = objects[id];
    const auto column = static_cast<int>(TRY(ParseInteger(row[7])));
    if (!row[10].empty()) object.privileges.grants.insert({column, row[8], row[9], row[10][0]});
    if (column != 0) continue;
    object.name = row[2];
    object.schema = TRY(ParseOid(row[3]));
    object.privileges.owner = row[4];
    object.definition = row[5];
    (id.kind == ObjectId::kFunction ? object.privileged : object.is_child) = row[6] == "t";
  }
  std::erase_if(objects, [](const auto& entry) { return entry.second.name.empty(); });  // Temporary tables.
  return objects;
}

Result<> ReadQueryTraits(Connection& session, CatalogObjects& objects) {
  for (const Row& row : TRY(session.Query(kQueryTraits))) {
    const auto found = objects.find(TRY(ParseId(row[0], row[1])));
    if (found == objects.end()) continue;
    found->second.view = static_cast<CatalogObject::View>(row[2].at(0));
    found->second.opaque = row[3] == "t";
  }
  return {};
}

Result<Dependents> ReadDependents(Connection& session) {
  Dependents dependents;
  for (const Row& row : TRY(session.Query(kDependents)))
    dependents.emplace(TRY(ParseId(row[0], row[1])), TRY(ParseId(row[2], row[3])));
  TRY(AddUsesInBodies(session, dependents));
  return dependents;
}

}  // namespace pgdiode
