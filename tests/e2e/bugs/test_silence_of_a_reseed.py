"""A reseed's standby restarts to take the port, and replays again all since the plant's checkpoint."""

import itertools
import time

import pytest
from small_labs import FOR_LINK, bring_up
from steps import repeating
from story import PROMISED, commit, newest_row, wait_for_cause, wait_for_copy, wait_for_row
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import drop_slot, recycle_wal

NO_CHECKPOINTS = {"max_wal_size": "4GB", "checkpoint_timeout": "1h", "autovacuum": "off"}


@pytest.mark.long
@open_bug("the new standby replays the WAL since the checkpoint again before it answers", race=True)
def test_a_mirror_goes_on_answering_as_a_reseed_ends_a_gap(new_lab):
    """The plant has written about 800 MB of WAL since its checkpoint."""
    lab = new_lab(FOR_LINK, spool_mb=2048, primary_settings=NO_CHECKPOINTS)
    h = lab.historian
    (mirror,) = h.mirrors
    commit(h)
    bring_up(lab)
    first_copy = wait_for_copy(h)
    h.sender.stop()
    drop_slot(h.primary)
    recycle_wal(h.primary)
    h.sender.start()
    wait_for_cause(mirror, "halted", "gap")
    wait_for(lambda: wait_for_copy(h) != first_copy, "a copy from after the gap", 120)
    h.primary.sql(
        "CREATE TABLE bulk (n int PRIMARY KEY); INSERT INTO bulk SELECT generate_series(1, 6000000)"
    )
    row = commit(h)

    answers = []
    with repeating(lambda: newest_row(mirror) and answers.append(time.monotonic()), 0.05):
        wait_for(lambda: answers, "the halted mirror to answer")
        mirror.run("reseed")
        wait_for_row(mirror, row, 600)
        shown = time.monotonic()
        wait_for(lambda: answers[-1] > shown, "one more answer")
    silence = max(after - before for before, after in itertools.pairwise(answers))
    promise(silence <= PROMISED, f"it gave no answer for {silence:.1f} s")
