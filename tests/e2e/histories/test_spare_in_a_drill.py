"""A spare sender misses a drill, or its beginning."""

from kits.failovers import asks_for_a_name, name_as_hinted, seen, start_for_a_drill
from steps import follows
from story import during
from verdict import promise


def begin_a_drill_without_the_spare(new_lab):
    h, primary, drill = start_for_a_drill(new_lab, senders=2, wal_keep_size="128MB")
    working, spare = h.wait_for_spare()
    spare.stop()
    drill.catch_up()
    drill.promote()
    h.primary = primary
    asks_for_a_name(h.mirrors[0], f"port {primary.port} (shipped")
    return h, drill, working, spare


def test_a_spare_that_never_saw_both_servers_does_not_end_the_doubt(new_lab):
    h, drill, working, spare = begin_a_drill_without_the_spare(new_lab)
    (mirror,) = h.mirrors
    drill.stop()
    working.kill()
    spare.start()
    run = asks_for_a_name(mirror, "has not seen both")
    for _ in during(3):
        assert mirror.status()["state"] == "stale"
    mirror.run("name-plant", run)
    promise(follows(h, 60), seen(h))

    # The sender that has the doubt needs no second command.
    working.start()
    spare.stop()
    promise(follows(h, 60), seen(h))


def test_a_spare_that_was_down_as_a_drill_began_joins_its_partner(new_lab):
    h, _, working, spare = begin_a_drill_without_the_spare(new_lab)
    name_as_hinted(h, h.primary)
    spare.start()
    spare.wait_until(lambda status: status["plant"]["streaming"], "stream", 60)
    working.kill()
    promise(follows(h, 60), seen(h))
