"""A standby of the plant takes over, and the mirror crosses to the new timeline."""

import pytest
from plant_tools import (
    PATIENCE,
    SMALL_SEGMENTS,
    Reader,
    Spare,
    Writer,
    assert_mirrored,
    assert_reseed_cures,
    assert_stays_halted,
    copy_run,
    fail_over,
    rebuild,
    recycle_wal,
    wait_for_break,
    write_and_sync,
    write_wal,
)
from steps import lsn_number, replayed

from lab import wait_for
from lab.plant import reload

OUR_SLOTS = "pg_replication_slots WHERE slot_name ~ 'pgdiode'"


@pytest.fixture
def plant(create_lab):
    """A running historian, and two standbys that its sender knows of but that do not exist yet."""
    lab = create_lab()
    spares = [Spare(lab, 1), Spare(lab, 2)]
    lab.start()
    lab.wait_until_ready()
    return lab.historian, *spares


def assert_crossed(historian, timeline, first_copy):
    assert_mirrored(historian)
    assert historian.mirrors[0].status()["timeline"] == timeline
    assert copy_run(historian) == first_copy
    assert "last_break" not in historian.sender.status()
    assert "halted" not in historian.mirrors[0].log()


@pytest.mark.parametrize("crash", [False, True], ids=["switchover", "crash"])
@pytest.mark.three_versions
def test_a_standby_is_promoted_mid_segment(plant, crash):
    h, spare, _ = plant
    first_copy = copy_run(h)
    spare.follow()
    with Writer(h) as writer, Reader(h.mirrors[0]):
        write_wal(h.primary, 18)
        writer.goes_on()
        fail_over(h, spare, crash)
        writer.goes_on()
    assert_crossed(h, 2, first_copy)


def test_a_standby_that_was_made_a_moment_ago_is_promoted(plant):
    h, spare, _ = plant
    first_copy = copy_run(h)
    with Writer(h) as writer, Reader(h.mirrors[0]):
        spare.follow()
        h.sync(PATIENCE)
        fail_over(h, spare, crash=False)
        writer.goes_on()
    assert_crossed(h, 2, first_copy)


def wait_for_slots(server, *slots):
    query = "SELECT array_agg(slot_name::text ORDER BY slot_name) FROM " + OUR_SLOTS
    wait_for(lambda: server.value(query) == list(slots), f"{server.name} to have the slots {slots}", PATIENCE)


@pytest.mark.parametrize("senders", [1, 2])
def test_a_switchover_and_back_lose_no_wal_while_the_senders_are_down(create_lab, senders):
    """No server has wal_keep_size. The old primary returns as a standby, with the slots that it had."""
    lab = create_lab(senders=senders, initdb_args=SMALL_SEGMENTS, primary_settings={"min_wal_size": "2MB"})
    h = lab.historian
    first, second = h.primary, Spare(lab, 1)
    second.follow()
    lab.start()
    lab.wait_until_ready()
    first_copy = copy_run(h)
    oldest = "SELECT min(restart_lsn) > %s::pg_lsn FROM " + OUR_SLOTS
    for old, new in (first, second), (second, first):
        wait_for_slots(new, *["pgdiode", "pgdiode_2"][:senders])
        shipped = old.lsn()
        recycle_wal(old)
        wait_for(lambda: new.value(oldest, shipped), "the standby's slots to let go of that WAL", PATIENCE)
        for sender in h.senders:
            sender.stop()
        with Writer(h) as writer:
            writer.goes_on()
        recycle_wal(old)
        old.stop()
        new.site.run([new.bin_dir / "pg_ctl", "promote", "-D", new.home / "data", f"--timeout={PATIENCE}"])
        h.primary = new
        recycle_wal(new)
        (old.data_dir / "standby.signal").touch()
        (old.data_dir / "postgresql.auto.conf").write_text(f"primary_conninfo = '{new.sender_dsn}'\n")
        old.start()
        old.wait_until_ready()
        for sender in h.senders:
            sender.start()
        write_and_sync(h)
    assert_crossed(h, 3, first_copy)
    assert not any("keeping WAL" in sender.log() for sender in h.senders)


