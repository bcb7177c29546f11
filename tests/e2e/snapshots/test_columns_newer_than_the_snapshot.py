"""A report that began before a migration has the columns that went with its rows, or fails."""

import pytest
from test_catalogs_newer_than_the_snapshot import answer_after
from verdict import promise

CONVERT = "ALTER TABLE staged ADD tens float8; UPDATE staged SET tens = n / 10.0; ALTER TABLE staged DROP n"


@pytest.mark.parametrize(
    "migration",
    [
        pytest.param(CONVERT, id="replaced"),
        pytest.param(
            "ALTER TABLE staged RENAME n TO halves; UPDATE staged SET halves = halves * 2",
            id="renamed",
        ),
        pytest.param("UPDATE staged SET n = n * 2", id="rows only"),
    ],
)
def test_a_report_has_rows_that_the_plant_once_had_or_fails(start_lab, migration):
    """Each migration is one commit."""
    row = answer_after(start_lab, [migration], "SELECT to_jsonb(staged) FROM staged")
    promise(row in ({"day": 5, "n": 8}, "fails"), f"{row} for day 5 and n 8")
