#include "past/restore/catalog_reader.h"

#include <fmt/ranges.h>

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
  SELECT rolname, datname, unnest(setconfig) FROM pg_db_role_setting JOIN pg_authid r ON r.oid = setrole
    LEFT JOIN pg_database d ON d.oid = setdatabase)";

// A row for each grant, or one without any. $1 lists further built-in functions, and $2 asks for all grants.
// Definitions are digests of stored trees, since pg_get_viewdef() would wait for the plant's locks. They
// leave out what differs when one script runs twice: offsets into its text, the names of all columns of each
// table and, before version 16, the view's own OID.
constexpr const char* kObjects = R"(
  WITH objects (kind, oid, name, schema, owner, acl, definition, attnum, attname) AS (
    SELECT 'r', c.oid, nspname || '.' || relname, relnamespace, relowner,
      coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)),
      regexp_replace(CASE WHEN c.oid < 16384 THEN NULL
        WHEN relkind IN ('v', 'm') THEN (
          SELECT concat(replace(ev_action::text, ':relid ' || c.oid::text || ' ', ''),
            CASE relkind WHEN 'v' THEN reloptions END)
          FROM pg_rewrite WHERE ev_class = c.oid AND ev_type = '1')
        WHEN relrowsecurity THEN concat(relforcerowsecurity, array_to_string(ARRAY(
          SELECT concat(polpermissive, polroles::regrole[], polqual) COLLATE "C" FROM pg_policy
          WHERE polrelid = c.oid AND polcmd IN ('r', '*') ORDER BY 1), ',')) END,
        ' :(\w*location|stmt_len|\w*list_start|\w*list_end) -?\d+| :colnames \((\\.|[^\\)])*\)', '', 'g'), 0, ''
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
    UNION ALL
    SELECT 'f', oid, oid::regprocedure::text, pronamespace, proowner, coalesce(proacl, acldefault('f', proowner)),
      NULL, 0, ''
    FROM pg_proc WHERE oid = ANY ($1) OR oid >= 16384 OR proacl IS NOT NULL OR prosecdef
    UNION ALL
    SELECT 'n', oid, nspname::text, 0, nspowner, coalesce(nspacl, acldefault('n', nspowner)), NULL, 0, ''
    FROM pg_namespace
    UNION ALL
    SELECT 'L', oid, oid::text, 0, lomowner, coalesce(lomacl, acldefault('L', lomowner)), NULL, 0, ''
    FROM pg_largeobject_metadata
    UNION ALL
    SELECT 'd', oid, datname::text, 0, datdba, coalesce(datacl, acldefault('d', datdba)), NULL, 0, ''
    FROM pg_database WHERE datname = current_database()
    UNION ALL
    SELECT 'r', attrelid, '', 0, 0, attacl, NULL, attnum, attname::text
    FROM pg_attribute WHERE attacl IS NOT NULL AND NOT attisdropped)
  SELECT kind, oid, name, schema, pg_get_userbyid(owner), sha256(textsend(definition)), attnum, attname,
    CASE WHEN grantee <> 0 THEN pg_get_userbyid(grantee) END,
    CASE privilege_type WHEN 'SELECT' THEN 'r' WHEN 'USAGE' THEN 'U' WHEN 'EXECUTE' THEN 'X' WHEN 'CONNECT' THEN 'c'
      ELSE substr(makeaclitem(0, grantor, privilege_type, false)::text, 2, 1) END
  FROM objects LEFT JOIN aclexplode(nullif(acl, '{}'))
    ON $2 OR privilege_type IN ('SELECT', 'USAGE', 'EXECUTE', 'CONNECT'))";

// The stored queries of views, and the conditions of row security.
constexpr const char* kTrees = R"(
  WITH trees (relation, is_view, tree) AS (
    SELECT ev_class, true, ev_action::text FROM pg_rewrite WHERE ev_type = '1' AND ev_class >= 16384
    UNION ALL SELECT polrelid, false, polqual::text FROM pg_policy JOIN pg_class c ON c.oid = polrelid
      WHERE relrowsecurity AND polcmd IN ('r', '*') AND polqual IS NOT NULL))";

