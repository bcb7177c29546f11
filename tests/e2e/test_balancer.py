"""While no mirror is live, HAProxy's ordinary port leads only to the freshest of those that answer."""

import contextlib
import datetime

import psycopg
import pytest
from story import commit, during, wait_for_cause

from lab import wait_for
from lab.front import SPREADS, Balancer, sql_port, wait_to_reach

PATIENCE = 120


def data_from(mirror):
    return mirror.value("SELECT pg_last_xact_replay_timestamp()")


def sessions(port, seconds):
    """The SQL port of the mirror that each new session reaches, or None. Those of one round stay open."""
    reached = []
    for _ in during(seconds):
        with contextlib.ExitStack() as held:
            for _ in range(4):
                try:
                    session = held.enter_context(port.connect())
                    reached.append(session.execute("SELECT inet_server_port()").fetchone()[0])
                except psycopg.OperationalError:
                    reached.append(None)
    return reached


def halt(historian, mirror):
    mirror.process_titled("startup").suspend()
    wait_for_cause(mirror, "halted", "replay")


def partition(historian, mirror):
    """It has no sibling to ask, and its only receiver is frozen."""
    historian.receivers[1].pause()
    mirror.wait_for_state("stale")


@pytest.mark.parametrize("fault", [halt, partition])
@pytest.mark.timed
@pytest.mark.parametrize("spread", SPREADS)
def test_the_ordinary_port_falls_back_only_to_the_freshest(create_lab, fault, spread):
    lab = create_lab(receivers=2, mirrors=3)
    h = lab.historian
    *ahead, behind = h.mirrors
    behind.configure({"channel.receivers": behind.config()["channel.receivers"][1:], "channel.siblings": []})
    lab.start()
    lab.wait_until_ready()
    commit(h)
    with Balancer(h, spread) as ports:
        wait_to_reach(ports.ordinary, *h.mirrors)
        fault(h, behind)
        gap = datetime.timedelta(seconds=5)
        wait_for(lambda: data_from(ahead[0]) - data_from(behind) > gap, "it to fall behind", PATIENCE)

        # The fibre is cut, and the port goes on without a pause.
        h.proxy.cut()
        reached = sessions(ports.ordinary, 4)
        wait_to_reach(ports.strict)
        reached += sessions(ports.ordinary, 3)
        assert set(reached) == {sql_port(mirror) for mirror in ahead}

        # A restart does not make the others forget, nor does HAProxy's.
        ahead[0].kill()
        ports.stop()
        ports.start()
        wait_for(ports.ordinary.answers, "HAProxy to listen", PATIENCE)
        assert set(sessions(ports.ordinary, 3)) == {sql_port(ahead[1])}

        # Old data is better than none.
        ahead[1].kill()
        wait_to_reach(ports.ordinary, behind)


@pytest.mark.timed
@pytest.mark.parametrize("spread", SPREADS)
def test_the_ordinary_port_soon_leaves_a_mirror_that_cannot_say_how_fresh_it_is(start_lab, spread):
    """Its PostgreSQL goes on answering, with data that the others may leave behind."""
    h = start_lab(commit, receivers=1, mirrors=2).historian
    frozen, sound = h.mirrors
    with Balancer(h, spread) as ports:
        h.proxy.cut()
        wait_to_reach(ports.strict)
        wait_to_reach(ports.ordinary, frozen, sound)
        frozen.pause(children=False)
        try:
            for _ in during(3.5):
                pass
            reached = sessions(ports.ordinary, 1.4)
        finally:
            frozen.resume()
        assert set(reached) == {sql_port(sound)}
