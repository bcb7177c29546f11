"""A mirror that an operator has made from a copy of another's directory."""

import subprocess

import pytest
from files_tools import builds, settle
from steps import ask, within
from story import during, wait_for_copy
from test_proof import count, fill_loosely, harm
from verdict import promise

from lab import wait_for


@pytest.mark.parametrize("copied", [False, True])
def test_a_mirror_and_its_copy_do_not_outvote_a_sound_one(start_lab, copied):
    h = start_lab(fill_loosely, mirrors=3, receivers=1, checksums=False, buffers_mb=16).historian
    wait_for_copy(h)
    settle(h)
    wrong, replaced, sound = h.mirrors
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
    for _ in during(15):
        pass

    wait_for(lambda: all(mirror.answers() for mirror in h.mirrors), "all to answer")
    settle(h)  # Only now can the copy be compared.
    allowed = {right, None} if copied else {right}  # A tie has the page withheld.

    def count_all():
        return [ask(mirror, "SELECT count(*) FROM samples")[0] for mirror in h.mirrors]

    within(60, lambda: set(count_all()) <= allowed)
    counts = count_all()
    warnings = [mirror.status()["warnings"] for mirror in h.mirrors]
    promise(
        builds(sound) == 1 and set(counts) <= allowed,
        f"the sound one was built {builds(sound)} times, and there are {counts} rows for {right}: {warnings}",
    )
