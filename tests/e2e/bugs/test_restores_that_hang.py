"""A server of the past hangs, or holds up the mirror beside it."""

import random
import signal
import time

import pytest
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from small_labs import FOR_READERS, FOR_REPLAY, bring_up
from steps import add_readings, ask, missed, shows, state, within
from story import commit, during
from verdict import open_bug, promise

from lab import ports, wait_for
from lab.past import PastServer
from lab.plant import PATIENCE


class OperatorsServer(PastServer):
    def command(self):
        return [word for word in super().command() if not str(word).startswith("--listen")]


@pytest.mark.long
@open_bug("it is called restored on a login from before the lock was replayed", race=True)
def test_a_restore_of_a_moment_with_a_locked_catalog_serves_or_ends(new_lab, cleanup):
    lab = new_lab(FOR_REPLAY, config=KEEPS_PAST)
    h = lab.historian
    add_readings(h)
    bring_up(lab)
    wait_until_kept(h)
    h.primary.sql("CREATE TABLE filler AS SELECT generate_series(1, 3000000) n")
    with h.primary.connect() as other, h.primary.connect() as session, session.transaction():
        other.execute("SELECT txid_current()")  # So it needs no catalog the next time.
        session.execute("LOCK pg_class; INSERT INTO readings DEFAULT VALUES")
        other.execute("SELECT txid_current()")  # A restore stops at the last commit before its moment.
        (moment,) = session.execute("SELECT clock_timestamp()").fetchone()
    wait_until_kept(h)
    past = OperatorsServer(h.mirrors[0], cleanup.enter_context(ports.claim()), [f"--at={moment}"])
    past.start()
    with past:
        wait_for(lambda: not past.running or "operator can connect" in past.log(), "the restore", PATIENCE)
        count = "SELECT count(*) FROM public.readings"
        promise(within(36, lambda: not past.running or ask(past.operator, count)[0] == 100), past.log())


@pytest.mark.long
@open_bug("a session on the private socket is never ended for blocking replay", race=True)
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
