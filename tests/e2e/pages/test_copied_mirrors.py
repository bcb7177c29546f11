"""A mirror that an operator has made from a copy of another's directory."""

import subprocess

import pytest
from files_tools import DAMAGE, builds, settle
from kits.damage import IN_DOUBT, count, fill_loosely, harm
from steps import ask, brief
from story import during, wait_for_copy
from verdict import promise

from lab import wait_for


def has_compared(status):
    return status.get("files", {}).get("proved_seconds_ago") is not None


def doubts(mirror):
    return IN_DOUBT in str(mirror.status().get("warnings"))


@pytest.mark.parametrize("copied", [False, True])
def test_a_mirror_and_its_copy_do_not_outvote_a_sound_one(start_lab, copied):
    h = start_lab(fill_loosely, mirrors=3, receivers=1, checksums=False, buffers_mb=16).historian
    wait_for_copy(h)
    settle(h)
    wrong, replaced, sound = h.mirrors
    for mirror in h.mirrors:  # A first pass that met the harm would have two siblings outvote it.
        mirror.wait_until(has_compared, "end its first comparison", 300)
    harm(h, wrong)
    settle(h)
    right = count(h.primary)

    # One mirror's disk is lost, and it gets its sibling's backup. Then the day's proof is due.
    for mirror in h.mirrors:
        mirror.stop()
        mirror.configure({"postgres.scrub_hours": 0.001})
    if copied:
        replaced.wipe()
        subprocess.run(["cp", "-aT", wrong.data_dir, replaced.data_dir], check=True)
    for mirror in h.mirrors:
        mirror.start()
    wait_for(lambda: any("other bytes" in mirror.log() for mirror in h.mirrors), "the page to be found")
    if copied:
        wait_for(lambda: all(mirror.answers() for mirror in h.mirrors), "all to answer")
        settle(h)  # Only now can the copy be compared.

    def count_all():
        counts = [ask(mirror, "SELECT count(*) FROM samples")[0] for mirror in h.mirrors]
        saw = f"there are {counts} rows for {right}, and the sound one is {brief(sound)}"
        promise(DAMAGE not in sound.log() and builds(sound) == 1 and counts[2] in (right, None), saw)
        return counts

    if copied:  # A tie has the page withheld, on all three.
        wait_for(lambda: count_all() == [None] * 3 and all(map(doubts, h.mirrors)), "a tie")
        for _ in during(6):  # Each hears all the others every 2 s.
            assert count_all() == [None] * 3
    else:
        wait_for(lambda: count_all() == [right] * 3, "the page to be mended", 120)
