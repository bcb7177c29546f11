"""A server of the past gives no right that only the old catalogs of its mirror still show."""

import contextlib

from kits.rights import ADD_ALICE, ALICE
from restore_tools import answer, restore, wait_for_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up

_PLANT = f"""{ADD_ALICE};
CREATE TABLE audited AS SELECT 1 n;
CREATE TABLE dropped AS SELECT 1 n;
CREATE TABLE payroll AS SELECT 1 n;
REVOKE ALL ON payroll FROM pgdiode_readers;
GRANT SELECT ON payroll TO alice"""


def test_an_audit_keeps_nothing_open_in_the_past(new_lab):
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1, config={"audit-mirror": {"past.keep_days": 1}})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql(_PLANT)
    bring_up(lab)
    wait_until_kept(h)
    with contextlib.closing(mirror.connect()) as audit:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE audited")
        h.primary.sql("ALTER TABLE audited ADD later int")
        h.primary.sql("REVOKE ALL ON payroll FROM alice; INSERT INTO payroll VALUES (2)")
        moment = wait_until_kept(h)
        # After the grant, the mirror knows of no revocation, as if none had been reported yet.
        h.primary.sql("GRANT SELECT ON payroll TO alice; DROP TABLE dropped")
        wait_for_answer("denied", mirror, "TABLE dropped", *ALICE.values())
        wait_for_answer(1, mirror, "SELECT max(n) FROM payroll", *ALICE.values())
        with restore(h, moment) as past:
            wait_for_answer(1, past, "TABLE audited", *ALICE.values())
            assert answer(past, "TABLE dropped", **ALICE) == "denied"
            assert answer(past, "SELECT max(n) FROM payroll", **ALICE) == "denied"
            audit.execute("COMMIT")
            wait_for_answer(2, past, "SELECT max(n) FROM payroll", *ALICE.values())
            assert answer(past, "TABLE dropped", **ALICE) == "denied"


def test_a_moment_beyond_the_mirror_needs_the_login_and_memberships_of_that_moment(new_lab):
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1, config={"audit-mirror": {"past.keep_days": 1}})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql(f"{_PLANT}; CREATE ROLE clerks ROLE alice; GRANT SELECT ON payroll TO clerks")
    h.primary.sql("REVOKE ALL ON payroll FROM alice")
    bring_up(lab)
    wait_until_kept(h)
    with contextlib.closing(mirror.connect()) as audit:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE audited")
        h.primary.sql("ALTER TABLE audited ADD later int")
        h.primary.sql("REVOKE clerks FROM alice; INSERT INTO payroll VALUES (2)")
        moment = wait_until_kept(h)
        wait_for_answer("no login", mirror, "SELECT 1", *ALICE.values())
        h.primary.sql("GRANT clerks TO alice")
        wait_for_answer(1, mirror, "SELECT max(n) FROM payroll", *ALICE.values())
        with restore(h, moment) as past:
            wait_for_answer(1, past, "TABLE audited")
            assert answer(past, "SELECT max(n) FROM payroll", **ALICE) == "no login"
            audit.execute("COMMIT")
            wait_for_answer(2, past, "SELECT max(n) FROM payroll", *ALICE.values())
