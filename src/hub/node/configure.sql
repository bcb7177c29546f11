-- Brings the roles, servers and user mappings into line with the configuration. declarations.h has the arguments.
-- Only differences are applied, so sessions keep their connections to mirrors.

CREATE SCHEMA pgdiode_supervisor;  -- No reader may use it.

-- A large object would be the only lasting thing that a reader could make.
REVOKE ALL ON FUNCTION lo_creat, lo_create, lo_from_bytea FROM PUBLIC;

CREATE TABLE pgdiode_supervisor.roles (name text PRIMARY KEY, login text, verifier text);
-- People who have left a group, or whose way of logging in has changed.
-- `committed_by` is null until the change has committed.
CREATE TABLE pgdiode_supervisor.changed_logins (name text, committed_by timestamptz);

-- A routed session runs in the database "@", where it can read only the catalogs that all databases share. So it is
-- given the servers, and its person's routes and settings, as texts that fdw/routes.cc reads. The person's settings are
-- for the mirror to judge, and never apply to the hub's own process there.
CREATE TABLE pgdiode_supervisor.people (name text PRIMARY KEY, settings jsonb, routes jsonb);
-- Those of their settings that the server does not take, and that are therefore left out.
CREATE TABLE pgdiode_supervisor.wrong_settings (name text, setting text, value text, why text);
-- One row for each mistake. It names a group sooner than the members who have the setting from there.
CREATE VIEW pgdiode_supervisor.mistakes_in_settings AS
  SELECT DISTINCT ON (setting, value) setting || '=' || value AS mistake,
         format('the settings of "%s" are wrong: %s', name, why) AS message
  FROM pgdiode_supervisor.wrong_settings JOIN pgdiode_supervisor.roles USING (name)
  ORDER BY setting, value, login NULLS FIRST, name;

CREATE FUNCTION pgdiode_supervisor.as_options(object jsonb) RETURNS text[]
RETURN ARRAY(SELECT key || '=' || value FROM jsonb_each_text(object));

-- The setting is the person's on the hub.
CREATE PROCEDURE pgdiode_supervisor.give_setting(person text, setting text, value text) LANGUAGE plpgsql AS $$
DECLARE
  own_path text := current_setting('search_path');
  -- A literal would be taken for the name of one schema.
  how text := CASE setting WHEN 'search_path' THEN 'FROM CURRENT' ELSE '= ' || quote_literal(value) END;
  command text := format('ALTER ROLE %I IN DATABASE %I SET %I %s', person, current_database(), setting, how);
BEGIN
  IF setting = 'search_path' THEN PERFORM set_config(setting, value, true); END IF;
  EXECUTE command;
  PERFORM pg_catalog.set_config('search_path', own_path, true);
EXCEPTION
  WHEN lock_not_available OR deadlock_detected THEN RAISE;
  WHEN OTHERS THEN INSERT INTO pgdiode_supervisor.wrong_settings VALUES (person, setting, value, SQLERRM);
END
$$;

CREATE PROCEDURE pgdiode_supervisor.declare_people(roles jsonb) LANGUAGE plpgsql SET enable_nestloop = off AS $$
DECLARE
  settable text[] := ARRAY(SELECT lower(name) FROM pg_settings WHERE context = 'user');
  r record;
  setting record;
