-- After a plant's change, makes again only those views of the SQL files that it can concern.
-- A command is taken to use each table or view whose name stands in its text.

-- The files' commands, as of their last run. Those that only grant, comment or drop are left out.
CREATE TABLE pgdiode_supervisor.file_commands (
  place int GENERATED ALWAYS AS IDENTITY,
  command text,  -- A view's begins with the SETs before it in its file.
  view_name text,
  view_schema text,  -- Null unless the command alone has made that view.
  uses text[],
  marks text
);
CREATE TABLE pgdiode_supervisor.schemas_of_last_run (schema_name text COLLATE "C");

-- Pairs of a view's name and its command. The last has no name, and all the other commands.
CREATE FUNCTION pgdiode_supervisor.commands_in(text) RETURNS text[]
  LANGUAGE c STRICT AS 'pgdiode_hub', 'pgdiode_commands_in';
CREATE FUNCTION pgdiode_supervisor.names_any(command text, names text[]) RETURNS boolean
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_names_any';

-- What the names in a view's query have found.
CREATE FUNCTION pgdiode_supervisor.uses_of(view oid) RETURNS text[] LANGUAGE sql STABLE RETURN ARRAY(
  SELECT DISTINCT (pg_identify_object(refclassid, refobjid, 0)).identity FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
  WHERE ev_class = view AND refclassid IN ('pg_class'::regclass, 'pg_proc'::regclass, 'pg_operator'::regclass) ORDER BY 1);

CREATE FUNCTION pgdiode_supervisor.grantee_sql(grantee oid) RETURNS text LANGUAGE sql STABLE
  RETURN CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END;

-- The commands that give a view its rights and comments.
CREATE FUNCTION pgdiode_supervisor.marks_of(view regclass) RETURNS text LANGUAGE sql STABLE RETURN (
  SELECT concat(string_agg(mark, ';')) FROM (
    SELECT format('GRANT %s %s ON %s TO %s %s', privilege_type, columns, view, pgdiode_supervisor.grantee_sql(grantee),
                  CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
    FROM (SELECT '', relacl FROM pg_class WHERE oid = view
          UNION ALL SELECT format('(%I)', attname), attacl FROM pg_attribute WHERE attrelid = view) rights (columns, acl),
         aclexplode(acl)
    UNION ALL
    SELECT format('COMMENT ON %s IS %L', CASE objsubid WHEN 0 THEN 'VIEW ' || view ELSE format('COLUMN %s.%I', view, attname) END,
                  description)
    FROM pg_description LEFT JOIN pg_attribute ON (attrelid, attnum) = (objoid, objsubid)
    WHERE (classoid, objoid) = ('pg_class'::regclass, view)) marks (mark));

CREATE PROCEDURE pgdiode_supervisor.note_sql_file(content text)
BEGIN ATOMIC
  INSERT INTO pgdiode_supervisor.file_commands (view_name, command)
    SELECT nullif(pairs[i], ''), pairs[i + 1]
    FROM pgdiode_supervisor.commands_in(content) pairs, generate_series(1, cardinality(pairs), 2) i ORDER BY i;
END;

-- Call once all the files have run and been noted.
CREATE PROCEDURE pgdiode_supervisor.note_views()
BEGIN ATOMIC
  UPDATE pgdiode_supervisor.file_commands
  SET view_schema = nspname, uses = pgdiode_supervisor.uses_of(view), marks = pgdiode_supervisor.marks_of(view)
  FROM (SELECT relname, min(c.oid) AS view, min(nspname) AS nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind = 'v' AND relowner = to_regrole('pgdiode_sql_files') GROUP BY 1 HAVING count(*) = 1) views
  WHERE view_name = relname
    AND view_name IN (SELECT view_name FROM pgdiode_supervisor.file_commands GROUP BY 1 HAVING count(*) = 1);
  DELETE FROM pgdiode_supervisor.schemas_of_last_run;
  INSERT INTO pgdiode_supervisor.schemas_of_last_run SELECT DISTINCT schema_name FROM pgdiode.present_definitions;
END;

-- `tables` have changed. Returns false, and changes nothing, if all the files must run again.
CREATE FUNCTION pgdiode_supervisor.remake_views(tables text[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  changed text[] := ARRAY(SELECT (parse_ident(t))[2] FROM unnest(tables) t);
  v pgdiode_supervisor.file_commands;
  shown text;
  grantee oid;
BEGIN
  IF ARRAY(SELECT DISTINCT schema_name COLLATE "C" FROM pgdiode.present_definitions ORDER BY 1)
     <> ARRAY(TABLE pgdiode_supervisor.schemas_of_last_run ORDER BY 1) THEN
    RETURN false;
  END IF;
  -- A run closes all cursors, so this loop cannot have one.
  FOREACH v IN ARRAY ARRAY(SELECT c FROM pgdiode_supervisor.file_commands c WHERE view_schema IS NOT NULL ORDER BY place) LOOP
    CONTINUE WHEN NOT pgdiode_supervisor.names_any(v.command, changed);
    changed := changed || v.view_name;
    shown := format('%I.%I', v.view_schema, v.view_name);
    IF to_regclass(shown) IS NOT NULL THEN
      CALL pgdiode.set_aside(shown::regclass);
    END IF;
    IF (pgdiode_supervisor.try_sql_file(v.command)).error IS NOT NULL THEN
      RAISE 'the view fails';
    END IF;
    SET LOCAL search_path = pg_catalog, pg_temp;
    IF pgdiode_supervisor.uses_of(shown::regclass) <> v.uses THEN
      RAISE 'a name finds something else';
    END IF;
    FOR grantee IN SELECT a.grantee FROM pg_class, aclexplode(relacl) a WHERE oid = shown::regclass LOOP
      EXECUTE format('REVOKE ALL ON %s FROM %s', shown, pgdiode_supervisor.grantee_sql(grantee));
    END LOOP;
    EXECUTE format('ALTER VIEW %s SET (security_invoker); %s', shown, v.marks);
  END LOOP;
  IF EXISTS (SELECT FROM pgdiode_supervisor.file_commands
             WHERE view_schema IS NULL AND pgdiode_supervisor.names_any(command, changed)) THEN
    RAISE 'another command may use it';
  END IF;
  RETURN true;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END
$$;
