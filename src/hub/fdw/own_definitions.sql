-- What a plant has defined, other than overloads for built-in types, that takes the place of something built in.
-- own_definitions.cc refuses each use that one of them may apply to.
--
-- Each is an array. It begins with the schema, table and name of a column whose type the definition takes, which are empty
-- if it takes none of the plant's types. Then come a schema, a name and types, of which those of the plant's own are 0:
--   a function or an operator    its schema, its name, and its arguments' types
--   a cast                       pg_catalog, "::", and its source and target
--   a type                       its schema, an empty name, and the built-in type of the same name
CREATE FUNCTION pgdiode.own_definitions_sql() RETURNS text LANGUAGE sql STABLE RETURN (
  SELECT string_agg('(' || pgdiode.unless_hidden_sql(catalogs, format($$
    WITH RECURSIVE defined (namespace, name, types, taken) AS (%s),
    holders (held, type) AS (
      SELECT t.oid, t.oid FROM defined JOIN pg_type t ON t.oid = ANY (taken)
      WHERE t.oid >= 16384 AND EXISTS (SELECT FROM pg_type WHERE oid IN (t.oid, t.typelem) AND typtype IN ('c', 'd', 'e'))
      UNION
      SELECT held, holder FROM holders, LATERAL (
        SELECT oid FROM pg_type WHERE type IN (typbasetype, typelem)
        UNION SELECT reltype FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE atttypid = type AND relkind = 'c'
      ) outer_types (holder)
    )
    SELECT (place || ARRAY[nspname::text, name::text, array_to_string(
             ARRAY(SELECT CASE WHEN type < 10000 THEN type ELSE 0 END FROM unnest(types) type), ' ')])::text
    FROM (SELECT ARRAY[nspname, relname, attname]::text[], namespace, name, types
          FROM defined JOIN holders ON held = ANY (taken) JOIN pg_attribute ON atttypid = type
               JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
          WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT relispartition AND EXISTS (TABLE holders)
          UNION SELECT '{"", "", ""}', namespace, name, types FROM defined WHERE taken IS NULL
         ) found (place) JOIN pg_namespace ON oid = namespace
    WHERE nspname !~ '^pg_temp_'$$, query)) || ')', ' UNION ALL ')
  FROM (VALUES
    ('{pg_proc}', $$
      SELECT pronamespace, proname, (proargtypes::oid[])[:count - 1], proargtypes::oid[]
      FROM pg_proc p, generate_series(pronargs - pronargdefaults, pronargs::int) count
      WHERE oid >= 16384 AND prokind <> 'p'
        AND EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND oid < 16384 OFFSET 0)$$),
    ('{pg_operator}', $$
      SELECT oprnamespace, oprname, sides, sides FROM pg_operator, array_remove(ARRAY[oprleft, oprright], 0::oid) sides
      WHERE oid >= 16384$$),
    -- PostgreSQL ignores a cast of a domain.
    ('{pg_cast}', $$
      SELECT 'pg_catalog'::regnamespace::oid, name '::', ARRAY[castsource, casttarget],
             CASE WHEN castsource >= 16384 THEN ARRAY[castsource] END
      FROM pg_cast c JOIN pg_type t ON t.oid = castsource
      WHERE c.oid >= 16384 AND castmethod <> 'i' AND casttarget < 10000 AND typtype <> 'd'$$),
    ('{pg_type}', $$
      SELECT own.typnamespace, name '', ARRAY[builtin.oid], NULL::oid[]
      FROM pg_type builtin JOIN pg_type own USING (typname)
      WHERE builtin.oid < 10000 AND own.oid >= 16384$$)
  ) kinds (catalogs, query));
