-- Runs the operator's SQL files. One role owns all that they make, so all of it can be dropped and made again.
-- That role is no superuser and has no user mapping. So a file can neither change who may log in, nor store
-- the plants' rows where everybody could read them.

CREATE ROLE pgdiode_sql_files;

-- The files' objects, and their tables' columns and policies, which can be dropped alone with a plant's table.
CREATE FUNCTION pgdiode_supervisor.count_shared_objects() RETURNS bigint LANGUAGE sql RETURN (
  WITH owned AS (SELECT objid FROM pg_shdepend
                 WHERE (refclassid, refobjid, deptype) = ('pg_authid'::regclass, to_regrole('pgdiode_sql_files'), 'o')
                   AND objid NOT IN (SELECT oid FROM pgdiode.set_aside))
  SELECT (SELECT count(*) FROM owned) + (SELECT count(*) FROM pg_policy WHERE polrelid IN (TABLE owned))
         + (SELECT count(*) FROM pg_attribute WHERE attrelid IN (TABLE owned) AND NOT attisdropped
              AND attrelid NOT IN (SELECT oid FROM pg_class WHERE relkind = 'v')));

-- It lends no rights. PostgreSQL only warns of a REVOKE that does nothing, and the library hears what is logged.
CREATE FUNCTION pgdiode.run_sql_file(text) RETURNS boolean
  LANGUAGE c STRICT SET search_path = public AS 'pgdiode_hub', 'pgdiode_run_sql_file';
REVOKE ALL ON FUNCTION pgdiode.run_sql_file FROM PUBLIC;

-- Drops all that the files have made, and prepares for them to run.
CREATE PROCEDURE pgdiode_supervisor.begin_sql_files() LANGUAGE plpgsql AS $$
DECLARE
  plant_schemas text[] := ARRAY(SELECT d.schema_name FROM pgdiode.present_definitions d UNION SELECT 'public');
  schema_name text;
BEGIN
  FOREACH schema_name IN ARRAY plant_schemas LOOP  -- A file may have made one before a plant did.
    EXECUTE format('ALTER SCHEMA %1$I OWNER TO CURRENT_USER; GRANT USAGE ON SCHEMA %1$I TO PUBLIC', schema_name);
  END LOOP;
  DROP SCHEMA IF EXISTS pgdiode_former_functions CASCADE;
  DROP OWNED BY pgdiode_sql_files CASCADE;
  FOR schema_name IN  -- The plants no longer have these, so a file may make them again.
    SELECT nspname FROM pg_namespace n WHERE nspname <> ALL (plant_schemas) AND NOT starts_with(nspname, 'pg_')
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = ('pg_namespace'::regclass, n.oid))
  LOOP
    EXECUTE format('DROP SCHEMA %I', schema_name);
  END LOOP;
  PERFORM pgdiode.create_stubs();  -- Some have made way for the files, or gone with their schemas.
  FOR schema_name IN SELECT s.schema_name FROM pgdiode.stubs s EXCEPT SELECT unnest(plant_schemas) LOOP
    EXECUTE format('ALTER SCHEMA %I OWNER TO pgdiode_sql_files', schema_name);
  END LOOP;
  FOREACH schema_name IN ARRAY plant_schemas LOOP
    EXECUTE format('GRANT CREATE ON SCHEMA %I TO pgdiode_sql_files', schema_name);
  END LOOP;
  EXECUTE format('GRANT CREATE ON DATABASE %I TO pgdiode_sql_files', current_database());
  ALTER DEFAULT PRIVILEGES FOR ROLE pgdiode_sql_files GRANT SELECT ON TABLES TO PUBLIC;
  ALTER DEFAULT PRIVILEGES FOR ROLE pgdiode_sql_files GRANT USAGE ON SCHEMAS TO PUBLIC;
  GRANT EXECUTE ON FUNCTION pgdiode.run_sql_file TO pgdiode_sql_files;
  DELETE FROM pgdiode_supervisor.file_commands;
  DEALLOCATE ALL;
END
$$;

-- Lets the files run beside what they have made, with no lock that a reader's query could hold up: their role and all
-- schemas get other names, and new ones take their place. The transaction must be rolled back.
CREATE PROCEDURE pgdiode_supervisor.begin_dry_run() LANGUAGE plpgsql AS $$
DECLARE
  r record;
  aside text;
  shown text;
BEGIN
  ALTER ROLE pgdiode_sql_files RENAME TO pgdiode_aside;
  CREATE ROLE pgdiode_sql_files;
  DELETE FROM pgdiode.stubs WHERE kind <> 'c';  -- They are made again in the new schemas.
  FOR r IN
    SELECT n.oid, nspname, tables FROM pg_namespace n LEFT JOIN (
      SELECT schema_name, array_agg(table_name) AS tables FROM pgdiode.present_definitions GROUP BY 1
    ) d ON schema_name = nspname
    WHERE nspname !~ '^(pg_|(information_schema|pgdiode|pgdiode_supervisor)$)'
  LOOP
    -- CREATE EXTENSION cannot put a second copy in the new schema, so sound files could fail.
    IF EXISTS (SELECT FROM pg_extension WHERE extnamespace = r.oid) THEN
      RAISE 'a dry run cannot set an extension aside';
    END IF;
    aside := 'pgdiode_aside_' || r.oid;
    EXECUTE format('ALTER SCHEMA %I RENAME TO %I', r.nspname, aside);
    CONTINUE WHEN r.tables IS NULL AND r.nspname <> 'public';
    EXECUTE format('CREATE SCHEMA %I', r.nspname);
    FOREACH shown IN ARRAY coalesce(r.tables, '{}') LOOP
      EXECUTE format('CREATE VIEW %1$I.%2$I WITH (security_invoker) AS TABLE %3$I.%2$I; GRANT SELECT ON %1$I.%2$I TO PUBLIC',
                     r.nspname, shown, aside);
    END LOOP;
  END LOOP;
  PERFORM pgdiode.sync_keys();
