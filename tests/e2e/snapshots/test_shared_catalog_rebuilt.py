"""A report keeps its rows of a catalog that all databases share, or fails."""

import contextlib

import pytest
from kits.audits import BEGIN, count, start
from verdict import promise

ROLES = "SELECT count(*) FROM pg_roles WHERE rolname LIKE 'shift%'"


@pytest.mark.parametrize("command", ["VACUUM FULL pg_authid", "SELECT"])
def test_a_report_on_the_roles_keeps_one_that_is_dropped(start_lab, command):
    h, mirror = start(start_lab, "CREATE TABLE other (n int); CREATE ROLE shift1; CREATE ROLE shift2")
    with contextlib.closing(mirror.connect()) as report:
        report.execute(f"{BEGIN}; SELECT FROM other")
        h.primary.sql("DROP ROLE shift2")
        h.primary.wait_for_snapshots()
        with h.primary.connect(dbname="template1") as elsewhere:  # So nothing is pruned in the report's.
            elsewhere.execute(command)
        h.sync(120)
        rows = count(report, ROLES)
    promise(rows in (2, None), f"{rows} roles for 2")
