#include "hub/fdw/redefinitions.h"

namespace pgdiode::hub {
namespace {

// Each of these two gives names, with the transaction whose commit would redefine each, or null if one has.
// The locks show which relations the transaction has used, also through views and functions.
constexpr const char* kChangesOfUsedSql = R"(
  WITH RECURSIVE used AS (
    SELECT relation, object_names AS name, ARRAY[nspname, relname]::text[] COLLATE "default" AS old_name,
           relnatts, relhassubclass OR c.xmax <> 0 AS may_be_parent, n.xmax AS schema_xmax,
           relrowsecurity, c.xmax AS class_xmax
    FROM pg_lock_status() CROSS JOIN pg_identify_object_as_address('pg_class'::regclass, relation, 0)
         LEFT JOIN pg_class c ON c.oid = relation LEFT JOIN pg_namespace n ON n.oid = relnamespace
    WHERE pid = pg_backend_pid() AND relation >= 16384 AND type NOT IN ('index', 'toast table')),
  -- Views' queries, policies, and what they call. To replace one is to delete its rows of pg_depend.
  code AS (
    SELECT name, classid, objid FROM used JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = relation
    WHERE (classid, deptype) IN (('pg_rewrite'::regclass, 'i'), ('pg_policy'::regclass, 'a'))
    UNION
    SELECT name, refclassid, refobjid FROM code JOIN pg_depend USING (classid, objid)
    WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass))
  SELECT name, unnest(ARRAY(SELECT xmax FROM pg_depend WHERE classid = code.classid AND objid = code.objid)) FROM code
  UNION ALL
  -- Nothing records what a function's text calls, so it may be any function that is not temporary.
  SELECT name, unnest(ARRAY(
    SELECT xmax FROM pg_depend WHERE classid = 'pg_proc'::regclass AND refclassid = 'pg_namespace'::regclass AND
      xmax <> 0 AND NOT pg_is_other_temp_schema(refobjid)))
  FROM (SELECT name FROM code WHERE classid = 'pg_proc'::regclass LIMIT 1) caller
  UNION ALL
  SELECT name, unnest(ARRAY(
    -- It has another name or a further column.
    SELECT NULL::xid WHERE relnatts IS NOT NULL AND
      (name <> old_name OR pg_describe_object('pg_class'::regclass, relation, relnatts + 1) IS NOT NULL)
    UNION ALL
    -- It is new, and has taken another's name.
    SELECT NULL FROM pg_class WHERE u.relnatts IS NULL AND relname = name[2]::name COLLATE "C" AND
      relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = name[1]::name COLLATE "C")
    UNION ALL
    -- Two schemas may have swapped their names and swapped them back.
    SELECT u.schema_xmax FROM used twin WHERE u.schema_xmax <> 0 AND twin.relation <> u.relation AND
      twin.name[2] = u.name[2] AND (twin.schema_xmax = 0) IS NOT TRUE
    UNION ALL
    -- Its row security may have been switched.
    SELECT class_xmax WHERE class_xmax <> 0 AND (relrowsecurity OR row_security_active(relation))
    UNION ALL
    -- It has lost a child.
    SELECT xmax FROM pg_inherits WHERE inhparent = relation
    UNION ALL
    -- A column has lost its name, or may be inherited from a new parent.
    SELECT xmax FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND CASE WHEN xmax <> 0 THEN
      attname IS DISTINCT FROM (pg_identify_object_as_address('pg_class'::regclass, relation, attnum)).object_names[3] OR
      EXISTS (SELECT FROM used parent WHERE may_be_parent AND parent.relation <> u.relation) END))
  FROM used u)";

constexpr const char* kChangesOfAllSql = R"(
  SELECT ARRAY[nspname, relname]::text[],
         unnest(ARRAY[c.xmax, n.xmax] || ARRAY(SELECT xmax FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0))
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.oid >= 16384 AND relpersistence = 'p' AND relkind IN ('r', 'p', 'v', 'm', 'f')
  UNION ALL
  -- Either catalog shows that a function has been replaced. A plant whose sender is of 0.5.1 may hide them.
  SELECT '{a function}', word::xid FROM ts_stat(CASE WHEN has_table_privilege('pg_proc', 'SELECT') THEN $$
    SELECT array_to_tsvector(ARRAY[xmax::text]) FROM pg_proc
    WHERE oid >= 16384 AND xmax <> 0 AND NOT pg_is_other_temp_schema(pronamespace)$$
  WHEN has_table_privilege('pg_depend', 'SELECT') THEN $$
    SELECT array_to_tsvector(ARRAY[xmax::text]) FROM pg_depend WHERE classid = 'pg_proc'::regclass AND
      refclassid = 'pg_namespace'::regclass AND xmax <> 0 AND NOT pg_is_other_temp_schema(refobjid)$$ END))";

// The snapshot shows these rows, so whatever has deleted one and committed is later than the snapshot.
constexpr const char* kCommittedSql = R"(
  PREPARE redefined AS SELECT array_to_string(name, '.') COLLATE "C"
  FROM pg_snapshot_xmin(pg_current_snapshot()) oldest, (%s) changes (name, deleter),
       int8mi(age(oldest::xid), age(deleter)) later
  WHERE CASE WHEN later >= 0 THEN txid_status(oldest::text::int8 + later) = 'committed' ELSE deleter IS NULL END
  UNION ALL
  -- A session takes new settings between two messages, even within a transaction.
  SELECT 'its settings' WHERE current_setting('pgdiode.plant_settings', true) = 'changed')";

}  // namespace

// The savepoint brings the plant's settings back.
List* RedefinitionCheckSql(bool coarse, bool prepared) {
  const char* const prepare =
      prepared ? nullptr : psprintf(kCommittedSql, coarse ? kChangesOfAllSql : kChangesOfUsedSql);
  List* statements = NIL;
  for (const char* sql : {"SAVEPOINT settings", "SET LOCAL search_path = pg_catalog", "SET LOCAL jit = off",
                          prepare, "EXECUTE redefined", "ROLLBACK TO settings", "RELEASE settings"}) {
    if (sql != nullptr) statements = lappend(statements, pstrdup(sql));
  }
  return statements;
}

}  // namespace pgdiode::hub