END
$$;

-- Runs one file whole, or not at all and returns the error.
CREATE FUNCTION pgdiode_supervisor.try_sql_file(content text, OUT error text, OUT may_read_configuration boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET log_min_messages = warning AS $$
BEGIN
  SET SESSION AUTHORIZATION pgdiode_sql_files;
  may_read_configuration := pgdiode.run_sql_file(content);
  RESET SESSION AUTHORIZATION;
  RESET ALL;
EXCEPTION
  WHEN lock_not_available OR deadlock_detected THEN
    RAISE;
  WHEN OTHERS OR query_canceled OR assert_failure THEN
    error := coalesce(nullif(SQLERRM, ''), SQLSTATE);
END
$$;

CREATE FUNCTION pgdiode_supervisor.views_made_by(text) RETURNS text[]
  LANGUAGE c STRICT AS 'pgdiode_hub', 'pgdiode_views_made_by';

-- Whether commands that have not run are proven to take nothing from any reader: they only grant, and make views
-- that can neither replace nor hide what the files have made.
CREATE FUNCTION pgdiode_supervisor.only_adds(content text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  views text[];
BEGIN
  views := pgdiode_supervisor.views_made_by(content);
  RETURN views IS NOT NULL AND NOT EXISTS (
    SELECT FROM pg_class WHERE relname = ANY (views::name[]) AND relowner = to_regrole('pgdiode_sql_files'));
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END
$$;

CREATE PROCEDURE pgdiode_supervisor.end_sql_files() LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  r record;
BEGIN
  DISCARD TEMP;  -- A file's temporary table could hide a catalog from the superuser, whose session this is.
  PERFORM pgdiode.create_stubs();  -- A file may have dropped one with its schema.
  FOR r IN SELECT oid::regclass AS relation, relkind FROM pg_class
           WHERE relowner = to_regrole('pgdiode_sql_files') AND relkind IN ('r', 'p', 'm', 'v') LOOP
    EXECUTE format(CASE r.relkind WHEN 'v' THEN 'ALTER VIEW %s SET (security_invoker)' ELSE 'ANALYZE %s' END,
                   r.relation);
  END LOOP;
END
$$;

-- A definition names its types, so `types` tells whether those have been made again.
CREATE VIEW pgdiode_supervisor.file_functions AS
  SELECT oid, pg_get_functiondef(oid) AS definition, (proargtypes, proallargtypes, prorettype)::text AS types
  FROM pg_proc WHERE proowner = to_regrole('pgdiode_sql_files') AND prokind <> 'a';
CREATE TABLE pgdiode_supervisor.last_file_functions (LIKE pgdiode_supervisor.file_functions);

-- A statement finds a function by its name before it can lock it, so the files may drop it in between. Until their next
-- run, its OID therefore stands for a copy of its successor, in a schema that nobody may use. If any function has
-- changed, there are no copies, since such a statement may have inlined the former one.
CREATE PROCEDURE pgdiode_supervisor.keep_former_functions() LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  made pgdiode_supervisor.file_functions[] := ARRAY(SELECT f FROM pgdiode_supervisor.file_functions f);
BEGIN
  IF (SELECT every(definition IN (SELECT definition FROM unnest(made)) AND oid NOT IN (SELECT oid FROM pg_proc))
      FROM pgdiode_supervisor.last_file_functions) THEN
    CREATE SCHEMA pgdiode_former_functions;
    WITH copies AS (
      INSERT INTO pg_proc
        SELECT copied.*
        FROM (SELECT former.oid AS former_oid, p AS successor, row_number() OVER (PARTITION BY proname, proargtypes) AS namesake
              FROM pgdiode_supervisor.last_file_functions former JOIN unnest(made) f USING (definition, types)
                   JOIN pg_proc p ON p.oid = f.oid) pairs,
             jsonb_populate_record(successor, jsonb_build_object(
               'oid', former_oid, 'pronamespace', to_regnamespace('pgdiode_former_functions')::oid,
               -- A body may qualify its arguments by the function's name.
               'proname', CASE namesake WHEN 1 THEN (successor).proname ELSE 'former_' || former_oid END)) copied
      RETURNING oid, pronamespace)
    INSERT INTO pg_depend SELECT 'pg_proc'::regclass, oid, 0, 'pg_namespace'::regclass, pronamespace, 0, 'n' FROM copies;
  END IF;
  DELETE FROM pgdiode_supervisor.last_file_functions;
  INSERT INTO pgdiode_supervisor.last_file_functions SELECT * FROM unnest(made);
END
$$;
