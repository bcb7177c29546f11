"""A moment at which nothing was locked can be restored, whatever the plant did next."""

from restore_tools import KEEPS_PAST, now, restore, wait_until_kept
from steps import add_readings, ask


def test_a_quiet_moment_before_vacuum_full_is_restored(start_lab):
    h = start_lab(add_readings, receivers=1, config=KEEPS_PAST).historian
    wait_until_kept(h)
    h.sender.stop()  # Its heartbeat would be the next commit.
    moment = now(h)
    h.primary.sql("SELECT pg_sleep(3)")
    h.primary.sql("VACUUM FULL pg_database")
    h.sender.start()
    wait_until_kept(h)
    with restore(h, moment) as server:
        assert ask(server) == (100, None)
