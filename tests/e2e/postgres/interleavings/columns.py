"""Changes to columns and constraints."""

from interleavings import tables

TABLES = f"""{tables.TABLES};
CREATE TABLE meters (day int, n int, at varchar(5)); INSERT INTO meters VALUES (1, 1), (NULL, 2);
CREATE VIEW every AS TABLE meters;
CREATE TYPE pair AS (a int, b int); CREATE TABLE pairs AS SELECT (1, 2)::pair AS pair, 8 AS n;
ALTER TABLE child ADD CONSTRAINT late CHECK (day > 1) NOT VALID"""
FILL = "UPDATE meters SET day = 1"
ADD = "ALTER TABLE meters ADD unit text DEFAULT 'kWh'"
VALIDATE = "UPDATE child SET day = 2; ALTER TABLE child VALIDATE CONSTRAINT late"

# The plant's commits, and what the report sums.
CHANGES = {
    "added": ([ADD], "meters WHERE unit = 'kWh'"),
    "added to a whole row": ([ADD], "meters WHERE meters::text LIKE '%kWh%'"),
    "added to partitions": (["ALTER TABLE days ADD unit int"], "days WHERE unit IS NULL"),
    "renamed": (["ALTER TABLE meters RENAME day TO hour"], "meters WHERE hour = 1"),
    "dropped": (["ALTER TABLE staged DROP day"], "(SELECT * FROM staged) s"),
    "collated": (
        ["DROP VIEW every", 'ALTER TABLE meters ALTER at TYPE varchar(5) COLLATE "POSIX"'],
        "meters WHERE at IS NULL",
    ),
    "field added": (["ALTER TYPE pair ADD ATTRIBUTE c int"], "pairs WHERE pair IS NOT NULL"),
    "not null": ([FILL, "ALTER TABLE meters ALTER day SET NOT NULL"], "meters WHERE day IS NULL"),
    "validated": ([VALIDATE], "parent WHERE day = 1"),
    "checked in a union": (
        [FILL, "ALTER TABLE meters ADD CHECK (day IS NOT NULL)"],
        "(SELECT day, n FROM meters UNION ALL TABLE spare) s WHERE day IS NULL",
    ),
    "checked two levels down": (
        ["UPDATE second SET n = 5; ALTER TABLE second ADD CHECK (n > 4)"],
        "days WHERE n = 2",
    ),
    "unique": (
        ["DELETE FROM meters WHERE n = 2; UPDATE meters SET at = 'a'", "ALTER TABLE meters ADD UNIQUE (at)"],
        "(SELECT s.n FROM staged s LEFT JOIN meters ON at = 'a') s",
    ),
    "not read": ([f"{ADD} NOT NULL; {FILL}"], "meters WHERE day = 1"),
    "not in the view": ([ADD, FILL], "every"),
    "come and gone": ([ADD, "ALTER TABLE meters DROP unit", FILL], "meters WHERE meters IS NULL OR true"),
    "tuned": (
        [
            "ALTER TABLE meters ALTER n SET STATISTICS 5, ALTER n SET DEFAULT 1",
            "GRANT SELECT (n) ON meters TO PUBLIC; COMMENT ON COLUMN meters.n IS 'kWh'",
            FILL,
            "ANALYZE meters",
        ],
        "every",
    ),
    "no row changed": (
        ["ALTER TABLE child ALTER n SET NOT NULL, ADD CHECK (n > 0)", "INSERT INTO child VALUES (2, 1)"],
        "parent",
    ),
    "not validated": (["UPDATE child SET day = 2; ALTER TABLE child ADD CHECK (n > 99) NOT VALID"], "parent"),
    "check not used": ([VALIDATE], "child WHERE day = 1"),
    "partition not read": (
        ["UPDATE second SET n = 5; ALTER TABLE second ADD CHECK (n > 4)"],
        "days WHERE day = 1",
    ),
    "new partitions with constraints": (
        [
            "CREATE TABLE p PARTITION OF days (n NOT NULL, CHECK (n > 0)) FOR VALUES FROM (5) TO (6)"
            "PARTITION BY LIST (n); CREATE TABLE q PARTITION OF p DEFAULT",
            "INSERT INTO days VALUES (5, 8); UPDATE q SET n = 9",
        ],
        "days",
    ),
    "converted": (
        [
            "ALTER TABLE staged ADD tens float8; UPDATE staged SET tens = n / 10.0;"
            "ALTER TABLE staged DROP day"
        ],
        "staged WHERE to_jsonb(staged) ? 'day'",
    ),
    "renamed and updated": (
        ["ALTER TABLE staged RENAME day TO halves; UPDATE staged SET halves = 10"],
        "staged WHERE to_jsonb(staged) ? 'day'",
    ),
    "checked after an update": (
        ["UPDATE child SET day = 2", "ALTER TABLE child ADD CHECK (day > 1)"],
        "parent WHERE day = 1",
    ),
    "checked after a deletion": (
        ["DELETE FROM child", "ALTER TABLE child ADD CHECK (day > 1)"],
        "parent WHERE day = 1",
    ),
}
# The catalog whose rebuild leaves no trace of each of these changes.
CATALOGS = {
    "added": "pg_attribute",
    "dropped": "pg_attribute",
    "not null": "pg_attribute",
    "validated": "pg_constraint",
}

TABLES_FROM_18 = f"""{TABLES};
ALTER TABLE staged ADD twice int GENERATED ALWAYS AS (n * 2);
ALTER TABLE meters ADD CONSTRAINT known NOT NULL day NOT VALID"""
CHANGES_FROM_18 = {
    "virtual": (["ALTER TABLE staged ALTER twice SET EXPRESSION AS (n)"], "staged WHERE twice > 8"),
    "not null validated": (
        [FILL, "ALTER TABLE meters VALIDATE CONSTRAINT known"],
        "meters WHERE day IS NULL",
    ),
}
