"""A reseed's new database loses WAL that the receivers have only from a later start of the sender."""

import time

from small_labs import FOR_COPIES, bring_up
from steps import noise
from story import assert_mirrored, commit, wait_for_copy, wait_for_row

from lab.plant import PATIENCE


def test_a_new_database_that_cannot_fetch_its_lost_wal_is_replaced(new_lab):
    lab = new_lab(FOR_COPIES)
    h, mirror, receiver = lab.historian, lab.historian.mirrors[0], lab.historian.receivers[0]
    bring_up(lab)
    wait_for_copy(h)
    noise(h, 4)
    wait_for_row(mirror, commit(h))
    h.sender.stop()  # So the new database cannot become live, and waits.
    mirror.wait_for_state("stale", timeout=PATIENCE)
    mirror.run("reseed")
    mirror.wait_until(lambda s: "is stale" in str(s.get("building")), "have a new database", timeout=PATIENCE)
    time.sleep(4)  # It fetches its WAL and notes its tip. A slower one loses nothing, and passes too.
    mirror.kill()
    receiver.kill()
    for segment in (mirror.data_dir / "db-2/spool").glob("*.seg"):
        if segment.stat().st_size > 2_004_096:
            with segment.open("r+b") as file:
                file.seek(2_000_000)
                file.write(bytes(4096))
    for node in (receiver, h.sender):
        node.wipe()
        node.start()
    wait_for_copy(h)
    mirror.start()
    mirror.wait_until(lambda s: s["state"] == "live" and not s.get("building"), "end the reseed", timeout=300)
    assert_mirrored(h)
