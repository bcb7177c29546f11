"""A catalog that was locked for some seconds leaves the sender's report of rights as it should be."""

import contextlib
import time

import pytest
from kits.audits import BEGIN
from small_labs import FOR_READERS, bring_up
from steps import ask, ended, within
from verdict import promise

TABLES = "CREATE TABLE other (n int); CREATE TABLE old (n int); CREATE TABLE meters AS SELECT 1 AS n"
pytestmark = pytest.mark.long
locked_or_not = pytest.mark.parametrize("locked", [True, False])


@pytest.fixture
def behind_an_audit(new_lab, cleanup, locked):
    """The historian, a session on the plant, and an audit that holds replay up."""
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1)
    h = lab.historian
    h.primary.sql("CREATE DATABASE historian")
    plant = cleanup.enter_context(h.primary.connect(dbname="historian"))
    plant.execute(TABLES)
    bring_up(lab)
    audit = cleanup.enter_context(contextlib.closing(h.mirrors[0].connect(dbname="historian")))
    audit.execute(f"{BEGIN}; SELECT FROM other")
    plant.execute("ALTER TABLE other ADD note int")
    if locked:  # As VACUUM FULL does with a large one.
        with plant.transaction():
            plant.execute("LOCK pg_largeobject_metadata")
            time.sleep(28)
    time.sleep(3)
    assert ended(audit) is None
    return h, plant, audit


@locked_or_not
def test_row_security_counts_behind_an_audit_after_a_catalog_was_locked(behind_an_audit):
    h, plant, audit = behind_an_audit
    plant.execute("ALTER TABLE meters ENABLE ROW LEVEL SECURITY")
    cut_off = within(30, lambda: ended(audit))
    rows = ask(h.mirrors[0], "SELECT count(*) FROM meters", dbname="historian")[0]
    promise(cut_off and not rows, f"a new session reads {rows} rows; {h.mirrors[0].status()['warnings']}")


@locked_or_not
def test_an_audit_outlives_a_dropped_table_after_a_catalog_was_locked(behind_an_audit):
    _, plant, audit = behind_an_audit
    plant.execute("DROP TABLE old")
    error = within(25, lambda: ended(audit))
    promise(error is None, f"the audit's error: {error}")
