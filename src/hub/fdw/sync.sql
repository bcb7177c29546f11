-- Gives the foreign tables the definitions that definitions.sql derives.

-- Adds new labels in place, so that prepared statements go on, and returns the commands that it has run for that.
-- After any other change, the enum makes way for a new one.
CREATE FUNCTION pgdiode.alter_enums() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
  e record;
  command text;
BEGIN
  FOR e IN SELECT DISTINCT enum_type, enum_name, labels, present_labels
           FROM pgdiode.wanted_enums JOIN pgdiode.present_enums USING (enum_name) WHERE labels <> present_labels LOOP
    IF pgdiode.widest_labels(jsonb_build_array(e.labels, e.present_labels)) IS DISTINCT FROM e.labels
       OR e.labels <> e.labels::name[]::text[] THEN
      EXECUTE format('ALTER TYPE pgdiode.%I RENAME TO %I', e.enum_name, 'former_enum_' || e.enum_type);
      CONTINUE;
    END IF;
    FOR i IN REVERSE cardinality(e.labels)..1 LOOP
      CONTINUE WHEN e.labels[i] = ANY (e.present_labels);
      command := format('ALTER TYPE pgdiode.%I ADD VALUE %L %s', e.enum_name, e.labels[i],
                        'BEFORE ' || quote_literal(e.labels[i + 1]));
      EXECUTE command;
      RETURN NEXT command;
    END LOOP;
  END LOOP;
END
$$;

CREATE PROCEDURE pgdiode.create_types() LANGUAGE plpgsql AS $$
DECLARE
  e record;
BEGIN
  FOR e IN SELECT DISTINCT enum_name, labels FROM pgdiode.wanted_enums
           WHERE enum_name NOT IN (SELECT enum_name FROM pgdiode.present_enums) LOOP
    BEGIN
      EXECUTE format('CREATE TYPE pgdiode.%I AS ENUM (%s)', e.enum_name,
                     (SELECT string_agg(quote_literal(l), ', ') FROM unnest(e.labels) l));
    EXCEPTION WHEN invalid_name THEN
      NULL;  -- A label is too long in the hub's encoding, so the column is read as text.
    END;
  END LOOP;
  FOR e IN SELECT DISTINCT composite_name, fields FROM pgdiode.wanted_composites
           WHERE composite_name NOT IN (SELECT composite_name FROM pgdiode.present_composites) LOOP
    EXECUTE format('CREATE TYPE pgdiode.%I AS (%s)', e.composite_name, array_to_string(e.fields, ', '));
  END LOOP;
END
$$;

CREATE PROCEDURE pgdiode.drop_unused_types() LANGUAGE plpgsql AS $$
DECLARE
  unused regtype;
BEGIN
  FOR unused IN
    SELECT oid FROM pg_type
    WHERE oid IN (SELECT enum_type FROM pgdiode.present_enums UNION SELECT composite_type FROM pgdiode.present_composites)
      AND NOT EXISTS (SELECT FROM pg_depend
                      WHERE refclassid = 'pg_type'::regclass AND refobjid IN (oid, typarray) AND deptype = 'n')
  LOOP
    BEGIN
      EXECUTE format('DROP TYPE %s', unused);
    EXCEPTION WHEN dependent_objects_still_exist OR lock_not_available THEN
      NULL;  -- A reader's temporary table uses it.
    END;
  END LOOP;
END
$$;

CREATE FUNCTION pgdiode.options_sql(options text[], verb text) RETURNS text LANGUAGE sql STABLE RETURN (
  SELECT 'OPTIONS (' || string_agg(format('%s %I %L', verb, option_name, option_value), ', ') || ')'
  FROM pg_options_to_table(options));

-- Creates, alters or drops one foreign table, and the view that shows it under the plants' name: SQLAlchemy, and
-- with it pandas, overlooks foreign tables. Returns 'dropped' or 'replaced' if the views on it are gone, or are
-- on one that has been set aside.
CREATE FUNCTION pgdiode.sync_table(schema_name text, table_name text, wanted pgdiode.wanted_definitions,
                                   present pgdiode.column_definition[], cascades boolean) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  shown text := format('%I.%I', schema_name, table_name);
  hidden text := 'pgdiode.table_' ||
    left(encode(sha256(convert_to(ARRAY[schema_name, table_name]::text, 'UTF8')), 'hex'), 32);
  target text := 'FOREIGN TABLE ' || hidden;
  outcome text := CASE WHEN present IS NULL THEN 'created' ELSE 'altered' END;
  c record;
