"""After a restore of the plant and a reseed, the receivers still hold the WAL that the plant has left."""

import pytest
from small_labs import FOR_PLANT, bring_up
from steps import add_readings, ask, back_up, brief, ended, filler, follows, noise, state, within
from story import LOSSLESS, during, outlast, wait_for_cause, wait_until_held, wait_until_sent
from verdict import promise

from lab import copies, plant
from lab.plant import PATIENCE


def restore(primary):
    primary.stop()
    primary.wipe()
    (primary.home / "backup").rename(primary.home / "data")
    plant.start(primary)


def pass_the_abandoned_wal(h, cut):
    assert follows(h, PATIENCE)
    if cut:
        h.proxy.cut()
        noise(h, 2)
        wait_until_sent(h)
        h.mirrors[0].wait_for_state("stale")
        h.proxy.mend()
    filler(h, 100)
    assert follows(h, PATIENCE)


def restore_and_reseed(lab, lost, megabytes=64):
    """The plant writes so much and then runs `lost`, and goes back to a backup from before both."""
    h = lab.historian
    (mirror,) = h.mirrors
    add_readings(h)
    h.primary.sql("CREATE TABLE alarms AS SELECT 1 AS n")
    bring_up(lab)
    back_up(h.primary, "backup")
    filler(h, megabytes)
    h.primary.sql(lost)
    wait_until_held(h, h.receivers[0])
    restore(h.primary)
    wait_for_cause(mirror, "halted", "fork")
    mirror.run("reseed")
    mirror.wait_until(lambda status: status["run"] == h.sender.status()["plant"]["run"], "be reseeded")
    return h, mirror


@pytest.mark.parametrize(
    "lost",
    [
        pytest.param("DROP ROLE reader", id="drop"),
        pytest.param("ALTER ROLE reader PASSWORD 'another'", id="password"),
        pytest.param("DELETE FROM alarms", id="control"),
    ],
)
def test_a_mistake_that_the_restore_undid_shuts_no_reader_out(new_lab, lost):
    h, mirror = restore_and_reseed(new_lab(FOR_PLANT), lost)
    assert h.primary.value("SELECT has_table_privilege('reader', 'alarms', 'SELECT')")
    answers = within(PATIENCE, mirror.answers) and all(ask(mirror)[0] == 100 for _ in during(6))
    promise(answers, f"a reader gets {ask(mirror)}: {brief(mirror)}")


@pytest.mark.parametrize("passed", [False, True], ids=["below", "control"])
def test_a_revocation_after_the_restore_counts_behind_an_audit(new_lab, passed):
    """In the control, the plant's new WAL has passed the end of the abandoned WAL."""
    h, mirror = restore_and_reseed(new_lab(FOR_PLANT, mirrors=0, audit_mirrors=1), "DELETE FROM alarms")
    filler(h, 100 if passed else 0)
    assert follows(h, PATIENCE)
    with mirror.connect() as audit:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM readings")
        h.primary.sql("TRUNCATE readings")
        mirror.wait_until(lambda status: status["state"] != "live", "wait for the audit")
        h.primary.sql("REVOKE SELECT ON alarms FROM pgdiode_readers")
        wait_until_held(h, h.receivers[0])
        gone = within(30, lambda: ended(audit))
        new = ask(mirror, "SELECT count(*) FROM alarms")
        promise(gone and new[0] is None, f"the audit: {gone or 'goes on'}. A new session gets {new}")


@pytest.mark.parametrize("cut", [True, False])
def test_a_later_gap_is_still_passed_by_a_mirror_that_reseeds_at_gaps(new_lab, cut):
    """A short cut makes the new database try the abandoned run. That heals, and the gap comes much later."""
    lab = new_lab(FOR_PLANT, diode_args=LOSSLESS, config={"mirror": {"at_a_gap": "reseed"}})
    h, mirror = restore_and_reseed(lab, "DELETE FROM alarms")
    pass_the_abandoned_wal(h, cut)
    copies.stop_shipping(h)
    plant.recycle_wal(h.primary)
    h.sender.start()
    promise(follows(h, PATIENCE), brief(mirror))


@pytest.mark.parametrize("cut", [True, False])
def test_an_order_for_a_later_gap_passes_no_second_fork(new_lab, cut):
    """The gap is at the receiver, so no copy comes until the plant is restored again."""
    lab = new_lab(FOR_PLANT, diode_args=LOSSLESS, spool_mb=64)
    h, mirror = restore_and_reseed(lab, "DELETE FROM alarms")
    pass_the_abandoned_wal(h, cut)
    back_up(h.primary, "backup")
    h.primary.sql("INSERT INTO alarms VALUES (2)")
    assert follows(h, PATIENCE)
    with mirror.frozen():
        outlast(h, 100, noise)
    wait_for_cause(mirror, "halted", "gap")
    mirror.run("reseed")
    restore(h.primary)
    query = "SELECT count(*) FROM alarms"
    within(60, lambda: ask(mirror, query)[0] == 1 or state(mirror) == "halted/fork")
    crossed = within(20, lambda: ask(mirror, query)[0] == 1)
    promise(not crossed, f"{ask(mirror, query)[0]} of 2 alarms: {brief(mirror)}")
