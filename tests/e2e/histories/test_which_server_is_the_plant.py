"""Of the listed servers, mirrors are live only on the plant."""

import time

import pytest
from kits.failovers import (
    Proxy,
    asks_for_a_name,
    bin_dir_of,
    name_as_hinted,
    start_with_listed_standby,
    upgrade,
)
from psycopg.conninfo import make_conninfo
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, follows, serving, state, within
from story import PROMISED
from verdict import promise

from lab import compare, copies, plant, wait_for
from lab.disk import Snapshot
from lab.plant import PATIENCE


MARK = "INSERT INTO marks VALUES (7, 1)"


def live_with(mirror, marks):
    query = "SELECT current_setting('pgdiode.state'), count(*) FROM marks WHERE writer = 7"
    return mirror.sql(query) == [("live", marks)]


def assert_follows(h):
    promise(follows(h, PATIENCE), f"mirror {brief(h.mirrors[0])}; sender {brief(h.sender)}")


def assert_follows_unbroken(h):
    assert_follows(h)
    promise("last_break" not in h.sender.status(), str(brief(h.sender)))


def assert_is_stale_and_names(node, *words):
    def names_all():
        status = node.status()
        return status.get("state") == "stale" and all(str(word) in status["reason"] for word in words)

    promise(within(PATIENCE, names_all), str(brief(node)))


def assert_a_reseed_passes_the_fork(h):
    (mirror,) = h.mirrors
    promise(within(PATIENCE, lambda: state(mirror) == "halted/fork"), str(brief(mirror)))
    mirror.run("reseed")
    assert_follows(h)
    assert not compare.differences(h)


def test_a_sender_that_starts_after_a_failover_passes_over_the_old_primary(new_lab):
    h, old, new = start_with_listed_standby(new_lab)
    h.sender.kill()
    old.sql("CHECKPOINT")
    new.catch_up()
    old.kill()
    new.promote()
    plant.start(old)
    new.sql("CREATE ROLE made_after_the_failover")
    promise("made_after_the_failover" in h.sender.run("disclose", "--json").stdout, "it took the old one")
    h.sender.start()
    assert_follows_unbroken(h)
    old.sql("CREATE TABLE stray ()")  # What was shipped now shows that it is deposed.
    assert "made_after_the_failover" in h.sender.run("disclose", "--json").stdout
    assert "the plant may be" not in h.sender.run("check", check=False).stdout
    assert_follows_unbroken(h)


def test_mirrors_are_not_live_while_the_old_primary_runs_on(new_lab):
    h, old, new = start_with_listed_standby(new_lab)
    new.stop()
    assert_follows(h)  # The standby lacks this commit.
    new.configure({"primary_conninfo": ""})
    (new.data_dir / "postgresql.auto.conf").write_text("")
    new.promote()
    for node in (h.sender, h.mirrors[0]):
        assert_is_stale_and_names(node, old.port, new.port)
    check = h.sender.run("check", check=False)
    assert check.returncode != 0 and "the plant may be" in check.stdout
    old.stop()
    name_as_hinted(h, new)
    assert_a_reseed_passes_the_fork(h)


def test_doubt_outlasts_the_new_primary_and_a_restart_of_the_sender(new_lab):
    h, old, new = start_with_listed_standby(new_lab)
    (mirror,) = h.mirrors
    new.promote()
    new.sql(MARK)
    old.sql("INSERT INTO marks VALUES (8, 1)")  # From a client that has not moved.
    asks_for_a_name(mirror, f"port {old.port} (shipped")
    new.stop()
    h.sender.kill()
    h.sender.start()
    asks_for_a_name(mirror, "away")
    promise(not within(20, lambda: live_with(mirror, 0)), brief(mirror))
    assert mirror.status().get("lag_seconds") > 20

    # It was a drill after all. The operator's word holds through restarts on both sides.
    h.primary = old
    name_as_hinted(h, old)
    assert_follows_unbroken(h)
    for node in (h.sender, *h.receivers):
        node.stop()
        node.start()
    old.restart()
    assert_follows_unbroken(h)