// CatalogObject's `proof`, `relkind`, `parent` and `pure`. Each list here is of what is known to be safe.
//
// `pure` has the functions that read no table and no setting of the plant's own. An extension is believed if
// it says IMMUTABLE. A tree is `plain` if it passes on columns of one relation as they are, and if no value
// of a row decides whether a row is shown. It is `by_row` if only that row's own values do, and none
// is composite, since a row's text lacks the names of fields. Neither may read the `clock`, which stands at
// the restored moment, so that a right which has run out since would hold again. A function has only its
// caller's rights if its language is trusted, or its extension. A child counts as a part of its parent if it
// has no column of its own.
constexpr const char* kTraits = R"(,
  members AS (
    SELECT objid AS oid, extname IN (
      SELECT name FROM pg_available_extension_versions GROUP BY 1 HAVING bool_and(trusted)) AS trusted
    FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE classid = 'pg_proc'::regclass AND deptype = 'e'),
  pure AS (
    SELECT oid FROM pg_proc WHERE NOT prosecdef AND CASE WHEN oid >= 16384
      THEN provolatile = 'i' AND oid IN (SELECT oid FROM members)
      ELSE provolatile = 'i' OR proname = 'pg_has_role' AND 'oid'::regtype <> ALL (proargtypes)
        OR proname ~ '^(concat|concat_ws|format|to_char|to_number|array_to_string|anytextcat|textanycat)$'
        OR proname ~ '^(\w*to_jsonb?|jsonb?_build_\w+)$'
        OR provolatile = 's' AND proargtypes::oid[] || prorettype &&
          ARRAY(SELECT t.oid FROM pg_type t WHERE typcategory IN ('D', 'T')) END),
  clock AS (
    SELECT p.oid FROM pg_proc p JOIN pg_type t ON t.oid = prorettype WHERE p.oid < 16384 AND provolatile <> 'i' AND (
      typcategory = 'D' AND (pronargs = 0 OR 'cstring'::regtype = ANY (proargtypes)) OR proname = 'age' AND pronargs = 1)),
  forms AS (
    SELECT relation,
      bool_and(tree !~ '\{SQLVALUEFUNCTION :op [0-8] ' AND NOT EXISTS (
        SELECT FROM regexp_matches(tree, ' :(?:funcid|opfuncid) (\d+)', 'g') called
        WHERE called[1]::oid IN (TABLE clock))) AS timeless,
      bool_and(NOT EXISTS (
        SELECT FROM regexp_matches(tree, ' :(?:funcid|opfuncid|aggfnoid|winfnoid) (\d+)', 'g') called
        WHERE called[1]::oid NOT IN (TABLE pure))) AS pure,
      bool_and(replace(tree, '{TARGETENTRY :expr {VAR ', '') !~ (
        '(?<!\\)\{(?!(QUERY|RTE|RANGETBLENTRY|RTEPERMISSIONINFO|ALIAS|COMMONTABLEEXPR|FROMEXPR|RANGETBLREF|'
        'TARGETENTRY|CONST|SQLVALUEFUNCTION|FUNCEXPR|OPEXPR|BOOLEXPR|RELABELTYPE|SCALARARRAYOPEXPR|ARRAY|ARRAYEXPR) )'
        '|\} \{RANGETBLREF | :limit(Offset|Count) \{')) AS plain,
      bool_and(tree !~ (
        '(?<!\\)\{(?!(VAR|CONST|SQLVALUEFUNCTION|FUNCEXPR|OPEXPR|BOOLEXPR|RELABELTYPE|SCALARARRAYOPEXPR|ARRAY|ARRAYEXPR|'
        'NULLTEST|BOOLEANTEST|DISTINCTEXPR|COALESCE|COALESCEEXPR) )| :varattno -') AND NOT EXISTS (
        SELECT FROM regexp_matches(tree, ' :vartype (\d+)', 'g') used JOIN pg_type t ON t.oid = used[1]::oid
          LEFT JOIN pg_type element ON element.oid = t.typelem
        WHERE 'C' IN (t.typcategory, element.typcategory))) AS by_row
    FROM trees GROUP BY 1)
  SELECT 'r', c.oid,
    CASE WHEN (SELECT option_value FROM pg_options_to_table(reloptions) WHERE option_name = 'security_invoker')::bool
        THEN 'c'
      WHEN relkind IN ('r', 'p', 'S', 'v') AND coalesce(pure AND timeless AND plain, true) THEN 'p'
      WHEN relkind = 'r' AND NOT relhassubclass AND pure AND timeless AND by_row THEN 'o'
      WHEN relkind IN ('v', 'm') THEN 't' ELSE 'n' END,
    relkind,
    coalesce((SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid AND inhseqno = 1 AND NOT relrowsecurity
      AND (relispartition OR NOT EXISTS (
        SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
        EXCEPT SELECT attname FROM pg_attribute WHERE attrelid = inhparent))), 0),
    pure
  FROM pg_class c LEFT JOIN forms ON relation = c.oid WHERE c.oid >= 16384 AND relkind NOT IN ('i', 'I', 't')
  UNION ALL
  SELECT 'f', p.oid,
    CASE WHEN NOT prosecdef AND (lanpltrusted OR prokind = 'a' OR trusted OR p.oid IN (TABLE pure)
      OR lanname = 'internal' AND prosrc ~ '^(multi)?range_constructor\d$') THEN 'c' ELSE 'n' END, '-', 0, NULL
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang LEFT JOIN members m ON m.oid = p.oid
  WHERE p.oid >= 16384 OR prosecdef)";

