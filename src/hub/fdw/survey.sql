-- Reads the plants' catalogs.

-- Runs a query of one text column on those historians, or on all, with pg_catalog as the search path.
-- A stale mirror may answer. A historian that does not answer gives one row, with the failure.
CREATE FUNCTION pgdiode.ask(query text, historians text[]) RETURNS TABLE (historian text, value text, failure text)
  LANGUAGE c AS 'pgdiode_hub', 'pgdiode_ask';
REVOKE ALL ON FUNCTION pgdiode.ask FROM PUBLIC;

CREATE FUNCTION pgdiode.stand_ins_sql() RETURNS text LANGUAGE c IMMUTABLE AS 'pgdiode_hub', 'pgdiode_stand_ins_sql';
CREATE FUNCTION pgdiode.cure_for_hidden_catalogs() RETURNS text
  LANGUAGE c IMMUTABLE AS 'pgdiode_hub', 'pgdiode_cure_for_hidden_catalogs';
-- As ask(), with assumptions.cc's stand-ins for the catalogs that a plant hides.
CREATE FUNCTION pgdiode.ask_catalogs(query text, historians text[]) RETURNS TABLE (historian text, value text, failure text)
BEGIN ATOMIC
  WITH plants AS MATERIALIZED (SELECT * FROM pgdiode.ask(pgdiode.stand_ins_sql(), historians))
  SELECT * FROM plants WHERE failure IS NOT NULL
  UNION ALL
  SELECT answers.* FROM (SELECT value, array_agg(historian) FROM plants WHERE failure IS NULL GROUP BY 1) alike (stand_ins, names),
                        pgdiode.ask(concat(stand_ins, query), names) answers;
END;
REVOKE ALL ON FUNCTION pgdiode.ask_catalogs FROM PUBLIC;

-- Describes each collation by all that decides what it does, since names differ between servers: the provider, the
-- locales of its order and of its letters, its rules, and the library's version. rules_of() adds the encoding.
-- `options` are those of CREATE COLLATION. Rows are read as JSON, since each version has other columns in these catalogs.
CREATE FUNCTION pgdiode.collations_sql() RETURNS text LANGUAGE sql IMMUTABLE RETURN $$
  SELECT c.oid, c.collencoding, options,
         concat(ordering, ' with the letters of ' || nullif(letters, ordering),
                CASE WHEN NOT collisdeterministic THEN ' nondeterministic' END) COLLATE "C" AS description
  FROM pg_collation c,
       LATERAL (SELECT CASE collprovider WHEN 'd' THEN to_jsonb(d) ELSE to_jsonb(c) END
                FROM pg_database d WHERE datname = current_database() OFFSET 0) source (j),
       jsonb_strip_nulls(jsonb_build_object(
         'provider', CASE coalesce(j ->> 'collprovider', j ->> 'datlocprovider')
                       WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
         'locale', coalesce(j ->> 'colllocale', j ->> 'colliculocale', j ->> 'datlocale', j ->> 'daticulocale',
                            CASE collprovider WHEN 'i' THEN j ->> 'collcollate' END),
         'lc_collate', coalesce(j ->> 'collcollate', j ->> 'datcollate'),
         'lc_ctype', coalesce(j ->> 'collctype', j ->> 'datctype'),
         'rules', coalesce(j ->> 'collicurules', j ->> 'daticurules'))) options,
       jsonb_to_record(options) AS o (provider text, locale text, lc_collate text, lc_ctype text, rules text),
       LATERAL (
         SELECT min(said) FILTER (WHERE orders), min(said) FILTER (WHERE NOT orders)
         FROM (VALUES (true, coalesce(locale, lc_collate)), (false, coalesce(locale, lc_ctype))) part (orders, spelt),
              regexp_replace(lower(spelt COLLATE "C"), '[.][^@]*|@euro', '', 'g') place,
              concat(CASE
                WHEN provider = 'icu' THEN concat_ws(' ', provider, replace(place, '_', '-'), rules,
                                                     coalesce(pg_collation_actual_version(c.oid), j ->> 'datcollversion'))
                WHEN spelt IN ('C', 'POSIX') OR orders AND (provider = 'builtin' OR place = 'c') THEN 'C'
                WHEN provider = 'builtin' OR place = 'c' THEN provider || ' ' || place || '.utf8'
                -- All of the C library's locales have its version. Before 16, the default collation does not tell it.
                ELSE concat_ws(' ', provider, place, coalesce(
                  (SELECT pg_collation_actual_version(oid) FROM pg_collation
                   WHERE collprovider = 'c' AND collversion IS NOT NULL LIMIT 1), j ->> 'datcollversion')) END) said
       ) described (ordering, letters)