def test_checkpoints_alone_do_not_prove_a_promoted_standby_the_same_history(plant):
    """Two histories can begin a backup at the same position in the same second."""
    h, spare, _ = plant
    copy_run(h)
    reload(h.primary, autovacuum="off", wal_keep_size="64MB")
    write_and_sync(h)
    heartbeat = "EXECUTE ON FUNCTION txid_current()"
    h.primary.sql(f"REVOKE {heartbeat} FROM PUBLIC")
    h.sender.wait_until(lambda status: "txid_current" in str(status), "fail to commit", PATIENCE)
    spare.follow()
    end = h.primary.lsn()
    h.mirrors[0].wait_until(lambda _: replayed(h.mirrors[0]) >= lsn_number(end), "have the backup", PATIENCE)
    h.sender.stop()
    spare.catch_up()
    h.primary.kill()
    spare.promote()
    spare.sql(f"GRANT {heartbeat} TO PUBLIC")
    h.sender.start()
    wait_for_break(h, "no commit is left")
    assert_stays_halted(h, "gap")
    assert_reseed_cures(h)


@pytest.mark.parametrize("away, back", [("pause", "resume"), ("stop", "start")])
def test_a_switchover_leaves_a_commit_to_compare(plant, away, back):
    """A primary that archives shuts down in a segment of its own. Only a slot keeps the one before."""
    h, spare, _ = plant
    first_copy = copy_run(h)
    h.primary.configure({"archive_mode": "on", "archive_command": "true"})
    h.primary.restart()
    spare.follow()
    wait_for_slots(spare, "pgdiode")
    write_and_sync(h)
    h.primary.stop()
    spare.wait_until_ready()
    h.mirrors[0].wait_for_lsn(spare.value("SELECT pg_last_wal_receive_lsn()::text"))
    getattr(h.sender, away)()
    spare.promote()
    recycle_wal(spare)
    getattr(h.sender, back)()
    assert h.sender.wait_for_state("live", timeout=PATIENCE).get("last_break") is None
    assert_crossed(h, 2, first_copy)


def test_the_first_copy_of_the_history_is_lost(plant):
    h, spare, _ = plant
    first_copy = copy_run(h)
    spare.follow()
    with Writer(h) as writer, Reader(h.mirrors[0]):
        h.sync(PATIENCE)
        h.proxy.cut()
        fail_over(h, spare, crash=False)
        writer.goes_on()
        past = spare.lsn()

        def shipped():
            lsn = h.sender.status()["plant"].get("shipped_lsn", "0/0")
            return spare.value("SELECT %s::pg_lsn >= %s::pg_lsn", lsn, past)

        wait_for(shipped, "the new timeline to be shipped", PATIENCE)
        writer.goes_on(75)  # All the waves of those frames are lost too.
        assert h.mirrors[0].status()["timeline"] == 1
        h.proxy.mend()
    assert_crossed(h, 2, first_copy)


@pytest.mark.parametrize("sender_down", [False, True], ids=["sender_up", "sender_down"])
def test_two_failovers_in_a_row_and_then_an_empty_mirror(plant, sender_down):
    h, *spares = plant
    mirror, first_copy = h.mirrors[0], copy_run(h)
    # A standby that is made while the sender is away has no slot, so only this keeps its WAL.
    h.primary.configure({"wal_keep_size": "256MB"})
    with Writer(h) as writer, Reader(mirror):
        for spare in spares:
            spare.follow()
            if not sender_down or spare is spares[0]:
                h.sync(PATIENCE)
            if sender_down:
                h.sender.stop()
            fail_over(h, spare, crash=False)
            writer.goes_on()
        if sender_down:
            h.sender.start()
    if sender_down:
        # The second standby was copied after the sender had stopped, and never had the WAL in between.
        assert_stays_halted(h, "gap")
        assert_reseed_cures(h)
    else:
        assert_crossed(h, 3, first_copy)

    rebuild(mirror)
    assert_mirrored(h)
    h.sender.run("resend", "--copy")
    wait_for(lambda: copy_run(h) != first_copy, "a copy that begins on the third timeline", PATIENCE)
    rebuild(mirror)
    assert_mirrored(h)


@pytest.mark.parametrize("megabytes", [0, 20], ids=["still_behind", "past_the_old_end"])
def test_a_failover_after_shipping_had_passed_the_switch_point(plant, megabytes):
    h, spare, _ = plant
    spare.follow()
    write_and_sync(h)
    spare.stop()
    write_and_sync(h)
    h.sender.pause()
    h.primary.kill()
    spare.start()
    spare.wait_until_ready()
    spare.promote()
    write_wal(spare, megabytes)
    h.sender.resume()

    wait_for_break(h, "the log has forked")
    assert "forked" in assert_stays_halted(h, "fork")
    assert_reseed_cures(h)
