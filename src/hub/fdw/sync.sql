-- Derives the foreign tables from pgdiode.plant_tables.

-- The one of these base types of the plants that holds the values of all, as the hub reads them. Or null.
CREATE FUNCTION pgdiode.widest_type(oid[]) RETURNS oid
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_widest_type';

-- The hub's own collation for each description.
DO $$ BEGIN
  EXECUTE format($view$
    CREATE TABLE pgdiode.collations AS
      SELECT DISTINCT ON (description) description, oid AS collation_oid FROM (%s) c
      WHERE collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding()))
      ORDER BY description, collname <> 'default', collname$view$, pgdiode.collations_sql());
END $$;

-- Plants whose table is the same share these rows.
CREATE VIEW pgdiode.plant_columns AS
  SELECT schema_name, table_name, historians, c.*
  FROM (SELECT schema_name, table_name, columns, array_agg(historian) AS historians
        FROM pgdiode.plant_tables GROUP BY 1, 2, 3) t,
       ROWS FROM (jsonb_to_recordset(columns)
                  AS (name text COLLATE "C", type oid, typmod int, type_name text, collated text COLLATE "C"))
         WITH ORDINALITY c (plant_name, type, typmod, type_name, collated, place);

-- The surveyed historians that are not among these.
CREATE FUNCTION pgdiode.all_but(historians text[]) RETURNS text[] LANGUAGE sql STABLE
  RETURN ARRAY(SELECT historian FROM pgdiode.surveyed EXCEPT SELECT unnest(historians) ORDER BY 1);

CREATE AGGREGATE pgdiode.array_cat_agg(anycompatiblearray) (SFUNC = array_cat, STYPE = anycompatiblearray);

-- A column is left out if its type or its column_name is null.
CREATE VIEW pgdiode.wanted_columns AS
  SELECT schema_name, table_name, plant_name, place, type, typmod, absent_at, nondeterministic, collated,
         CASE WHEN plant_name <> 'historian' THEN plant_name
              WHEN bool_and(plant_name <> 'plant_historian') OVER (PARTITION BY schema_name, table_name)
              THEN 'plant_historian' END AS column_name,
         CASE WHEN typcollation <> 0 THEN coalesce(collation_oid, typcollation) ELSE 0 END AS collation_oid,
         collation_oid IS NOT NULL AS has_plants_collation
  FROM (SELECT schema_name, table_name, plant_name, max(place) AS place, pgdiode.widest_type(array_agg(type)) AS type,
               CASE WHEN count(DISTINCT (type, typmod)) = 1 AND min(type) = pgdiode.widest_type(array_agg(type))
                    THEN min(typmod) ELSE -1 END AS typmod,
               CASE WHEN count(DISTINCT collated) = 1 THEN min(collated) END AS collated,
               count(*) FILTER (WHERE collated LIKE '% nondeterministic') > 0 AS nondeterministic,
               pgdiode.all_but(pgdiode.array_cat_agg(historians)) AS absent_at
        FROM pgdiode.plant_columns GROUP BY 1, 2, 3) c
       LEFT JOIN pg_type ON pg_type.oid = type LEFT JOIN pgdiode.collations ON description = collated;

CREATE VIEW pgdiode.wanted_tables AS
  SELECT schema_name, table_name, pgdiode.all_but(array_agg(historian)) AS absent_at,
         bool_and(encoding = getdatabaseencoding()) AS same_encoding
  FROM pgdiode.plant_tables GROUP BY 1, 2;

-- Each foreign table as it should be, and as it is. Options are written as the catalog has them.
CREATE TYPE pgdiode.column_definition AS
  (name text COLLATE "C", type oid, typmod int, collation_oid oid, options text[]);

CREATE VIEW pgdiode.wanted_definitions AS
  SELECT schema_name, table_name, ARRAY['absent_at=' || absent_at::text, 'same_encoding=' || same_encoding] AS options,
         coalesce(columns, '{}') AS columns
  FROM pgdiode.wanted_tables LEFT JOIN (
    SELECT schema_name, table_name,
           array_agg((column_name, type, typmod, collation_oid,
                      ARRAY['column_name=' || plant_name, 'absent_at=' || absent_at::text,
                            'nondeterministic=' || nondeterministic]
                     )::pgdiode.column_definition ORDER BY place, plant_name) AS columns
    FROM pgdiode.wanted_columns WHERE type IS NOT NULL AND column_name IS NOT NULL GROUP BY 1, 2
  ) c USING (schema_name, table_name);

