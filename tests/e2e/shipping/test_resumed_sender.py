"""A snapshot of a sender's memory holds no key that would seal anything new."""

import pytest
from kits.links import SESSION
from small_labs import FOR_COMMANDS, bring_up
from story import commit, wait_for_row
from verdict import promise

from lab import wait_for
from lab.tap import BEACON, Tap, kind


def sessions_of_beacons(lab):
    """The session values of twenty beacons."""
    h = lab.historian
    bring_up(lab)
    packets = []
    with Tap.replacing(h.proxy) as tap:
        tap.passes = lambda packet: packets.append((kind(packet), packet[SESSION])) or True
        wait_for_row(h.mirrors[0], commit(h))
        wait_for(lambda: sum(which == BEACON for which, _ in list(packets)) >= 20, "twenty beacons")
    return [session for which, session in packets if which == BEACON]


@pytest.mark.parametrize("fibres", [1, 2])
def test_no_key_seals_two_beacons(new_lab, fibres):
    """A snapshot from between the two would repeat that key's nonces with another beacon."""
    sessions = sessions_of_beacons(new_lab(FOR_COMMANDS, fibres=fibres))
    promise(len(set(sessions)) == len(sessions), f"{len(set(sessions))} keys seal {len(sessions)} beacons")
