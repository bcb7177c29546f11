-- Gives the hub a stub for each of the plants' own functions, operators and casts, and for each type that hides a
-- built-in one. stubs.h says what a stub does.

CREATE FUNCTION pgdiode.plan_stub(internal) RETURNS internal LANGUAGE c STRICT AS 'pgdiode_hub', 'pgdiode_plan_stub';
-- The default of a stub's argument. The call is then sent without it, so the plant works out its own.
CREATE FUNCTION pgdiode.omitted(anyelement) RETURNS anyelement LANGUAGE c STABLE AS 'pgdiode_hub', 'pgdiode_stub';
-- The stub of a function that returns rows reads a foreign table, to which this condition gives the arguments.
CREATE FUNCTION pgdiode.called_with(VARIADIC "any") RETURNS boolean
  LANGUAGE c STABLE SUPPORT pgdiode.plan_stub AS 'pgdiode_hub', 'pgdiode_stub';

CREATE FOREIGN TABLE pgdiode.plants (historian text NOT NULL) SERVER "all historians"
  OPTIONS (calls '0', schema_name 'pgdiode', table_name 'plants', encodings '{}', has_text_faults 'false',
           order_fault '', letters_fault '');
COMMENT ON FOREIGN TABLE pgdiode.plants IS 'One row from each historian, for calls of the plants'' own functions';
GRANT SELECT ON pgdiode.plants TO PUBLIC;

-- stubs.cc reads the columns up to `letters_fault` by their places. `helper` names the stub's function or foreign table in
-- the schema pgdiode, if it has one.
CREATE TABLE pgdiode.stubs (
  function oid NOT NULL, catalog oid NOT NULL, object oid NOT NULL, kind "char" NOT NULL, is_overload boolean NOT NULL,
  name text NOT NULL, name_sql text NOT NULL, types_sql text[] NOT NULL, labels_sql text[] NOT NULL, refusal text NOT NULL,
  order_fault text NOT NULL, letters_fault text NOT NULL, schema_name text NOT NULL, helper text NOT NULL, digest bytea NOT NULL
);
CREATE INDEX stubs_key ON pgdiode.stubs (function);
CREATE SEQUENCE pgdiode.stub_helpers;

-- See assumptions.h. The hub's text search is always its own.
CREATE TABLE pgdiode.assumed (name name NOT NULL, digest bigint NOT NULL);
CREATE INDEX assumed_key ON pgdiode.assumed (name);
DO $$ BEGIN EXECUTE format('INSERT INTO pgdiode.assumed SELECT name, digest FROM (%s) d', pgdiode.digests_sql(true)); END $$;

-- The hub's type for each of the plants' enums and composite types that some column has.
CREATE VIEW pgdiode.own_types AS
  SELECT type_name AS base, min(hub_type) AS hub_type
  FROM (SELECT schema_name, table_name, plant_name, enum_type
        FROM pgdiode.wanted_enums JOIN pgdiode.present_enums USING (enum_name)
        UNION ALL
        SELECT schema_name, table_name, plant_name, CASE WHEN is_array THEN array_type ELSE composite_type END
        FROM pgdiode.wanted_composites JOIN pgdiode.present_composites USING (composite_name)
       ) t (schema_name, table_name, plant_name, hub_type) JOIN pgdiode.plant_columns USING (schema_name, table_name, plant_name)
  GROUP BY 1;

