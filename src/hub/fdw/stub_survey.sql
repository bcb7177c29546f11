-- The parts of the survey that find the plants' own functions, operators, casts and types. Nothing here runs a plant's
-- code, or copies any of it.

-- A query of the name, digest and text of each definition that assumptions.cc checks, or else of text search.
CREATE FUNCTION pgdiode.digests_sql(of_text_search boolean) RETURNS text
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_digests_sql';
REVOKE ALL ON FUNCTION pgdiode.digests_sql FROM PUBLIC;

-- A query of the texts that `query` gives, or of none if the plant hides that catalog. A query that names a hidden
-- catalog fails even in an unused branch, so ts_stat() runs it.
CREATE FUNCTION pgdiode.unless_hidden_sql(catalog text, query text) RETURNS text LANGUAGE sql STABLE RETURN format(
  $$SELECT word FROM ts_stat(CASE WHEN has_table_privilege(%L, 'SELECT') THEN %L END) ORDER BY word COLLATE "C"$$,
  catalog, format('SELECT array_to_tsvector(ARRAY[word]) FROM (%s) q (word)', query));

-- A query of one JSON object, with these arrays:
--   stubs     each definition whose arguments have types that a value on the hub can have, as in pgdiode.found_stubs
--   domains   each column and field of a domain by which a call chooses among several definitions, as in found_domains
--   digests   the name and the digest of each row of digests_sql()
-- It runs within tables_sql(), whose `collations` it reads.
-- The tests of intarray answer as the built-in ones do. PostgreSQL ignores a cast of a domain.
CREATE FUNCTION pgdiode.stubs_sql() RETURNS text LANGUAGE sql STABLE RETURN $$
  WITH RECURSIVE domains (oid, base, typmod) AS (
    SELECT d.oid, d.typbasetype, d.typtypmod FROM pg_type d JOIN pg_type b ON b.oid = d.typbasetype WHERE b.typtype <> 'd'
    UNION ALL
    SELECT d.oid, base, typmod FROM pg_type d JOIN domains ON domains.oid = d.typbasetype
  ), types AS NOT MATERIALIZED (
    SELECT t.oid, t.typtype = 'd' AS is_domain, b.typrelid, t.typcollation,
           b.oid < 10000 OR b.typtype IN ('c', 'e') OR (SELECT typtype = 'c' FROM pg_type WHERE oid = b.typelem) IS TRUE AS shown,
           jsonb_build_object('sql', format('%s.%I', t.typnamespace::regnamespace, t.typname), 'is_domain', t.typtype = 'd',
                              'type', CASE WHEN b.oid < 10000 THEN b.oid ELSE 0 END, 'typmod', coalesce(typmod, -1),
                              'base', format_type(b.oid, NULL), 'is_enum', b.typtype = 'e') AS described
    FROM pg_type t LEFT JOIN domains USING (oid) JOIN pg_type b ON b.oid = coalesce(base, t.oid)
  ), defined (kind, namespace, name, is_overload, arguments, result, function) AS (
    SELECT 'f', pronamespace, proname, EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND oid < 16384 OFFSET 0),
           ARRAY(SELECT unnest(proargtypes)), prorettype, oid
    FROM pg_proc p WHERE oid >= 16384 AND prokind <> 'p'
    UNION ALL
    SELECT 'o', oprnamespace, oprname, true, array_remove(ARRAY[oprleft, oprright], 0::oid), oprresult, oprcode
    FROM pg_operator WHERE oid >= 16384 AND oprcode <> 0 AND NOT (
      oprname IN ('@>', '<@', '&&') AND EXISTS (SELECT FROM pg_proc WHERE oid = oprcode AND probin = '$libdir/_int'))
    UNION ALL
    SELECT 'c', 'pg_catalog'::regnamespace, '::', true, ARRAY[castsource], casttarget, castfunc
    FROM pg_cast WHERE oid >= 16384 AND castmethod <> 'i' AND casttarget < 10000 AND castsource NOT IN (SELECT oid FROM domains)
    UNION ALL
    SELECT 't', own.typnamespace, typname, true, '{}', own.oid, 0
    FROM pg_type builtin JOIN pg_type own USING (typname)
    WHERE builtin.oid < 10000 AND own.oid >= 16384 AND own.typrelid = 0 AND typname !~ '^_'
  ), wanted AS MATERIALIZED (
    SELECT defined.*, nspname, is_overload OR count(*) OVER (PARTITION BY kind, name) > 1 AS has_rival
    FROM defined JOIN pg_namespace n ON n.oid = namespace
    WHERE nspname !~ '^(pg_temp_|pg_toast|_timescaledb_|information_schema$|pgdiode(_supervisor|_former_functions)?$)'
      AND (10000 > ALL (arguments) OR NOT EXISTS (SELECT FROM types WHERE oid = ANY (arguments) AND NOT shown))
  ), overloaded AS MATERIALIZED (
    SELECT oid, described FROM types WHERE is_domain AND oid IN (SELECT unnest(arguments) FROM wanted WHERE has_rival)
  )
  SELECT jsonb_build_object('stubs', ARRAY(
    SELECT jsonb_build_object(
      'kind', kind, 'schema', nspname, 'name', name, 'is_overload', is_overload, 'routine_kind', prokind,
      'is_volatile', provolatile = 'v', 'is_set', proretset, 'result', (SELECT described FROM types WHERE oid = result),
      'defaults', CASE kind WHEN 'f' THEN pronargdefaults ELSE 0 END, 'is_variadic', kind = 'f' AND provariadic <> 0,
      'arguments', ARRAY(SELECT (SELECT described FROM types WHERE oid = type) FROM unnest(arguments) type),
      'labels', ARRAY(SELECT label FROM unnest(proargnames, proargmodes) a (label, mode)
                      WHERE kind = 'f' AND (mode IS NULL OR mode IN ('i', 'b', 'v'))),
      'columns', coalesce(columns, '[]'), 'has_rival', has_rival,
      'collated', coalesce(columns_collated, jsonb_build_array(
        (SELECT description FROM types JOIN collations ON collations.oid = typcollation WHERE types.oid = result))))
    FROM wanted LEFT JOIN pg_proc p ON p.oid = function, LATERAL (
      SELECT jsonb_agg((SELECT described FROM types WHERE oid = type) || jsonb_build_object('name', label) ORDER BY place),
             jsonb_agg((SELECT description FROM collations WHERE oid = collation_oid) ORDER BY place)
      FROM (SELECT attname::text, atttypid, attcollation, attnum FROM pg_attribute
            WHERE attrelid = (SELECT typrelid FROM types WHERE oid = result) AND attnum > 0 AND NOT attisdropped
            UNION ALL
            SELECT label, type, (SELECT typcollation FROM pg_type WHERE oid = type), place
            FROM unnest(proargnames, proallargtypes, proargmodes) WITH ORDINALITY a (label, type, mode, place)
            WHERE mode IN ('o', 'b', 't') AND (SELECT typrelid = 0 FROM types WHERE oid = result)
              AND (proretset OR result = 'record'::regtype)
           ) c (label, type, collation_oid, place)
    ) own (columns, columns_collated)
    WHERE is_overload OR prokind = 'f' AND (result IN ('record'::regtype, 'void'::regtype)
                                            OR (SELECT typtype <> 'p' FROM pg_type WHERE oid = result))
    ORDER BY kind, namespace, name, arguments, result
  ), 'domains', ARRAY(
    SELECT jsonb_build_object('schema_name', nspname, 'table_name', relname, 'plant_name', a.attname, 'field', field,
                              'domain', described)
    FROM (SELECT oid, '', described FROM overloaded
          UNION ALL
          SELECT unnest(ARRAY[t.oid, typarray]), attname::text, described
          FROM overloaded JOIN pg_attribute ON atttypid = overloaded.oid JOIN pg_type t ON typrelid = attrelid
         ) holders (type, field, described)
         JOIN pg_attribute a ON a.atttypid = type JOIN pg_class c ON c.oid = a.attrelid JOIN pg_namespace n ON n.oid = relnamespace
    WHERE EXISTS (TABLE overloaded) AND relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT relispartition
      AND nspname !~ '^(pg_|_timescaledb_)' ORDER BY 1
  ), 'digests', ARRAY(SELECT jsonb_build_array(name, digest) FROM ($$ || pgdiode.digests_sql(false) || $$) d ORDER BY digest))
$$;
