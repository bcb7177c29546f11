-- Finds where the plants' functions, operators, text search and libraries are not the hub's. catalog_check.cc and
-- text_check.cc act on it.

-- A query of the texts that `query` gives, or of none if the plant hides one of those catalogs.
CREATE FUNCTION pgdiode.unless_hidden_sql(catalogs text, query text) RETURNS text
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_unless_hidden_sql';
REVOKE ALL ON FUNCTION pgdiode.unless_hidden_sql FROM PUBLIC;

-- As in catalog_queries.h.
CREATE FUNCTION pgdiode.searches_sql() RETURNS text LANGUAGE c IMMUTABLE AS 'pgdiode_hub', 'pgdiode_searches_sql';
CREATE FUNCTION pgdiode.overloads_sql() RETURNS text LANGUAGE c IMMUTABLE AS 'pgdiode_hub', 'pgdiode_overloads_sql';
REVOKE ALL ON FUNCTION pgdiode.searches_sql, pgdiode.overloads_sql FROM PUBLIC;

-- The version of each library that has collations, after its letter in pg_collation.collprovider.
CREATE FUNCTION pgdiode.libraries_sql() RETURNS text LANGUAGE sql IMMUTABLE RETURN $$
  SELECT concat(provider, pg_collation_actual_version(oid)) FROM unnest('{c, i}'::"char"[]) provider,
    LATERAL (SELECT oid FROM pg_collation WHERE collprovider = provider AND collversion IS NOT NULL LIMIT 1) one$$;
