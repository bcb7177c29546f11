-- Derives the foreign tables' definitions from pgdiode.tables_and_members.

-- The one of these base types of the plants that holds the values of all, as the hub reads them. Or null.
CREATE FUNCTION pgdiode.widest_type(oid[]) RETURNS oid
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_widest_type';

-- Plants whose table is the same share these rows.
CREATE VIEW pgdiode.plant_columns AS
  SELECT schema_name, table_name, historians, encoding, c.*
  FROM (SELECT schema_name, table_name, columns, encoding, array_agg(historian) AS historians
        FROM pgdiode.tables_and_members GROUP BY 1, 2, 3, 4) t,
       ROWS FROM (jsonb_to_recordset(columns)
                  AS (name text COLLATE "C", type oid, typmod int, type_name text, collated text COLLATE "C",
                      labels text[], composite jsonb, collation_name text COLLATE "C"))
         WITH ORDINALITY c (plant_name, type, typmod, type_name, collated, labels, composite, collation_name, place);

-- The servers' option may_lack, as patterns for ILIKE. That of a column is null for a table.
CREATE TABLE pgdiode.may_lack (schema_pattern text, table_pattern text, column_pattern text, historians text[]);
CREATE FUNCTION pgdiode.excused_at(schema_name text, table_name text, column_name text) RETURNS SETOF text
LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT unnest(historians) FROM pgdiode.may_lack
  WHERE schema_name COLLATE "C" ILIKE schema_pattern AND table_name COLLATE "C" ILIKE table_pattern
    AND coalesce(column_name COLLATE "C" ILIKE column_pattern, column_name IS NULL AND column_pattern IS NULL);
END;

-- The tables that a historian has as partitions. It is asked for them, whatever may_lack lists.
CREATE TABLE pgdiode.partitions (table_key text COLLATE "C", historian text COLLATE "C", PRIMARY KEY (table_key, historian));

CREATE PROCEDURE pgdiode.read_may_lack()
BEGIN ATOMIC
  DELETE FROM pgdiode.partitions;
  INSERT INTO pgdiode.partitions SELECT DISTINCT jsonb_array_elements_text(database -> 'partitions'), historian FROM pgdiode.surveyed;
  DELETE FROM pgdiode.may_lack;
  INSERT INTO pgdiode.may_lack
    SELECT parts[1], parts[2], parts[3], array_agg(srvname::text)
    FROM pg_foreign_server, pg_options_to_table(srvoptions),
         jsonb_array_elements_text(CASE option_name WHEN 'may_lack' THEN option_value END::jsonb) name,
         string_to_array(replace(regexp_replace(name, '[%_\\]', '\\\&', 'g'), '*', '%'), '.') parts
    GROUP BY parts;
END;

-- Sorts the historians that are without a table, or have it without a column. Those of `absent_at` give no rows or
-- nulls. Unless they are in `excused_at` too, that serves only to show a column that they have yet to add. Those of
-- `missing_at` are asked for it, so the query fails. A family's members come and go, so it is excused in advance.
CREATE FUNCTION pgdiode.lacks(without text[], schema_name text, table_name text, column_name text,
                              OUT absent_at text[], OUT excused_at text[], OUT missing_at text[])
LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT coalesce(array_agg(h ORDER BY h) FILTER (WHERE h = ANY (without) AND (excused OR awaited)), '{}'),
         coalesce(array_agg(h ORDER BY h) FILTER (WHERE excused), '{}'),
         coalesce(array_agg(h ORDER BY h) FILTER (WHERE h = ANY (without) AND NOT excused AND NOT awaited), '{}')
  FROM (SELECT h COLLATE "C", h IN (SELECT pgdiode.excused_at($2, $3, $4) EXCEPT
                                    SELECT historian FROM pgdiode.partitions WHERE table_key = pgdiode.table_key($2, $3)) AS excused,
               $4 IS NOT NULL AND (is_family OR h NOT IN (
                 SELECT historian FROM pgdiode.former_tables f
                 WHERE (f.schema_name, f.table_name) = ($2, $3) AND column_names ? $4)) AS awaited
        FROM (SELECT EXISTS (SELECT FROM pgdiode.families f WHERE (f.schema_name, f.table_name) = ($2, $3))) f (is_family),
             unnest(CASE WHEN is_family THEN ARRAY(SELECT historian FROM pgdiode.surveyed) ELSE without END) h) sorted;
END;

CREATE AGGREGATE pgdiode.array_cat_agg(anycompatiblearray) (SFUNC = array_cat, STYPE = anycompatiblearray);

