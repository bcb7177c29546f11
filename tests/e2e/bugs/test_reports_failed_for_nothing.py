"""A transaction fails on a mirror, though the manual says that it goes on."""

import psycopg
from files_tools import settle
from small_labs import FOR_PLANT, bring_up
from steps import add_readings, filler, restart_cleanly
from verdict import open_bug, promise

from lab.plant import PATIENCE

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"


def promise_100_rows(report, source):
    try:
        (got,) = report.execute(f"SELECT count(*) FROM {source}").fetchone()
    except psycopg.OperationalError as error:
        got = f"{error.sqlstate}: {error}"
    promise(got == 100, got)


@open_bug("a start at a stand-in has not seen the command's first records")
def test_a_report_outlasts_a_reindex_during_which_the_mirror_restarted(new_lab):
    lab = new_lab(FOR_PLANT, initdb_args=["--wal-segsize=1"])
    h, mirror = lab.historian, lab.historian.mirrors[0]
    add_readings(h)
    bring_up(lab)
    settle(h)
    with h.primary.connect() as admin:
        admin.execute("BEGIN; REINDEX TABLE readings")
        filler(h, 3)
        h.sync(PATIENCE)
        restart_cleanly(mirror)
        with mirror.connect() as report:
            report.execute(BEGIN)
            admin.execute("COMMIT")
            h.sync(PATIENCE)
            promise_100_rows(report, "readings")
