"""If one mirror cannot open a table's file, a hub asks its sibling."""

import pytest
from files_tools import file_of
from hub_tools import HUB_SERVERS, hub_over, needs_hub, outcome
from verdict import promise

pytestmark = needs_hub


@pytest.mark.parametrize("mode", [0o600, 0], ids=["sound", "unreadable"])
def test_a_sibling_answers_for_a_mirror_that_may_not_open_a_file(create_plant, mode):
    lab = create_plant(mirrors=2)
    h = lab.historian
    h.primary.sql("CREATE TABLE numbers AS SELECT generate_series(1, 1000) n")
    answers = []
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        file_of(h, h.mirrors[0], "numbers").chmod(mode)
        for _ in range(30):  # Each session picks its mirror.
            with hub.session() as session:
                answers.append(outcome(session, "SELECT sum(n) FROM numbers"))
    failed = [each for each in answers if each != [(500500,)]]
    promise(not failed, f"{len(failed)} of {len(answers)} failed: {failed[:1]}")
