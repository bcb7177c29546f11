"""From PostgreSQL 16 on, a time zone that a mirror's machine lacks can pass for bad input."""

import pytest
from small_labs import bring_up
from steps import within
from test_rights_not_seen import postgres_from
from test_zone_files import own_copy, zone_directory
from verdict import open_bug, promise


@pytest.mark.cold
@open_bug("the mirror leaves it to PostgreSQL's own error, which is a soft one")
def test_rows_that_name_a_missing_zone_are_not_left_out(create_lab, monkeypatch):
    lab = create_lab(receivers=1, pg_bin=postgres_from(17))
    h = lab.historian
    h.primary.sql("CREATE TABLE events AS SELECT '2022-07-01 12:00 US/Eastern'::text AS at")
    zones = own_copy(h.mirrors[0], zone_directory(h.primary), monkeypatch)
    (zones / "US/Eastern").unlink()  # Newer systems have it only in the package tzdata-legacy.
    bring_up(lab)
    query = """SELECT ARRAY[count(*) FILTER (WHERE pg_input_is_valid(at, 'timestamptz')),
        count(JSON_VALUE(to_jsonb(at), '$' RETURNING timestamptz))] FROM events"""
    assert h.primary.value(query) == [1, 1]
    wrong = within(20, lambda: (got := h.mirrors[0].value(query)) != [1, 1] and got)
    promise(not wrong, f"{wrong} for [1, 1]")