BEGIN
  FOR r IN
    SELECT name, w.settings, w.routes, w.name IS NOT NULL AS wanted
    FROM (SELECT * FROM jsonb_populate_recordset(NULL::pgdiode_supervisor.people, roles)
          WHERE settings <> '{}' OR routes IS NOT NULL) w
         FULL JOIN pgdiode_supervisor.people p USING (name)
    WHERE w IS DISTINCT FROM p
  LOOP
    DELETE FROM pgdiode_supervisor.people WHERE name = r.name;
    DELETE FROM pgdiode_supervisor.wrong_settings WHERE name = r.name;
    CONTINUE WHEN to_regrole(quote_ident(r.name)) IS NULL;
    EXECUTE format('ALTER ROLE %1$I IN DATABASE %2$I RESET ALL; ALTER ROLE %1$I IN DATABASE "@" RESET ALL',
                   r.name, current_database());
    CONTINUE WHEN NOT r.wanted;
    INSERT INTO pgdiode_supervisor.people VALUES (r.name, r.settings, r.routes);
    EXECUTE format('ALTER ROLE %I IN DATABASE "@" SET pgdiode.routes = %L', r.name, pgdiode_supervisor.as_options(r.routes));
    FOR setting IN SELECT * FROM jsonb_each_text(r.settings) LOOP
      IF setting.key = ANY (settable) THEN
        CALL pgdiode_supervisor.give_setting(r.name, setting.key, setting.value);
      ELSE
        INSERT INTO pgdiode_supervisor.wrong_settings
          VALUES (r.name, setting.key, setting.value, format('"%s" is not a setting that a reader may SET', setting.key));
      END IF;
    END LOOP;
    EXECUTE format('ALTER ROLE %I IN DATABASE "@" SET pgdiode.route_settings = %L', r.name, pgdiode_supervisor.as_options(
      r.settings - ARRAY(SELECT w.setting FROM pgdiode_supervisor.wrong_settings w WHERE w.name = r.name)));
  END LOOP;
END
$$;

-- Returns whether the SQL files had given rights to a role that is now gone.
CREATE FUNCTION pgdiode_supervisor.declare_roles(roles jsonb, memberships jsonb) RETURNS boolean
LANGUAGE plpgsql SET enable_nestloop = off AS $$
DECLARE
  r record;
  lost_grantee boolean := false;
BEGIN
  -- A session that has used SET ROLE would keep a group's rights. Mappings go by the session's user alone.
  INSERT INTO pgdiode_supervisor.changed_logins
    SELECT member FROM (SELECT pg_get_userbyid(roleid) AS role, pg_get_userbyid(member) AS member FROM pg_auth_members
                        EXCEPT SELECT * FROM jsonb_to_recordset(memberships) w (role name, member name)) lost
    WHERE role !~ '^(pg_|pgdiode)';

  FOR r IN
    SELECT name, w.login, w.verifier, w.name IS NOT NULL AS wanted, to_regrole(quote_ident(name))::oid AS role
    FROM jsonb_populate_recordset(NULL::pgdiode_supervisor.roles, declare_roles.roles) w
         FULL JOIN pgdiode_supervisor.roles p USING (name)
    WHERE w IS DISTINCT FROM p
  LOOP
    DELETE FROM pgdiode_supervisor.roles WHERE name = r.name;
    IF NOT r.wanted THEN
      -- DROP ROLE would fail while a session has a temporary table. The hub's next start leaves the role out.
      EXECUTE format('ALTER ROLE %1$I NOLOGIN PASSWORD NULL; ALTER ROLE %1$I RENAME TO pgdiode_removed_%2$s',
                     r.name, r.role);
      lost_grantee := lost_grantee OR EXISTS (
        SELECT FROM pg_shdepend WHERE (refclassid, refobjid) = ('pg_authid'::regclass, r.role) AND deptype <> 'o');
      CONTINUE;
    END IF;
    EXECUTE format('%s ROLE %I %s PASSWORD %L', CASE WHEN r.role IS NULL THEN 'CREATE' ELSE 'ALTER' END, r.name,
                   CASE WHEN r.login IS NULL THEN 'NOLOGIN' ELSE 'LOGIN' END, r.verifier);
    INSERT INTO pgdiode_supervisor.roles VALUES (r.name, r.login, r.verifier);
    INSERT INTO pgdiode_supervisor.changed_logins SELECT r.name WHERE r.role IS NOT NULL;
  END LOOP;

  FOR r IN
    SELECT DISTINCT role, member, w.role IS NOT NULL AS wanted
    FROM jsonb_to_recordset(memberships) w (role name, member name) FULL JOIN (
      SELECT pg_get_userbyid(roleid) AS role, pg_get_userbyid(member) AS member FROM pg_auth_members
    ) p USING (role, member)
    WHERE (w.role IS NULL OR p.role IS NULL) AND NOT starts_with(member, 'pg_') ORDER BY wanted
  LOOP
    EXECUTE format(CASE WHEN r.wanted THEN 'GRANT %I TO %I' ELSE 'REVOKE %I FROM %I' END, r.role, r.member);
  END LOOP;
  CALL pgdiode_supervisor.declare_people(roles);
  RETURN lost_grantee;