BEGIN
  IF present IS NOT NULL THEN
    BEGIN
      CALL pgdiode.lock_between_queries(shown::regclass);
      -- Columns are only ever added at the end, so that every hub has them in the same order.
      IF wanted.columns IS NULL OR EXISTS (
           SELECT FROM generate_subscripts(present, 1) i, LATERAL (SELECT present[i] AS p, wanted.columns[i] AS w) pair
           WHERE ((p).name, (p).type, (p).typmod, (p).collation_oid) IS DISTINCT FROM
                 ((w).name, (w).type, (w).typmod, (w).collation_oid)) THEN
        EXECUTE format(CASE WHEN cascades THEN 'DROP %2$s CASCADE' ELSE 'DROP VIEW %s; DROP %s' END, shown, target);
        present := NULL;
      END IF;
    EXCEPTION WHEN lock_not_available OR deadlock_detected OR dependent_objects_still_exist THEN
      CALL pgdiode.set_aside(shown::regclass);
      CALL pgdiode.set_aside(hidden::regclass);
      present := NULL;
    END;
    IF wanted.columns IS NULL THEN
      RETURN 'dropped';
    END IF;
    outcome := CASE WHEN present IS NULL THEN 'replaced' ELSE outcome END;
  END IF;

  IF schema_name IN ('pgdiode', 'pgdiode_supervisor', 'pgdiode_former_functions') THEN
    RAISE 'the schema % is the hub''s own', schema_name;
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
    EXECUTE format('CREATE %s (historian text NOT NULL) SERVER "all historians" %s; GRANT SELECT ON %s TO PUBLIC',
                   target, pgdiode.options_sql(wanted.options, ''), hidden);
    -- This fails if an object of the hub's has that name.
    EXECUTE format('CREATE VIEW %1$s AS SELECT; GRANT SELECT ON %1$s TO PUBLIC', shown);
  END IF;

  FOR c IN SELECT * FROM unnest(wanted.columns) WITH ORDINALITY LOOP
    IF c.ordinality <= cardinality(present) THEN
      EXECUTE format('ALTER %s ALTER COLUMN %I %s', target, c.name, pgdiode.options_sql(c.options, 'SET'));
    ELSE
      EXECUTE format('ALTER %s ADD COLUMN %I %s %s %s', target, c.name, format_type(c.type, c.typmod),
                     pgdiode.options_sql(c.options, ''), 'COLLATE ' || nullif(c.collation_oid, 0)::regcollation);
    END IF;
  END LOOP;
  EXECUTE format('CREATE OR REPLACE VIEW %s (historian%s) WITH (security_invoker) AS SELECT * FROM %s %I', shown,
                 (SELECT string_agg(format(', %I', pgdiode.shown_name(name)), '' ORDER BY ordinality)
                  FROM unnest(wanted.columns) WITH ORDINALITY),
                 hidden, table_name);
  RETURN outcome;
END
$$;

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
-- Without `cascades`, a table is set aside, and a stub counts as busy, if other objects would go with it.
CREATE FUNCTION pgdiode.sync_tables(historians text[] DEFAULT NULL, cascades boolean DEFAULT true)
RETURNS TABLE (subject text, outcome text, reason text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off
SET lock_timeout = '500ms'  -- New queries of a table wait while its change waits for the old ones.
AS $$
DECLARE
  t record;
  changed text[] := '{}';
BEGIN
  RETURN QUERY SELECT historian, 'unanswered', failure FROM pgdiode.survey(sync_tables.historians);
  DELETE FROM pgdiode.found_drift;
  CALL pgdiode.read_may_lack();
  CALL pgdiode.derive_settings();
  CALL pgdiode.note_zones();
  CALL pgdiode.create_collations();
  RETURN QUERY SELECT command, 'labelled', NULL FROM pgdiode.alter_enums() command;
  CALL pgdiode.create_domains();
  CALL pgdiode.create_types();
  FOR t IN
    SELECT schema_name, table_name, w AS wanted, p.columns AS present
    FROM pgdiode.wanted_definitions w FULL JOIN pgdiode.present_definitions p USING (schema_name, table_name)
    WHERE (w.options, w.columns) IS DISTINCT FROM (p.options, p.columns)
      -- A family outlasts its last member.
      AND (w.columns IS NOT NULL OR (schema_name, table_name, p.options[3]) NOT IN (
             SELECT f.schema_name, f.table_name, 'patterns=' || patterns::text FROM pgdiode.families f))
    ORDER BY 1, 2
  LOOP
    subject := format('%I.%I', t.schema_name, t.table_name);
    BEGIN
      outcome := pgdiode.sync_table(t.schema_name, t.table_name, t.wanted, t.present, cascades);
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
      SELECT schema_name, table_name, NULL, array_agg(DISTINCT historian), 'present', 'not followed: ' || reason
      FROM pgdiode.tables_and_members WHERE reason IS NOT NULL AND (schema_name, table_name) = (t.schema_name, t.table_name)
      GROUP BY 1, 2;
    changed := changed || subject;
    RETURN NEXT;
  END LOOP;
  RETURN QUERY SELECT keyed, 'altered', NULL FROM pgdiode.sync_keys() keyed WHERE keyed <> ALL (changed);
  CALL pgdiode.sync_comments();
  RETURN QUERY SELECT * FROM pgdiode.sync_stubs(cascades);
  CALL pgdiode.drop_unused_types();
  INSERT INTO pgdiode.found_drift SELECT * FROM pgdiode.column_drift WHERE on_hub IS NOT NULL;
  INSERT INTO pgdiode.found_drift
    SELECT schema_name, table_name, NULL, array_agg(historian), 'present', 'hidden by a family of that name'
    FROM pgdiode.plant_tables JOIN pgdiode.families USING (schema_name, table_name) GROUP BY 1, 2;
  INSERT INTO pgdiode.found_drift
    SELECT schema_name, table_name, NULL, lacking, 'absent', on_hub
    FROM pgdiode.wanted_tables,
         LATERAL (VALUES (absent_at, 'read as empty'), (missing_at, 'queries of it fail')) lack (lacking, on_hub)
    WHERE lacking <> '{}';
  INSERT INTO pgdiode.found_drift
    SELECT schema_name, table_name, NULL, present_at, 'text in the default collation', faults
    FROM pgdiode.wanted_tables, pgdiode.describe_faults((by_default).order_fault, (by_default).letters_fault) faults
    WHERE faults IS NOT NULL;
END
$$;

REVOKE ALL ON FUNCTION pgdiode.survey, pgdiode.alter_enums, pgdiode.sync_table, pgdiode.sync_tables, pgdiode.widest_type FROM PUBLIC;