$$;

CREATE FUNCTION pgdiode.followed_settings() RETURNS text[] LANGUAGE sql STABLE
  RETURN string_to_array(current_setting('pgdiode.followed_settings'), ',');

-- The followed settings that the plant has given the mapped roles, or all roles. Each is an array of the role, the name,
-- the value, and whether it is for this database alone.
CREATE FUNCTION pgdiode.role_settings_sql() RETURNS text LANGUAGE sql STABLE
RETURN pgdiode.unless_hidden_sql('pg_db_role_setting', format($$
  SELECT ARRAY[role, name, substr(line, length(name) + 2), (setdatabase <> 0)::text]::text
  FROM pg_db_role_setting, unnest(setconfig) line, split_part(line, '=', 1) name,
       concat(pg_get_userbyid(nullif(setrole, 0))) role
  WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND (setrole = 0 OR convert_to('user=' || role, 'SQL_ASCII') = ANY (%L))
    AND name = ANY (%L) AND octet_length(line) < 900$$,
  ARRAY(SELECT DISTINCT convert_to(unnest(umoptions), 'SQL_ASCII') FROM pg_user_mapping), pgdiode.followed_settings()));

-- What each plant had when it last answered.
CREATE TABLE pgdiode.surveyed (historian text COLLATE "C" PRIMARY KEY, digest text NOT NULL, database jsonb NOT NULL);
CREATE TABLE pgdiode.plant_tables (
  historian text COLLATE "C" REFERENCES pgdiode.surveyed ON DELETE CASCADE,
  schema_name text COLLATE "C",
  table_name text COLLATE "C",
  encoding text NOT NULL,
  columns jsonb NOT NULL,
  notes jsonb,  -- As notes_sql() gives them.
  PRIMARY KEY (historian, schema_name, table_name)
);

-- Each list of columns that a family's members have on a plant.
CREATE TABLE pgdiode.plant_members (
  historian text COLLATE "C" REFERENCES pgdiode.surveyed ON DELETE CASCADE,
  family text COLLATE "C",
  encoding text NOT NULL,
  columns jsonb NOT NULL
);
-- What the hub's tables are derived from. A family hides a plant's table of its name.
CREATE VIEW pgdiode.tables_and_members AS
  SELECT historian, schema_name, table_name, encoding, columns FROM pgdiode.plant_tables
  WHERE (schema_name, table_name) NOT IN (SELECT schema_name, table_name FROM pgdiode.families)
  UNION ALL
  SELECT historian, schema_name, table_name, encoding, columns
  FROM pgdiode.plant_members JOIN pgdiode.families ON family = pgdiode.family_key(schema_name, table_name);

-- A plant may have as a partition what another has as a table. The survey asks for just those partitions, by keys
-- that every encoding can hold.
CREATE FUNCTION pgdiode.table_key(schema_name text, table_name text) RETURNS text LANGUAGE sql STABLE
  RETURN encode(convert_to(schema_name || '/' || table_name, 'UTF8'), 'hex');
CREATE FUNCTION pgdiode.keys_of_lacked_tables() RETURNS text[] LANGUAGE sql STABLE RETURN ARRAY(
  SELECT pgdiode.table_key(schema_name, table_name) FROM pgdiode.plant_tables
  GROUP BY schema_name, table_name HAVING count(*) < (SELECT count(*) FROM pgdiode.surveyed));

