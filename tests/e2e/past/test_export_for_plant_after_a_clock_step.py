"""`export --for-plant` tells the newer WAL from the older whatever the sender's clock said."""

import pytest
from burnt_plant import Fire
from small_labs import FOR_PLANT, bring_up
from steps import add_readings, follows
from story import wait_for_cause
from verdict import promise

from lab import copies, plant
from lab.clock import WrongClock


@pytest.mark.parametrize("cure", ["patch", "new_sender"])
def test_a_rebuilt_plant_has_what_the_mirror_showed_or_the_export_fails(new_lab, after_labs, cure):
    """The sender comes back from an outage with a wrong clock, which the operator accepts."""
    lab = new_lab(FOR_PLANT, config={"sender": {"copy.patch_from_mb": 0}})
    h = lab.historian
    (mirror,) = h.mirrors
    clock = WrongClock(h.sender)
    after_labs.callback(clock.remove_leftovers)
    add_readings(h)
    bring_up(lab)
    copies.wait_until_sent(h)
    copies.stop_shipping(h)
    plant.recycle_wal(h.primary)
    if cure == "new_sender":
        h.sender.wipe()
    clock.set(-3600)
    h.sender.start()
    wait_for_cause(mirror, "stale", "clock")
    h.receivers[0].run("accept-clock", "--seconds=-3600")
    wait_for_cause(mirror, "halted", "gap")
    mirror.run("reseed")
    h.primary.sql("INSERT INTO readings (value) SELECT generate_series(1, 900)")
    assert follows(h, 60) and mirror.value("SELECT count(*) FROM readings") == 1000

    fire = Fire(lab)
    export = fire.export(check=False)
    if export.returncode != 0:
        return promise(cure == "patch" and "--partial" in export.stderr, export.stderr)
    fire.restore()
    fire.start_primary()
    rows = h.primary.value("SELECT count(*) FROM readings")
    promise(rows == 1000, f"{rows} of 1000 rows. The export said: {export.stdout}{export.stderr}")