-- Each definition that a call on the hub could find, with the hub's types. A function that takes a row for which the hub has
-- no type takes any row, and refuses. An operator, or an overload for an enum, of a type that no column has is left out.
-- One in a plant's pg_catalog goes to public, where it cannot catch the hub's own queries.
-- `collated` has the collation of each column, or else of the result, chosen as a table's column's is.
CREATE VIEW pgdiode.found_stubs AS
  WITH own_types AS MATERIALIZED (TABLE pgdiode.own_types), stubs_domains AS MATERIALIZED (TABLE pgdiode.stubs_domains),
  found (definition, collated) AS (
    SELECT definition, jsonb_agg(to_jsonb(chosen) || jsonb_build_object('is_opaque', is_opaque) ORDER BY place)
    FROM (SELECT one - '{collated, has_rival}'::text[], place, bool_or(description LIKE '% nondeterministic') IS TRUE,
                 array_agg(DISTINCT pgdiode.rules_of(description, encoding)) FILTER (WHERE description IS NOT NULL)
          FROM (SELECT DISTINCT jsonb_array_elements(database -> 'stubs'), database ->> 'encoding' FROM pgdiode.surveyed) p (one, encoding)
               LEFT JOIN jsonb_array_elements_text(one -> 'collated') WITH ORDINALITY c (description, place) ON true
          GROUP BY 1, 2) each_column (definition, place, is_opaque, rules)
         LEFT JOIN pgdiode.choose_collation(rules) chosen ON true
    GROUP BY 1
  )
  SELECT s.*, CASE schema WHEN 'pg_catalog' THEN 'public' ELSE schema END AS schema_name, a.*, returns_rows, collated,
         ARRAY(SELECT (SELECT to_regtype(domain_name)::oid FROM stubs_domains WHERE domain_name = pgdiode.domain_name(c - 'name'))
               FROM jsonb_array_elements(CASE columns WHEN '[]' THEN jsonb_build_array(result) ELSE columns END) c) AS result_domains,
         CASE WHEN is_volatile THEN 'it is VOLATILE'
              WHEN routine_kind <> 'f' THEN 'it is an aggregate or a window function'
              WHEN returns_rows AND is_overload THEN 'it returns rows, and has the name of a built-in one'
              WHEN NOT can_send THEN 'it takes a type that the hub cannot send'
              WHEN returns_rows AND columns = '[]' AND result ->> 'base' = 'record' THEN 'it does not declare its columns'
              WHEN NOT returns_rows AND NOT pgdiode.is_portable((result ->> 'type')::oid) THEN 'the hub lacks the type of its result'
              ELSE '' END AS refusal
  FROM found,
       jsonb_to_record(definition) AS s (
         kind "char", schema text, name text, is_overload boolean, routine_kind "char", is_volatile boolean, is_set boolean,
         result jsonb, defaults int, is_variadic boolean, arguments jsonb, labels text[], columns jsonb),
       CAST(kind <> 't' AND (is_set IS TRUE OR columns <> '[]') AS boolean) returns_rows,
       LATERAL (
         SELECT coalesce(array_agg(on_hub ORDER BY place), '{}') AS types,
                coalesce(array_agg(argument ->> 'sql' ORDER BY place), '{}') AS types_sql,
                every(pgdiode.is_portable(type) OR is_enum AND NOT (is_domain AND is_overload)) IS NOT FALSE AS can_send
         FROM jsonb_array_elements(arguments) WITH ORDINALITY e (argument, place),
              jsonb_to_record(argument) AS t (type oid, base text, is_domain boolean, is_enum boolean),
              LATERAL (SELECT CASE
                WHEN pgdiode.domain_name(argument) IN (SELECT domain_name FROM stubs_domains) THEN to_regtype(pgdiode.domain_name(argument))::oid
                WHEN type <> 0 THEN (SELECT oid FROM pg_type WHERE oid = type AND typname NOT IN ('internal', 'cstring'))
                ELSE coalesce((SELECT hub_type FROM own_types WHERE own_types.base = t.base),
                              CASE WHEN is_enum THEN CASE WHEN NOT is_overload THEN 'text' END WHEN kind <> 'f' THEN NULL
                                   WHEN base LIKE '%[]' THEN '_record' ELSE 'record' END::regtype::oid) END) h (on_hub)
       ) a
  WHERE array_position(types, NULL) IS NULL AND name = name::name::text AND schema = schema::name::text;

-- As of the last sync_tables(). A failure says why the stub could not be made. It has yielded if an SQL file has its twin.
CREATE TABLE pgdiode.wanted_stubs AS
  SELECT *, NULL::text[] AS text_options, NULL::bytea AS digest, NULL::text AS failure, NULL::boolean AS yielded
  FROM pgdiode.found_stubs LIMIT 0;