-- Of a JSON array of enums' labels, those that include all the others in their order. Or null.
CREATE FUNCTION pgdiode.widest_labels(enums jsonb) RETURNS text[] LANGUAGE sql IMMUTABLE STRICT RETURN (
  WITH lists (labels) AS (SELECT ARRAY(SELECT jsonb_array_elements_text(e)) FROM jsonb_array_elements(enums) e)
  SELECT labels FROM lists wide WHERE NOT EXISTS (
    SELECT FROM lists other
    WHERE other.labels <> ARRAY(SELECT l FROM unnest(wide.labels) l WHERE l = ANY (other.labels)))
  LIMIT 1);

-- The plants' enums are one family if they have the same name, or stand in the same column, or have the same labels
-- while no plant has both. A family is one type, whose name does not change with its labels.
-- Only if its labels conflict does each column get a type for its own.
CREATE VIEW pgdiode.wanted_enums AS
  WITH RECURSIVE columns AS (
    SELECT schema_name, table_name, plant_name, array_agg(DISTINCT type_name COLLATE "C") AS type_names,
           jsonb_agg(DISTINCT labels) AS enums
    FROM pgdiode.plant_columns GROUP BY 1, 2, 3 HAVING every(labels IS NOT NULL)
  ), named AS (
    SELECT type_name COLLATE "C", pgdiode.widest_labels(jsonb_agg(DISTINCT labels)) AS labels,
           pgdiode.array_cat_agg(DISTINCT historians) AS historians
    FROM pgdiode.plant_columns WHERE labels IS NOT NULL GROUP BY 1
  ), links AS (
    SELECT type_name, other FROM columns, unnest(type_names) type_name, unnest(type_names) other
    UNION SELECT a.type_name, b.type_name FROM named a JOIN named b USING (labels) WHERE NOT a.historians && b.historians
  ), kin AS (
    TABLE links UNION SELECT kin.type_name, links.other FROM kin JOIN links ON links.type_name = kin.other
  ), members AS (
    SELECT columns.*, family
    FROM columns JOIN (SELECT type_name, min(other) AS family FROM kin GROUP BY 1) f ON type_name = type_names[1]
  ), families AS (
    SELECT family, pgdiode.widest_labels(jsonb_agg(DISTINCT one)) AS shared
    FROM members, jsonb_array_elements(enums) one GROUP BY 1
  )
  SELECT schema_name, table_name, plant_name, labels,
         ARRAY(SELECT l FROM unnest(labels) l
               WHERE (SELECT every(one ? l) FROM jsonb_array_elements(enums) one)) AS common_labels,
         'enum_' || left(encode(sha256(convert_to(CASE WHEN shared IS NULL THEN labels::text ELSE family END, 'UTF8')),
                                'hex'), 32) AS enum_name
  FROM members JOIN families USING (family), coalesce(shared, pgdiode.widest_labels(enums)) labels
  WHERE labels IS NOT NULL;

CREATE VIEW pgdiode.present_enums AS
  SELECT oid AS enum_type, typname::text AS enum_name,
         ARRAY(SELECT enumlabel::text COLLATE "default" FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder) AS present_labels
  FROM pg_type t
  WHERE typnamespace = 'pgdiode'::regnamespace AND typtype = 'e';

-- Each field of the plants' composite columns. Its definition is null if they differ, or the hub has no such type.
CREATE VIEW pgdiode.wanted_fields AS
  SELECT schema_name, table_name, plant_name, number, order_fault, letters_fault,
         CASE WHEN alike AND type = pgdiode.widest_type(ARRAY[type]) AND name = name::name::text
              THEN format('%I %s %s', name, coalesce(
                (SELECT format_type(domain, NULL) FROM pgdiode.wanted_domains d
                 WHERE (d.schema_name, d.table_name, d.plant_name, field) = (f.schema_name, f.table_name, f.plant_name, name)),
                format_type(type, typmod)), 'COLLATE ' || collation_oid::regcollation)
         END AS definition
  FROM (SELECT schema_name, table_name, plant_name, number, min(name) AS name, min(f.type) AS type, min(f.typmod) AS typmod,
               count(DISTINCT (name, f.type, f.typmod)) = 1
                 AND every(f.collated IS NULL OR f.collated NOT LIKE '% nondeterministic') AS alike,
               array_agg(pgdiode.rules_of(f.collated, encoding)) FILTER (WHERE f.collated IS NOT NULL) AS rules
        FROM pgdiode.plant_columns,
             ROWS FROM (jsonb_to_recordset(composite -> 'fields') AS (name text, type oid, typmod int, collated text))
               WITH ORDINALITY f (name, type, typmod, collated, number)
        GROUP BY 1, 2, 3, 4) f,
       pgdiode.choose_collation(rules);

