"""The plant has written minutes more WAL than the link can carry, and then shuts readers out."""

import contextlib
import os

import pytest
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask, ended

from lab import wait_for
from lab.plant import PATIENCE

LEAVERS = ["dropped", "revoked", "new_password", "in_a_cut"]
SLOW_MBIT = 4
BACKLOG_MB = 100


@pytest.mark.parametrize("spool_mb", [1024, 64], ids=["in_the_spool", "in_the_slot"])
def test_revocations_overtake_the_backlog(new_lab, spool_mb):
    """The mirror follows only a receiver that has no fibre."""
    lab = new_lab(FOR_READERS, receivers=2, spool_mb=spool_mb)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    add_readings(h)
    h.primary.sql("REVOKE ALL ON readings FROM pgdiode_readers")
    for name in ["stayer", *LEAVERS]:
        h.primary.sql(f"CREATE USER {name} PASSWORD 'x' IN ROLE pgdiode_readers")
        h.primary.sql(f"GRANT SELECT ON readings TO {name}")
    bring_up(lab)
    h.sender.wait_until(lambda status: not status["plant"]["base_copy"]["owed"], "send its first copy")
    far = h.receivers[1]
    for node, settings in [
        (h.sender, {"link.rate_mbit": SLOW_MBIT}),
        (far, {"link.listen": None}),
        (mirror, {"channel.receivers": [far.status()["listen"]]}),
    ]:
        node.stop()
        node.configure(settings)
        node.start()

    def reads(name):
        return ask(mirror, user=name, password="x")[0]

    h.sync(PATIENCE)
    wait_for(lambda: all(map(reads, ["stayer", *LEAVERS])), "all to read", PATIENCE)
    with contextlib.closing(mirror.connect(user="stayer", password="x")) as stayer:
        with h.primary.connect() as plant:
            for _ in range(BACKLOG_MB):
                plant.execute("SELECT pg_logical_emit_message(true, 'x', %b::bytea)", [os.urandom(10**6)])
        loaded = h.primary.lsn()
        if spool_mb < BACKLOG_MB:
            h.sender.wait_until(
                lambda status: "outruns the link" in status["plant"]["trouble"], "stop reading"
            )
        h.primary.sql("DROP OWNED BY dropped; DROP USER dropped")
        wait_for(lambda: not reads("dropped"), "the dropped role to be refused", PATIENCE)
        h.primary.sql("REVOKE ALL ON readings FROM revoked; ALTER ROLE new_password PASSWORD 'y'")
        wait_for(lambda: not reads("new_password"), "the old password to be refused", PATIENCE)
        wait_for(lambda: not reads("revoked"), "the revocation to count", PATIENCE)

        h.proxy.cut()
        h.primary.sql("ALTER ROLE in_a_cut NOLOGIN")
        mirror.wait_for_state("stale")
        h.receivers[0].stop()
        h.receivers[0].start()
        h.proxy.mend()
        wait_for(lambda: not reads("in_a_cut"), "a lost report to be repeated", PATIENCE)
        assert not mirror.has_replayed(loaded)
        assert not any(map(reads, LEAVERS)) and not ended(stayer)
