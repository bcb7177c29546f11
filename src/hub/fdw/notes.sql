-- Shows the plants' keys and comments on the hub's views. See journal/keys-on-a-hub.md.

-- The historians at which every person has a role. Everybody can read a hub's catalogs, so only these give comments.
CREATE TABLE pgdiode.open_historians (historian text COLLATE "C" PRIMARY KEY);

-- What pgdiode.notes_sql() has found, with the number of plants that have each, of the open ones among those, and of
-- the plants that have its table. A plant that has the table as a partition gives rows, but no notes.
CREATE VIEW pgdiode.plant_notes AS
  SELECT schema_name, table_name, note, min(encoding) AS encoding, sum(plants) AS plants, sum(open_plants) AS open_plants,
         min(all_plants) + (SELECT count(*) FROM pgdiode.partitions WHERE table_key = pgdiode.table_key(schema_name, table_name))
           AS all_plants
  FROM (SELECT schema_name, table_name, notes, encoding, count(*) AS plants, count(o) AS open_plants,
               sum(count(*)) OVER (PARTITION BY schema_name, table_name) AS all_plants
        FROM pgdiode.plant_tables LEFT JOIN pgdiode.open_historians o USING (historian)
        WHERE (schema_name, table_name) NOT IN (SELECT schema_name, table_name FROM pgdiode.families)
        GROUP BY 1, 2, 3, 4) t, jsonb_array_elements(nullif(notes, 'null')) note
  GROUP BY 1, 2, 3;

-- Each plant's table as the hub has it now. `numbers` maps the plants' names of columns to their places.
CREATE VIEW pgdiode.shown_tables AS
  SELECT schema_name, table_name, to_regclass(format('%I.%I', schema_name, table_name))::oid AS shown,
         (SELECT jsonb_object_agg(substr(options[1], length('column_name=') + 1), ordinality + 1)
          FROM unnest(columns) WITH ORDINALITY) AS numbers
  FROM pgdiode.present_definitions;

-- With `historian` first. Null if the hub lacks one of those columns.
CREATE FUNCTION pgdiode.key_of(numbers jsonb, names jsonb) RETURNS int2[] LANGUAGE sql IMMUTABLE RETURN (
  SELECT CASE WHEN every(numbers ? name) THEN 1::int2 || array_agg((numbers ->> name)::int2 ORDER BY place) END
  FROM jsonb_array_elements_text(names) WITH ORDINALITY n (name, place));

-- PostgreSQL lets no view have a key, so each is made for an empty table, and then given to the view in the catalogs.
CREATE TABLE pgdiode.primary_keys (shown oid PRIMARY KEY, key int2[], holder regclass, key_index oid, key_constraint oid);

CREATE PROCEDURE pgdiode.drop_primary_key(old pgdiode.primary_keys) LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM pgdiode.primary_keys WHERE shown = old.shown;
  IF old.holder IS NULL THEN
    RETURN;
  END IF;
  DELETE FROM pg_constraint WHERE contype = 'f' AND conindid = old.key_index;
  UPDATE pg_index SET indrelid = old.holder WHERE indexrelid = old.key_index;
  UPDATE pg_constraint SET (conrelid, connamespace) = (old.holder, 'pgdiode_supervisor'::regnamespace) WHERE oid = old.key_constraint;
  -- Those who use a view that has been set aside may go on grouping by its key, so the two are dropped together.
  IF old.shown IN (SELECT oid FROM pgdiode.set_aside) THEN
    INSERT INTO pg_depend VALUES ('pg_class'::regclass, old.holder, 0, 'pg_class'::regclass, old.shown, 0, 'a');
    RETURN;
  END IF;
  -- This has prepared statements parsed again. A view that is grouped by the key stays, and plant_rules.cc refuses it.
  UPDATE pg_class SET relname = relname WHERE oid = old.shown;
  DELETE FROM pg_depend WHERE (refclassid, refobjid, classid) <> ('pg_constraint'::regclass, old.key_constraint, 'pg_class'::regclass)
    AND (refclassid, refobjid) = ('pg_constraint'::regclass, old.key_constraint);
  EXECUTE format('DROP TABLE %s', old.holder);
END
$$;

CREATE PROCEDURE pgdiode.add_primary_key(shown oid, key int2[]) LANGUAGE plpgsql AS $$
DECLARE
  holder text := 'pgdiode_supervisor.key_' || shown;
  made pg_constraint;
BEGIN
  EXECUTE format('CREATE TABLE %s (%s, PRIMARY KEY (%s)) PARTITION BY LIST (historian)', holder,
    (SELECT string_agg(format('%I %s', pgdiode.hidden_name(attname),
                              CASE WHEN attnum = ANY (key) THEN format_type(atttypid, NULL) ELSE 'bool' END), ', ' ORDER BY attnum)
     FROM pg_attribute WHERE attrelid = shown AND attnum BETWEEN 1 AND (SELECT max(k) FROM unnest(key) k)),
    (SELECT string_agg(quote_ident(pgdiode.hidden_name(attname)), ', ' ORDER BY array_position(key, attnum))
     FROM pg_attribute WHERE attrelid = shown AND attnum = ANY (key)));
  UPDATE pg_constraint SET (conrelid, connamespace, conname) = (
    SELECT oid, relnamespace, relname || '_pkey' FROM pg_class WHERE oid = shown)
  WHERE conrelid = holder::regclass AND contype = 'p' RETURNING * INTO made;
  UPDATE pg_index SET indrelid = shown WHERE indexrelid = made.conindid;
  INSERT INTO pgdiode.primary_keys VALUES (shown, key, holder::regclass, made.conindid, made.oid);
