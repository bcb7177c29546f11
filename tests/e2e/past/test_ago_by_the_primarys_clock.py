"""Commits bear the primary's time, and the sender's machine may have another."""

import time

import pytest
from restore_tools import KEEPS_PAST, past_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import serving
from story import commit
from verdict import promise

from lab import plant, wait_for
from lab.clock import WrongClock
from lab.plant import PATIENCE

PAUSE = 8


@pytest.mark.long
@pytest.mark.parametrize(
    "node, ahead",
    [
        ("sender", 0),
        ("sender", 2 * PAUSE),
        ("primary", -2 * PAUSE),
    ],
)
def test_ago_counts_by_the_primarys_clock(new_lab, after_labs, node, ahead):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"autovacuum": "off"})
    h = lab.historian
    h.primary.stop()
    clock = WrongClock(getattr(h, node))
    after_labs.callback(clock.remove_leftovers)
    clock.set(ahead)
    time.sleep(max(0, -ahead))  # So the plant's clock never goes back.
    plant.start(h.primary)
    commit(h)
    lab.start()

    def accepted():
        h.receivers[0].run("accept-clock", check=False)
        return serving(h.mirrors[0])

    wait_for(accepted, "the mirror to be live", PATIENCE, 1)
    wait_until_kept(h)
    moment = time.monotonic()
    time.sleep(PAUSE)
    h.primary.sql("DELETE FROM notes")
    time.sleep(2 * PAUSE)
    wait_until_kept(h)
    got = past_answer(h, f"{int(time.monotonic() - moment)} seconds ago", "SELECT count(*) FROM public.notes")
    promise(got == 1, f"{got} rows, {PAUSE} s before the only one was deleted")


def test_ago_is_refused_while_the_primarys_time_is_unknown(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h = lab.historian
    bring_up(lab)
    wait_until_kept(h)
    h.primary.stop()

    def refused():
        return "the primary's time" in h.mirrors[0].run("drill", "--at=3 days ago", check=False).stderr

    wait_for(refused, "the refusal", PATIENCE, 1)
