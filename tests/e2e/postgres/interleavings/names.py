"""Changes to what the words of a query mean."""

TABLES = """
CREATE SCHEMA late; CREATE SCHEMA other;
GRANT USAGE ON SCHEMA s, late, other TO reader;
CREATE TYPE state AS ENUM ('open', 'shut'); CREATE DOMAIN states AS state[];
CREATE TABLE meters (id int, n int, state state, "Site" int);
INSERT INTO meters VALUES (1, 1, 'open', 1), (2, 2, 'shut', 1), (3, 4, 'shut', 2);
CREATE TABLE faulty (since int, id int, "Site" int, note int); INSERT INTO faulty VALUES (3, 1, 1, 2);
CREATE TABLE lists AS SELECT '{open}'::states AS states, 8 AS n;
CREATE TABLE plain AS SELECT 8 AS n; CREATE TABLE late.plain AS SELECT 16 AS n;
CREATE TABLE other.plain AS SELECT 32 AS n;
CREATE TABLE n AS SELECT 1 AS id;
CREATE TABLE days (day int, n int) PARTITION BY LIST (day);
CREATE TABLE first PARTITION OF days FOR VALUES IN (1);
CREATE DOMAIN rounded AS numeric(9, 1); CREATE DOMAIN late.rounded AS numeric(9, 0);
CREATE COLLATION sorted FROM "C";
CREATE FUNCTION kwh(int) RETURNS int RETURN $1; CREATE FUNCTION kwh(bigint) RETURNS int RETURN $1 * 10;
CREATE FUNCTION kwh(int, int) RETURNS int RETURN $1 * $2;
CREATE FUNCTION kw(bigint) RETURNS int RETURN $1; CREATE FUNCTION late.kw(bigint) RETURNS int RETURN 0;
CREATE FUNCTION other.kw(bigint) RETURNS int RETURN 1;
CREATE FUNCTION inlined(n int) RETURNS int LANGUAGE sql AS 'SELECT kwh(n)';
CREATE FUNCTION calls(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN kwh(n); END';
CREATE FUNCTION declares() RETURNS numeric LANGUAGE plpgsql AS $$ <<top>> DECLARE n rounded := 1.5;
    m meters.n%TYPE; BEGIN FOR i IN 1..2 LOOP m := i; END LOOP; RETURN n; END $$;
CREATE FUNCTION listed() RETURNS SETOF faulty LANGUAGE plpgsql
    AS 'DECLARE one faulty; BEGIN one.since := 3; RETURN NEXT one; END';
CREATE PROCEDURE told(int, INOUT n int) LANGUAGE sql AS 'SELECT 1';
CREATE PROCEDURE told(bigint, INOUT n int) LANGUAGE sql AS 'SELECT 2';
CREATE OPERATOR === (function = int4eq, leftarg = int, rightarg = int);
CREATE OPERATOR === (function = int8ne, leftarg = bigint, rightarg = bigint);
CREATE OPERATOR !== (function = int8ne, leftarg = bigint, rightarg = bigint);
CREATE FUNCTION never(state, state) RETURNS bool RETURN false;
CREATE FUNCTION said(state) RETURNS text RETURN 'on'; CREATE CAST (state AS text) WITH FUNCTION said;
CREATE TYPE unused AS ENUM (); CREATE FUNCTION kwh(unused) RETURNS int RETURN 0;
CREATE CAST (int AS unused) WITH INOUT;
CREATE FUNCTION never(unused, unused) RETURNS bool RETURN false;
CREATE OPERATOR = (function = never, leftarg = unused, rightarg = unused);
CREATE TEXT SEARCH DICTIONARY stems (template = snowball, language = english);
CREATE TEXT SEARCH CONFIGURATION words (copy = simple);
ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR asciiword WITH stems"""
INNER = "meters WHERE id IN (SELECT id FROM faulty)"
NO_ID = "ALTER TABLE faulty DROP id"
NO_OVERLOAD = "DROP FUNCTION kwh(int)"
NO_CAST = "DROP CAST (state AS text)"
NO_OPERATOR = "DROP OPERATOR === (int, int)"
NEW_DOMAIN = "DROP DOMAIN rounded; CREATE DOMAIN rounded AS numeric(9, 0)"
MAPPING = "ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR asciiword WITH simple"
SEARCH = "plain WHERE to_tsvector('words', 'the pumps') @@ 'the & pump'"