END
$$;

CREATE PROCEDURE pgdiode_supervisor.declare_servers(servers jsonb, mappings jsonb, retired jsonb) LANGUAGE plpgsql AS $$
DECLARE
  r record;
  changed boolean := false;
  retired_option text := 'retired=' || ARRAY(SELECT jsonb_array_elements_text(retired))::text;
BEGIN
  IF (SELECT retired_option <> ALL (srvoptions) FROM pg_foreign_server WHERE srvname = 'all historians') THEN
    EXECUTE 'ALTER SERVER "all historians" ' || pgdiode.options_sql(ARRAY[retired_option], 'SET');
  END IF;

  FOR r IN
    SELECT name, wanted, present
    FROM (SELECT key AS name, pgdiode_supervisor.as_options(value) AS wanted FROM jsonb_each(servers)) w
         FULL JOIN (SELECT srvname::text AS name, srvoptions AS present
                    FROM pg_foreign_server JOIN pg_foreign_data_wrapper f ON f.oid = srvfdw
                    WHERE fdwname = 'pgdiode' AND srvname <> 'all historians') p USING (name)
    WHERE wanted IS DISTINCT FROM present
  LOOP
    EXECUTE format(CASE WHEN r.wanted IS NULL THEN 'DROP SERVER %I CASCADE'
                        WHEN r.present IS NULL THEN 'CREATE SERVER %I FOREIGN DATA WRAPPER pgdiode %s'
                        ELSE 'ALTER SERVER %I %3$s' END,
                   r.name, pgdiode.options_sql(r.wanted, ''), pgdiode.options_sql(r.wanted, 'SET'));
    changed := true;
  END LOOP;
  IF changed THEN
    EXECUTE format('ALTER DATABASE "@" SET pgdiode.route_servers = %L',
                   ARRAY(SELECT format('%s=%s', key, pgdiode_supervisor.as_options(value)) FROM jsonb_each(servers)));
  END IF;

  FOR r IN
    SELECT DISTINCT role, server, plant_role, umoptions
    FROM jsonb_to_recordset(mappings) w (role name, server name, plant_role text) FULL JOIN (
      SELECT usename AS role, srvname AS server, coalesce(umoptions, '{user=}') AS umoptions FROM pg_user_mappings
      WHERE srvname = 'all historians' OR servers ? srvname
    ) p USING (role, server)
    WHERE ARRAY['user=' || plant_role] IS DISTINCT FROM umoptions
  LOOP
    EXECUTE format(CASE WHEN r.plant_role IS NULL THEN 'DROP USER MAPPING FOR %I SERVER %I'
                        WHEN r.plant_role = '' THEN 'CREATE USER MAPPING FOR %I SERVER %I'
                        WHEN r.umoptions IS NULL THEN 'CREATE USER MAPPING FOR %I SERVER %I OPTIONS (user %L)'
                        ELSE 'ALTER USER MAPPING FOR %I SERVER %I OPTIONS (SET user %L)' END,
                   r.role, r.server, r.plant_role);
  END LOOP;
END
$$;

-- The routed sessions that a new login would not give. Each shows what it has as its query, in the words of routes.cc.
-- A session whose statements are not logged must end once they should be.
CREATE VIEW pgdiode_supervisor.revoked_routes AS
  SELECT pid FROM pg_stat_activity CROSS JOIN split_part(query, ':', 1) historian
       LEFT JOIN pgdiode_supervisor.people ON people.name = usename
       LEFT JOIN (SELECT srvname, option_value AS database FROM pg_foreign_server, pg_options_to_table(srvoptions)
                  WHERE option_name = 'dbname') s ON srvname = historian,
       format('role %s in database %s', to_json(coalesce(routes ->> historian, routes ->> 'all historians', '')),
              to_json(coalesce(database, ''))) granted
  WHERE datname = '@' AND client_addr IS NOT NULL AND query <> ''
    AND query <> historian || ': ' || granted || ', logged'
    AND (query <> historian || ': ' || granted OR current_setting('pgdiode.log_readers') = 'statements');

