"""A mirror's scrub, its repair and its status get over an ordinary fault."""

import pytest
from files_tools import PAGE, as_superuser, builds, file_of, flip, flip_unseen, settle
from small_labs import FOR_READERS, bring_up
from steps import ask, brief, filler, restart_cleanly, serving, within
from verdict import promise

from lab import wait_for
from lab.disk import BadDisk
from lab.plant import PATIENCE

IN_A_ROW = 20 * PAGE + 5000


def add_old_table(h, name):
    h.primary.sql(f"CREATE TABLE {name} AS SELECT n, md5(n::text) FROM generate_series(1, 20000) n")
    h.primary.sql(f"VACUUM (FREEZE, ANALYZE) {name}")


def test_the_scrub_goes_on_past_a_file_that_it_cannot_open(new_lab, disks):
    config = {"mirror": {"postgres.scrub_hours": 0.001}}
    lab = new_lab(FOR_READERS, config=config, places={"h1-mirror-1": str(disks.in_memory(4096))})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    add_old_table(h, "earlier")
    add_old_table(h, "later")
    bring_up(lab)
    settle(h)
    restart_cleanly(mirror)
    earlier, later = (file_of(h, mirror, table) for table in ("earlier", "later"))
    earlier.chmod(0)
    wait_for(lambda: f"/{earlier.name}" in f"{mirror.status()} {mirror.log()}", "the scrub", PATIENCE, 0.2)
    flip_unseen(later, IN_A_ROW)
    promise(within(PATIENCE, lambda: f"/{later.name} " in mirror.log()), brief(mirror))


@pytest.mark.long
def test_a_mirror_that_is_far_behind_takes_a_page_from_its_sibling(new_lab):
    lab = new_lab(FOR_READERS, mirrors=2)
    h, (mirror, sibling) = lab.historian, lab.historian.mirrors
    add_old_table(h, "readings")
    bring_up(lab)
    settle(h)
    mirror.stop()
    for _ in range(17):
        filler(h, 100)
        sibling.wait_for_lsn(h.primary.lsn(), PATIENCE)
    wait_for(lambda: serving(sibling), "the sibling to be live", PATIENCE)
    flip(file_of(h, mirror, "readings"), IN_A_ROW)
    mirror.start()
    assert wait_for(lambda: ask(mirror)[0], "an answer", PATIENCE) == 20000
    refusals = [line for line in mirror.log().splitlines() if "not repaired" in line]
    promise(builds(mirror) == 1, f"it has built {builds(mirror)} databases: {refusals}")


def test_a_cancelled_reseed_leaves_no_trouble(new_lab):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    disk = BadDisk(mirror)
    bring_up(lab)
    h.proxy.cut()  # Or the reseed of so small a database would end at once.
    mirror.wait_for_state("stale")
    mirror.run("reseed")
    mirror.wait_until(lambda status: "the new database is" in str(status["building"]), "build", PATIENCE)
    with disk.suffering("small"):
        mirror.wait_until(lambda status: "given up" in str(status["trouble"]), "give it up", PATIENCE)
        mirror.run("reseed", "--cancel")
    h.proxy.mend()
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    promise(within(PATIENCE, lambda: not mirror.status().get("trouble", "no answer")), brief(mirror))


def test_no_trouble_outlives_a_full_disk(new_lab):
    """The next comparison, which would save its notes again, is a day away."""
    lab = new_lab(FOR_READERS, receivers=2, mirrors=2)
    h, (mirror, sibling) = lab.historian, lab.historian.mirrors
    disk = BadDisk(mirror)
    bring_up(lab)
    sibling.stop()
    h.primary.sql("CHECKPOINT")
    mirror.wait_for_lsn(h.primary.lsn(), PATIENCE)
    as_superuser(h, mirror, "CHECKPOINT")
    with disk.suffering("full", then=lambda: add_old_table(h, "readings")):
        for name in "proof", "proof.twin":  # With them goes the room that is set aside for the notes.
            (mirror.data_dir / name).unlink(missing_ok=True)
        sibling.start()
        wait_for(lambda: serving(sibling), "the sibling to be live", PATIENCE)
        as_superuser(h, sibling, "CHECKPOINT")
        mirror.wait_until(lambda status: "notes of proofs" in str(status["trouble"]), "compare", PATIENCE)
    promise(within(PATIENCE, lambda: not mirror.status().get("trouble", "no answer")), brief(mirror))
