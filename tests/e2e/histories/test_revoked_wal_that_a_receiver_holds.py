"""A receiver stores WAL between `keys revoke --now` and the arrival of the new key file. That WAL lies beyond
the recorded position, so a mirror that lacks it refuses it."""

import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, pgdiode, shows, state, within
from story import commit, wait_for_copy, wait_for_row, wait_until_held, wait_until_sent
from verdict import promise

pytestmark = pytest.mark.long


def wait_for_key(node, wanted):
    node.wait_until(lambda status: wanted([key["state"] for key in status["keys"]]), "take up its keys", 120)


def revoke_while_the_mirror_is_down(new_lab, held):
    """Returns the lab, and the start of the WAL that the mirror lacks. The plant has a new key."""
    lab = new_lab(FOR_COMMANDS, primary_settings={"wal_keep_size": "256MB"})
    bring_up(lab)
    h = lab.historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    wait_for_copy(h)
    start = h.primary.lsn()
    wait_for_row(mirror, commit(h))
    mirror.stop()
    if not held:
        h.sender.stop()

    keys = h.key_file("sender").parent
    (old,) = [key["id"] for key in receiver.status(60)["keys"] if key["kind"] == "plant"]
    lab.site.run(["cp", "-a", keys, "corporate"])
    channel = receiver.config()["channel.listen"]
    pgdiode(lab, "keys", "revoke", "corporate/h1.receiver.key", old, "--receiver", channel, "--now")
    commit(h, 100)
    if held:
        wait_until_held(h, receiver)
    lab.site.run(["mv", "corporate/h1.receiver.key", "corporate/h1.mirror.key", keys])
    wait_for_key(receiver, lambda states: "revoked" in states)
    if not held:
        h.sender.start()
        wait_until_sent(h)

    pgdiode(lab, "keys", "rotate", h.key_file("sender"))
    pgdiode(lab, "enrol", keys / "h1.enrolment", "--out", keys)
    pgdiode(lab, "keys", "activate", h.key_file("sender"))
    wait_for_key(h.sender, lambda states: "former" in states)
    mirror.start()
    mirror.wait_until(
        lambda status: "revoked" in status["trouble"] or status["cause"] == "gap", "say so", 120
    )
    return lab, start


HELD = [True, False]


@pytest.mark.parametrize("held", HELD)
def test_a_mirror_halts_before_revoked_wal(new_lab, held):
    lab, _ = revoke_while_the_mirror_is_down(new_lab, held)
    h = lab.historian
    (mirror,) = h.mirrors
    promise(within(40, lambda: state(mirror) == "halted/gap"), brief(mirror))


@pytest.mark.parametrize("held", HELD)
def test_an_import_takes_the_place_of_revoked_wal(new_lab, held):
    lab, start = revoke_while_the_mirror_is_down(new_lab, held)
    h = lab.historian
    (mirror,) = h.mirrors
    commit(h)
    end = h.primary.lsn()
    row = commit(h)
    wait_until_sent(h)
    files = h.primary.home / "data/pg_wal"
    h.sender.run("export", "--from", start, "--to", end, "--wal-dir", files, "--out", "gap.pgdiode")
    h.receivers[0].run("import", "gap.pgdiode")
    promise(within(40, lambda: shows(mirror, row)), brief(mirror))


def test_a_halted_mirror_goes_on_once_the_revocation_is_moved_on(new_lab):
    lab, _ = revoke_while_the_mirror_is_down(new_lab, held=True)
    h = lab.historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    mirror.wait_until(lambda status: status["cause"] == "gap", "halt", 120)
    (old,) = [key["id"] for key in receiver.status(60)["keys"] if key["state"] == "revoked"]
    receiver.wait_until(lambda status: old in status["trouble"], "name the key", 120)

    channel = receiver.config()["channel.listen"]
    pgdiode(lab, "keys", "revoke", h.key_file("receiver"), old, "--receiver", channel, "--again")
    wait_for_row(mirror, commit(h))
