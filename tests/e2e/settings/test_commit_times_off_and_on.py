"""A mirror gives the plant's commit times after the plant has switched them off and on again."""

import psycopg
import pytest
from files_tools import DAMAGE, settle
from small_labs import FOR_COPIES, bring_up
from steps import serving
from story import commit, wait_for_row
from verdict import promise

from lab import wait_for

TIMES = "SELECT array_agg(pg_xact_commit_timestamp(xmin) ORDER BY n) FROM t"


def switch(h, setting):
    h.primary.sql(f"ALTER SYSTEM SET track_commit_timestamp = {setting}")
    h.primary.restart()
    h.primary.sql("INSERT INTO t SELECT max(n) + 1 FROM t")
    wait_for_row(h.mirrors[0], commit(h))


def times(server):
    try:
        return server.value(TIMES)
    except psycopg.Error as error:
        return error


@pytest.mark.long
def test_a_restart_while_they_are_off_fails_no_query(new_lab):
    lab = new_lab(FOR_COPIES, primary_settings={"track_commit_timestamp": "on"})
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t AS SELECT 1 n; CREATE TABLE filler (n int)")
    bring_up(lab)
    h.primary.sql(
        "DO $$BEGIN FOR i IN 1..30000 LOOP "
        "BEGIN INSERT INTO filler VALUES (1); EXCEPTION WHEN raise_exception THEN END; END LOOP; END$$"
    )
    settle(h)
    switch(h, "off")
    for step in (lambda: switch(h, "on"), lambda: None):
        mirror.stop()
        mirror.start()
        wait_for(lambda: serving(mirror), "the mirror to open", 120)
        step()
        wait_for(lambda: serving(mirror), "the mirror to be live", 120)
        right, found = h.primary.value(TIMES), times(mirror)
        assert [time is None for time in right] == [True, True, False]
        promise(found == right, f"{found} for {right}")
    assert DAMAGE not in mirror.log()
