"""A clone of the plant passes for it if nothing else is heard."""

import time

from small_labs import FOR_RECORDER, bring_up
from verdict import open_bug, promise

from lab.plant import Clone


@open_bug("nothing tells the clone from the plant")
def test_a_clone_that_is_heard_alone_is_not_served_as_the_plant(new_lab):
    """A clone of the plant starts while the real sender is down."""
    lab = new_lab(FOR_RECORDER)
    h = lab.historian
    h.primary.sql("CREATE TABLE whose (a text)")
    bring_up(lab)
    mirror = h.mirrors[0]
    h.sender.kill()
    clone = Clone(lab)
    with clone:
        clone.primary.sql("INSERT INTO whose VALUES ('the clone')")
        time.sleep(10)
        ((state, rows),) = mirror.sql(
            "SELECT current_setting('pgdiode.state'), (SELECT array_agg(a) FROM whose)"
        )
        cause = mirror.status().get("cause")
    promise(not rows, f"the mirror says {state} {cause}, and shows the rows {rows}")