CREATE VIEW pgdiode.wanted_composites AS
  SELECT *, 'composite_' || left(encode(sha256(convert_to(fields::text, 'UTF8')), 'hex'), 32) AS composite_name
  FROM (SELECT schema_name, table_name, plant_name, is_array,
               coalesce(array_agg(definition ORDER BY number) FILTER (WHERE number IS NOT NULL), '{}') AS fields,
               max(order_fault) AS fields_order_fault, max(letters_fault) AS fields_letters_fault
        FROM (SELECT schema_name, table_name, plant_name, every((composite -> 'is_array')::bool) AS is_array
              FROM pgdiode.plant_columns GROUP BY 1, 2, 3
              HAVING every(composite IS NOT NULL)
                 AND count(DISTINCT (composite -> 'is_array', jsonb_array_length(composite -> 'fields'))) = 1) c
             LEFT JOIN pgdiode.wanted_fields USING (schema_name, table_name, plant_name)
        GROUP BY 1, 2, 3, 4) c
  WHERE array_position(fields, NULL) IS NULL;

CREATE VIEW pgdiode.present_composites AS
  SELECT oid AS composite_type, typarray AS array_type, typname::text AS composite_name FROM pg_type
  WHERE typnamespace = 'pgdiode'::regnamespace AND typtype = 'c' AND starts_with(typname, 'composite_');

-- A column that the hub cannot show is still declared, or its name could mean another table's. `unshown` says why.
-- No scan gives it a value. It is text so that an SQL file's SELECT DISTINCT * can still be declared.
CREATE VIEW pgdiode.wanted_columns AS
  SELECT schema_name, table_name, plant_name, place, labels, common_labels, lacks.*, collated, is_composite,
         CASE WHEN domain_base IS NULL AND shown_type IS NOT NULL THEN typmod ELSE -1 END AS typmod,
         coalesce(shown_type, 'text'::regtype) AS type,
         CASE WHEN shown_type IS NOT NULL THEN ''
              WHEN is_composite THEN 'its fields differ between plants, or the hub lacks a field''s type or collation'
              ELSE 'none of the plants'' types holds the values of all' END AS unshown,
         CASE WHEN plant_name <> 'historian' THEN plant_name
              ELSE repeat('plant_', max(length(plant_name) / 6) FILTER (WHERE plant_name ~ '^(plant_)*historian$')
                                      OVER (PARTITION BY schema_name, table_name)) || plant_name END AS column_name,
         (has_name AND typname <> 'name') IS TRUE AS has_name,
         CASE WHEN typcollation <> 0 AND enum_type IS NULL AND NOT is_composite
              THEN coalesce((chosen).collation_oid, typcollation)
              WHEN shown_type IS NULL THEN '"default"'::regcollation::oid ELSE 0 END AS collation_oid,
         array_remove(ARRAY[CASE WHEN has_integer AND typname IN ('numeric', 'float4', 'float8')
                                   OR has_short_integer AND typname = 'int8' THEN 'integer' END,
                            CASE WHEN has_integer AND NOT has_short_integer AND typname = 'numeric' THEN 'bigint' END,
                            CASE WHEN has_real AND typname = 'float8' THEN 'real' END], NULL) AS widened_from,
         -- Each is a historian, or nothing for all, then a slash and its name for the collation. Others have the default.
         CASE WHEN cardinality(collation_names) = 1 THEN ARRAY['/' || collation_names[1]]
              ELSE ARRAY(SELECT unnest(own_collations) ORDER BY 1) END AS collations,
         (has_array AND typname = 'opaque' AND NOT is_composite) IS TRUE AS is_opaque_array,
         coalesce(fields_order_fault, (chosen).order_fault, '') AS order_fault,
         coalesce(fields_letters_fault, (chosen).letters_fault, '') AS letters_fault
  FROM (SELECT schema_name, table_name, plant_name, max(place) AS place,
               pgdiode.widest_type(array_agg(known_type)) AS type,
               CASE WHEN count(DISTINCT (type, typmod)) = 1 AND min(type) = pgdiode.widest_type(array_agg(known_type))
                    THEN min(typmod) ELSE -1 END AS typmod,
               CASE WHEN count(DISTINCT collated) = 1 THEN min(collated) END AS collated,
               pgdiode.choose_collation(array_agg(pgdiode.rules_of(collated, encoding))
                                          FILTER (WHERE collated NOT LIKE '% nondeterministic')) AS chosen,
               array_agg(DISTINCT coalesce(collation_name, 'default')) AS collation_names,
               pgdiode.array_cat_agg(ARRAY(SELECT unnest(historians) || '/' || collation_name))
                 FILTER (WHERE collation_name <> 'default') AS own_collations,
               count(composite) > 0 AS is_composite, bool_or(type_name LIKE '%[]') AS has_array,
               bool_or(type = ANY ('{int2, int4, int8}'::regtype[])) AS has_integer,
               bool_or(type = ANY ('{int2, int4}'::regtype[])) AS has_short_integer,
               bool_or(type = 'float4'::regtype) AS has_real, bool_or(type = 'name'::regtype) AS has_name,
               pgdiode.array_cat_agg(historians) AS present_at
        FROM pgdiode.plant_columns,
             -- The hub cannot tell which values such a collation finds equal.
             CAST(CASE WHEN collated LIKE '% nondeterministic' THEN 0 ELSE type END AS oid) known_type
        GROUP BY 1, 2, 3) c
       JOIN (SELECT schema_name, table_name, array_agg(historian) AS table_at FROM pgdiode.tables_and_members GROUP BY 1, 2) t
         USING (schema_name, table_name)
       LEFT JOIN pg_type ON pg_type.oid = type
       LEFT JOIN (pgdiode.wanted_enums JOIN pgdiode.present_enums USING (enum_name))
         USING (schema_name, table_name, plant_name)
       LEFT JOIN (pgdiode.wanted_composites JOIN pgdiode.present_composites USING (composite_name))
         USING (schema_name, table_name, plant_name)
       LEFT JOIN (SELECT schema_name, table_name, plant_name, base AS domain_base, base_typmod, domain
                  FROM pgdiode.wanted_domains WHERE field = '') d USING (schema_name, table_name, plant_name),
       CAST(CASE WHEN domain_base IS NOT NULL AND typname <> 'opaque'
                 THEN CASE WHEN (domain_base, base_typmod) = (type, typmod) THEN domain END
                 WHEN NOT is_composite THEN coalesce(enum_type, type) WHEN is_array THEN array_type
                 ELSE composite_type END AS oid) shown_type,
       -- A historian is in each array once for each kind of a family's members.
       pgdiode.lacks(ARRAY(SELECT DISTINCT * FROM (SELECT unnest(table_at) EXCEPT ALL SELECT unnest(present_at)) h),
                     schema_name, table_name, plant_name);