-- Makes the foreign table for a function that returns rows, and the stub that reads it.
CREATE PROCEDURE pgdiode.create_table_stub(s pgdiode.wanted_stubs, helper text, head text) LANGUAGE plpgsql AS $$
DECLARE
  columns text;
  results text;
  returned text;
  has_collation boolean;
  has_fault boolean;
BEGIN
  SELECT string_agg(format('c%s %s %s %s', place, type_sql,
                           pgdiode.options_sql(ARRAY[concat('order_fault=', order_fault), concat('letters_fault=', letters_fault)], ''),
                           collate_sql),
                    ', ' ORDER BY place),
         string_agg(format('%I %s %s', CASE label WHEN 'historian' THEN 'plant_historian' ELSE label END, type_sql, collate_sql),
                    ', ' ORDER BY place),
         bool_or(collate_sql IS NOT NULL), bool_or(order_fault || letters_fault <> '')
  INTO columns, results, has_collation, has_fault
  FROM jsonb_array_elements(CASE s.columns WHEN '[]' THEN jsonb_build_array(s.result) ELSE s.columns END) WITH ORDINALITY e (c, place),
       jsonb_to_record(jsonb_strip_nulls(coalesce(s.collated -> place::int - 1, '{}')))
         AS chosen (collation_oid oid, order_fault text, letters_fault text, is_opaque boolean),
       LATERAL (SELECT format_type(oid, NULL),
                       CASE WHEN typname <> 'opaque' THEN 'COLLATE ' || nullif(collation_oid, typcollation)::regcollation END
                FROM pg_type
                WHERE oid = coalesce(CASE WHEN is_opaque IS NOT TRUE
                                          THEN coalesce(s.result_domains[place], pgdiode.widest_type(ARRAY[(c ->> 'type')::oid])) END,
                                     'pgdiode.opaque'::regtype)) t (type_sql, collate_sql),
       coalesce(nullif(c ->> 'name', ''), CASE WHEN jsonb_array_length(s.columns) > 1 THEN 'column' || place END, s.name) label;
  EXECUTE format('CREATE FOREIGN TABLE %s (historian text NOT NULL, %s) SERVER "all historians" %s; GRANT SELECT ON %1$s TO PUBLIC',
                 helper, columns, pgdiode.options_sql(ARRAY['calls=0', 'schema_name=' || s.schema, 'table_name=' || s.name] ||
                   CASE WHEN has_fault THEN array_replace(s.text_options, 'has_text_faults=false', 'has_text_faults=true')
                        ELSE s.text_options END, ''));
  returned := format('TABLE (historian text, %s)', results);
  IF has_collation THEN  -- RETURNS TABLE can name no collation.
    EXECUTE format('CREATE TYPE %s_row AS (historian text, %s)', helper, results);
    returned := format('SETOF %s_row', helper);
  END IF;
  EXECUTE format('CREATE FUNCTION %s RETURNS %s STABLE BEGIN ATOMIC SELECT * FROM %s t WHERE pgdiode.called_with(t.historian%s); END',
                 head, returned, helper, (SELECT string_agg(', $' || i, '' ORDER BY i) FROM generate_subscripts(s.types, 1) i));
END
$$;

