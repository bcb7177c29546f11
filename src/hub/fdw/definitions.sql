-- Derives the foreign tables' definitions from pgdiode.plant_tables.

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
                  AS (name text COLLATE "C", type oid, typmod int, type_name text, collated text COLLATE "C",
                      labels text[], composite jsonb))
         WITH ORDINALITY c (plant_name, type, typmod, type_name, collated, labels, composite, place);

-- The surveyed historians that are not among these.
CREATE FUNCTION pgdiode.all_but(historians text[]) RETURNS text[] LANGUAGE sql STABLE
  RETURN ARRAY(SELECT historian FROM pgdiode.surveyed EXCEPT SELECT unnest(historians) ORDER BY 1);

CREATE AGGREGATE pgdiode.array_cat_agg(anycompatiblearray) (SFUNC = array_cat, STYPE = anycompatiblearray);

-- Of a JSON array of enums' labels, those that include all the others in their order. Or null.
CREATE FUNCTION pgdiode.widest_labels(enums jsonb) RETURNS text[] LANGUAGE sql IMMUTABLE STRICT RETURN (
  WITH lists (labels) AS (SELECT ARRAY(SELECT jsonb_array_elements_text(e)) FROM jsonb_array_elements(enums) e)
  SELECT labels FROM lists wide WHERE NOT EXISTS (
    SELECT FROM lists other
    WHERE other.labels <> ARRAY(SELECT l FROM unnest(wide.labels) l WHERE l = ANY (other.labels)))
  LIMIT 1);

CREATE VIEW pgdiode.wanted_enums AS
  SELECT *, 'enum_' || left(encode(sha256(convert_to(labels::text, 'UTF8')), 'hex'), 32) AS enum_name
  FROM (SELECT schema_name, table_name, plant_name, pgdiode.widest_labels(jsonb_agg(labels)) AS labels
        FROM pgdiode.plant_columns GROUP BY 1, 2, 3 HAVING every(labels IS NOT NULL)) e
  WHERE labels IS NOT NULL;

CREATE VIEW pgdiode.present_enums AS
  SELECT oid AS enum_type, typname::text AS enum_name FROM pg_type
  WHERE typnamespace = 'pgdiode'::regnamespace AND typtype = 'e';

-- The fields of a plant's composite type. A definition is null if the hub has no such type or collation.
CREATE FUNCTION pgdiode.field_definitions(composite jsonb) RETURNS text[] LANGUAGE sql STABLE RETURN ARRAY(
  SELECT CASE WHEN type = pgdiode.widest_type(ARRAY[type]) AND (collated IS NULL OR collation_oid IS NOT NULL)
                   AND name = name::name::text
              THEN format('%I %s %s', name, format_type(type, typmod), 'COLLATE ' || collation_oid::regcollation) END
  FROM ROWS FROM (jsonb_to_recordset(composite -> 'fields') AS (name text, type oid, typmod int, collated text))
         WITH ORDINALITY
       LEFT JOIN pgdiode.collations ON description = collated
  ORDER BY ordinality);

CREATE VIEW pgdiode.wanted_composites AS
  SELECT schema_name, table_name, plant_name, fields, (composite -> 'is_array')::bool AS is_array,
         'composite_' || left(encode(sha256(convert_to(composite ->> 'fields', 'UTF8')), 'hex'), 32) AS composite_name
  FROM (SELECT schema_name, table_name, plant_name, jsonb_agg(composite) -> 0 AS composite FROM pgdiode.plant_columns
        GROUP BY 1, 2, 3 HAVING every(composite IS NOT NULL) AND count(DISTINCT composite) = 1) c,
       pgdiode.field_definitions(composite) fields
  WHERE array_position(fields, NULL) IS NULL;

CREATE VIEW pgdiode.present_composites AS
  SELECT oid AS composite_type, typarray AS array_type, typname::text AS composite_name FROM pg_type
  WHERE typnamespace = 'pgdiode'::regnamespace AND typtype = 'c' AND starts_with(typname, 'composite_');

