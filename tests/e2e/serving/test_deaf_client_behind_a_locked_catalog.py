"""The plant locks a catalog while a client that does not read its rows is in the way of replay."""

import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from kits.audits import start
from steps import brief, lsn_number, within
from verdict import promise

from lab import wait_for

PATIENCE = 60
DEAF = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"


def pruned(plant):
    plant.execute("VACUUM (TRUNCATE false) t")
    return plant.execute("SELECT lp_flags FROM heap_page_items(get_raw_page('t', 0))").fetchone() != (1,)


@pytest.mark.long
@pytest.mark.parametrize("locked", ["pg_proc", "other"])
def test_a_live_mirror_gets_past_a_client_that_does_not_read(start_lab, locked):
    tables = (
        "CREATE EXTENSION pageinspect; CREATE TABLE t AS SELECT generate_series(1, 2); CREATE TABLE other ()"
    )
    h, mirror = start(start_lab, tables)
    with closing(mirror.connect()) as deaf, h.primary.connect() as locker, h.primary.connect() as cleaner:
        assert not pruned(cleaner)  # It has now looked up all that it needs.
        h.sync(PATIENCE)
        deaf.pgconn.send_query(b"SELECT repeat('x', 30000000) FROM t")
        wait_for(lambda: mirror.value(DEAF), "the query to wait for its client", PATIENCE)
        cleaner.execute("DELETE FROM t")
        locker.execute(f"BEGIN; LOCK {locked}")
        wait_for(lambda: pruned(cleaner), "the rows to be pruned", PATIENCE)
        locker.execute("COMMIT")
        lsn = lsn_number(h.primary.lsn())
        went_on = within(25, lambda: lsn_number(mirror.status()["replayed_lsn"]) >= lsn)
        saw = brief(mirror)
    promise(went_on, str(saw))


@pytest.mark.long
@pytest.mark.parametrize("rebuilt", ["pg_proc", "t"])
def test_a_live_mirror_gets_past_a_dump_whose_output_waits(start_lab, rebuilt):
    """pg_dump keeps its locks on the catalogs that it has read. No socket has room for one of these rows."""
    h, mirror = start(start_lab, "CREATE TABLE t AS SELECT repeat('x', 30000000) FROM generate_series(1, 3)")
    command = [Path(h.primary.bin_dir, "pg_dump"), mirror.dsn]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as dump:
        while not dump.stdout.readline(10).startswith(b"xxxxx"):
            assert dump.poll() is None
        wait_for(lambda: mirror.value(DEAF), "the query to wait for its client", PATIENCE)
        h.primary.sql(f"VACUUM FULL {rebuilt}")
        lsn = lsn_number(h.primary.lsn())
        went_on = within(25, lambda: lsn_number(mirror.status()["replayed_lsn"]) >= lsn)
        saw = brief(mirror)
        dump.kill()
    promise(went_on, str(saw))


@pytest.mark.long
def test_a_client_that_does_not_read_is_spared_if_it_is_not_in_the_way(start_lab):
    h, mirror = start(start_lab, "CREATE TABLE t AS SELECT 1 AS n")
    rows = b"SELECT repeat('x', 30000000)"
    with closing(mirror.connect()) as harmless, closing(mirror.connect()) as deaf:
        harmless.pgconn.send_query(rows)
        wait_for(lambda: mirror.value(DEAF) == 1, "the query to wait for its client", PATIENCE)
        deaf.execute("BEGIN; SELECT FROM pg_proc LIMIT 1")
        deaf.pgconn.send_query(rows)
        wait_for(lambda: mirror.value(DEAF) == 2, "the query to wait for its client", PATIENCE)
        with h.primary.connect() as locker:
            locker.execute("BEGIN; LOCK pg_proc; COMMIT")
        h.primary.sql("INSERT INTO t VALUES (2)")
        lsn = lsn_number(h.primary.lsn())
        promise(within(25, lambda: lsn_number(mirror.status()["replayed_lsn"]) >= lsn), str(brief(mirror)))
        h.sync(PATIENCE)
        assert mirror.value(f"{DEAF} AND pid = {harmless.info.backend_pid}") == 1