@pytest.mark.parametrize("was", ["failover", "drill"])
def test_a_promoted_synchronous_standby_is_followed_only_once_it_is_named(new_lab, was):
    """The old primary runs on, and can commit nothing."""
    h, old, new = start_with_listed_standby(new_lab)
    (mirror,) = h.mirrors
    new.become_synchronous()
    assert_follows(h)
    new.promote()
    new.sql(MARK)
    asks_for_a_name(mirror, f"port {new.port} (shipped")
    promise(not within(3, lambda: mirror.value("SELECT count(*) FROM marks WHERE writer = 7")), brief(mirror))
    if was == "failover":
        name_as_hinted(h, new)
        return assert_follows_unbroken(h)
    h.primary = old
    plant.reload(old, synchronous_standby_names="")
    new.stop()
    new.follow()
    assert_follows(h)
    assert live_with(mirror, 0)


def test_a_drill_is_not_followed_while_the_plant_is_down(new_lab):
    h, primary, drill = start_with_listed_standby(new_lab)
    (mirror,) = h.mirrors
    drill.promote()
    drill.sql(MARK)
    h.primary = primary
    name_as_hinted(h, primary)
    assert_follows(h)
    primary.stop()
    asks_for_a_name(mirror, f"port {drill.port} (shipped")
    promise(not within(3, lambda: mirror.value("SELECT count(*) FROM marks WHERE writer = 7")), brief(mirror))
    plant.start(primary)
    drill.stop()
    assert_follows(h)
    assert live_with(mirror, 0)


@pytest.mark.timed
@pytest.mark.parametrize("delay", ["one_address", "silent_host"])
def test_a_mirror_is_not_live_without_an_older_commit_of_the_new_primary(new_lab, cleanup, delay):
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "128MB"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    new = add_standby(lab)
    if delay == "one_address":
        port = cleanup.enter_context(Proxy(h)).address.split(":")[1]
        h.sender.configure({"primary.conninfo": make_conninfo(h.primary.sender_dsn, port=port)})
    else:
        cleanup.enter_context(add_standby(lab, 2).frozen())
    bring_up(lab)
    copies.wait_until_sent(h)
    new.promote()
    new.sql(MARK)
    time.sleep(PROMISED)
    promise(not within(1, lambda: live_with(mirror, 0)), brief(mirror))


def test_the_sender_goes_back_to_an_old_primary_only_by_order(new_lab):
    h, old, new = start_with_listed_standby(new_lab)
    plant.fail_over(h, new, crash=False)
    assert_follows(h)
    plant.start(old)
    new.stop()
    assert_is_stale_and_names(h.sender, old.port, new.port, "resend --copy")
    plant.start(new)
    assert_follows_unbroken(h)

    new.stop()
    assert_is_stale_and_names(h.sender, "resend --copy")
    h.primary = old
    h.sender.run("resend", "--copy")
    assert_a_reseed_passes_the_fork(h)


@pytest.mark.parametrize("sender_down", [False, True], ids=["sender_up", "sender_down"])
def test_a_standby_that_is_promoted_for_a_drill_is_never_followed(new_lab, sender_down):
    """If the sender was down, the standby has all that was shipped. The plant restarts during the drill."""
    h, primary, drill = start_with_listed_standby(new_lab)
    if sender_down:
        h.sender.stop()
    drill.catch_up()
    drill.promote()
    h.primary = primary
    drill.sql("INSERT INTO marks VALUES (7, 1)")
    primary.sql("INSERT INTO marks VALUES (8, 1)")
    if sender_down:
        h.sender.start()
    assert_is_stale_and_names(h.mirrors[0], primary.port, drill.port)
    h.sender.pause()  # So that it never sees the plant down for long, however slow this machine is.
    primary.restart(crash=True)
    h.sender.resume()
    assert_is_stale_and_names(h.sender, primary.port, drill.port)
    if sender_down:
        drill.pause()  # A machine that is switched off answers nothing.
        name_as_hinted(h, primary)
    else:
        drill.stop()
        drill.follow()  # That is proof, so no command is needed.
    assert_follows_unbroken(h)
    assert h.mirrors[0].sql("SELECT writer FROM marks WHERE writer > 0") == [(8,)]


