-- Derives the hub's encoding, default collation and settings from the plants'.

-- The arguments of initdb for the plants' commonest default collation. No rows if no plant has answered yet.
-- The encoding is the plants' if they agree, unless `needs_utf8` or it lacks one of `characters`, which are in UTF-8.
CREATE FUNCTION pgdiode.wanted_initdb_arguments(needs_utf8 boolean, characters bytea) RETURNS SETOF text
LANGUAGE plpgsql AS $$
DECLARE
  wanted text := (SELECT CASE WHEN count(DISTINCT e) = 1 AND NOT needs_utf8 THEN min(e) ELSE 'UTF8' END
                  FROM pgdiode.surveyed, jsonb_extract_path_text(database, 'encoding') e);
BEGIN
  BEGIN
    PERFORM convert(characters, 'UTF8', wanted);
  EXCEPTION WHEN data_exception THEN
    wanted := 'UTF8';
  END;
  RETURN QUERY
    SELECT format('--%s=%s',
                  CASE key WHEN 'provider' THEN 'locale-provider' WHEN 'rules' THEN 'icu-rules'
                           WHEN 'locale' THEN CASE options ->> 'provider' WHEN 'icu' THEN 'icu-locale' ELSE 'builtin-locale' END
                           ELSE replace(key, '_', '-') END,
                  CASE WHEN starts_with(key, 'lc_') AND encoding <> wanted AND value NOT IN ('C', 'POSIX')
                       THEN substring(value FROM '^[^.@]*') || '.UTF-8'
                       WHEN starts_with(key, 'lc_') THEN regexp_replace(value, '[.]utf-?8', '.UTF-8', 'i')
                       ELSE value END)
    FROM (SELECT database -> 'collations' -> (database ->> 'collated') AS options, database ->> 'encoding' AS encoding
          FROM pgdiode.surveyed
          ORDER BY count(*) OVER (PARTITION BY database -> 'collated') DESC, historian LIMIT 1) commonest,
         jsonb_each_text(options || jsonb_build_object('encoding', wanted))
    WHERE key IN ('encoding', 'lc_collate', 'lc_ctype', 'locale', 'provider', 'rules')
    ORDER BY key COLLATE "C";
END
$$;

-- Two values of a setting mean the same if this gives the same for both.
CREATE FUNCTION pgdiode.plain_spelling(name text, value text) RETURNS text
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_plain_spelling';
REVOKE ALL ON FUNCTION pgdiode.plain_spelling FROM PUBLIC;

-- Each plant's rules for its time zone, and for those of the mapped roles. See disputed_times.h.
CREATE TABLE pgdiode.plant_zones (name text NOT NULL, offsets text NOT NULL);
CREATE FUNCTION pgdiode.undisputed_time(anyelement) RETURNS anyelement
  LANGUAGE c STABLE STRICT PARALLEL SAFE COST 1 AS 'pgdiode_hub', 'pgdiode_undisputed_time';

CREATE PROCEDURE pgdiode.note_zones() LANGUAGE plpgsql AS $$
DECLARE
  found_zones pgdiode.plant_zones[] := ARRAY(
    SELECT DISTINCT (key, value)::pgdiode.plant_zones
    FROM pgdiode.surveyed, jsonb_each_text(coalesce(nullif(database -> 'zones', 'null'), '{}'))
    WHERE value ~ '^-?[0-9]+(,-?[0-9]+)+$' ORDER BY 1);
BEGIN
  IF found_zones <> ARRAY(SELECT z FROM pgdiode.plant_zones z ORDER BY 1) THEN
    DELETE FROM pgdiode.plant_zones;
    INSERT INTO pgdiode.plant_zones SELECT * FROM unnest(found_zones);
    GRANT USAGE ON SCHEMA pgdiode TO PUBLIC;  -- Any change of a schema makes each session parse its statements again.
  END IF;
END
$$;

-- No hook sees a literal or a parameter before it has become a value, so date_input.cc takes the place of these types' input.
-- Readers must be able to call these, since the planner does so for them.
DO $$
DECLARE
  name name;
BEGIN
  FOREACH name IN ARRAY '{date, timestamp, timestamptz, timetz}'::name[] LOOP
    EXECUTE format($sql$
      CREATE FUNCTION pgdiode.%1$s_in(cstring, oid, int) RETURNS %1$s
        LANGUAGE c STABLE STRICT PARALLEL SAFE AS 'pgdiode_hub', 'pgdiode_date_input';
      UPDATE pg_type SET typinput = 'pgdiode.%1$s_in'::regproc WHERE oid = %1$L::regtype$sql$, name);
  END LOOP;
END
$$;

