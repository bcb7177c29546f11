"""A mirror shows one plant's history, and says so if that is not the plant's any more."""

import time

import psutil
from small_labs import FOR_RECORDER, bring_up
from steps import add_standby, serving, time_until
from story import NO_CHANCE_BURSTS
from verdict import promise


def test_a_row_that_was_shown_is_not_silently_lost_in_a_power_cut(disks, new_lab):
    """The power fails on both sides just after a mirror has shown a commit, and the plant fails over to a
    standby that lacks it."""
    disk = disks.ext4(3072)
    lab = new_lab(FOR_RECORDER, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    lab.site.hand_over(disk.path)
    for node in (h.sender, *h.receivers, *h.mirrors):
        node.configure({"data_dir": str(disk.path / node.name)})
    h.primary.sql("CREATE TABLE shown (a int)")
    standby = add_standby(lab)
    bring_up(lab)
    mirror, receiver, old = h.mirrors[0], h.receivers[0], h.primary
    time.sleep(3)
    disk.sync()
    with old.connect() as plant, mirror.connect() as reader:
        feeder = psutil.Process(
            plant.execute(
                "SELECT pid FROM pg_stat_replication WHERE application_name = 'walreceiver'"
            ).fetchone()[0]
        )
        feeder.suspend()
        plant.execute("INSERT INTO shown VALUES (1)")
        assert time_until(
            10, lambda: reader.execute("SELECT count(*) FROM shown").fetchone()[0], 0.001
        ), "the row did not come"
        disk.cut_power()
    mirror.reboot()
    receiver.kill()
    h.sender.kill()
    old.kill()
    standby.promote()
    disk.remount()
    receiver.start()
    mirror.start()
    h.sender.start()
    time_until(60, lambda: serving(mirror) or mirror.status().get("state") == "halted")
    state = mirror.status().get("state")
    rows = mirror.value("SELECT count(*) FROM shown") if mirror.answers() else None
    saw = f"the mirror had shown 1 row; it is now {state}, and " + (
        "closed" if rows is None else f"shows {rows}"
    )
    promise(rows != 0, saw)