# The plant's commits, and what the report sums.
CHANGES = {
    "column dropped": ([NO_ID], INNER),
    "column renamed": (
        ['ALTER TABLE faulty RENAME "Site" TO place'],
        'meters WHERE "Site" IN (SELECT "Site" FROM s.FAULTY)',
    ),
    "column of a function": ([NO_ID], "meters WHERE EXISTS (SELECT FROM listed() WHERE id IS NULL)"),
    "natural join": ([NO_ID], "meters NATURAL JOIN faulty"),
    "columns by position": (["ALTER TABLE faulty DROP since"], "faulty f (n)"),
    "domain": ([NEW_DOMAIN], "plain WHERE 1.5::rounded = 1.5"),
    "array of a domain": ([NEW_DOMAIN], "plain WHERE ('{1.5}'::s.rounded[])[1] = 1.5"),
    "domain of a variable": ([NEW_DOMAIN], "plain WHERE declares() = 1.5"),
    "later domain": (["DROP DOMAIN rounded"], "plain WHERE 1.5::rounded = 1.5"),
    "collation": (
        ['DROP COLLATION sorted; CREATE COLLATION sorted FROM "POSIX"'],
        "plain WHERE 'B' < 'a' COLLATE sorted",
    ),
    "overload": ([NO_OVERLOAD], "plain WHERE kwh(n) = 8"),
    "overload inlined": ([NO_OVERLOAD], "plain WHERE inlined(n) = 8"),
    "overload called by another": ([NO_OVERLOAD], "plain WHERE calls(n) = 8"),
    "later function": (["DROP FUNCTION s.kw"], "plain WHERE kw(n) = 8"),
    "later table": (["DROP TABLE s.plain"], "plain"),
    "later table by a rename": (["ALTER TABLE s.plain RENAME TO aside"], "plain"),
    "schema off the path": (["ALTER SCHEMA s RENAME TO past"], "plain"),
    "schema onto the path": (["ALTER SCHEMA other RENAME TO early"], "plain"),
    "function onto the path": (["ALTER SCHEMA other RENAME TO early"], "s.plain WHERE kw(n) = 8"),
    "operator dropped": ([NO_OPERATOR], "plain WHERE n === 8"),
    "closer operator": (
        ["CREATE OPERATOR !== (function = int4eq, leftarg = int, rightarg = int)"],
        "plain WHERE n !== 1",
    ),
    "operator that is not spelled": (
        ["CREATE OPERATOR = (function = never, leftarg = state, rightarg = state)"],
        "meters WHERE state IN ('open')",
    ),
    "cast": ([NO_CAST], "meters WHERE state::text = 'on'"),
    "cast of elements": ([NO_CAST], "lists WHERE states::text[] = '{on}'"),
    "mapping": ([MAPPING], SEARCH),
    "dictionary": (["ALTER TEXT SEARCH DICTIONARY stems (stopwords = english)"], SEARCH),
    "column not named": ([NO_ID], "meters WHERE n IN (SELECT note FROM faulty)"),
    "another's column": ([NO_ID], "meters m JOIN faulty ON m.id = since"),
    "column of a table that is not read": ([NO_ID], "meters NATURAL JOIN plain p (m) WHERE id = 1"),
    "column in a literal": ([NO_ID], "plain, faulty /* id */ WHERE 'id' <> $$natural$$"),
    "column named like a new table": (
        ["DROP TABLE n; CREATE TABLE n ()"],
        "plain WHERE inlined(n) = 8 AND declares() > 1",
    ),
    "other count of arguments": ([NO_OVERLOAD], "plain WHERE kwh(n, 1) = 8"),
    "overload anew": (
        ["DROP FUNCTION kwh(bigint); CREATE FUNCTION kwh(bigint) RETURNS int RETURN 0"],
        "plain WHERE kwh(n) = 8",
    ),
    "overload that is not chosen": (
        ["CREATE FUNCTION kwh(text) RETURNS int RETURN 0"],
        "plain WHERE inlined(n) = kwh(n)",
    ),
    "gone with their type": (["DROP TYPE unused CASCADE"], "plain WHERE inlined(n) = kwh(n)"),
    "off the path": (["DROP SCHEMA other CASCADE"], "plain WHERE kw(n) = 8"),
    "hidden": (["DROP TABLE late.plain; DROP DOMAIN late.rounded"], "plain WHERE 1.5::rounded = 1.5"),
    "qualified": (["DROP TABLE s.plain; DROP FUNCTION s.kw"], "late.plain WHERE late.kw(n) = 0"),
    "moved along the path": (["ALTER TABLE meters SET SCHEMA late"], "meters"),
    "temporary": (
        ["CREATE TEMP TABLE plain (n int); CREATE TEMP TABLE faulty (id int)", "DISCARD TEMP"],
        f"{INNER} AND n < (TABLE plain)",
    ),
    "partitions": (
        ["DROP TABLE first; CREATE TABLE first PARTITION OF days FOR VALUES IN (2)"],
        "plain first WHERE first.n = 8",
    ),
    "others' definitions": (
        [NO_ID, NO_OVERLOAD, NO_CAST, NO_OPERATOR, NEW_DOMAIN, MAPPING],
        "meters WHERE id::text = '1'",
    ),
    "extension": (["CREATE EXTENSION citext"], "plain WHERE inlined(n) = 8"),
    "new configuration": (["CREATE TEXT SEARCH CONFIGURATION more (copy = english)"], SEARCH),
}
# The catalog whose rebuild leaves no trace of each of these changes.
CATALOGS = {"domain": "pg_type"}
