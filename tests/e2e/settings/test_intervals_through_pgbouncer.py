"""PgBouncer tells each client what its first server reported, and a driver parses answers by that."""

import datetime

import pytest
from certificates import issue, present
from kits.pgbouncer import Bouncer
from psycopg.conninfo import make_conninfo
from small_labs import FOR_READERS, bring_up
from steps import within
from verdict import promise

from lab import wait_for
from lab.front import Balancer, Port

OUTAGE = datetime.timedelta(days=1, hours=2)


def outage_on(port):
    """None if psycopg refuses the session's IntervalStyle, as it does on the plant."""
    try:
        return port.value("SELECT lasted FROM outages")
    except NotImplementedError:
        return None


@pytest.mark.parametrize("changed", ["after", "before"])
def test_an_interval_through_pgbouncer_is_right_or_fails_once_its_style_has_changed(
    new_lab, cleanup, changed
):
    """The plant changes IntervalStyle before or after PgBouncer has started."""
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    authority = issue(lab.site, "authority")
    north = issue(lab.site, "north", authority)
    present(mirror, north)
    h.primary.sql("CREATE USER corporate PASSWORD 'CHANGE_ME' IN ROLE pgdiode_readers")
    h.primary.sql("CREATE TABLE outages AS SELECT interval '1 day 2 hours' AS lasted")
    bring_up(lab)

    def change():
        h.primary.sql("ALTER SYSTEM SET IntervalStyle = 'iso_8601'")
        h.primary.sql("SELECT pg_reload_conf()")
        wait_for(lambda: mirror.value("SHOW IntervalStyle") == "iso_8601", "the mirror to adopt it")

    if changed == "before":
        change()
    bouncer = Bouncer(cleanup.enter_context(Balancer(h)), north, authority)
    bouncer.start()
    cleanup.callback(bouncer.stop)
    corporate = Port(make_conninfo(mirror.dsn, user="nobody", password="right", dbname="north"), bouncer.port)
    wait_for(corporate.answers, "PgBouncer to answer")
    if changed == "after":
        assert outage_on(corporate) == OUTAGE
        change()
    right = within(15, lambda: outage_on(corporate) in (OUTAGE, None))
    promise(right, f"a new session gets {within(1, lambda: outage_on(corporate))!r} for {OUTAGE}")