-- Ends those, the sessions of people who were removed, and those that began before their login changed. Returns their
-- processes. A login that is under way shows only later, so call this often, and never in the transaction of the change.
CREATE FUNCTION pgdiode_supervisor.end_revoked_sessions() RETURNS SETOF int
BEGIN ATOMIC
  UPDATE pgdiode_supervisor.changed_logins SET committed_by = now() WHERE committed_by IS NULL;
  WITH expired AS (  -- By then, authentication_timeout has ended every login that began before the change.
    DELETE FROM pgdiode_supervisor.changed_logins WHERE committed_by NOT BETWEEN now() - interval '1 min' AND now()
  ), revoked AS MATERIALIZED (
    SELECT pid FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid
    WHERE NOT rolcanlogin OR EXISTS (
      SELECT FROM pgdiode_supervisor.changed_logins WHERE name = rolname AND backend_start <= committed_by)
    UNION TABLE pgdiode_supervisor.revoked_routes
  )
  SELECT pid FROM revoked WHERE pg_terminate_backend(pid);
END;

-- Ends sessions whose locks keep `waiter` from changing the catalogs: any that holds a catalog's row, one that has
-- been idle for over 5 s, and with `running_too` every other.
CREATE FUNCTION pgdiode_supervisor.end_blockers(waiter int, running_too boolean) RETURNS SETOF name
BEGIN ATOMIC
  WITH blockers AS MATERIALIZED (
    SELECT b.pid, b.usename FROM pg_stat_activity w, pg_stat_activity b
    WHERE w.pid = waiter AND b.pid IN (SELECT unnest(pg_blocking_pids(waiter)))
      AND (running_too OR w.wait_event = 'transactionid' OR b.backend_type = 'autovacuum worker'
           OR b.state LIKE 'idle%' AND b.state_change < now() - interval '5 s')
  )
  SELECT usename FROM blockers WHERE pg_terminate_backend(pid);
END;

CREATE FUNCTION pgdiode_supervisor.temp_schema_pid(oid) RETURNS int
  LANGUAGE c STRICT AS 'pgdiode_hub', 'pgdiode_temp_schema_pid';

-- Ends the sessions whose temporary objects, or parts of them, the open transaction of `changer` has dropped by
-- CASCADE. It holds a lock on each. Call this from another session, which still sees them.
CREATE FUNCTION pgdiode_supervisor.end_dependent_sessions(changer int) RETURNS SETOF name
BEGIN ATOMIC
  WITH dependent AS MATERIALIZED (
    SELECT pid, usename FROM pg_stat_activity WHERE pid <> changer AND pid IN (
      SELECT pgdiode_supervisor.temp_schema_pid(to_regnamespace(o.schema))
      FROM (SELECT coalesce(classid, 'pg_class'::regclass), coalesce(objid, relation) FROM pg_locks l
            WHERE l.pid = changer AND mode = 'AccessExclusiveLock' AND locktype IN ('relation', 'object')
            OFFSET 0) locked (classid, objid),
           pg_identify_object(classid, objid, 0) o)
  )
  SELECT usename FROM dependent WHERE pg_terminate_backend(pid);
END;

-- Each of those historians' state, and whether its tables differ from what the hub last read.
CREATE FUNCTION pgdiode_supervisor.look(historians text[])
RETURNS TABLE (historian text, state text, reason text, changed boolean)
BEGIN ATOMIC
  SELECT historian, said[1], coalesce(said[2], failure), said[3] <> coalesce(digest, '')
  FROM pgdiode.ask_catalogs(format($$SELECT ARRAY[current_setting('pgdiode.state'), current_setting('pgdiode.reason'), %s]::text
                                     FROM (%s) t$$, pgdiode.digest_sql(), pgdiode.tables_sql()), historians)
       LEFT JOIN pgdiode.surveyed USING (historian), CAST(value AS text[]) said;
END;
