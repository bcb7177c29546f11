-- Installs the wrapper in an empty database. A superuser runs this, and then the others of HubScripts().
-- The server must find the library as pgdiode_hub. docs/internals/hub.md describes the interface.

CREATE SCHEMA pgdiode;
GRANT USAGE ON SCHEMA pgdiode TO PUBLIC;

CREATE FUNCTION pgdiode.handler() RETURNS fdw_handler LANGUAGE c AS 'pgdiode_hub', 'pgdiode_handler';
CREATE FUNCTION pgdiode.validator(text[], oid) RETURNS void LANGUAGE c STRICT AS 'pgdiode_hub', 'pgdiode_validator';
REVOKE ALL ON FUNCTION pgdiode.handler, pgdiode.validator FROM PUBLIC;
CREATE FOREIGN DATA WRAPPER pgdiode HANDLER pgdiode.handler VALIDATOR pgdiode.validator;
CREATE SERVER "all historians" FOREIGN DATA WRAPPER pgdiode OPTIONS (retired '{}', kept_tables '[]');

-- A value of a type that the hub lacks, as the plant writes it. It has no comparisons, since those of text would
-- differ from the plant's. PostgreSQL offers || and to_json() for every type, so those two are made to fail.
CREATE TYPE pgdiode.opaque;
CREATE FUNCTION pgdiode.opaque_in(cstring) RETURNS pgdiode.opaque LANGUAGE internal IMMUTABLE STRICT AS 'textin';
CREATE FUNCTION pgdiode.opaque_out(pgdiode.opaque) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'textout';
CREATE FUNCTION pgdiode.opaque_recv(internal) RETURNS pgdiode.opaque LANGUAGE internal STABLE STRICT AS 'textrecv';
CREATE FUNCTION pgdiode.opaque_send(pgdiode.opaque) RETURNS bytea LANGUAGE internal STABLE STRICT AS 'textsend';
CREATE TYPE pgdiode.opaque (
  LIKE = text, COLLATABLE = true,
  INPUT = pgdiode.opaque_in, OUTPUT = pgdiode.opaque_out, RECEIVE = pgdiode.opaque_recv, SEND = pgdiode.opaque_send
);
COMMENT ON TYPE pgdiode.opaque IS 'A value of a type that the hub lacks. Cast it to text to compare or sort it as text';

CREATE FUNCTION pgdiode.refuse(pgdiode.opaque) RETURNS json LANGUAGE c AS 'pgdiode_hub', 'pgdiode_refuse_opaque';
CREATE CAST (pgdiode.opaque AS json) WITH FUNCTION pgdiode.refuse(pgdiode.opaque);
DO $$
DECLARE
  sides text[];
BEGIN
  FOREACH sides SLICE 1 IN ARRAY
    '{{pgdiode.opaque, pgdiode.opaque}, {pgdiode.opaque, text}, {text, pgdiode.opaque}}'::text[]
  LOOP
    EXECUTE format($sql$
      CREATE FUNCTION pgdiode.refuse(%1$s, %2$s) RETURNS text LANGUAGE c AS 'pgdiode_hub', 'pgdiode_refuse_opaque';
      CREATE OPERATOR pg_catalog.|| (LEFTARG = %1$s, RIGHTARG = %2$s, FUNCTION = pgdiode.refuse)$sql$, VARIADIC sides);
  END LOOP;
END
$$;

-- Gives its argument, or fails if a real would round it. mixed_reals.cc puts it around a number without a
-- type, and gives it the name of the column.
CREATE FUNCTION pgdiode.exact_as_real(anyelement, text) RETURNS anyelement
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_exact_as_real';
-- The same for a text that a column of type name would cut short. constants.cc puts it there.
CREATE FUNCTION pgdiode.whole_as_name(anyelement, text) RETURNS anyelement
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_whole_as_name';

