"""The planner leaves out rows that a constraint forbids, though an older snapshot still has them."""

import pytest
from test_catalogs_newer_than_the_snapshot import answer_after
from verdict import promise

CLEAN_UP = "UPDATE child SET day = 2"


@pytest.mark.parametrize(
    "commands",
    [
        pytest.param([CLEAN_UP, "ALTER TABLE child ADD CHECK (day > 1)"], id="constraint"),
        pytest.param([CLEAN_UP], id="rows only"),
    ],
)
def test_a_report_keeps_the_rows_that_a_later_constraint_forbids_or_fails(start_lab, commands):
    answer = answer_after(start_lab, commands, "SELECT coalesce(sum(n), 0) FROM parent WHERE day = 1")
    promise(answer in (16, "fails"), f"{answer} for 16")
