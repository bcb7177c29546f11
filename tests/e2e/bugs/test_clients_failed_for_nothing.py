"""Sound clients that fail on a mirror, though the plant has done nothing that would mislead them."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from steps import ended, missed, repeating, within
from story import during
from verdict import open_bug, promise

from lab import wait_for
from lab.front import Balancer, wait_to_reach

PATIENCE = 120
AUDIT = {"mirrors": 0, "audit_mirrors": 1}
TABLES = "CREATE TABLE staging (n int); CREATE TABLE tags (n int)"


def start(new_lab, schema, **options):
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"}, **options)
    lab.historian.primary.sql(schema)
    bring_up(lab)
    return lab, lab.historian, lab.historian.mirrors[0]


@open_bug("a query that waits for replay's turn is not read yet, so its session counts as idle", race=True)
def test_ctrl_c_ends_a_query_that_waits_for_an_audit_mirrors_turn(new_lab):
    _, h, mirror = start(new_lab, TABLES, **AUDIT)

    def report():
        with mirror.connect() as session:
            session.execute("SELECT pg_sleep(3), count(*) FROM tags")

    ran_on = False
    with ThreadPoolExecutor(16) as pool, mirror.connect() as session:
        with repeating(lambda: pool.submit(report), 1), repeating(
            lambda: h.primary.sql("TRUNCATE staging"), 1
        ):
            for _ in during(20):
                query = pool.submit(session.execute, "SELECT pg_sleep(2)")
                time.sleep(0.5)
                session.cancel()
                if ran_on := query.exception() is None:
                    break
    promise(not ran_on, f"whether a query ran to its end after Ctrl-C: {ran_on}")


@pytest.mark.parametrize("change", ["VALID UNTIL '2099-01-01'", "CONNECTION LIMIT 50"])
@open_bug("ahead of replay, any change to a role's row counts as a revocation", race=True)
def test_an_audit_outlives_a_change_that_gives_its_role_more(new_lab, change):
    before = "ALTER ROLE reader VALID UNTIL '2098-01-01' CONNECTION LIMIT 40"
    _, h, mirror = start(new_lab, f"{TABLES}; {before}", **AUDIT)
    with closing(mirror.connect()) as audit:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tags")
        h.primary.sql("TRUNCATE staging")
        h.primary.sql(f"ALTER ROLE reader {change}")
        why = within(10, lambda: ended(audit))
    promise(not why, why)


@open_bug("the new partition's index counts as one that was built on a table with a past", race=True)
def test_an_older_transaction_outlives_an_empty_partition_that_is_made_and_then_attached(new_lab):
    schema = """CREATE TABLE readings (day int PRIMARY KEY) PARTITION BY LIST (day);
        CREATE TABLE day1 PARTITION OF readings FOR VALUES IN (1); INSERT INTO readings VALUES (1)"""
    _, h, mirror = start(new_lab, schema)
    with closing(mirror.connect()) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        # This way takes a weaker lock on the parent than PARTITION OF does.
        h.primary.sql("CREATE TABLE day2 (LIKE readings INCLUDING DEFAULTS INCLUDING CONSTRAINTS)")
        h.primary.sql("ALTER TABLE readings ATTACH PARTITION day2 FOR VALUES IN (2)")
        attached = "SELECT relispartition FROM pg_class WHERE relname = 'day2'"
        wait_for(lambda: within(1, lambda: mirror.sql(attached) == [(True,)]), "the partition", PATIENCE)
        try:
            answer = report.execute("SELECT count(*) FROM readings").fetchone()[0]
        except psycopg.OperationalError as error:
            answer = str(error)
    if "row versions" in str(answer):
        missed("a catalog was pruned")
    promise(answer == 1, f"the report got: {answer}")


@open_bug("HAProxy sends the workers to a mirror that lacks the leader's snapshot", race=True)
def test_a_parallel_dump_works_on_the_ordinary_port(new_lab, tmp_path):
    lab, h, _ = start(new_lab, TABLES, mirrors=2)
    with Balancer(h) as ports:
        wait_to_reach(ports.ordinary, *h.mirrors)
        command = [Path(lab.options.pg_bin, "pg_dump"), "-Fd", "-j2", "-f", tmp_path / "dump"]
        done = subprocess.run([*command, ports.ordinary.dsn], capture_output=True, text=True, timeout=300)
    promise(done.returncode == 0, done.stderr)