-- Whether the hub's PostgreSQL takes the value. The session's own stays as it is.
CREATE FUNCTION pgdiode.accepts_setting(name text, value text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config(name, value, true);
  RAISE 'undo';
EXCEPTION WHEN OTHERS THEN
  RETURN SQLSTATE = 'P0001';
END
$$;

-- The plants' schemas that have a table or a stub.
CREATE VIEW pgdiode.plant_schemas AS
  SELECT schema_name FROM pgdiode.plant_tables
  UNION SELECT one ->> 'schema' FROM pgdiode.surveyed, jsonb_array_elements(database -> 'stubs') one;

-- The search path that finds on the hub what `path` finds for that role on a plant. On the hub, "$user" is the person.
CREATE FUNCTION pgdiode.search_path_for(path text, plant_role text, plant_schemas text[]) RETURNS text LANGUAGE sql STABLE RETURN (
  SELECT coalesce(string_agg(CASE WHEN btrim(item, ' "') <> '$user' THEN item
                                  WHEN plant_role = ANY (plant_schemas) THEN quote_ident(plant_role)
                                  WHEN NOT EXISTS (SELECT FROM pg_roles WHERE rolname = ANY (plant_schemas::name[])) THEN item
                             END, ',' ORDER BY place), '')
  FROM string_to_table(path, ',') WITH ORDINALITY items (item, place));

-- The operator's shared views may be in the schema public.
CREATE FUNCTION pgdiode.with_public(path text) RETURNS text LANGUAGE sql STABLE
  RETURN CASE WHEN path ~ '(^|[ ,])public($|[ ,])' THEN path ELSE concat_ws(', ', nullif(path, ''), 'public') END;

-- Each value that a setting has on some plant. The search path is given for each role that is mapped there.
CREATE VIEW pgdiode.found_settings AS
  SELECT key, value FROM pgdiode.surveyed, jsonb_each_text(database -> 'settings') WHERE key <> 'search_path'
  UNION
  SELECT 'search_path', btrim(pgdiode.search_path_for(path, plant_role, ARRAY(TABLE pgdiode.plant_schemas)))
  FROM (SELECT DISTINCT database #>> '{settings, search_path}' AS path, option_value AS plant_role
        FROM pgdiode.surveyed, unnest(ARRAY[historian, 'all historians']) server
             JOIN pg_user_mappings ON srvname = server, pg_options_to_table(umoptions)) paths;

-- A table's name that `path` finds in different schemas on different plants, or null. On the hub it would lack some plants.
CREATE FUNCTION pgdiode.ambiguous_name(path text) RETURNS text LANGUAGE sql STABLE RETURN (
  SELECT table_name
  FROM (SELECT DISTINCT ON (table_name, historian) table_name, schema_name
        FROM string_to_table(path, ',') WITH ORDINALITY items (item, place)
             JOIN pgdiode.plant_tables ON schema_name = CASE WHEN strpos(item, '"') = 0 THEN lower(btrim(item) COLLATE "C")
                                                             ELSE replace(btrim(item, ' "'), '""', '"') END
        ORDER BY table_name, historian, place) found
  GROUP BY table_name HAVING min(schema_name) <> max(schema_name) ORDER BY table_name LIMIT 1);

-- As of the last sync_tables(). A fault says why the hub cannot follow the plants, and is empty if it can.
CREATE TABLE pgdiode.plant_settings (name text, value text, fault text);
GRANT SELECT ON pgdiode.plant_settings TO PUBLIC;

CREATE PROCEDURE pgdiode.derive_settings() LANGUAGE sql BEGIN ATOMIC
  DELETE FROM pgdiode.plant_settings;
  INSERT INTO pgdiode.plant_settings
    SELECT key, CASE key WHEN 'search_path' THEN pgdiode.with_public(value) ELSE value END,
           CASE WHEN meanings > 1 THEN 'the plants have ' || all_values
                WHEN key = 'search_path' AND pgdiode.ambiguous_name(value) IS NOT NULL
                THEN format('the plants find %I in different schemas', pgdiode.ambiguous_name(value))
                WHEN NOT pgdiode.accepts_setting(key, value) THEN format('the hub lacks the plants'' %L', value)
                ELSE '' END
    FROM (SELECT key, min(value COLLATE "C") AS value,
                 count(DISTINCT CASE key WHEN 'search_path' THEN replace(replace(value, ', ', ','), '"$user",', '')
                                         ELSE pgdiode.plain_spelling(key, value) END) AS meanings,
                 string_agg(DISTINCT quote_literal(value) COLLATE "C", ' or ') AS all_values
          FROM pgdiode.found_settings WHERE key = ANY (pgdiode.followed_settings()) GROUP BY key) s
    -- If no two tables on these paths share a name, the wrong search path finds no table, and never the wrong one.
    WHERE key <> 'search_path' OR meanings = 1
       OR EXISTS (SELECT FROM pgdiode.plant_tables
                  WHERE schema_name !~ '^[a-z0-9_]+$' OR schema_name::name IN (SELECT rolname FROM pg_roles)
                     OR schema_name = ANY (regexp_split_to_array(lower(all_values) || ' public', '[^a-z0-9_]+'))
                  GROUP BY table_name HAVING min(schema_name) <> max(schema_name));
END;
