"""A report has the columns and constraints of its snapshot, or fails. A harmless change fails none."""

import subprocess

from psycopg.errors import SerializationFailure
from test_pg_newer_catalogs import (
    TABLES,
    after_waiting,
    connect,
    keeping_old_rows,
    rebuilt,
    report_before,
    totals,
)

METERS = f"""{TABLES};
CREATE TABLE meters (day int, n int, at varchar(5)); INSERT INTO meters VALUES (1, 1), (NULL, 2);
CREATE VIEW every AS TABLE meters;
CREATE TYPE pair AS (a int, b int); CREATE TABLE pairs AS SELECT (1, 2)::pair AS pair, 8 AS n;
ALTER TABLE child ADD CONSTRAINT late CHECK (day > 1) NOT VALID"""
FILL = "UPDATE meters SET day = 1"
ADD = "ALTER TABLE meters ADD unit text DEFAULT 'kWh'"
VALIDATE = "UPDATE child SET day = 2; ALTER TABLE child VALIDATE CONSTRAINT late"
# The plant's commits, what the report then sums, and its answer before them.
HARMFUL = {
    "added": ([ADD], "meters WHERE unit = 'kWh'", None),
    "added to a whole row": ([ADD], "meters WHERE meters::text LIKE '%kWh%'", None),
    "added to partitions": (["ALTER TABLE days ADD unit int"], "days WHERE unit IS NULL", None),
    "renamed": (["ALTER TABLE meters RENAME day TO hour"], "meters WHERE hour = 1", None),
    "dropped": (["ALTER TABLE staged DROP day"], "(SELECT * FROM staged) s", 8),
    "collated": (
        ["DROP VIEW every", 'ALTER TABLE meters ALTER at TYPE varchar(5) COLLATE "POSIX"'],
        "meters WHERE at IS NULL",
        3,
    ),
    "field added": (["ALTER TYPE pair ADD ATTRIBUTE c int"], "pairs WHERE pair IS NOT NULL", 8),
    "not null": ([FILL, "ALTER TABLE meters ALTER day SET NOT NULL"], "meters WHERE day IS NULL", 2),
    "validated": ([VALIDATE], "parent WHERE day = 1", 16),
    "checked in a union": (
        [FILL, "ALTER TABLE meters ADD CHECK (day IS NOT NULL)"],
        "(SELECT day, n FROM meters UNION ALL TABLE spare) s WHERE day IS NULL",
        2,
    ),
    "checked two levels down": (
        ["UPDATE second SET n = 5; ALTER TABLE second ADD CHECK (n > 4)"],
        "days WHERE n = 2",
        2,
    ),
    "unique": (
        ["DELETE FROM meters WHERE n = 2; UPDATE meters SET at = 'a'", "ALTER TABLE meters ADD UNIQUE (at)"],
        "(SELECT s.n FROM staged s LEFT JOIN meters ON at = 'a') s",
        8,
    ),
}
HARMLESS = {
    "not read": ([f"{ADD} NOT NULL; {FILL}"], "meters WHERE day = 1", 1),
    "not in the view": ([ADD, FILL], "every", 3),
    "come and gone": ([ADD, "ALTER TABLE meters DROP unit", FILL], "meters WHERE meters IS NULL OR true", 3),
    "tuned": (
        [
            "ALTER TABLE meters ALTER n SET STATISTICS 5, ALTER n SET DEFAULT 1",
            "GRANT SELECT (n) ON meters TO PUBLIC; COMMENT ON COLUMN meters.n IS 'kWh'",
            FILL,
            "ANALYZE meters",
        ],
        "every",
        3,
    ),
    "no row changed": (
        ["ALTER TABLE child ALTER n SET NOT NULL, ADD CHECK (n > 0)", "INSERT INTO child VALUES (2, 1)"],
        "parent",
        16,
    ),
    "not validated": (
        ["UPDATE child SET day = 2; ALTER TABLE child ADD CHECK (n > 99) NOT VALID"],
        "parent",
        16,
    ),
    "check not used": ([VALIDATE], "child WHERE day = 1", 16),
    "partition not read": (
        ["UPDATE second SET n = 5; ALTER TABLE second ADD CHECK (n > 4)"],
        "days WHERE day = 1",
        1,
    ),
    "new partitions with constraints": (
        [
            "CREATE TABLE p PARTITION OF days (n NOT NULL, CHECK (n > 0)) FOR VALUES FROM (5) TO (6)"
            "PARTITION BY LIST (n); CREATE TABLE q PARTITION OF p DEFAULT",
            "INSERT INTO days VALUES (5, 8); UPDATE q SET n = 9",
        ],
        "days",
        7,
    ),
}


