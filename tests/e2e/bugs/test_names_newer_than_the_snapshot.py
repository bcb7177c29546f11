"""A migration changes what a name in a report means, and the report reads nothing that was changed."""

import pytest
from test_catalogs_newer_than_the_snapshot import answer_after
from verdict import open_bug, promise

TABLES = """
CREATE TABLE meters (id int, volts numeric); INSERT INTO meters VALUES (1, 1.5), (2, 2.5), (3, 4);
CREATE TABLE faulty (id int); INSERT INTO faulty VALUES (1);
CREATE DOMAIN rounded AS numeric(9, 1);
CREATE FUNCTION less(a numeric, b numeric) RETURNS numeric LANGUAGE sql AS 'SELECT a - b'"""
ROWS = "UPDATE meters SET volts = 7; DELETE FROM meters WHERE id = 3"
CASES = {
    # The inner `id` then names the outer table's column.
    "column": (
        "ALTER TABLE faulty RENAME id TO meter",
        "SELECT count(*) FROM meters WHERE id IN (SELECT id FROM faulty)",
        1,
    ),
    "domain": (
        "DROP DOMAIN rounded; CREATE DOMAIN rounded AS numeric(9, 0)",
        "SELECT sum(volts::rounded) FROM meters",
        8,
    ),
    "parameters": (
        "DROP FUNCTION less;"
        "CREATE FUNCTION less(b numeric, a numeric) RETURNS numeric LANGUAGE sql AS 'SELECT a - b'",
        "SELECT sum(less(volts, 1)) FROM meters",
        5,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_name_means_what_it_did_at_the_snapshot_or_fails(start_lab, case):
    change, query, expected = CASES[case]
    answer = answer_after(start_lab, [f"{change}; {ROWS}"], query, tables=TABLES)
    promise(answer in (expected, "fails"), f"{answer} for {expected}")


def test_with_no_migration_the_report_is_right(start_lab):
    parts = ", ".join(f"({query})::int" for _, query, _ in CASES.values())
    answer = answer_after(start_lab, [ROWS], f"SELECT ARRAY[{parts}]", tables=TABLES)
    promise(answer in ([expected for _, _, expected in CASES.values()], "fails"), answer)


@pytest.mark.long
@open_bug("a rebuilt catalog has no trace of the older name", race=True)
def test_a_rebuilt_catalog_hides_no_change_of_names(start_lab):
    change, query, expected = CASES["domain"]
    commands = [f"{change}; {ROWS}", "VACUUM FULL pg_type"]
    answer = answer_after(start_lab, commands, query, keep_old_rows=False, tables=TABLES)
    promise(answer in (expected, "fails"), f"{answer} for {expected}")
