"""A balancer serves only its own machine, as for a PgBouncer there, and the fleet page runs on another."""

import pytest
from kits.site_changes import on_the_page
from small_site import FLEET, STRICT, wait_to_read
from steps import within
from verdict import promise

pytestmark = pytest.mark.long


@pytest.mark.parametrize("host", ["127.0.0.1", "0.0.0.0"])
def test_a_sound_balancer_is_no_problem(site, host):
    site.start(f'[balancer]\nmachines = ["corp-b"]\nordinary_listen = "{host}:20001"\n{FLEET}')
    site.join()
    wait_to_read(STRICT, machine="corp-b")
    site.b.run("psql 'host=127.0.0.1 port=20001 dbname=historian user=alice password=alice-password' -c ''")
    live = within(20, lambda: on_the_page()["state"] == "live", 0.5)
    promise(live, f"{on_the_page()['state']}: {on_the_page()['problems']}")