-- A cast is never implicit, since it would then change what the hub's own queries call.
CREATE PROCEDURE pgdiode.create_stub(s pgdiode.wanted_stubs) LANGUAGE plpgsql AS $$
DECLARE
  helper text := 'pgdiode.stub_' || nextval('pgdiode.stub_helpers');
  shown text := format(CASE s.kind WHEN 'o' THEN '%I.%s' ELSE '%I.%I' END, s.schema_name, s.name);
  routine text := CASE s.kind WHEN 'f' THEN shown ELSE helper END;
  types text[] := ARRAY(SELECT format_type(unnest(s.types), NULL));
  signature text := format('%s(%s)', routine, array_to_string(types, ', '));
  result text := coalesce((SELECT format_type(oid, NULL) FROM pg_type WHERE oid = coalesce(
                             CASE WHEN s.kind <> 'c' THEN s.result_domains[1] END, (s.result ->> 'type')::oid)), 'pgdiode.opaque');
  -- A call's result cannot have a collation of its own on the hub.
  own_collation text := (
    SELECT 'its result has a collation of its own' FROM jsonb_to_record(s.collated -> 0) c (collation_oid oid, is_opaque boolean), pg_type
    WHERE oid = (s.result ->> 'type')::oid AND (collation_oid <> typcollation OR is_opaque));
  faults text[] := ARRAY(
    SELECT coalesce(own_collation, s.collated -> 0 ->> name,
                    (SELECT option_value FROM pg_options_to_table(s.text_options) WHERE option_name = name), '')
    FROM unnest('{order_fault, letters_fault}'::text[]) name);
  labels text[] := ARRAY(SELECT coalesce(quote_ident(nullif(s.labels[i], '')), '') FROM generate_subscripts(types, 1) i);
  head text;
  function oid := 0;
  catalog regclass := CASE s.kind WHEN 'f' THEN 'pg_proc' WHEN 'o' THEN 'pg_operator' WHEN 'c' THEN 'pg_cast' ELSE 'pg_type' END;
  object oid;
BEGIN
  IF s.kind <> 'c' AND NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = s.schema_name) THEN
    EXECUTE format('CREATE SCHEMA %1$I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC', s.schema_name);
  END IF;
  SELECT format('%s(%s)', routine, string_agg(concat_ws(' ',
           CASE WHEN s.is_variadic AND i = cardinality(types) THEN 'VARIADIC' END, labels[i], types[i],
           CASE WHEN i <= cardinality(types) - s.defaults THEN NULL WHEN s.refusal <> '' THEN 'DEFAULT NULL'
                ELSE format('DEFAULT pgdiode.omitted(NULL::%s)', types[i]) END), ', ' ORDER BY i))
  INTO head FROM generate_subscripts(types, 1) i;

  IF s.kind = 't' THEN  -- A type that is only a shell fails whatever names it.
    EXECUTE CASE WHEN s.refusal = '' THEN format('CREATE DOMAIN %s AS %s', shown,
                                                 format_type((s.result ->> 'type')::oid, (s.result ->> 'typmod')::int))
                 ELSE 'CREATE TYPE ' || shown END;
    object := (SELECT oid FROM pg_type WHERE typname = s.name AND typnamespace = quote_ident(s.schema_name)::regnamespace);
  ELSIF s.returns_rows AND s.refusal = '' THEN
    CALL pgdiode.create_table_stub(s, helper, head);
    function := signature::regprocedure;
    EXECUTE format('ALTER FOREIGN TABLE %s OPTIONS (SET calls %L)', helper, function);
  ELSE
    EXECUTE format($sql$CREATE FUNCTION %s RETURNS %s LANGUAGE c STABLE %s COST 1 SUPPORT pgdiode.plan_stub
                        AS 'pgdiode_hub', 'pgdiode_stub'$sql$,
                   head, CASE WHEN s.kind = 'f' AND s.returns_rows THEN 'SETOF pgdiode.opaque' ELSE result END,
                   CASE s.kind WHEN 'c' THEN 'STRICT' END);  -- Or || and quote_literal() would not be inlined.
    function := signature::regprocedure;
  END IF;
  IF s.kind = 'o' THEN
    EXECUTE format('CREATE OPERATOR %s (%s RIGHTARG = %s, FUNCTION = %s)', shown,
                   CASE cardinality(types) WHEN 2 THEN format('LEFTARG = %s,', types[1]) END, types[cardinality(types)], helper);
    object := (SELECT oid FROM pg_operator WHERE oprcode = function);
  ELSIF s.kind = 'c' THEN
    EXECUTE format('CREATE CAST (%s AS %s) WITH FUNCTION %s AS ASSIGNMENT', types[1], result, signature);
    object := (SELECT oid FROM pg_cast WHERE castfunc = function);
  END IF;
  INSERT INTO pgdiode.stubs VALUES (
    function, catalog, coalesce(object, function), s.kind, s.is_overload, s.name,
    format(CASE s.kind WHEN 'o' THEN '%I.%s' ELSE '%I.%I' END, s.schema, s.name), s.types_sql, labels, s.refusal,
    faults[1], faults[2], s.schema_name, helper, s.digest);
