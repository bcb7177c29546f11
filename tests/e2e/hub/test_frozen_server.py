"""An open bug: a hub whose PostgreSQL is frozen goes on saying that it is live."""

import signal

from hub_tools import hub_over
from steps import brief, within
from verdict import open_bug, promise

from lab import Options


@open_bug("a hub gives its last status at any age")
def test_a_hub_whose_postgresql_is_frozen_says_so(create_plant):
    with hub_over({"north": create_plant()}, Options.pg_bin) as hub, hub.frozen():
        hub.send_signal(signal.SIGCONT)
        promise(within(20, lambda: hub.status().get("state") == "halted", 1), brief(hub))
