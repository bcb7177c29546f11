"""A server of the past that is suspended does not hold up the mirror beside it."""

import random
import signal
import time

import pytest
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import add_readings, missed, shows, state, within
from story import commit, during
from verdict import promise


@pytest.mark.long
def test_a_suspended_restore_does_not_halt_the_mirror(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    add_readings(h)
    for first in range(0, 2000, 250):  # Their privileges do not fit in a socket's buffer.
        h.primary.sql("".join(f"CREATE TABLE t{n} (at date, v float8);" for n in range(first, first + 250)))
    bring_up(lab)

    def busy():
        return {each for each, title in mirror.titles().items() if "[local]" in title and "idle" not in title}

    def suspended_in_a_query():
        past.send_signal(signal.SIGCONT)
        time.sleep(random.uniform(0.01, 0.1))
        past.send_signal(signal.SIGSTOP)
        backends = busy()
        return all(backends & busy() for _ in during(1))

    with restore(h, wait_until_kept(h)) as past:
        if not within(60, suspended_in_a_query, 0):
            missed("it was never suspended as it read today's privileges")
        h.primary.sql("UPDATE readings SET value = 1")
        h.primary.vacuum("readings")
        row, states = commit(h), set()

        def shown():
            states.add(state(mirror))
            return shows(mirror, row)

        promise(within(30, shown) and "halted/replay" not in states, f"its states were {states}")
