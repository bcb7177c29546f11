-- The families of tables that the configuration names. See families.h.

CREATE TABLE pgdiode.families (schema_name text COLLATE "C", table_name text COLLATE "C", patterns text[]);

CREATE PROCEDURE pgdiode.declare_families(declared jsonb)
BEGIN ATOMIC
  DELETE FROM pgdiode.families;
  INSERT INTO pgdiode.families SELECT * FROM jsonb_populate_recordset(NULL::pgdiode.families, declared);
END;

CREATE FUNCTION pgdiode.members_sql(patterns text[]) RETURNS text
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_members_sql';
REVOKE ALL ON FUNCTION pgdiode.members_sql FROM PUBLIC;

-- A family's name as a mirror is sent it, in characters that every encoding has.
CREATE FUNCTION pgdiode.family_key(schema_name text, table_name text) RETURNS text LANGUAGE sql STABLE
  RETURN encode(convert_to(ARRAY[schema_name, table_name]::text, 'UTF8'), 'hex');

-- A query of each member's OID, and its family's key.
CREATE FUNCTION pgdiode.all_members_sql() RETURNS text LANGUAGE sql STABLE RETURN (
  SELECT concat('SELECT NULL::oid, NULL::text WHERE false', string_agg(
           format(' UNION ALL SELECT oid, %L FROM (%s) m', pgdiode.family_key(schema_name, table_name),
                  pgdiode.members_sql(patterns)), ''))
  FROM pgdiode.families);