EXCEPTION WHEN undefined_object OR program_limit_exceeded OR too_many_columns THEN
  INSERT INTO pgdiode.primary_keys VALUES (shown, key);  -- The hub cannot compare one of its columns.
END
$$;

-- A key is shown if all the plants with that table have it. Returns the tables whose primary key has changed.
CREATE FUNCTION pgdiode.sync_keys() RETURNS SETOF text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  t record;
BEGIN
  FOR t IN
    SELECT shown, w.key, p AS present, schema_name, table_name
    FROM (SELECT shown, schema_name, table_name, pgdiode.key_of(numbers, note -> 1) AS key
          FROM pgdiode.shown_tables LEFT JOIN (SELECT * FROM pgdiode.plant_notes WHERE note ->> 0 = 'p' AND plants = all_plants) n
               USING (schema_name, table_name) WHERE shown IS NOT NULL) w
         FULL JOIN pgdiode.primary_keys p USING (shown)
    WHERE w.key IS DISTINCT FROM p.key
  LOOP
    CALL pgdiode.drop_primary_key(t.present);
    IF t.key IS NOT NULL THEN
      CALL pgdiode.add_primary_key(t.shown, t.key);
    END IF;
    IF t.table_name IS NOT NULL THEN
      RETURN NEXT format('%I.%I', t.schema_name, t.table_name);
    END IF;
  END LOOP;

  -- A foreign key is only a row of the catalog, which nothing enforces or depends on.
  WITH tables AS MATERIALIZED (TABLE pgdiode.shown_tables), wanted AS (
    SELECT DISTINCT own.shown, own_key, other.shown AS other, other_key, key_constraint
    FROM pgdiode.plant_notes JOIN tables own USING (schema_name, table_name)
         JOIN tables other ON (other.schema_name, other.table_name) = (note ->> 2, note ->> 3)
         JOIN pgdiode.primary_keys k ON k.shown = other.shown,
         pgdiode.key_of(own.numbers, note -> 1) own_key, pgdiode.key_of(other.numbers, note -> 4) other_key
    WHERE note ->> 0 = 'f' AND plants = all_plants AND own_key IS NOT NULL AND other_key @> k.key AND other_key <@ k.key
  ), present AS (
    SELECT oid, conrelid, conkey, confrelid, confkey FROM pg_constraint
    WHERE contype = 'f' AND conindid IN (SELECT key_index FROM pgdiode.primary_keys)
  ), dropped AS (
    DELETE FROM pg_constraint WHERE oid IN (
      SELECT oid FROM present WHERE (conrelid, conkey, confrelid, confkey) NOT IN (SELECT shown, own_key, other, other_key FROM wanted))
  )
  INSERT INTO pg_constraint
    SELECT made.* FROM wanted w JOIN pg_constraint model ON model.oid = key_constraint JOIN pg_class c ON c.oid = w.shown,
         LATERAL (SELECT pg_nextoid('pg_constraint', 'oid', 'pg_constraint_oid_index') WHERE w.shown > 0) new (id),
         jsonb_populate_record(model, jsonb_build_object(
           'oid', id, 'conname', left(relname, 10) || '_' || id || '_fkey', 'connamespace', relnamespace, 'contype', 'f',
           'conrelid', w.shown, 'conkey', own_key, 'confrelid', other, 'confkey', other_key,
           'confupdtype', 'a', 'confdeltype', 'a', 'confmatchtype', 's')) made
    WHERE (w.shown, own_key, other, other_key) NOT IN (SELECT conrelid, conkey, confrelid, confkey FROM present);
END
$$;

-- Null if the hub's encoding cannot hold it.
CREATE FUNCTION pgdiode.text_of(hex text, encoding text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN convert_from(decode(hex, 'hex'), encoding);
EXCEPTION WHEN data_exception OR undefined_function THEN
  RETURN NULL;
END
$$;

-- Each table and column gets the comment that most open plants have. Call it when tables, people or mappings have changed.
CREATE PROCEDURE pgdiode.sync_comments() LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
DECLARE
  c record;
BEGIN
  DELETE FROM pgdiode.open_historians;
  INSERT INTO pgdiode.open_historians
    SELECT historian FROM pgdiode.peoples_roles WHERE plant_role IS NOT NULL
    GROUP BY 1 HAVING sum(cardinality(people)) = (SELECT count(*) FROM pg_roles WHERE rolcanlogin AND NOT rolsuper);
  FOR c IN
    WITH tables AS MATERIALIZED (TABLE pgdiode.shown_tables)
    SELECT shown::regclass, attname, wanted
    FROM (SELECT DISTINCT ON (1, 2) shown, CASE WHEN note -> 1 = 'null' THEN 0 ELSE (numbers ->> (note ->> 1))::int END AS number,
                 pgdiode.text_of(note ->> 2, encoding) AS wanted
          FROM pgdiode.plant_notes JOIN tables USING (schema_name, table_name) WHERE note ->> 0 = 'c' AND open_plants > 0
          ORDER BY 1, 2, open_plants DESC, note) w
         FULL JOIN (SELECT objoid, objsubid, description FROM pg_description
                    WHERE classoid = 'pg_class'::regclass AND objoid IN (SELECT shown FROM tables)) p (shown, number)
           USING (shown, number)
         LEFT JOIN pg_attribute ON (attrelid, attnum) = (shown, number)
    WHERE wanted IS DISTINCT FROM description AND shown IS NOT NULL AND number IS NOT NULL
  LOOP
    EXECUTE format('COMMENT ON %s IS %L', CASE WHEN c.attname IS NULL THEN format('VIEW %s', c.shown)
                                               ELSE format('COLUMN %s.%I', c.shown, c.attname) END, c.wanted);
  END LOOP;
END
$$;

REVOKE ALL ON FUNCTION pgdiode.sync_keys FROM PUBLIC;
