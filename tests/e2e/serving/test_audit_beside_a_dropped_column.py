"""A right on a dropped object is not lost, so it is no reason to end an audit."""

import contextlib

import pytest
from kits.audits import BEGIN
from kits.rights import postgres_from
from steps import ended, within
from verdict import promise

from lab import wait_for

TABLES = """
CREATE TABLE audited (n int);
CREATE TABLE people (id int, note text);
CREATE TABLE closed (n int);
REVOKE ALL ON people, closed FROM pgdiode_readers;
GRANT SELECT {} ON people TO reader;
CREATE USER witness PASSWORD 'witness' IN ROLE pgdiode_readers;
GRANT SELECT ON closed TO witness"""


@pytest.mark.parametrize("columns", ["(id, note)", ""], ids=["by_column", "whole"])
def test_an_audit_outlives_the_drop_of_a_column_that_it_may_read(start_lab, columns):
    options = {"pg_bin": postgres_from(18), "receivers": 1, "mirrors": 0, "audit_mirrors": 1}
    h = start_lab(lambda h: h.primary.sql(TABLES.format(columns)), **options).historian
    (mirror,) = h.mirrors
    with (
        contextlib.closing(mirror.connect()) as audit,
        contextlib.closing(mirror.connect(user="witness", password="witness")) as witness,
    ):
        audit.execute(f"{BEGIN}; SELECT FROM audited")
        # The witness's end shows that the mirror has judged this commit.
        h.primary.sql("ALTER TABLE people DROP note; REVOKE SELECT ON closed FROM witness")
        wait_for(lambda: ended(witness), "the revocation to count")
        why = within(2, lambda: ended(audit))
    promise(why is None, f"the audit's end: {why}")
