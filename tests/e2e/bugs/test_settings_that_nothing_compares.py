"""What is left of the differences in time zones behind PgBouncer."""

from kits.pgbouncer import count, rows_before_the_refreshers_next_look
from steps import within
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import PATIENCE


@open_bug("a mirror that has just started does not know the old zone", race=True)
def test_a_session_before_the_refreshers_next_look_has_the_new_zone(bounced_site):
    h, _, corporate = bounced_site
    rows = rows_before_the_refreshers_next_look(h, corporate, application_name="report")
    promise(rows != 24, "24 rows for the plant's 15")


@open_bug("on a pool's first server, PgBouncer has nothing to SET before the client's first message")
def test_a_reset_undoes_the_first_sets_of_a_pools_first_session(bounced_site):
    _, _, corporate = bounced_site
    for refresher in corporate.refreshers:
        refresher.kill()
    corporate.refreshers.clear()
    corporate.bouncer.kill()
    corporate.bouncer.start()
    with wait_for(lambda: within(1, corporate.connect), "a session", PATIENCE) as session:
        session.execute("SET TimeZone='Asia/Dubai';SET application_name='x';")
        session.execute("RESET ALL")
        promise(count(session) in (24, None), "20 rows for the plant's 24")