def test_a_report_is_not_given_other_columns_or_constraints(start_lab):
    with keeping_old_rows(start_lab) as h:
        assert totals(h, HARMFUL, METERS) == dict.fromkeys(HARMFUL, "fails")
        if int(h.primary.value("SHOW server_version_num")) >= 180000:
            tables = f"""{METERS}; ALTER TABLE staged ADD twice int GENERATED ALWAYS AS (n * 2);
                ALTER TABLE meters ADD CONSTRAINT known NOT NULL day NOT VALID"""
            cases = {
                "virtual": (
                    ["ALTER TABLE staged ALTER twice SET EXPRESSION AS (n)"],
                    "staged WHERE twice > 8",
                    8,
                ),
                "validated": (
                    [FILL, "ALTER TABLE meters VALIDATE CONSTRAINT known"],
                    "meters WHERE day IS NULL",
                    2,
                ),
            }
            assert totals(h, cases, tables) == dict.fromkeys(cases, "fails")


def test_a_harmless_change_of_columns_or_constraints_fails_no_report(start_lab):
    with keeping_old_rows(start_lab) as h:
        assert totals(h, HARMLESS, METERS) == {name: case[2] for name, case in HARMLESS.items()}


def test_a_rebuilt_catalog_hides_no_change_of_columns_or_constraints(start_lab):
    catalogs = dict.fromkeys(["added", "dropped", "not null"], "pg_attribute") | {
        "validated": "pg_constraint"
    }
    assert rebuilt(start_lab, HARMFUL, catalogs, METERS) == dict.fromkeys(catalogs, "fails")


def test_a_dump_that_is_older_than_a_migration_has_its_own_rows(start_lab):
    migration = [ADD, FILL, "ALTER TABLE meters ADD CHECK (day = 1)", VALIDATE]
    with keeping_old_rows(start_lab) as h:

        def dump(snapshot, *options):
            command = [
                h.primary.bin_dir / "pg_dump",
                h.mirrors[0].dsn,
                "-a",
                "-n",
                "s",
                f"--snapshot={snapshot}",
            ]
            return subprocess.run([*command, *options], check=True, stdout=subprocess.PIPE, text=True).stdout

        tables = f"{METERS}; GRANT SELECT ON ALL TABLES IN SCHEMA s TO reader"
        with report_before(h, migration, tables=tables) as report:
            snapshot = report.execute("SELECT pg_export_snapshot()").fetchone()[0]
            assert "VALUES (NULL, 2, NULL);" in dump(snapshot, "--inserts")
            with connect(h.primary) as plant:
                plant.execute("ALTER TABLE meters ALTER day SET NOT NULL")
            h.sync()
            assert "\\N\t2\t\\N\n" in dump(snapshot)


def test_a_statement_that_waits_for_new_columns_has_the_rows_that_go_with_them(start_lab):
    def copy(reader):
        try:
            with reader.cursor().copy("COPY staged TO STDOUT") as rows:
                return list(rows.rows())
        except SerializationFailure:
            return "fails"

    def select(reader):
        return reader.execute("SELECT * FROM staged").fetchall()

    add = "ALTER TABLE staged ADD unit text DEFAULT 'kWh'"
    convert = f"{add}; UPDATE staged SET n = 1; ALTER TABLE staged ALTER n SET NOT NULL"
    with keeping_old_rows(start_lab) as h:
        assert after_waiting(h, add, copy) == [("5", "8", "kWh")]
        assert after_waiting(h, convert, copy) == "fails"
        assert after_waiting(h, convert, select) == [(5, 1, "kWh")]
