-- Runs the operator's SQL files. One role owns all that they make, so all of it can be dropped and made again.
-- That role is no superuser and has no user mapping. So a file can neither change who may log in, nor store
-- the plants' rows where everybody could read them.

CREATE ROLE pgdiode_sql_files;

CREATE FUNCTION pgdiode_supervisor.count_shared_objects() RETURNS bigint LANGUAGE sql RETURN (
  SELECT count(*) FROM pg_shdepend
  WHERE (refclassid, refobjid, deptype) = ('pg_authid'::regclass, to_regrole('pgdiode_sql_files'), 'o'));

-- Within a SECURITY DEFINER function, PostgreSQL refuses COMMIT, SET ROLE and SET SESSION AUTHORIZATION.
CREATE FUNCTION pgdiode.run_sql_file(text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = public
  AS 'BEGIN EXECUTE $1; END';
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
  DROP OWNED BY pgdiode_sql_files CASCADE;
  FOREACH schema_name IN ARRAY plant_schemas LOOP
    EXECUTE format('GRANT CREATE ON SCHEMA %I TO pgdiode_sql_files', schema_name);
  END LOOP;
  EXECUTE format('GRANT CREATE ON DATABASE %I TO pgdiode_sql_files', current_database());
  ALTER DEFAULT PRIVILEGES FOR ROLE pgdiode_sql_files GRANT SELECT ON TABLES TO PUBLIC;
  ALTER DEFAULT PRIVILEGES FOR ROLE pgdiode_sql_files GRANT USAGE ON SCHEMAS TO PUBLIC;
  ALTER FUNCTION pgdiode.run_sql_file OWNER TO pgdiode_sql_files;
END
$$;

-- Runs one file whole, or not at all and returns the error.
CREATE FUNCTION pgdiode_supervisor.try_sql_file(content text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  SET SESSION AUTHORIZATION pgdiode_sql_files;
  PERFORM pgdiode.run_sql_file(content);
  SET CONSTRAINTS ALL IMMEDIATE;
  RESET SESSION AUTHORIZATION;
  RESET ALL;
  RETURN NULL;
EXCEPTION
  WHEN lock_not_available OR deadlock_detected THEN
    RAISE;
  WHEN OTHERS OR query_canceled OR assert_failure THEN
    RETURN SQLERRM;
END
$$;

-- Whether a file may close something that another has made.
CREATE FUNCTION pgdiode_supervisor.restricts_rights(content text) RETURNS boolean
  RETURN content ~* '\m(revoke|policy|row\s+level\s+security)\M';

CREATE PROCEDURE pgdiode_supervisor.end_sql_files() LANGUAGE plpgsql AS $$
DECLARE
  r record;
BEGIN
  ALTER FUNCTION pgdiode.run_sql_file OWNER TO CURRENT_USER;
  FOR r IN SELECT oid::regclass AS relation, relkind FROM pg_class
           WHERE relowner = to_regrole('pgdiode_sql_files') AND relkind IN ('r', 'p', 'm', 'v') LOOP
    EXECUTE format(CASE r.relkind WHEN 'v' THEN 'ALTER VIEW %s SET (security_invoker)' ELSE 'ANALYZE %s' END,
                   r.relation);
  END LOOP;
END
$$;