def test_a_plant_that_is_restored_to_an_older_timeline_is_shipped_with_no_order(new_lab):
    """Its former primary is listed, and stays down."""
    h, _, new = start_with_listed_standby(new_lab)
    new.catch_up()
    new.stop()
    backup = Snapshot(new)
    plant.start(new)
    new.catch_up()
    plant.fail_over(h, new, crash=False)
    assert_follows(h)
    new.stop()
    backup.restore()
    (new.data_dir / "standby.signal").unlink()
    plant.start(new)
    assert new.value("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)") == "00000001"
    assert_a_reseed_passes_the_fork(h)


def test_a_plant_that_is_upgraded_after_a_failover_is_shipped_with_no_order(new_lab):
    """pg_upgrade goes back to timeline 1. The sender restarts, and the other listed server stays down."""
    old_bin, new_bin = bin_dir_of(14), bin_dir_of(15)
    h, _, new = start_with_listed_standby(new_lab, pg_bin=str(old_bin))
    (mirror,) = h.mirrors
    plant.fail_over(h, new, crash=False)
    assert_follows(h)
    h.sender.stop()
    upgrade(new, new_bin, logins_late=False)
    h.sender.start()
    promise(within(PATIENCE, lambda: state(mirror) == "halted/fork"), str(brief(h.sender)))
    copies.wait_until_sent(h)
    mirror.stop()
    mirror.wipe()
    mirror.configure({"postgres.bin_dir": str(new_bin), "name": "upgraded"})
    mirror.start()
    assert_follows(h)


@pytest.mark.parametrize("hangs", [False, True], ids=["runs_on", "hangs"])
def test_the_sender_follows_a_proxy_away_from_the_old_primary(new_lab, cleanup, hangs):
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "128MB"})
    h = lab.historian
    new = add_standby(lab)
    if hangs:
        new.become_synchronous()
    port = cleanup.enter_context(Proxy(h)).address.split(":")[1]
    h.sender.configure(
        {"primary.conninfo": make_conninfo(h.primary.sender_dsn, port=port, sslmode="disable")}
    )
    bring_up(lab)
    copies.wait_until_sent(h)
    (mirror,) = h.mirrors
    if hangs:
        h.primary.pause()
        wait_for(lambda: "an earlier login" in h.sender.log(), "a login to hang", PATIENCE)
    new.promote()
    if hangs:
        return assert_follows_unbroken(h)
    new.sql("INSERT INTO marks VALUES (7, 1)")

    def has_left_the_old_one():  # A heartbeat that was shipped since the promotion makes it a fork.
        return state(mirror) == "halted/fork" or (serving(mirror) and mirror.sql("SELECT n FROM marks"))

    promise(within(PATIENCE, has_left_the_old_one), str(brief(mirror)))


@pytest.mark.parametrize("delay", ["one_address", "silent_host"])
def test_neither_a_proxy_nor_a_silent_host_slows_the_look_for_a_new_primary(new_lab, cleanup, delay):
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "128MB"})
    h = lab.historian
    if delay == "one_address":
        watched = h.primary
        port = cleanup.enter_context(Proxy(h)).address.split(":")[1]
        h.sender.configure({"primary.conninfo": make_conninfo(h.primary.sender_dsn, port=port)})
    else:
        watched = add_standby(lab)
        cleanup.enter_context(add_standby(lab, 2).frozen())
    watched.sql("ALTER SYSTEM SET log_statement = 'all'")
    watched.sql("SELECT pg_reload_conf()")
    bring_up(lab)

    def looks():
        return watched.log().count("CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn() END")

    def looks_twice_in_3_s():
        began, before = time.monotonic(), looks()
        return within(3, lambda: looks() >= before + 2) and time.monotonic() - began < 3

    wait_for(looks_twice_in_3_s, "two looks within 3 s of each other", PATIENCE)
    assert_follows_unbroken(h)