-- A historian of `unlike_at` lacks the table, and has rules of text that `by_default` has not been chosen for.
CREATE VIEW pgdiode.wanted_tables AS
  WITH defaults AS MATERIALIZED (
    SELECT historian, pgdiode.rules_of(database ->> 'collated', database ->> 'encoding') AS rules FROM pgdiode.surveyed)
  SELECT schema_name, table_name, lacks.*, encodings, present_at, coalesce(patterns, '{}') AS patterns,
         ARRAY(SELECT historian FROM defaults
               WHERE (historian = ANY (missing_at) OR patterns IS NOT NULL) AND rules <> ALL (all_rules)
               ORDER BY 1) AS unlike_at,
         by_default
  FROM (SELECT schema_name, table_name, array_agg(DISTINCT encoding ORDER BY encoding) AS encodings,
               array_agg(DISTINCT historian) AS present_at, array_agg(DISTINCT rules) AS all_rules,
               pgdiode.choose_collation(array_agg(DISTINCT rules), only_default => true) AS by_default
        FROM pgdiode.tables_and_members JOIN defaults USING (historian) GROUP BY 1, 2) t
       LEFT JOIN pgdiode.families USING (schema_name, table_name),
       pgdiode.lacks(ARRAY(SELECT historian FROM defaults EXCEPT SELECT unnest(present_at)), schema_name, table_name, NULL);

-- Each foreign table as it should be, and as it is. Options are written as the catalog has them.
CREATE TYPE pgdiode.column_definition AS
  (name text COLLATE "C", type oid, typmod int, collation_oid oid, options text[]);

-- A view may have a column with a system column's name, but the foreign table behind it may not.
CREATE FUNCTION pgdiode.hidden_name(shown text) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN CASE WHEN shown ~ '^(pgdiode )*(ctid|[cx]min|[cx]max|tableoid)$' THEN 'pgdiode ' || shown ELSE shown END;
CREATE FUNCTION pgdiode.shown_name(hidden text) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN CASE WHEN pgdiode.hidden_name(hidden) = hidden THEN hidden ELSE regexp_replace(hidden, '^pgdiode ', '') END;