// pg_depend would leave out the system catalogs. Before version 16, each view's tree names the view itself.
constexpr const char* kDependents = R"(
  SELECT DISTINCT relid[1]::oid, relation FROM trees, regexp_matches(tree, ':rtekind 0 :relid (\d+)', 'g') relid
  WHERE is_view AND relation <> relid[1]::oid)";

constexpr const char* kClosures = R"(
  SELECT chr(objsubid), objoid, grantee, CASE WHEN grantee <> 0 THEN pg_get_userbyid(grantee) END
  FROM pg_init_privs LEFT JOIN aclexplode(nullif(initprivs, '{}')) ON true WHERE classoid = 0)";

Result<Oid> ParseOid(const std::string& text) { return static_cast<Oid>(TRY(ParseInteger(text))); }

Result<ObjectId> ParseId(const std::string& kind, const std::string& oid) {
  return ObjectId{static_cast<ObjectId::Kind>(kind.at(0)), TRY(ParseOid(oid))};
}

Result<std::map<std::string, Oid>> ReadOids(Connection& session, const char* query) {
  std::map<std::string, Oid> oids;
  for (const Row& row : TRY(session.Query(query))) oids[row[0]] = TRY(ParseOid(row[1]));
  return oids;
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
  for (const Row& row : TRY(session.Query(kRoleSettings))) roles[row[0]].settings[row[1]].insert(row[2]);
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

Result<CatalogObjects> ReadObjects(Connection& session, const std::vector<Oid>& built_ins,
                                   bool other_grants) {
  CatalogObjects objects;
  for (const Row& row : TRY(session.Query(
           kObjects, {fmt::format("{{{}}}", fmt::join(built_ins, ",")), fmt::to_string(other_grants)}))) {
    const ObjectId id = TRY(ParseId(row[0], row[1]));
    CatalogObject& object = objects[id];
    const auto column = static_cast<int>(TRY(ParseInteger(row[6])));
    if (!row[9].empty()) {
      const bool reads = row[9].find_first_of("rUXc") == 0;
      (reads ? object.privileges.grants : object.other_grants).insert({column, row[7], row[8], row[9][0]});
    }
    if (column != 0) continue;
    object.name = row[2];
    object.schema = TRY(ParseOid(row[3]));
    object.privileges.owner = row[4];
    object.definition = row[5];
  }
  std::erase_if(objects, [](const auto& entry) { return entry.second.name.empty(); });  // Temporary tables.
  return objects;
}

Result<> ReadQueryTraits(Connection& session, CatalogObjects& objects) {
  for (const Row& row : TRY(session.Query(std::string(kTrees) + kTraits))) {
    const auto found = objects.find(TRY(ParseId(row[0], row[1])));
    if (found == objects.end()) continue;
    found->second.proof = static_cast<CatalogObject::Proof>(row[2].at(0));
    found->second.relkind = row[3].at(0);
    found->second.parent = TRY(ParseOid(row[4]));
    found->second.pure = row[5] != "f";
  }
  return {};
}

Result<Dependents> ReadDependents(Connection& session) {
  Dependents dependents;
  for (const Row& row : TRY(session.Query(std::string(kTrees) + kDependents)))
    dependents.emplace(TRY(ParseId("r", row[0])), TRY(ParseId("r", row[1])));
  return dependents;
}

Result<Closures> ReadClosures(Connection& session) {
  Closures closures;
  for (const Row& row : TRY(session.Query(kClosures))) {
    std::set<std::string>& users = closures[TRY(ParseId(row[0], row[1]))];
    if (!row[2].empty()) users.insert(row[3]);
  }
  return closures;
}

}  // namespace pgdiode
