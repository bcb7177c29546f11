"""`export --for-plant` gives the history that the plant was on when it was lost, or fails."""

from burnt_plant import Fire
from kits.exports import said
from restore_tools import KEEPS_PAST, wait_until_kept
from steps import add_readings, filler
from story import assert_mirrored, commit, during, position, wait_for_cause, wait_for_row, wait_until_sent
from verdict import promise

from lab import plant
from lab.disk import Snapshot


def test_a_fork_within_one_segment_is_noticed(start_lab):
    """A bad DELETE is undone by a snapshot of the plant's machine, which has the sender too."""
    lab = start_lab(add_readings, receivers=1, config=KEEPS_PAST)
    h = lab.historian
    wait_until_kept(h)

    def while_stopped(step):
        h.sender.stop()
        h.primary.stop()
        result = step()
        plant.start(h.primary)
        h.sender.start()
        return result

    snapshot = while_stopped(lambda: Snapshot(h.primary, h.sender))
    h.primary.sql("DELETE FROM readings")
    filler(h, 40)
    h.sync()
    while_stopped(snapshot.restore)
    filler(h, 1)
    commit(h)
    wait_for_cause(h.mirrors[0], "halted", "fork")
    wait_until_sent(h)
    for _ in during(3):  # No status shows that the last waves have crossed.
        assert h.mirrors[0].status()["cause"] == "fork"

    fire = Fire(lab)
    done = fire.export(check=False)
    if done.returncode != 0:
        assert "does not lead on to the newer WAL" in done.stderr
        fire.export("--partial")
    fire.restore()
    fire.start_primary()
    rows = h.primary.value("SELECT count(*) FROM readings")
    promise(rows == 100, f"the rebuilt plant has {rows} of the lost one's 100 rows, after {said(done)}")


def test_a_plant_that_was_rebuilt_from_a_partial_export_can_be_rebuilt_again(start_lab):
    """The receiver that was down at the first rebuild comes back, with a commit that was left out."""
    lab = start_lab(add_readings, receivers=2, mirrors=1, initdb_args=["--wal-segsize=1"])
    h = lab.historian
    (mirror,), (near, far) = h.mirrors, h.receivers
    assert_mirrored(h)
    for node in (mirror, near):
        node.stop()
    commit(h)
    wait_until_sent(h)
    end = h.primary.lsn()
    far.wait_until(lambda s: position(s["spool"]["wal"][-1][1]) >= position(end), "hold the commit")
    far.stop()
    fire = Fire(lab)
    near.start()
    near.wait_until(lambda status: "spool" in status, "answer")
    fire.export("--partial")
    fire.restore()
    fire.start_primary()
    h.sender.start()
    mirror.start()
    wait_for_row(mirror, commit(h))
    far.start()
    far.wait_for_state("live")
    h.primary.sql("INSERT INTO readings (value) SELECT 0 FROM generate_series(1, 900)")
    assert_mirrored(h)
    assert near.status()["spool"]["can_seed"]

    fire = Fire(lab)
    done = fire.export()
    fire.restore()
    fire.start_primary()
    rows = h.primary.value("SELECT count(*) FROM readings")
    promise(rows == 1000, f"the rebuilt plant has {rows} of the mirror's 1000 rows, after {said(done)}")