-- A query of JSON arrays, each of a table's OID and then one of these:
--   'p', the columns of its primary key, if all the table's rows obey that, as TimescaleDB's chunks do
--   'f', the columns of a foreign key, and the schema, table and columns that they refer to
--   'c', a column or null, and the start of a comment that any role may read, in hexadecimal, since it need not be valid text
CREATE FUNCTION pgdiode.notes_sql() RETURNS text LANGUAGE sql STABLE RETURN format('(%s) UNION ALL (%s)',
  pgdiode.unless_hidden_sql('pg_constraint', $$
    SELECT note FROM pg_constraint LEFT JOIN pg_class c ON c.oid = confrelid LEFT JOIN pg_namespace n ON n.oid = relnamespace,
      CAST(jsonb_build_array(
        conrelid, contype,
        ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey) ORDER BY array_position(conkey, attnum)),
        nspname, relname,
        ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = confrelid AND attnum = ANY (confkey) ORDER BY array_position(confkey, attnum))
      ) AS text) note
    WHERE conrelid >= 16384 AND conparentid = 0 AND octet_length(note) < 2000
      AND (contype = 'f' OR contype = 'p' AND NOT condeferrable AND conrelid NOT IN (
             SELECT inhparent FROM pg_inherits JOIN pg_class heir ON heir.oid = inhrelid
             WHERE NOT heir.relispartition AND heir.relname !~ '_[0-9]+_chunk$'))$$),
  pgdiode.unless_hidden_sql('pg_description', $$
    SELECT jsonb_build_array(objoid, 'c', attname, encode(convert_to(
      CASE WHEN octet_length(description) <= 800 THEN description ELSE left(description, 195) || '...' END, 'SQL_ASCII'), 'hex'))::text
    FROM pg_description LEFT JOIN pg_attribute ON attrelid = objoid AND attnum = objsubid
    WHERE classoid = 'pg_class'::regclass AND objoid >= 16384 AND has_table_privilege('public', 'pg_description', 'SELECT')$$));