CREATE VIEW pgdiode.wanted_definitions AS
  SELECT schema_name, table_name,
         ARRAY['schema_name=' || schema_name, 'table_name=' || table_name, 'patterns=' || patterns::text,
               'absent_at=' || absent_at::text, 'excused_at=' || excused_at::text, 'missing_at=' || missing_at::text,
               'unlike_at=' || unlike_at::text, 'encodings=' || encodings::text,
               'order_fault=' || (by_default).order_fault, 'letters_fault=' || (by_default).letters_fault,
               'has_widened=' || (has_widened IS TRUE), 'awaits_columns=' || (awaits_columns IS TRUE OR patterns <> '{}'),
               'has_text_faults=' || (concat(column_fault, (by_default).order_fault, (by_default).letters_fault) <> '')
              ] AS options,
         coalesce(columns, '{}') AS columns
  FROM pgdiode.wanted_tables LEFT JOIN (
    SELECT schema_name, table_name, max(order_fault || letters_fault) AS column_fault,
           bool_or(widened_from <> '{}') AS has_widened, bool_or(NOT absent_at <@ excused_at) AS awaits_columns,
           array_agg((pgdiode.hidden_name(column_name), type, typmod, collation_oid,
                      ARRAY['column_name=' || plant_name, 'absent_at=' || absent_at::text,
                            'excused_at=' || excused_at::text, 'missing_at=' || missing_at::text,
                            'unshown=' || unshown, 'has_name=' || has_name,
                            'order_fault=' || order_fault, 'letters_fault=' || letters_fault,
                            'common_labels=' || coalesce(common_labels, '{}')::text, 'collations=' || collations::text,
                            'widened_from=' || widened_from::text, 'is_opaque_array=' || is_opaque_array]
                     )::pgdiode.column_definition ORDER BY place, plant_name) AS columns
    FROM pgdiode.wanted_columns GROUP BY 1, 2
  ) c USING (schema_name, table_name);

CREATE VIEW pgdiode.present_definitions AS
  SELECT (SELECT option_value FROM pg_options_to_table(ftoptions) WHERE option_name = 'schema_name') AS schema_name,
         (SELECT option_value FROM pg_options_to_table(ftoptions) WHERE option_name = 'table_name') AS table_name,
         ftoptions AS options,
         ARRAY(SELECT (attname, atttypid, atttypmod, attcollation, attfdwoptions)::pgdiode.column_definition
               FROM pg_attribute WHERE attrelid = ftrelid AND attnum > 1 AND NOT attisdropped ORDER BY attnum) AS columns
  FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver JOIN pg_class c ON c.oid = ftrelid
  WHERE srvname = 'all historians' AND relnamespace = 'pgdiode'::regnamespace AND NOT starts_with(ftoptions[1], 'calls=');

CREATE VIEW pgdiode.column_drift AS
  SELECT schema_name, table_name, plant_name, historians,
         type_name || coalesce(' collated as ' || p.collated, ' ' || p.labels::text, '') AS on_plant,
         CASE WHEN unshown <> '' THEN 'queries of it fail, since ' || unshown
              WHEN column_name <> plant_name THEN 'named ' || column_name
              WHEN order_fault || letters_fault <> '' THEN pgdiode.describe_faults(order_fault, letters_fault)
              WHEN is_composite THEN NULL
              WHEN w.labels IS NOT NULL THEN 'read as an enum of ' || nullif(w.labels, p.labels)::text
              WHEN (w.type, w.typmod) <> (p.type, p.typmod) THEN 'read as ' || format_type(w.type, w.typmod)
              WHEN p.collated IS NOT NULL AND w.collated IS NULL THEN 'compared by the hub''s default collation'
         END AS on_hub
  FROM pgdiode.plant_columns p JOIN pgdiode.wanted_columns w USING (schema_name, table_name, plant_name)
  UNION ALL
  SELECT schema_name, table_name, plant_name, lack.*
  FROM pgdiode.wanted_columns,
       LATERAL (VALUES (ARRAY(SELECT unnest(absent_at) INTERSECT SELECT unnest(excused_at)), 'absent', 'read as null'),
                       (ARRAY(SELECT unnest(absent_at) EXCEPT SELECT unnest(excused_at)), 'absent',
                        'shown as null, and other uses of it fail'),
                       (missing_at, 'lost', 'queries of it fail')) lack (historians)
  WHERE historians <> '{}';
