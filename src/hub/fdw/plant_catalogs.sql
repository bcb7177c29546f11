-- Finds where the plants' functions, operators, text search and libraries are not the hub's. catalog_check.cc and
-- text_check.cc act on it.

-- A query of the texts that `query` gives, or of none if the plant hides one of those catalogs.
CREATE FUNCTION pgdiode.unless_hidden_sql(catalogs text, query text) RETURNS text
  LANGUAGE c IMMUTABLE STRICT AS 'pgdiode_hub', 'pgdiode_unless_hidden_sql';
REVOKE ALL ON FUNCTION pgdiode.unless_hidden_sql FROM PUBLIC;

-- Each built-in text search configuration's name, a space, and a digest of all that decides what it does.
-- PostgreSQL 14 to 17 have the same stemmers.
CREATE FUNCTION pgdiode.searches_sql() RETURNS text LANGUAGE sql STABLE
RETURN pgdiode.unless_hidden_sql('{pg_ts_config, pg_ts_config_map, pg_ts_dict, pg_ts_template}', $$
  SELECT cfgname || ' ' || encode(sha256(convert_to(string_agg(
           concat_ws(' ', cfgparser, maptokentype, tmplname, dictinitoption,
                     CASE WHEN tmplname = 'snowball' AND major NOT BETWEEN 14 AND 17 THEN major END),
           ';' ORDER BY maptokentype, mapseqno), 'SQL_ASCII')), 'hex')
  FROM pg_ts_config c JOIN pg_ts_config_map ON mapcfg = c.oid JOIN pg_ts_dict d ON d.oid = mapdict
       JOIN pg_ts_template t ON t.oid = dicttemplate, int4div(current_setting('server_version_num')::int, 10000) major
  WHERE cfgnamespace = 'pg_catalog'::regnamespace GROUP BY cfgname$$);

-- The version of each library that has collations, after its letter in pg_collation.collprovider.
CREATE FUNCTION pgdiode.libraries_sql() RETURNS text LANGUAGE sql IMMUTABLE RETURN $$
  SELECT concat(provider, pg_collation_actual_version(oid)) FROM unnest('{c, i}'::"char"[]) provider,
    LATERAL (SELECT oid FROM pg_collation WHERE collprovider = provider AND collversion IS NOT NULL LIMIT 1) one$$;

-- The functions and operators that a plant has added, and that a call with built-in types might find in place of a built-in
-- one. Each is an array of its schema, its name and its arguments' types, for each number of arguments that it takes.
-- The tests of intarray answer as the built-in ones do.
CREATE FUNCTION pgdiode.overloads_sql() RETURNS text LANGUAGE sql STABLE
RETURN pgdiode.unless_hidden_sql('{pg_proc, pg_operator}', $$
  SELECT ARRAY[nspname::text, name::text, array_to_string(types, ' ')]::text
  FROM (SELECT pronamespace, proname,
               ARRAY(SELECT CASE WHEN provariadic <> 0 AND i >= pronargs THEN provariadic ELSE proargtypes[i - 1] END
                     FROM generate_series(1, count) i)
        FROM pg_proc p, generate_series(pronargs - pronargdefaults, pronargs + CASE provariadic WHEN 0 THEN 0 ELSE 8 END) count
        WHERE oid >= 16384 AND prokind <> 'p'
          AND EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND oid < 16384 OFFSET 0)
        UNION ALL
        SELECT oprnamespace, oprname, array_remove(ARRAY[oprleft, oprright], 0::oid) FROM pg_operator o
        WHERE oid >= 16384 AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = o.oprcode AND probin = '$libdir/_int' OFFSET 0)
       ) added (namespace, name, declared) JOIN pg_namespace n ON n.oid = namespace,
       -- The hub reads a domain as its base type.
       LATERAL (SELECT ARRAY(SELECT (SELECT coalesce(nullif(typbasetype, 0), oid) FROM pg_type WHERE oid = type)
                             FROM unnest(declared) type) OFFSET 0) bases (types)
  WHERE nspname !~ '^pg_temp_' AND 10000 > ALL (types)$$);