-- A column is left out if its type or its column_name is null.
CREATE VIEW pgdiode.wanted_columns AS
  SELECT schema_name, table_name, plant_name, place, typmod, labels, absent_at, collated, is_composite,
         CASE WHEN NOT is_composite THEN coalesce(enum_type, type) WHEN is_array THEN array_type
              ELSE composite_type END AS type,
         CASE WHEN plant_name <> 'historian' THEN plant_name
              WHEN bool_and(plant_name <> 'plant_historian') OVER (PARTITION BY schema_name, table_name)
              THEN 'plant_historian' END AS column_name,
         CASE WHEN typcollation <> 0 AND enum_type IS NULL AND NOT is_composite THEN coalesce(collation_oid, typcollation)
              ELSE 0 END AS collation_oid,
         collation_oid IS NOT NULL AS has_plants_collation
  FROM (SELECT schema_name, table_name, plant_name, max(place) AS place,
               pgdiode.widest_type(array_agg(known_type)) AS type,
               CASE WHEN count(DISTINCT (type, typmod)) = 1 AND min(type) = pgdiode.widest_type(array_agg(known_type))
                    THEN min(typmod) ELSE -1 END AS typmod,
               CASE WHEN count(DISTINCT collated) = 1 THEN min(collated) END AS collated,
               count(composite) > 0 AS is_composite,
               pgdiode.all_but(pgdiode.array_cat_agg(historians)) AS absent_at
        FROM (SELECT *, min(collated) OVER same = max(collated) OVER same AS plants_agree
              FROM pgdiode.plant_columns WINDOW same AS (PARTITION BY schema_name, table_name, plant_name)) p,
             -- The hub cannot tell which values such a collation finds equal, or how it orders them.
             CAST(CASE WHEN collated LIKE '% nondeterministic'
                         OR (plants_agree AND collated NOT IN (SELECT description FROM pgdiode.collations))
                       THEN 0 ELSE type END AS oid) known_type
        GROUP BY 1, 2, 3) c
       LEFT JOIN pg_type ON pg_type.oid = type LEFT JOIN pgdiode.collations ON description = collated
       LEFT JOIN (pgdiode.wanted_enums JOIN pgdiode.present_enums USING (enum_name))
         USING (schema_name, table_name, plant_name)
       LEFT JOIN (pgdiode.wanted_composites JOIN pgdiode.present_composites USING (composite_name))
         USING (schema_name, table_name, plant_name);

CREATE VIEW pgdiode.wanted_tables AS
  SELECT schema_name, table_name, pgdiode.all_but(array_agg(historian)) AS absent_at,
         array_agg(DISTINCT encoding ORDER BY encoding) AS encodings
  FROM pgdiode.plant_tables GROUP BY 1, 2;

-- Each foreign table as it should be, and as it is. Options are written as the catalog has them.
CREATE TYPE pgdiode.column_definition AS
  (name text COLLATE "C", type oid, typmod int, collation_oid oid, options text[]);

CREATE VIEW pgdiode.wanted_definitions AS
  SELECT schema_name, table_name,
         ARRAY['schema_name=' || schema_name, 'table_name=' || table_name,
               'absent_at=' || absent_at::text, 'encodings=' || encodings::text] AS options,
         coalesce(columns, '{}') AS columns
  FROM pgdiode.wanted_tables LEFT JOIN (
    SELECT schema_name, table_name,
           array_agg((column_name, type, typmod, collation_oid,
                      ARRAY['column_name=' || plant_name, 'absent_at=' || absent_at::text]
                     )::pgdiode.column_definition ORDER BY place, plant_name) AS columns
    FROM pgdiode.wanted_columns WHERE type IS NOT NULL AND column_name IS NOT NULL GROUP BY 1, 2
  ) c USING (schema_name, table_name);

CREATE VIEW pgdiode.present_definitions AS
  SELECT (SELECT option_value FROM pg_options_to_table(ftoptions) WHERE option_name = 'schema_name') AS schema_name,
         (SELECT option_value FROM pg_options_to_table(ftoptions) WHERE option_name = 'table_name') AS table_name,
         ftoptions AS options,
         ARRAY(SELECT (attname, atttypid, atttypmod, attcollation, attfdwoptions)::pgdiode.column_definition
               FROM pg_attribute WHERE attrelid = ftrelid AND attnum > 1 AND NOT attisdropped ORDER BY attnum) AS columns
  FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver
  WHERE srvname = 'all historians';

CREATE VIEW pgdiode.column_drift AS
  SELECT schema_name, table_name, plant_name, historians,
         type_name || coalesce(' collated as ' || p.collated, ' ' || p.labels::text, '') AS on_plant,
         CASE WHEN w.type IS NULL AND is_composite
              THEN 'left out, since its fields differ between plants, or the hub lacks a field''s type or collation'
              WHEN w.type IS NULL THEN 'left out, since none of the plants'' types holds the values of all'
              WHEN column_name IS NULL THEN 'left out, since its name is taken'
              WHEN column_name <> plant_name THEN 'named ' || column_name
              WHEN is_composite THEN NULL
              WHEN w.labels IS NOT NULL THEN 'read as an enum of ' || nullif(w.labels, p.labels)::text
              WHEN (w.type, w.typmod) <> (p.type, p.typmod) THEN 'read as ' || format_type(w.type, w.typmod)
              WHEN p.collated IS NOT NULL AND NOT has_plants_collation THEN 'compared by the hub''s default collation'
         END AS on_hub
  FROM pgdiode.plant_columns p JOIN pgdiode.wanted_columns w USING (schema_name, table_name, plant_name)
  UNION ALL
  SELECT schema_name, table_name, plant_name, ARRAY(SELECT unnest(c.absent_at) EXCEPT SELECT unnest(t.absent_at)),
         'absent', 'read as null'
  FROM pgdiode.wanted_columns c JOIN pgdiode.wanted_tables t USING (schema_name, table_name)
  WHERE c.absent_at <> t.absent_at AND type IS NOT NULL AND column_name IS NOT NULL;