-- Gives each table and view as a row of pgdiode.plant_tables, in JSON. A domain counts as its base type.
-- Rows with a family's key are those of pgdiode.plant_members. One more row, with neither, describes the database.
-- A type that is not built in has the OID 0, since its own may be that of another type on the hub.
CREATE FUNCTION pgdiode.tables_sql() RETURNS text LANGUAGE sql STABLE RETURN $$
  WITH RECURSIVE domains (oid, base, typmod) AS (
    SELECT d.oid, d.typbasetype, d.typtypmod
    FROM pg_type d JOIN pg_type b ON b.oid = d.typbasetype WHERE b.typtype <> 'd'
    UNION ALL
    SELECT d.oid, base, typmod FROM pg_type d JOIN domains ON domains.oid = d.typbasetype
  ), members (oid, family) AS ($$ || pgdiode.all_members_sql() || $$
  ), tables AS (
    SELECT c.oid, nspname, relname, NULL AS family FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT relispartition
      AND nspname !~ '^(pg_|_timescaledb_|timescaledb_(information|experimental)$|information_schema$)'
      AND NOT (relname ~ '_[0-9]+_chunk$' AND c.oid IN (SELECT inhrelid FROM pg_inherits))
    UNION ALL
    SELECT oid, NULL, NULL, family FROM members
  ), attributes AS NOT MATERIALIZED (
    SELECT attrelid, attnum, attname, coalesce(base, atttypid) AS type, coalesce(typmod, atttypmod) AS typmod, attcollation
    FROM pg_attribute LEFT JOIN domains ON domains.oid = atttypid WHERE attnum > 0 AND NOT attisdropped
  ), columns AS (
    SELECT * FROM attributes WHERE attrelid IN (SELECT oid FROM tables)
  ), composites (type, is_array, relation) AS (
    SELECT t.oid, t.typelem <> 0, e.typrelid
    FROM pg_type t LEFT JOIN domains ON domains.oid = t.typelem
         JOIN pg_type e ON e.oid = coalesce(base, nullif(t.typelem, 0), t.oid)
    WHERE e.typtype = 'c' AND t.oid = ANY (ARRAY(SELECT DISTINCT type FROM columns))
  ), fields AS (
    SELECT * FROM attributes WHERE attrelid = ANY (ARRAY(SELECT relation FROM composites))
  ), notes AS MATERIALIZED (
    SELECT (word::jsonb ->> 0)::oid AS noted, jsonb_agg(word::jsonb - 0 ORDER BY word COLLATE "C") AS notes
    FROM ($$ || pgdiode.notes_sql() || $$) words GROUP BY 1
  ), collations AS MATERIALIZED (
    $$ || pgdiode.collations_sql() || $$
    WHERE c.oid = ANY (ARRAY(SELECT attcollation FROM columns UNION SELECT attcollation FROM fields
                            UNION SELECT attcollation FROM pg_attribute WHERE attrelid = ANY (ARRAY(
                              SELECT (SELECT typrelid FROM pg_type WHERE oid = coalesce(base, prorettype))
                              FROM pg_proc LEFT JOIN domains ON domains.oid = prorettype WHERE pg_proc.oid >= 16384))
                            UNION SELECT typcollation FROM pg_type WHERE oid >= 16384 AND typtype = 'd'
                            UNION VALUES ('"C"'::regcollation::oid), ('"default"'::regcollation::oid)))
  )
  SELECT DISTINCT jsonb_build_object(
    'schema_name', nspname, 'table_name', relname, 'family', family, 'encoding', getdatabaseencoding(), 'notes', notes,
    'columns', coalesce(jsonb_agg(jsonb_build_object(
      'name', attname, 'type', CASE WHEN type < 10000 THEN type ELSE 0 END, 'typmod', typmod,
      'type_name', format_type(type, typmod), 'collated', description,
      'collation_name', (SELECT collname FROM pg_collation WHERE oid = columns.attcollation),
      'labels', (SELECT jsonb_agg(enumlabel ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = type),
      'composite', (
        SELECT jsonb_build_object('is_array', is_array, 'fields', ARRAY(
          SELECT jsonb_build_object('name', f.attname, 'type', CASE WHEN f.type < 10000 THEN f.type ELSE 0 END,
                                    'typmod', f.typmod, 'collated', c.description)
          FROM fields f LEFT JOIN collations c ON c.oid = f.attcollation WHERE f.attrelid = relation ORDER BY f.attnum))
        FROM composites WHERE composites.type = columns.type)
    ) ORDER BY attnum) FILTER (WHERE attnum IS NOT NULL), '[]'))::text COLLATE "C" AS definition
  FROM tables LEFT JOIN columns ON attrelid = tables.oid LEFT JOIN collations ON collations.oid = attcollation
       LEFT JOIN notes ON noted = tables.oid AND family IS NULL
  GROUP BY tables.oid, nspname, relname, family, notes
  UNION ALL
  SELECT (($$ || pgdiode.stubs_sql() || $$) || jsonb_build_object(
    'encoding', getdatabaseencoding(),
    'collated', (SELECT description FROM collations WHERE oid = '"default"'::regcollation),
    'collations', (SELECT jsonb_object_agg(description, options ORDER BY oid DESC) FROM collations),
    -- The settings below are those of a session that may have begun before these changed.
    'login_settings', coalesce(($$ || pgdiode.unless_hidden_sql('pg_db_role_setting', $$
      SELECT encode(sha256(convert_to(concat(string_agg(s::text, '' ORDER BY setdatabase, setrole)), 'SQL_ASCII')), 'hex')
      FROM pg_db_role_setting s WHERE setrole = 0 OR pg_get_userbyid(setrole) = session_user$$) || $$), 'hidden'),
    'role', session_user,
    'members_of_own_types', ARRAY(
      SELECT DISTINCT jsonb_build_array(family, nspname, relname)
      FROM members JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
      WHERE c.oid IN (SELECT attrelid FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384) ORDER BY 1),
    'hides_catalogs', ($$ || pgdiode.stand_ins_sql() || $$) <> '',
    'partitions', ARRAY(SELECT name FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
                                         encode(convert_to(nspname || '/' || relname, 'UTF8'), 'hex') name
                        WHERE relispartition AND relkind IN ('r', 'p', 'f')
                          AND name = ANY ($$ || quote_literal(pgdiode.keys_of_lacked_tables()) || $$::text[]) ORDER BY 1),
    'role_settings', ARRAY($$ || pgdiode.role_settings_sql() || $$),
    -- A mirror shows the rules of the zone that this setting names. One of 0.6.0 lacks the setting.
    'zones', (SELECT jsonb_object_agg(name, set_config('pgdiode.zone_offsets', name, true) ORDER BY name)
              FROM (SELECT current_setting('TimeZone')
                    UNION SELECT (word::text[])[3] FROM ($$ || pgdiode.role_settings_sql() || $$) w
                          WHERE (word::text[])[2] = 'TimeZone') z (name)
              WHERE current_setting('pgdiode.zone_offsets', true) IS NOT NULL),
    -- A plant may hide pg_settings too. The session's own search path shows while it is reset.
    'settings', (SELECT jsonb_object_agg(name, CASE name WHEN 'search_path'
                   THEN (ARRAY[set_config(name, NULL, true), set_config(name, 'pg_catalog', true)])[1]
                   ELSE current_setting(name) END)
                 FROM unnest($$ || quote_literal(pgdiode.followed_settings()) || $$::text[]) name)))::text
$$;

-- An aggregate over the rows of tables_sql(). It changes with a table or a column, and not with a partition.
CREATE FUNCTION pgdiode.digest_sql() RETURNS text LANGUAGE sql IMMUTABLE RETURN $$
  encode(sha256(string_agg(sha256(convert_to(definition, 'UTF8')), '' ORDER BY sha256(convert_to(definition, 'UTF8')))), 'hex')
$$;

-- Tables as a plant once had them, while it lacks one of those columns and another plant has it.
CREATE TABLE pgdiode.former_tables (
  historian text COLLATE "C", schema_name text COLLATE "C", table_name text COLLATE "C", column_names jsonb
);
CREATE INDEX ON pgdiode.former_tables (schema_name, table_name);
CREATE VIEW pgdiode.current_tables AS
  SELECT historian, schema_name, table_name, jsonb_path_query_array(columns, '$[*].name') AS column_names
  FROM pgdiode.plant_tables;

-- The tables whose history any mirror of a historian keeps. With pgdiode.history on, the others must not pass off
-- today's rows of those for all. history.cc names them to each mirror.
CREATE TABLE pgdiode.kept_tables (historian text COLLATE "C", table_name text COLLATE "C");
CREATE FUNCTION pgdiode.ask_kept_tables() RETURNS TABLE (historian text, names text)
  LANGUAGE c AS 'pgdiode_hub', 'pgdiode_ask_kept_tables';
REVOKE ALL ON FUNCTION pgdiode.ask_kept_tables FROM PUBLIC;

-- Returns whether it has found a change. A name stays until all of its historian's mirrors have answered without it.
CREATE FUNCTION pgdiode.survey_kept_tables() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  changed boolean;
  wanted text;
BEGIN
  BEGIN
    -- One historian's mirrors tell each other.
    WITH answers AS MATERIALIZED (SELECT * FROM pgdiode.ask_kept_tables() WHERE (
      SELECT count(*) > 1 FROM pg_foreign_server JOIN pg_foreign_data_wrapper w ON w.oid = srvfdw
      WHERE fdwname = 'pgdiode' AND srvname <> 'all historians')
    ), kept AS (
      SELECT historian COLLATE "C", jsonb_array_elements_text(names::jsonb) COLLATE "C" FROM answers
      UNION SELECT * FROM pgdiode.kept_tables WHERE historian IN (SELECT historian FROM answers WHERE names IS NULL)
    ), gone AS (
      DELETE FROM pgdiode.kept_tables WHERE (historian, table_name) NOT IN (TABLE kept) RETURNING true
    ), added AS (
      INSERT INTO pgdiode.kept_tables TABLE kept EXCEPT TABLE pgdiode.kept_tables RETURNING true
    )
    SELECT EXISTS (TABLE gone) OR EXISTS (TABLE added) INTO changed;
  EXCEPTION WHEN query_canceled THEN  -- One process of a mirror may be frozen.
    changed := false;
  END;
  wanted := 'kept_tables=' || to_json(ARRAY(SELECT DISTINCT table_name FROM pgdiode.kept_tables ORDER BY 1));
  IF (SELECT wanted <> ALL (srvoptions) FROM pg_foreign_server WHERE srvname = 'all historians') THEN
    EXECUTE 'ALTER SERVER "all historians" ' || pgdiode.options_sql(ARRAY[wanted], 'SET');
  END IF;
  RETURN changed;
END
$$;

-- The supervisor keeps this text, and gives it to the next database before that asks any plant. So a hub that starts
-- while a historian is down has its tables.
CREATE VIEW pgdiode.last_survey AS SELECT json_build_object(
  'databases', ARRAY(SELECT s FROM pgdiode.surveyed s),
  'tables', ARRAY(SELECT t FROM (SELECT array_agg(historian) AS historians, schema_name, table_name, encoding, columns, notes
                                 FROM pgdiode.plant_tables GROUP BY 2, 3, 4, 5, 6) t),
  'members', ARRAY(SELECT t FROM (SELECT array_agg(historian) AS historians, family, encoding, columns
                                  FROM pgdiode.plant_members GROUP BY 2, 3, 4) t),
  'kept', ARRAY(SELECT k FROM pgdiode.kept_tables k),
  'lost', ARRAY(SELECT t FROM (SELECT array_agg(historian) AS historians, schema_name, table_name, column_names
                               FROM pgdiode.former_tables GROUP BY 2, 3, 4) t))::text;
-- It also takes the known-tables.json of 0.5.1, which counted a table as lost for one day.
CREATE PROCEDURE pgdiode.recall_survey(known json)
BEGIN ATOMIC
  INSERT INTO pgdiode.surveyed SELECT * FROM json_populate_recordset(NULL::pgdiode.surveyed, known -> 'databases');
  INSERT INTO pgdiode.plant_tables
    SELECT unnest(historians), schema_name, table_name, encoding, columns, notes FROM json_to_recordset(known -> 'tables')
      AS (historians text[], schema_name text, table_name text, encoding text, columns jsonb, notes jsonb);
  INSERT INTO pgdiode.plant_members
    SELECT unnest(historians), family, encoding, columns FROM json_to_recordset(known -> 'members')
      AS (historians text[], family text, encoding text, columns jsonb);
  INSERT INTO pgdiode.kept_tables SELECT * FROM json_populate_recordset(NULL::pgdiode.kept_tables, known -> 'kept');
  INSERT INTO pgdiode.former_tables
    SELECT unnest(historians), schema_name, table_name, column_names FROM json_to_recordset(known -> 'lost')
      AS (historians text[], schema_name text, table_name text, column_names jsonb, lost_at timestamptz)
    WHERE (lost_at < now() - interval '24 h') IS NOT TRUE;
END;

-- Refreshes those tables. Returns the historians that did not answer, whose rows stay as they were.
CREATE FUNCTION pgdiode.survey(historians text[]) RETURNS TABLE (historian text, failure text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  answer jsonb;  -- The digest and the tables, from one snapshot.
BEGIN
  DELETE FROM pgdiode.surveyed s WHERE s.historian NOT IN (
    SELECT srvname FROM pg_foreign_server JOIN pg_foreign_data_wrapper w ON w.oid = srvfdw WHERE fdwname = 'pgdiode');
  FOR historian, answer, failure IN
    SELECT * FROM pgdiode.ask_catalogs(
      format('SELECT json_build_array(%s, coalesce(json_agg(definition::json), ''[]''))::text FROM (%s) t',
             pgdiode.digest_sql(), pgdiode.tables_sql()), historians)
  LOOP
    IF failure IS NOT NULL THEN
      RETURN NEXT;
      CONTINUE;
    END IF;
    INSERT INTO pgdiode.former_tables SELECT * FROM pgdiode.current_tables c WHERE c.historian = survey.historian;
    DELETE FROM pgdiode.surveyed s WHERE s.historian = survey.historian;
    INSERT INTO pgdiode.surveyed
      SELECT survey.historian, answer ->> 0, d FROM jsonb_array_elements(answer -> 1) d WHERE NOT d ? 'table_name';
    INSERT INTO pgdiode.plant_tables
      SELECT survey.historian, schema_name, table_name, encoding, columns, notes
      FROM jsonb_populate_recordset(NULL::pgdiode.plant_tables, answer -> 1) WHERE table_name IS NOT NULL;
    INSERT INTO pgdiode.plant_members
      SELECT survey.historian, family, encoding, columns
      FROM jsonb_populate_recordset(NULL::pgdiode.plant_members, answer -> 1) WHERE family IS NOT NULL;
  END LOOP;
  DELETE FROM pgdiode.former_tables f WHERE f.historian NOT IN (SELECT srvname FROM pg_foreign_server);
  DELETE FROM pgdiode.former_tables f USING pgdiode.current_tables c
  WHERE (f.historian, f.schema_name, f.table_name) = (c.historian, c.schema_name, c.table_name)
    AND f.column_names <@ c.column_names;
  DELETE FROM pgdiode.former_tables f WHERE NOT EXISTS (
    SELECT FROM pgdiode.current_tables other LEFT JOIN pgdiode.current_tables own
           ON (own.historian, own.schema_name, own.table_name) = (f.historian, f.schema_name, f.table_name),
         jsonb_array_elements_text(f.column_names) lost
    WHERE (other.schema_name, other.table_name) = (f.schema_name, f.table_name)
      AND other.column_names ? lost AND (own.column_names ? lost) IS NOT TRUE);
END
$$;
