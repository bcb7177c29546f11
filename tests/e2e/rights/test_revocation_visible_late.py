"""A commit that waits for a synchronous standby is in the WAL long before other sessions see it."""

from concurrent.futures import ThreadPoolExecutor

from kits.rights import ALICE, WAITING, WITNESSES, audited, replay_held
from small_labs import bring_up
from steps import add_standby, ask, within
from verdict import promise

from lab import wait_for


def test_a_revocation_counts_behind_an_audit_once_the_plant_shows_it(new_lab):
    """The sender reads all rights each minute anyway, so the revocation must count well before that."""
    users = [
        f"CREATE USER {name} PASSWORD '{ALICE['password']}' IN ROLE pgdiode_readers" for name in WITNESSES
    ]
    lab = audited(new_lab, ";".join(users))
    h, mirror = lab.historian, lab.historian.mirrors[0]
    standby = add_standby(lab)
    standby.become_synchronous()
    bring_up(lab)

    def reads(server, user="alice"):
        return ask(server, **{**ALICE, "user": user})[0] is not None

    wait_for(lambda: all(reads(mirror, user) for user in ["alice", *WITNESSES]), "all to read")
    with replay_held(h), ThreadPoolExecutor(1) as pool:
        standby.sql("SELECT pg_wal_replay_pause()")
        wait_for(lambda: standby.value("SELECT pg_get_wal_replay_pause_state()") == "paused", "a pause")
        revoke = "SET synchronous_commit = remote_apply; REVOKE ALL ON readings FROM pgdiode_readers"
        h.primary.sql(f"GRANT SELECT ON readings TO reader, {', '.join(WITNESSES)}")
        revoking = pool.submit(h.primary.sql, revoke)
        try:
            wait_for(lambda: h.primary.value(WAITING), "the commit to wait")
            # Each of these shows that the sender has made another reading.
            for user in WITNESSES:
                with h.primary.connect(dbname="template1") as elsewhere:
                    elsewhere.execute(f"REVOKE pgdiode_readers FROM {user}")
                wait_for(lambda user=user: not reads(mirror, user), f"{user} to be refused")
            assert reads(h.primary)
        finally:
            standby.sql("SELECT pg_wal_replay_resume()")
        revoking.result()
        assert not reads(h.primary)
        promise(within(20, lambda: not reads(mirror), 0.5), "whether alice still reads the table after 20 s")
