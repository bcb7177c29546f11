"""A password is changed in WAL that never reaches a mirror."""

from kits.rights import ALICE_AT_A_GAP, halt_at_a_gap
from steps import ask

from lab import wait_for
from lab.plant import PATIENCE

CHANGE = "ALTER ROLE alice PASSWORD 'new'"
GRANT = "GRANT SELECT (oid, xmin) ON pg_authid TO pgdiode"


def test_the_old_password_stops_working_and_others_read_on(new_lab):
    h = halt_at_a_gap(new_lab, CHANGE)
    mirror = h.mirrors[0]
    h.primary.sql("VACUUM (FULL, FREEZE) pg_authid")
    wait_for(lambda: not ask(mirror, **ALICE_AT_A_GAP)[0], "the old password to be refused", PATIENCE)
    assert ask(mirror)[0] == 100
    h.receivers[0].stop()
    mirror.stop()
    mirror.start()
    wait_for(lambda: ask(mirror)[0], "the mirror to open", PATIENCE)
    assert not ask(mirror, **ALICE_AT_A_GAP)[0]


def test_a_gap_admits_nobody_until_the_sender_has_its_grant(new_lab):
    h = halt_at_a_gap(new_lab, f"{CHANGE}; REVOKE SELECT (oid, xmin) ON pg_authid FROM pgdiode")
    mirror = h.mirrors[0]
    mirror.wait_until(lambda status: "(oid, xmin)" in str(status["warnings"]), "name the grant", PATIENCE)
    wait_for(lambda: not ask(mirror)[0], "all to be refused", PATIENCE)
    assert GRANT in h.sender.status()["plant"]["trouble"]
    checked = h.sender.run("check", check=False)
    assert checked.returncode == 1 and GRANT in " ".join(checked.stdout.split())

    h.primary.sql(GRANT)
    wait_for(lambda: ask(mirror)[0], "the others to be let in", PATIENCE)
    assert not ask(mirror, **ALICE_AT_A_GAP)[0]
    h.sender.wait_until(lambda status: GRANT not in status["plant"]["trouble"], "notice the grant")
