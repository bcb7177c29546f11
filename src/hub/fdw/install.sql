-- Installs the wrapper in an empty database. A superuser runs this, then survey.sql, definitions.sql and sync.sql.
-- The server must find the library as pgdiode_hub. docs/internals/hub.md describes the interface.

CREATE SCHEMA pgdiode;
GRANT USAGE ON SCHEMA pgdiode TO PUBLIC;

CREATE FUNCTION pgdiode.handler() RETURNS fdw_handler LANGUAGE c AS 'pgdiode_hub', 'pgdiode_handler';
CREATE FUNCTION pgdiode.validator(text[], oid) RETURNS void LANGUAGE c STRICT AS 'pgdiode_hub', 'pgdiode_validator';
CREATE FOREIGN DATA WRAPPER pgdiode HANDLER pgdiode.handler VALIDATOR pgdiode.validator;
CREATE SERVER "all historians" FOREIGN DATA WRAPPER pgdiode;

CREATE TYPE pgdiode.answer AS (
  historian text, outcome text, state text, reason text, data_from timestamptz, lsn pg_lsn, mirror text,
  rows bigint, attempts int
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

GRANT SELECT ON pgdiode.last_query, pgdiode.historians TO PUBLIC;