END
$$;

CREATE PROCEDURE pgdiode.drop_stub(s pgdiode.stubs, cascades boolean) LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  known record := pg_identify_object(s.catalog, s.object, 0);
BEGIN
  IF known.identity IS NOT NULL THEN
    EXECUTE format('DROP %s %s %s', known.type, known.identity, CASE WHEN cascades THEN 'CASCADE' END);
  END IF;
  EXECUTE format('DROP FUNCTION IF EXISTS %1$s CASCADE; DROP FOREIGN TABLE IF EXISTS %1$s CASCADE; '
                 'DROP TYPE IF EXISTS %1$s_row CASCADE', s.helper);
  DELETE FROM pgdiode.stubs WHERE helper = s.helper;
END
$$;

-- Makes the wanted stubs that are missing, and returns whether there were any. What an SQL file has defined wins.
CREATE FUNCTION pgdiode.create_stubs() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  gone pgdiode.stubs;
  s pgdiode.wanted_stubs;
  made boolean := false;
BEGIN
  FOR gone IN SELECT * FROM pgdiode.stubs WHERE (pg_identify_object(catalog, object, 0)).identity IS NULL LOOP
    CALL pgdiode.drop_stub(gone, false);
  END LOOP;
  FOR s IN SELECT * FROM pgdiode.wanted_stubs w
           WHERE digest NOT IN (SELECT digest FROM pgdiode.stubs) AND failure IS NULL AND (is_overload OR name::name NOT IN (
             SELECT proname FROM pg_proc WHERE proowner = to_regrole('pgdiode_sql_files')))
           ORDER BY schema_name, name, digest
  LOOP
    BEGIN
      CALL pgdiode.create_stub(s);
      made := true;
    EXCEPTION
      WHEN duplicate_function OR duplicate_object THEN
        UPDATE pgdiode.wanted_stubs SET yielded = true WHERE digest = s.digest;
      WHEN OTHERS THEN
        UPDATE pgdiode.wanted_stubs SET failure = SQLERRM WHERE digest = s.digest;
    END;
  END LOOP;
  RETURN made;
END
$$;

-- Brings the stubs into line, after the tables. It returns rows as sync_tables() does.
CREATE FUNCTION pgdiode.sync_stubs(cascades boolean) RETURNS TABLE (subject text, outcome text, reason text)
LANGUAGE plpgsql AS $$
DECLARE
  options text[] := (
    SELECT ARRAY['encodings=' || encodings::text, 'order_fault=' || order_fault, 'letters_fault=' || letters_fault,
                 'has_text_faults=' || (order_fault || letters_fault <> '')]
    FROM (SELECT array_agg(DISTINCT database ->> 'encoding'),
                 array_agg(DISTINCT pgdiode.rules_of(database ->> 'collated', database ->> 'encoding'))
          FROM pgdiode.surveyed HAVING count(*) > 0) s (encodings, rules), pgdiode.choose_collation(rules, only_default => true));
  old pgdiode.stubs;
  changed boolean := false;
  made boolean;
  waiting text[] := ARRAY(SELECT table_name FROM pgdiode.found_drift WHERE starts_with(on_hub, 'not followed: a transaction'));
