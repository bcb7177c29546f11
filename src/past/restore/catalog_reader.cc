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
      prosecdef OR prolang IN (SELECT l.oid FROM pg_language l WHERE lanispl AND NOT lanpltrusted), 0, ''
    FROM pg_proc WHERE oid = ANY ($1) OR oid >= 16384 OR proacl IS NOT NULL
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

// The last three members of CatalogObject. In a stored tree, 9 to 12 are CURRENT_ROLE to SESSION_USER.
constexpr const char* kReaderChecks = R"(
  WITH asking AS MATERIALIZED (
    SELECT 'SQLVALUEFUNCTION :op (9|1[012]) |:funcid (' || string_agg(oid::text, '|') || ') ' AS in_tree,
      '[=(,]\s*user\M|\muser\s*(=|::|in\M)|current_role|' || string_agg(DISTINCT proname, '|') AS in_text
    FROM pg_proc WHERE oid < 16384 AND proname ~
      '^((current|session|system)_user|getpgusername|current_setting|pg_has_role|has_.*_privilege|inet_client_addr)$')
  SELECT 'r', c.oid, true, ev_action::text ~ in_tree, false
  FROM asking, pg_rewrite JOIN pg_class c ON c.oid = ev_class WHERE relkind = 'v' AND ev_type = '1' AND c.oid >= 16384
  UNION ALL
  SELECT 'f', oid, false, lower(prosrc) ~ in_text OR prosqlbody::text ~ in_tree, false
  FROM asking, pg_proc WHERE oid >= 16384
  UNION ALL
  SELECT 'r', c.oid, false, true, bool_or(strpos(polqual, ':relid ') > 0)
  FROM pg_policy JOIN pg_class c ON c.oid = polrelid WHERE relrowsecurity AND polcmd IN ('r', '*') GROUP BY 2)";

// An operator stands for its function.
constexpr const char* kDependents = R"(
  SELECT CASE refclassid WHEN 'pg_class'::regclass THEN 'r' ELSE 'f' END, coalesce(oprcode::oid, refobjid), kind, dependent
  FROM pg_depend JOIN (
      SELECT tableoid, oid, 'r', ev_class FROM pg_rewrite WHERE ev_type = '1'
      UNION ALL SELECT tableoid, oid, 'r', polrelid FROM pg_policy WHERE polcmd IN ('r', '*')
      UNION ALL SELECT tableoid, oid, 'f', oid FROM pg_proc) users (classid, objid, kind, dependent)
    USING (classid, objid) LEFT JOIN pg_operator o ON o.tableoid = refclassid AND o.oid = refobjid
  WHERE refclassid = ANY ('{pg_class, pg_proc, pg_operator}'::regclass[]) AND refobjid >= 16384 GROUP BY 1, 2, 3, 4)";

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

// Its words, as written and in lower case, and all that stands between two double quotes.
std::set<std::string> PossibleNames(const std::string& body) {
  const auto ends_word = [](unsigned char c) { return c < 0x80 && c != '_' && std::isalnum(c) == 0; };
  std::set<std::string> names;
  std::set<std::string> words;
  boost::split(names, body, [](char c) { return c == '"' || c == '$'; });
  for (const std::string& word : boost::split(words, body, ends_word))
    names.insert({word, boost::to_lower_copy(word, std::locale::classic())});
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

Result<> ReadReaderChecks(Connection& session, CatalogObjects& objects) {
  for (const Row& row : TRY(session.Query(kReaderChecks))) {
    const auto found = objects.find(TRY(ParseId(row[0], row[1])));
    if (found == objects.end()) continue;
    found->second.is_view = row[2] == "t";
    found->second.asks_who_reads = row[3] == "t";
    found->second.policy_reads_tables = row[4] == "t";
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