CREATE VIEW pgdiode.present_definitions AS
  SELECT nspname::text AS schema_name, relname::text AS table_name, ftoptions AS options,
         ARRAY(SELECT (attname, atttypid, atttypmod, attcollation, attfdwoptions)::pgdiode.column_definition
               FROM pg_attribute WHERE attrelid = c.oid AND attnum > 1 AND NOT attisdropped ORDER BY attnum) AS columns
  FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver
       JOIN pg_class c ON c.oid = ftrelid JOIN pg_namespace n ON n.oid = relnamespace
  WHERE srvname = 'all historians';

CREATE FUNCTION pgdiode.options_sql(options text[], verb text) RETURNS text LANGUAGE sql STABLE RETURN (
  SELECT 'OPTIONS (' || string_agg(format('%s %I %L', verb, option_name, option_value), ', ') || ')'
  FROM pg_options_to_table(options));

-- Creates, alters or drops one foreign table. Returns 'dropped' or 'replaced' if the views on it are gone.
CREATE FUNCTION pgdiode.sync_table(schema_name text, table_name text, wanted pgdiode.wanted_definitions,
                                   present pgdiode.column_definition[]) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  target text := format('FOREIGN TABLE %I.%I', schema_name, table_name);
  outcome text := CASE WHEN present IS NULL THEN 'created' ELSE 'altered' END;
  c record;
BEGIN
  -- Columns are only ever added at the end, so that every hub has them in the same order.
  IF wanted.columns IS NULL OR EXISTS (
       SELECT FROM generate_subscripts(present, 1) i, LATERAL (SELECT present[i] AS p, wanted.columns[i] AS w) pair
       WHERE ((p).name, (p).type, (p).typmod, (p).collation_oid) IS DISTINCT FROM
             ((w).name, (w).type, (w).typmod, (w).collation_oid)) THEN
    EXECUTE format('DROP %s CASCADE', target);
    IF wanted.columns IS NULL THEN
      RETURN 'dropped';
    END IF;
    outcome := 'replaced';
    present := NULL;
  END IF;

  IF schema_name = 'pgdiode' THEN
    RAISE 'the schema pgdiode is the hub''s own';
  ELSIF EXISTS (SELECT FROM unnest(ARRAY[schema_name, table_name] || ARRAY(SELECT name FROM unnest(wanted.columns))) n
                WHERE n <> n::name::text) THEN
    RAISE 'a name is too long in the hub''s encoding';
  ELSIF present IS NOT NULL THEN
    EXECUTE format('ALTER %s %s', target, pgdiode.options_sql(wanted.options, 'SET'));
  ELSE
    IF NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = schema_name) THEN
      EXECUTE format('CREATE SCHEMA %1$I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC', schema_name);
    END IF;
    -- The mirrors decide who may read what.
    EXECUTE format('CREATE %s (historian text NOT NULL) SERVER "all historians" %s; GRANT SELECT ON %I.%I TO PUBLIC',
                   target, pgdiode.options_sql(wanted.options, ''), schema_name, table_name);
  END IF;

  FOR c IN SELECT * FROM unnest(wanted.columns) WITH ORDINALITY LOOP
    IF c.ordinality <= cardinality(present) THEN
      EXECUTE format('ALTER %s ALTER COLUMN %I %s', target, c.name, pgdiode.options_sql(c.options, 'SET'));
    ELSE
      EXECUTE format('ALTER %s ADD COLUMN %I %s %s %s', target, c.name, format_type(c.type, c.typmod),
                     pgdiode.options_sql(c.options, ''), 'COLLATE ' || nullif(c.collation_oid, 0)::regcollation);
    END IF;
  END LOOP;
  RETURN outcome;
END
$$;