BEGIN
  DELETE FROM pgdiode.wanted_stubs;
  INSERT INTO pgdiode.wanted_stubs SELECT *, options FROM pgdiode.found_stubs;
  -- Of definitions that the hub cannot tell apart, one stays, and refuses.
  WITH twins AS (
    SELECT ctid, row_number() OVER same AS place, count(*) OVER same > 1 AS differ FROM pgdiode.wanted_stubs w
    WINDOW same AS (PARTITION BY kind, schema_name, name, types, CASE kind WHEN 'c' THEN result END
                    ORDER BY w::text ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
  ), others AS (
    DELETE FROM pgdiode.wanted_stubs WHERE ctid IN (SELECT ctid FROM twins WHERE place > 1)
  )
  UPDATE pgdiode.wanted_stubs SET refusal = 'the plants declare it in more than one way'
  WHERE ctid IN (SELECT ctid FROM twins WHERE place = 1 AND differ) AND NOT types && '{record, _record}'::regtype[]::oid[];
  UPDATE pgdiode.wanted_stubs w SET digest = sha256(convert_to(w::text, 'UTF8'));

  FOR old IN SELECT * FROM pgdiode.stubs WHERE digest NOT IN (SELECT digest FROM pgdiode.wanted_stubs) LOOP
    BEGIN
      CALL pgdiode.drop_stub(old, cascades);
      changed := true;
    EXCEPTION WHEN lock_not_available OR deadlock_detected OR dependent_objects_still_exist THEN
      RETURN QUERY VALUES (old.name_sql, 'busy', 'a transaction is using it');
      waiting := waiting || old.name;
    END;
  END LOOP;
  made := pgdiode.create_stubs();
  IF made OR changed THEN
    RETURN QUERY VALUES ('the plants'' functions', 'redeclared', NULL);
  END IF;
  BEGIN
    IF options IS NOT NULL AND NOT options <@ (SELECT ftoptions FROM pg_foreign_table WHERE ftrelid = 'pgdiode.plants'::regclass) THEN
      EXECUTE 'ALTER FOREIGN TABLE pgdiode.plants ' || pgdiode.options_sql(options, 'SET');
    END IF;
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RETURN QUERY VALUES ('pgdiode.plants', 'busy', 'a transaction is using the table');
  END;
  INSERT INTO pgdiode.found_drift
    SELECT DISTINCT schema, name, NULL, ARRAY(SELECT historian FROM pgdiode.surveyed WHERE database -> 'stubs' @> jsonb_build_array(
             jsonb_build_object('schema', schema, 'name', name))), 'a function, an operator or a cast',
           'calls fail, since ' || coalesce(failure, refusal)
    FROM pgdiode.wanted_stubs WHERE failure IS NOT NULL OR refusal = 'the plants declare it in more than one way';
  IF waiting <> '{}' THEN  -- A table that waits may have yet to get one of the plants' own types.
    waiting := waiting || ARRAY(SELECT name FROM pgdiode.wanted_stubs WHERE is_overload AND 16384 <= ANY (types)) || '{enum labels}';
  END IF;
  CALL pgdiode.assume_definitions(waiting);
END
$$;

-- The names of `waiting` keep the digests that they have. A name that lacks one of its stubs is not assumed, so no query takes
-- another definition for that one.
CREATE PROCEDURE pgdiode.assume_definitions(waiting text[]) LANGUAGE plpgsql AS $$
BEGIN
  WITH surveyed_digests AS MATERIALIZED (
    SELECT DISTINCT (one ->> 0)::name AS name, (one ->> 1)::bigint AS digest
    FROM pgdiode.surveyed, jsonb_array_elements(database -> 'digests') one
    WHERE one ->> 0 <> ALL (waiting) AND one ->> 0 NOT IN (
      SELECT name FROM pgdiode.wanted_stubs
      WHERE digest NOT IN (SELECT digest FROM pgdiode.stubs) AND (failure IS NOT NULL OR is_overload AND yielded IS NOT TRUE))
  ), old AS (
    DELETE FROM pgdiode.assumed a WHERE name <> 'text search' AND name <> ALL (waiting)
      AND NOT EXISTS (SELECT FROM surveyed_digests f WHERE (f.name, f.digest) = (a.name, a.digest))
  )
  INSERT INTO pgdiode.assumed TABLE surveyed_digests EXCEPT TABLE pgdiode.assumed;
  IF FOUND THEN
    GRANT USAGE ON SCHEMA pgdiode TO PUBLIC;  -- Any change of a schema makes each session parse its statements again.
  END IF;
END
$$;

REVOKE ALL ON FUNCTION pgdiode.create_stubs, pgdiode.sync_stubs FROM PUBLIC;
