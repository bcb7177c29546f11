"""A page in doubt stays withheld when replay copies its database."""

import contextlib

import psycopg
import pytest
from files_tools import pgdata, settle
from forged_pages import forge_first_page
from small_labs import FOR_COPIES, bring_up
from steps import brief, within
from story import commit, wait_for_copy, wait_for_row
from test_proof import IN_DOUBT, SCRUB_OFTEN, warned
from verdict import open_bug, promise

from lab import wait_for

pytestmark = pytest.mark.long


def rows(mirror, database):
    with contextlib.suppress(psycopg.Error), mirror.connect(dbname=database) as connection:
        return connection.execute("SELECT count(*) FROM t").fetchone()[0]
    return None


@open_bug("a doubt is kept by the file's path, so it does not follow a copy", race=True)
@pytest.mark.parametrize("how", ["made", "moved"])
def test_a_page_in_doubt_gives_no_wrong_rows_in_a_copy_of_its_database(new_lab, how):
    lab = new_lab(FOR_COPIES, mirrors=2, primary_settings={"autovacuum": "off"}, config=SCRUB_OFTEN)
    h = lab.historian
    with h.primary.connect() as connection:
        connection.execute("SET allow_in_place_tablespaces = on")
        connection.execute("CREATE TABLESPACE larger LOCATION ''")
        connection.execute("CREATE DATABASE works")
    with h.primary.connect(dbname="works") as connection:
        connection.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) n")
        (file,) = connection.execute("SELECT pg_relation_filepath('t')").fetchone()
    bring_up(lab)
    wait_for_copy(h)
    commit(h)
    settle(h)
    harmed, sound = h.mirrors
    harmed.stop()
    path = pgdata(harmed) / file
    page, pointer = path.read_bytes(), 24 + 4 * 99
    forge_first_page(path, page[:pointer] + bytes(4) + page[pointer + 4 :])
    harmed.start()
    warned(harmed, IN_DOUBT)
    wait_for_row(harmed, commit(h))
    wait_for(lambda: rows(harmed, "works") is None, "the page to be withheld", 120)
    assert not within(3, lambda: rows(harmed, "works"))

    if how == "made":
        newer = int(h.primary.value("SHOW server_version_num")) >= 150000
        h.primary.sql(f"CREATE DATABASE made TEMPLATE works {'STRATEGY FILE_COPY' if newer else ''}")
    else:
        h.primary.sql("ALTER DATABASE works SET TABLESPACE larger")
    wait_for_row(harmed, commit(h))
    found = within(10, lambda: rows(harmed, "made" if how == "made" else "works"))
    promise(found in (None, 1000), f"{found} rows for 1000: {brief(harmed)}")
