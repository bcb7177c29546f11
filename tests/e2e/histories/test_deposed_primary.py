"""All that a sender knows of the plant comes from the server that it streams from."""

import time

import psycopg
import pytest
from kits.failovers import bin_dir_of, upgrade
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, follows, time_until
from verdict import promise

from lab import copies, plant

QUERY = "SELECT '2027-01-01 03:00+00'::timestamptz::date::text"


def test_a_live_mirror_has_the_settings_of_the_real_primary(new_lab):
    """After a failover the old primary boots again, and the sender's idle connections are ended."""
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "128MB", "timezone": "UTC"})
    h = lab.historian
    standby = add_standby(lab)
    standby.become_synchronous()
    bring_up(lab)
    copies.wait_until_sent(h)
    mirror, old = h.mirrors[0], h.primary
    plant.fail_over(h, standby, crash=True)
    assert follows(h), "the failover was not followed"
    plant.start(old)
    time.sleep(3)
    # As an administrator's sweep of idle connections does. The stream of WAL is left alone.
    h.primary.sql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'pgdiode' AND backend_type ="
        " 'client backend'"
    )
    time.sleep(3)
    plant.reload(h.primary, timezone="America/Chicago")
    time.sleep(25)
    assert follows(h), f"not live: {brief(mirror)}"
    ours, (theirs, state) = (
        h.primary.value(QUERY),
        mirror.sql(QUERY + ", current_setting('pgdiode.state')")[0],
    )
    saw = (
        f"25 s after the reload the plant answers {ours}, and the mirror {theirs}, as {state}:"
        f" {brief(mirror)}; sender {brief(h.sender)}"
    )
    promise(ours == theirs or state != "live", saw)


@pytest.mark.parametrize("silent", [False, True], ids=["booted", "silent"])
def test_a_revocation_reaches_a_waiting_mirror_after_a_failover(new_lab, silent):
    """The old primary has booted again, or its address answers nothing. Replay waits for an audit."""
    lab = new_lab(FOR_PLANT, mirrors=0, audit_mirrors=1, primary_settings={"wal_keep_size": "128MB"})
    h = lab.historian
    h.primary.sql("CREATE TABLE secret AS SELECT 42 AS x; CREATE TABLE busy AS SELECT 1 AS x")
    standby = add_standby(lab)
    standby.become_synchronous()
    bring_up(lab)
    copies.wait_until_sent(h)
    mirror, old = h.mirrors[0], h.primary
    plant.fail_over(h, standby, crash=True)
    assert follows(h), "the failover was not followed"
    plant.start(old)  # It can commit nothing, for its synchronous standby is gone.
    if silent:
        old.pause()  # As a machine that is off, whose address answers nothing.
    h.primary.sql("CREATE TABLE any_ddl ()")
    time.sleep(14)
    assert follows(h)

    with mirror.connect() as audit:
        audit.execute("BEGIN; SELECT FROM busy")
        h.primary.sql("ALTER TABLE busy ADD y int")  # Replay waits for the audit from here on.
        time.sleep(2)
        h.primary.sql("REVOKE SELECT ON secret FROM pgdiode_readers")

        def shut_out():
            try:
                return not audit.execute("SELECT x FROM secret").fetchone()
            except psycopg.Error:
                return True

        took = time_until(15, shut_out)
        seen = f"shut out after {took} s" if took else "still reads the table 15 s after the REVOKE"
        status = mirror.status()
        saw = (
            f"the reader: {seen}; mirror {brief(mirror)}; plant.trouble {status['plant']['trouble']!r};"
            f" sender {brief(h.sender)}"
        )
        promise(took and took < 15, saw)


MBIT = 40
JUNK = (
    "SELECT pg_logical_emit_message(true, 'x', (SELECT string_agg(sha512(random()::text::bytea), '') FROM"
    " generate_series(1, 4000)))"
)


@pytest.mark.timed
def test_only_one_sender_works_when_a_failed_machine_boots_again(new_lab):
    """A machine with the primary and the working sender fails, and the standby and the spare take over. Then
    it returns."""
    lab = new_lab(FOR_PLANT, senders=2, link_mbit=MBIT, primary_settings={"wal_keep_size": "256MB"})
    h = lab.historian
    standby = add_standby(lab)
    standby.become_synchronous()
    bring_up(lab)
    copies.wait_until_sent(h)
    old, mirror = h.primary, h.mirrors[0]
    first, second = h.wait_for_spare()
    for _ in range(80):  # About 1 MB/s.
        old.sql(JUNK)
        time.sleep(0.25)
    first.kill()
    old.kill()
    standby.promote()
    assert follows(h), "the failover was not followed"
    plant.start(old)  # It can commit nothing, for its synchronous standby is gone.
    first.start()
    before, began, lag = h.proxy.stats(), time.monotonic(), 0
    while time.monotonic() - began < 45:
        h.primary.sql(JUNK)
        time.sleep(0.25)
        lag = max(lag, mirror.status().get("lag_seconds") or 0)
    after = h.proxy.stats()
    mbit = (after["wire_bytes"] - before["wire_bytes"]) * 8e-6 / (time.monotonic() - began)
    dropped = (after["drops"]["queue"] - before["drops"]["queue"]) / (after["packets"] - before["packets"])
    seen = (
        f"{mbit:.0f} Mbit/s were sent on a link of {MBIT}, whose queue dropped {dropped:.0%}; the mirror's"
        f" lag reached {lag:.1f} s: {brief(mirror)}"
    )
    promise(mbit < 1.05 * MBIT and lag < 6, f"{seen}; senders {brief(first)} {brief(second)}")


@pytest.mark.parametrize("logins_late", [False, True], ids=["at_once", "logins_late"])
def test_the_copy_after_pg_upgrade_builds_a_mirror_of_the_new_version(new_lab, logins_late):
    """The sender runs throughout an upgrade from 14 to 15, and a mirror is then made anew as docs/failures.md
    says. Its stream races its other connections, and always wins if those are refused for a moment."""
    old_bin, new_bin = bin_dir_of(14), bin_dir_of(15)
    lab = new_lab(FOR_PLANT, pg_bin=str(old_bin))
    h = lab.historian
    bring_up(lab)
    copies.wait_until_sent(h)
    mirror = h.mirrors[0]
    upgrade(h.primary, new_bin, logins_late)
    mirror.wait_until(lambda status: status["cause"] == "fork", "halt")
    copies.wait_until_sent(h)
    mirror.stop()
    mirror.wipe()
    mirror.configure({"postgres.bin_dir": str(new_bin), "name": "upgraded"})
    mirror.start()
    took = follows(h, 45)
    versions = {
        path.parent.parent.name: path.read_text().strip()
        for path in mirror.data_dir.glob("db-*/pgdata/PG_VERSION")
    }
    seen = (
        f"the plant is {h.primary.value('SHOW server_version')[:5]}, and PG_VERSION on the mirror says"
        f" {versions}: {brief(mirror)}"
    )
    promise(took, f"{f'live after {took} s' if took else 'not live after 45 s'}; {seen}")
