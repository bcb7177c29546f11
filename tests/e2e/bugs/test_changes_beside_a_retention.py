"""Until midnight, a scan of history cannot tell which of a day's rows the plant's retention has taken."""

import contextlib

import psycopg
import pytest
from kits.history_columns import KEEPS, Cases
from kits.history_days import keeper_held
from verdict import open_bug, promise


@open_bug("replay notes ranges of pages, and not which rows were updated or deleted there")
@pytest.mark.parametrize("change", ["value = -1", "ts = ts + interval '7 days 1 s'"], ids=["value", "time"])
def test_a_change_in_the_day_that_a_retention_is_at(create_lab, change):
    cases = Cases(create_lab, ["kept"])
    cases.start()
    cases.next_day()
    first = cases.days.time(1 - KEEPS)
    with keeper_held(cases.mirror):
        cases.both("kept", f"UPDATE r SET {change} WHERE tag = 2 AND ts = {first}")
        cases.h.primary.sql(f"DELETE FROM kept.r WHERE ts <= {first}")
        query = "SELECT count(*), sum(value) FROM {}.r".format
        with cases.session() as session, contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            got, wanted = session.execute(query("kept")).fetchall(), cases.h.primary.sql(query("kept_twin"))
            promise(got == wanted, f"{got} for {wanted}")
