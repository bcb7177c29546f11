"""A migration after which every reader may read what it could before ends no audit."""

import contextlib

import psycopg
import pytest
from kits.audits import BEGIN, start
from story import during
from verdict import promise

POLICY = "CREATE POLICY by_site ON meters USING (site IN (SELECT id FROM sites))"
TABLES = f"""
CREATE TABLE other (n int);
CREATE TABLE sites (id int);
CREATE TABLE meters (site int);
ALTER TABLE meters ENABLE ROW LEVEL SECURITY;
{POLICY}"""
GROUP = "CREATE ROLE lab_readers; GRANT SELECT ON sites TO lab_readers"
GRANT = "GRANT lab_readers TO pgdiode_readers"
RENEW = f"DROP POLICY by_site ON meters; {POLICY}"


def end_of_audit(start_lab, transactions):
    """The error that ends an audit of another table, if one does."""
    h, mirror = start(start_lab, TABLES, "audit")
    with contextlib.closing(mirror.connect()) as audit:
        audit.execute(f"{BEGIN}; SELECT FROM other")
        for commands in transactions:
            h.primary.sql(commands)
        try:
            for _ in during(6):
                audit.execute("SELECT FROM other")
        except psycopg.OperationalError as error:
            return error
    return None


@pytest.mark.parametrize("together", [True, False])
def test_an_audit_outlives_the_grant_of_a_new_harmless_role(start_lab, together):
    error = end_of_audit(start_lab, [f"{GROUP}; {GRANT}"] if together else [GROUP, GRANT])
    promise(error is None, f"the audit's error: {error}")


@pytest.mark.parametrize("column", ["sites", "other"])
def test_an_audit_outlives_a_policy_that_is_made_again_with_the_same_words(start_lab, column):
    error = end_of_audit(start_lab, [f"ALTER TABLE {column} ADD note int; {RENEW}"])
    promise(error is None, f"the audit's error: {error}")
