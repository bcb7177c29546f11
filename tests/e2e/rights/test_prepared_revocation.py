"""A revocation's COMMIT PREPARED waits for a synchronous standby, while an audit holds replay up."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from kits.rights import ALICE, WAITING, WITNESSES, audited, replay_held
from small_labs import bring_up
from steps import add_standby, ask, within
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


@pytest.mark.long
def test_a_prepared_revocation_counts_once_the_plant_shows_it(new_lab):
    """The sender reads all rights each minute anyway, which may fall within the wait."""
    make = f"CREATE USER {{}} PASSWORD '{ALICE['password']}' IN ROLE pgdiode_readers"
    lab = audited(new_lab, ";".join(map(make.format, WITNESSES)))
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql(f"GRANT SELECT ON readings TO reader, {', '.join(WITNESSES)}")
    h.primary.configure({"max_prepared_transactions": 2})
    h.primary.restart()
    standby = add_standby(lab)
    standby.become_synchronous()
    bring_up(lab)

    def reads(server, user="alice"):
        return ask(server, **{**ALICE, "user": user})[0] is not None

    wait_for(lambda: all(reads(mirror, user) for user in ["alice", *WITNESSES]), "all to read", PATIENCE)
    with replay_held(h), h.primary.connect() as plant, ThreadPoolExecutor(1) as pool:
        plant.execute("BEGIN; REVOKE ALL ON readings FROM pgdiode_readers; PREPARE TRANSACTION 'leaver'")
        plant.execute("SET synchronous_commit = remote_apply")
        standby.sql("SELECT pg_wal_replay_pause()")
        wait_for(lambda: standby.value("SELECT pg_get_wal_replay_pause_state()") == "paused", "a pause")
        pool.submit(plant.execute, "COMMIT PREPARED 'leaver'")
        try:
            wait_for(lambda: h.primary.value(WAITING), "the commit to wait", PATIENCE)
            for user in WITNESSES:  # Each shows that the sender has made another reading.
                with h.primary.connect(dbname="template1") as elsewhere:
                    elsewhere.execute(f"REVOKE pgdiode_readers FROM {user}")
                wait_for(lambda user=user: not reads(mirror, user), f"{user} to be refused", PATIENCE)
        finally:
            standby.sql("SELECT pg_wal_replay_resume()")
        wait_for(lambda: not reads(h.primary), "the plant to refuse alice", PATIENCE)
        promise(within(10, lambda: not reads(mirror), 0.5), "whether alice is refused within 10 s")
