"""The sender's rest after a reading of all tables delays no revocation."""

import contextlib

import pytest
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ended, repeating, time_until
from verdict import promise

TABLES = 40000
A_FEW_SECONDS = 5
READERS = [f"reader_{n}" for n in range(4)]
MAKE_TABLES = f"""
DO $$ BEGIN FOR n IN 1..{TABLES} LOOP
  EXECUTE format('CREATE TABLE t%s (n int)', n);
  IF n % 500 = 0 THEN COMMIT; END IF;
END LOOP; END $$
"""


@pytest.mark.long
def test_a_revoked_reader_is_disconnected_within_a_few_seconds(new_lab, cleanup):
    """Replay stands behind an audit."""
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1)
    h = lab.historian
    (mirror,) = h.mirrors
    add_readings(h)
    h.primary.sql(MAKE_TABLES)
    h.primary.sql("CREATE TABLE private (n int); REVOKE ALL ON private FROM pgdiode_readers")
    for name in READERS:
        h.primary.sql(f"CREATE USER {name} PASSWORD 'secret' IN ROLE pgdiode_readers")
        h.primary.sql(f"GRANT SELECT ON private TO {name}")
    bring_up(lab)

    def log_in(**login):
        return cleanup.enter_context(contextlib.closing(mirror.connect(**login)))

    sessions = {name: log_in(user=name, password="secret") for name in READERS}
    audit = log_in()
    audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM readings")
    took = []
    with repeating(lambda: h.primary.sql("CREATE TABLE brief (n int); DROP TABLE brief"), 0.05):
        mirror.wait_until(lambda status: "replay waits" in str(status["warnings"]), "wait for the audit", 120)
        for name, session in sessions.items():
            session.execute("SELECT FROM private")
            h.primary.sql(f"REVOKE SELECT ON private FROM {name}")
            took.append(time_until(120, lambda s=session: ended(s)))
    assert all(took) and ended(audit) is None
    promise(max(took) <= A_FEW_SECONDS, f"the sessions lasted for {took} s")
