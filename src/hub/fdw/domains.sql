-- A column of a plant's domain has the base type on the hub, unless the plant has an operator for that domain, or a
-- function that shares its name with another. Then it has a domain on the hub too, without constraints, so that the
-- parser chooses among the stubs as the plant's would.

-- The hub's name for a domain that stubs_sql() describes.
CREATE FUNCTION pgdiode.domain_name(domain jsonb) RETURNS text LANGUAGE sql STABLE
  RETURN 'pgdiode.domain_' || left(encode(sha256(convert_to(domain::text, 'UTF8')), 'hex'), 32);

-- As in types.h.
CREATE FUNCTION pgdiode.is_portable(type oid) RETURNS boolean LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_is_portable';

CREATE VIEW pgdiode.stubs_domains AS
  SELECT DISTINCT pgdiode.domain_name(domain) AS domain_name, (domain ->> 'type')::oid AS base, (domain ->> 'typmod')::int AS base_typmod
  FROM pgdiode.surveyed,
       jsonb_path_query(database, '$.stubs[*] ? (@.has_rival == true || @.is_overload == true).arguments[*] ? (@.is_domain == true)') domain
  WHERE pgdiode.is_portable((domain ->> 'type')::oid);

-- `field` is empty for the column itself.
CREATE VIEW pgdiode.found_domains AS
  SELECT DISTINCT holder.*, plant_name, field, pgdiode.domain_name(domain) AS domain_name,
         (domain ->> 'type')::oid AS base, (domain ->> 'typmod')::int AS base_typmod
  FROM pgdiode.surveyed, jsonb_to_recordset(database -> 'domains')
         AS d (schema_name text COLLATE "C", table_name text COLLATE "C", plant_name text COLLATE "C", field text, domain jsonb),
       LATERAL (SELECT d.schema_name, d.table_name
                UNION ALL
                SELECT f.schema_name, f.table_name FROM pgdiode.families f
                WHERE jsonb_build_array(pgdiode.family_key(f.schema_name, f.table_name), d.schema_name, d.table_name)
                        IN (SELECT jsonb_array_elements(database -> 'members_of_own_types'))) holder
  WHERE pgdiode.is_portable((domain ->> 'type')::oid);

-- The domain is null if the plants have several.
CREATE VIEW pgdiode.wanted_domains AS
  SELECT schema_name, table_name, plant_name, field, min(base) AS base, min(base_typmod) AS base_typmod,
         CASE count(*) WHEN 1 THEN to_regtype(min(domain_name))::oid END AS domain
  FROM pgdiode.found_domains GROUP BY 1, 2, 3, 4;

CREATE PROCEDURE pgdiode.create_domains() LANGUAGE plpgsql AS $$
DECLARE
  d record;
BEGIN
  FOR d IN SELECT * FROM pgdiode.stubs_domains WHERE to_regtype(domain_name) IS NULL LOOP
    EXECUTE format('CREATE DOMAIN %s AS %s', d.domain_name, format_type(d.base, d.base_typmod));
  END LOOP;
END
$$;
