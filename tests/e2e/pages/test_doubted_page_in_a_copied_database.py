"""A page in doubt stays withheld when replay copies its database."""

import pytest
from files_tools import as_superuser, pgdata, settle
from forged_pages import forge_first_page
from kits.damage import IN_DOUBT, SCRUB_OFTEN, warned
from steps import ask, serving
from story import commit, wait_for_copy, wait_for_row

from lab import wait_for

ROWS = "SELECT count(*) FROM t"


def prepare(h):
    with h.primary.connect() as connection:
        connection.execute("SET allow_in_place_tablespaces = on")
        connection.execute("CREATE TABLESPACE larger LOCATION ''")
        connection.execute("CREATE DATABASE works")
    with h.primary.connect(dbname="works") as connection:
        connection.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) n")


def file_of_t(h, database):
    with h.primary.connect(dbname=database) as connection:
        return connection.execute("SELECT pg_relation_filepath('t')").fetchone()[0]


def is_withheld(mirror, database):
    rows, error = ask(mirror, ROWS, dbname=database)
    return rows is None and ("Input/output" in error or "in doubt" in error)


def assert_first_answer_is_a_refusal(mirror, database):
    def refuses():
        assert ask(mirror, ROWS, dbname=database)[0] is None
        return is_withheld(mirror, database)

    wait_for(refuses, "the copy of the page to be refused", interval=0.01)


@pytest.mark.parametrize("how", ["made", "moved"])
def test_a_page_in_doubt_gives_no_wrong_rows_in_a_copy_of_its_database(start_lab, how):
    settings = {"autovacuum": "off"}
    options = {"receivers": 1, "mirrors": 2, "buffers_mb": 16, "checksums": False}
    h = start_lab(prepare, config=SCRUB_OFTEN, primary_settings=settings, **options).historian
    wait_for_copy(h)
    settle(h)
    harmed, sound = h.mirrors
    harmed.stop()
    path = pgdata(harmed) / file_of_t(h, "works")
    page, pointer = path.read_bytes(), 24 + 4 * 99
    forge_first_page(path, page[:pointer] + bytes(4) + page[pointer + 4 :])
    harmed.start()
    warned(harmed, IN_DOUBT)
    wait_for(lambda: is_withheld(harmed, "works"), "the page to be withheld")
    sound.stop()  # So no comparison can find the copy.

    if how == "made":
        newer = int(h.primary.value("SHOW server_version_num")) >= 150000
        h.primary.sql(f"CREATE DATABASE made TEMPLATE works {'STRATEGY FILE_COPY' if newer else ''}")
    else:
        h.primary.sql("ALTER DATABASE works SET TABLESPACE larger")
    database = "made" if how == "made" else "works"
    wait_for_row(harmed, commit(h))
    assert_first_answer_is_a_refusal(harmed, database)

    # The copy's doubt outlives the original's, and a restart.
    original = str(path.relative_to(pgdata(harmed)))
    if how == "made":
        h.primary.sql("DROP DATABASE works")
    harmed.wait_until(lambda status: original not in str(status["warnings"]), "forget the original")
    harmed.stop()
    harmed.start()
    wait_for(lambda: serving(harmed), "the mirror to open")
    warned(harmed, f"page 0 of {file_of_t(h, database)}")
    assert_first_answer_is_a_refusal(harmed, database)

    # The first change after a checkpoint brings the page whole.
    with h.primary.connect(dbname=database) as connection:
        connection.execute("DELETE FROM t WHERE n = 1")
    h.primary.sql("CHECKPOINT")
    wait_for_row(harmed, commit(h))
    as_superuser(h, harmed, "CHECKPOINT")
    wait_for(lambda: ask(harmed, "SELECT sum(n) FROM t", dbname=database)[0] == 500499, "the plant's answer")
