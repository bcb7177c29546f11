"""The synchronous standby confirms everything, but later than the sender lets its stream lie unread."""

import contextlib
import os
import signal

import pytest
from kits.plant_network import Relay
from psycopg.conninfo import make_conninfo
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, within
from verdict import promise

from lab import wait_for


@pytest.mark.long
@pytest.mark.parametrize("senders", [1, 2])
def test_confirmed_commits_and_no_others_are_shipped(new_lab, after_labs, senders):
    lab = new_lab(FOR_PLANT, senders=senders)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    standby = add_standby(lab)
    relay = after_labs.enter_context(Relay(h.primary))
    standby.stop()
    with (standby.data_dir / "postgresql.auto.conf").open("a") as file:
        print(f"primary_conninfo = '{make_conninfo(h.primary.sender_dsn, port=relay.port)}'", file=file)
    standby.start()
    standby.become_synchronous()
    bring_up(lab)
    relay.delay = 12
    confirmed = "SELECT flush_lsn >= '{}' FROM pg_stat_replication WHERE sync_state = 'sync'"
    try:
        for n in (1, 2):
            with h.primary.connect() as c:
                c.execute("SET synchronous_commit = local")
                lsn = c.execute(f"INSERT INTO marks VALUES ({n}, 1) RETURNING pg_current_wal_insert_lsn()")
                lsn = lsn.fetchone()[0]
            shown = within(120, lambda n=n: mirror.value("SELECT count(*) FROM marks") == n)
            promise(shown, f"120 s after commit {n}: {brief(mirror)}")
            assert h.primary.value(confirmed.format(lsn))
    finally:
        relay.delay = 0
    mirror.wait_for_state("live")


OUR_WAITS = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'pgdiode' AND wait_event = 'SyncRep'"


@pytest.mark.long
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_sender_leaves_no_long_wait_behind(new_lab, fault):
    """The standby hangs. The fault comes early in the wait after one of 16 s, which may last 32."""
    lab = new_lab(
        FOR_PLANT,
        mirrors=0,
        primary_settings={"wal_sender_timeout": 0, "client_connection_check_interval": "100ms"},
    )
    primary, sender = lab.historian.primary, lab.historian.sender
    standby = add_standby(lab)
    standby.become_synchronous()
    bring_up(lab)
    sender.wait_for_state("live", timeout=120)
    with contextlib.ExitStack() as cleanup:
        receiver = standby.value("SELECT pid FROM pg_stat_wal_receiver")
        os.kill(receiver, signal.SIGSTOP)
        cleanup.callback(os.kill, receiver, signal.SIGCONT)
        for age in ("> '14 s'", "BETWEEN '5 s' AND '13 s'"):
            wait = f"{OUR_WAITS} AND now() - query_start {age}"
            wait_for(lambda wait=wait: primary.value(wait), f"a wait of {age}", 240)
        pid = sender.pid
        os.kill(pid, fault)
        if fault == signal.SIGSTOP:
            cleanup.callback(os.kill, pid, signal.SIGCONT)
        else:
            sender.kill()
        promise(within(15, lambda: not primary.value(OUR_WAITS)), "15 s later, the sender's wait")
