"""Mirrors follow only a full receiver, and need WAL that only that receiver's peer still holds."""

import pytest
from kits.exports import a_mirror_that_was_down, stream
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, shows, within
from story import LOSSLESS, commit, wait_for_row, wait_until_held
from verdict import promise


@pytest.mark.long
@pytest.mark.parametrize("start", ["in turn", "together"])
def test_mirrors_at_two_positions_get_the_wal_that_a_peer_holds(new_lab, start):
    config = {"sender": {"spool.quota_mb": 32}}
    lab = new_lab(FOR_COMMANDS, receivers=2, mirrors=2, link_mbit=400, diode_args=LOSSLESS, config=config)
    h = lab.historian
    own, other = h.receivers
    own.configure({"spool.quota_mb": 128})
    other.configure({"spool.quota_mb": 512})
    for mirror in h.mirrors:
        mirror.configure({"channel.receivers": [own.config()["channel.listen"]]})
    bring_up(lab)
    for mirror, megabytes in zip(h.mirrors, (48, 180)):
        wait_for_row(mirror, commit(h))
        mirror.stop()
        stream(h, megabytes)
    row = commit(h)
    wait_until_held(h, other)

    for mirror in h.mirrors:
        mirror.start()
        if start == "in turn":
            wait_for_row(mirror, row)
    resumed = within(60, lambda: all(shows(mirror, row) for mirror in h.mirrors))
    promise(resumed, str([brief(mirror) for mirror in h.mirrors]))


def test_a_mirror_does_not_halt_while_it_reads_that_wal(new_lab):
    h = a_mirror_that_was_down(new_lab, 200, peer=True)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    halts = [line for line in mirror.log().splitlines() if "state is halted" in line]
    promise(not halts, "\n".join(halts))
