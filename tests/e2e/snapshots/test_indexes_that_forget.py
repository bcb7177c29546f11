"""An index leaves out rows that the plant's own readers cannot see, with no new file and no conflict."""

import contextlib

import psycopg
import pytest
from kits.audits import BY_INDEX, INDEXED_TABLES
from story import during
from verdict import promise

CASES = [("live", True), ("audit", True), ("live", False)]


def counts_after(start_lab, role, commands, query):
    """What a report that began before the plant's commands gets, or None if it fails."""
    h = start_lab(
        lambda h: h.primary.sql(INDEXED_TABLES),
        receivers=1,
        mirrors=int(role == "live"),
        audit_mirrors=int(role == "audit"),
        primary_settings={"autovacuum": "off"},
    ).historian
    (mirror,) = h.mirrors
    with contextlib.closing(mirror.connect()) as report, h.primary.connect() as plant:
        report.execute(f"{BY_INDEX}; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other")
        for command in commands:
            plant.execute(command)
        plant.execute("INSERT INTO other VALUES (1)")
        lsn = h.primary.lsn()
        for _ in during(5):  # An audit mirror may rightly wait for its reader.
            if mirror.has_replayed(lsn):
                break
        try:
            return report.execute(query).fetchone()
        except psycopg.OperationalError:
            assert role == "live", "an audit was ended"
            return None


@pytest.mark.parametrize("role, summarized", CASES)
def test_a_report_keeps_its_rows_when_a_range_is_summarized(start_lab, role, summarized):
    commands = ["DELETE FROM ranged WHERE at > 19960"]
    if summarized:
        commands.append("SELECT brin_summarize_new_values('by_range')")
    both = "SELECT count(*), (SELECT count(*) FROM ranged WHERE copy > 19970) FROM ranged WHERE at > 19970"
    counts = counts_after(start_lab, role, commands, both)
    promise(counts in ((30, 30), None), f"by the index and by a scan it counts {counts}")


@pytest.mark.parametrize("role, looked_up", CASES)
def test_a_report_keeps_its_rows_when_a_bucket_is_split(start_lab, role, looked_up):
    commands = ["DELETE FROM hashed WHERE copy <= 40", BY_INDEX, "SET enable_bitmapscan = off"]
    if looked_up:  # That marks their entries as dead.
        commands += [f"SELECT * FROM hashed WHERE key = {key}" for key in range(1, 41)]
    commands.append("INSERT INTO hashed SELECT i, i FROM generate_series(1000, 4000) i")
    both = """SELECT count(*), (SELECT count(*) FROM hashed)
        FROM hashed WHERE key = ANY (ARRAY(SELECT generate_series(1, 100)))"""
    counts = counts_after(start_lab, role, commands, both)
    promise(counts in ((100, 100), None), f"by the index and by a scan it counts {counts}")
