"""A TOAST index that is rebuilt lacks the long values of rows that the plant's own readers no longer see."""

import contextlib

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from verdict import open_bug, promise

from lab import wait_for

PATIENCE = 120
TABLE = """
CREATE TABLE captures (wave text); ALTER TABLE captures ALTER wave SET STORAGE EXTERNAL;
INSERT INTO captures VALUES (repeat('a', 6000))"""
UPDATE = "UPDATE captures SET wave = repeat('b', 6000)"
KEPT = open_bug("a concurrent build does not wait for the rows that the sender keeps", race=True)


def start(new_lab, **options):
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"}, **options)
    lab.historian.primary.sql(TABLE)
    lab.historian.primary.sql("VACUUM")  # So that no catalog is pruned, which would end a report by chance.
    bring_up(lab)
    return lab.historian


@pytest.mark.parametrize("command", ["REINDEX TABLE", "VACUUM FULL"])
def test_a_report_gets_its_long_value_or_a_conflict_after_a_rebuild(new_lab, command):
    h = start(new_lab)
    with contextlib.closing(h.mirrors[0].connect()) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        h.primary.sql(UPDATE)
        h.primary.sql(f"{command} captures")
        h.sync(PATIENCE)
        try:
            answer = report.execute("SELECT left(wave, 1) FROM captures").fetchone()[0]
        except psycopg.OperationalError:
            answer = "conflict"
        except psycopg.errors.DataCorrupted as error:
            answer = str(error)
    promise(answer in ("a", "conflict"), answer)


@KEPT
def test_kept_rows_fail_no_rewrite_on_the_plant(new_lab):
    h = start(new_lab, config={"sender": {"primary.keep_old_rows_s": 30}})
    keeps = "SELECT count(backend_xmin) > 0 FROM pg_stat_replication"
    wait_for(lambda: h.primary.value(keeps), "the sender to keep rows", PATIENCE)
    h.primary.sql(UPDATE)
    h.primary.sql("REINDEX TABLE CONCURRENTLY captures")
    try:
        error = h.primary.sql("VACUUM FULL captures")
    except psycopg.errors.DataCorrupted as failure:
        error = str(failure)
    promise(not error, error or "")