CREATE VIEW pgdiode.column_drift AS
  SELECT schema_name, table_name, plant_name, historians,
         type_name || coalesce(' collated as ' || p.collated, '') AS on_plant,
         CASE WHEN w.type IS NULL THEN 'left out, since none of the plants'' types holds the values of all'
              WHEN column_name IS NULL THEN 'left out, since its name is taken'
              WHEN column_name <> plant_name THEN 'named ' || column_name
              WHEN (w.type, w.typmod) <> (p.type, p.typmod) THEN 'read as ' || format_type(w.type, w.typmod)
              WHEN p.collated IS NOT NULL AND NOT has_plants_collation THEN 'compared by the hub''s default collation'
         END AS on_hub
  FROM pgdiode.plant_columns p JOIN pgdiode.wanted_columns w USING (schema_name, table_name, plant_name)
  UNION ALL
  SELECT schema_name, table_name, plant_name, ARRAY(SELECT unnest(c.absent_at) EXCEPT SELECT unnest(t.absent_at)),
         'absent', 'read as null'
  FROM pgdiode.wanted_columns c JOIN pgdiode.wanted_tables t USING (schema_name, table_name)
  WHERE c.absent_at <> t.absent_at AND type IS NOT NULL AND column_name IS NOT NULL;

-- As of the last sync_tables().
CREATE TABLE pgdiode.found_drift (
  schema_name text, table_name text, column_name text, historians text[], on_plant text, on_hub text
);
CREATE VIEW pgdiode.drift AS
  SELECT schema_name, table_name, column_name, unnest(historians) AS historian, on_plant, on_hub
  FROM pgdiode.found_drift;
COMMENT ON VIEW pgdiode.drift IS 'Where a plant''s table or column differs from the hub''s';
GRANT SELECT ON pgdiode.drift TO PUBLIC;

-- Reads the catalogs of those historians, or of all, and brings the foreign tables into line.
CREATE FUNCTION pgdiode.sync_tables(historians text[] DEFAULT NULL)
RETURNS TABLE (subject text, outcome text, reason text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off
SET lock_timeout = '500ms'  -- New queries of a table wait while its change waits for the old ones.
AS $$
DECLARE
  t record;
BEGIN
  RETURN QUERY SELECT historian, 'unanswered', failure FROM pgdiode.survey(sync_tables.historians);
  DELETE FROM pgdiode.found_drift;
  FOR t IN
    SELECT schema_name, table_name, w AS wanted, p.columns AS present
    FROM pgdiode.wanted_definitions w FULL JOIN pgdiode.present_definitions p USING (schema_name, table_name)
    WHERE (w.options, w.columns) IS DISTINCT FROM (p.options, p.columns) ORDER BY 1, 2
  LOOP
    subject := format('%I.%I', t.schema_name, t.table_name);
    BEGIN
      outcome := pgdiode.sync_table(t.schema_name, t.table_name, t.wanted, t.present);
      reason := NULL;
    EXCEPTION
      WHEN lock_not_available OR deadlock_detected THEN
        outcome := 'busy';
        reason := 'a transaction is using the table';
      WHEN OTHERS THEN
        outcome := 'failed';
        reason := SQLERRM;
    END;
    INSERT INTO pgdiode.found_drift
      SELECT schema_name, table_name, NULL, array_agg(historian), 'present', 'not followed: ' || reason
      FROM pgdiode.plant_tables WHERE reason IS NOT NULL AND (schema_name, table_name) = (t.schema_name, t.table_name)
      GROUP BY 1, 2;
    RETURN NEXT;
  END LOOP;
  INSERT INTO pgdiode.found_drift SELECT * FROM pgdiode.column_drift WHERE on_hub IS NOT NULL;
  INSERT INTO pgdiode.found_drift
    SELECT schema_name, table_name, NULL, absent_at, 'absent', 'read as empty'
    FROM pgdiode.wanted_tables WHERE absent_at <> '{}';
END
$$;

REVOKE ALL ON FUNCTION pgdiode.catalog_digests, pgdiode.survey, pgdiode.sync_table, pgdiode.sync_tables FROM PUBLIC;