-- Stands in FROM for a part of a query that runs on the mirrors. Only the planner can call it, and adds the parameters as arguments.
CREATE FUNCTION pgdiode.part(internal) RETURNS SETOF record
  LANGUAGE c STABLE PARALLEL RESTRICTED AS 'pgdiode_hub', 'pgdiode_stub';

CREATE FUNCTION pgdiode.each(query text) RETURNS SETOF record
  LANGUAGE c STABLE PARALLEL RESTRICTED AS 'pgdiode_hub', 'pgdiode_each';
COMMENT ON FUNCTION pgdiode.each IS 'Runs a query on every historian. The list of columns must begin with historian text';

-- The second halves of aggregates, for which PostgreSQL has none. See halves.h.
CREATE FUNCTION pgdiode.keep_first(anyelement, anyelement) RETURNS anyelement IMMUTABLE STRICT LANGUAGE sql AS 'SELECT $1';
CREATE AGGREGATE pgdiode.sole(anyelement) (SFUNC = pgdiode.keep_first, STYPE = anyelement);
CREATE FUNCTION pgdiode.add_spread(state float8[], n int8, total float8, variance float8) RETURNS float8[]
  IMMUTABLE STRICT RETURN float8_combine(state, ARRAY[n, total, variance * n]);
CREATE AGGREGATE pgdiode.spread(int8, float8, float8) (SFUNC = pgdiode.add_spread, STYPE = float8[], INITCOND = '{0, 0, 0}');
-- These two give the digits of numeric_stddev_internal() in PostgreSQL. `lost` is 1 for a sample, and otherwise 0.
CREATE FUNCTION pgdiode.variance_of(n numeric, total numeric, squares numeric, lost int) RETURNS numeric IMMUTABLE
  RETURN CASE WHEN n > lost THEN
    CASE WHEN n * squares - total * total <= 0 THEN 0 ELSE (n * squares - total * total) / (n * (n - lost)) END END;
CREATE FUNCTION pgdiode.deviation_of(variance numeric) RETURNS numeric IMMUTABLE
  RETURN coalesce(round(sqrt(round(variance, scale(variance) + 30)), scale(variance)), variance);

CREATE TYPE pgdiode.answer AS (
  historian text, outcome text, state text, reason text, data_from timestamptz, lsn pg_lsn, mirror text,
  rows bigint, attempts int, lacks text
);
CREATE FUNCTION pgdiode.last_answers() RETURNS SETOF pgdiode.answer
  LANGUAGE c AS 'pgdiode_hub', 'pgdiode_last_answers';
CREATE FUNCTION pgdiode.ask_states() RETURNS SETOF pgdiode.answer
  LANGUAGE c AS 'pgdiode_hub', 'pgdiode_ask_states';

CREATE VIEW pgdiode.last_query AS SELECT * FROM pgdiode.last_answers();
COMMENT ON VIEW pgdiode.last_query IS 'Who was asked by this session''s last query of the plants'' tables';

CREATE VIEW pgdiode.historians AS
  SELECT historian, CASE WHEN outcome IN ('answered', 'answered_stale') THEN state ELSE outcome END AS state,
         reason, data_from, lsn, mirror
  FROM pgdiode.ask_states();
COMMENT ON VIEW pgdiode.historians IS 'Each historian''s state, and the time that its data is from';

CREATE FUNCTION pgdiode.ask_coverage() RETURNS TABLE (historian text, coverage text, reason text)
  LANGUAGE c AS 'pgdiode_hub', 'pgdiode_ask_coverage';
CREATE VIEW pgdiode.history_coverage AS
  SELECT historian, kept.*, reason FROM pgdiode.ask_coverage() LEFT JOIN json_to_recordset(coverage::json)
    kept (table_name text, kept_from timestamptz, files_until timestamptz, days_in_doubt int) ON true;
COMMENT ON VIEW pgdiode.history_coverage IS 'The times that each historian has with pgdiode.history on';

GRANT SELECT ON pgdiode.last_query, pgdiode.historians, pgdiode.history_coverage TO PUBLIC;
